#include "client/interpose/populating.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include "client/interpose/interposed.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

// Some milliseconds' work.
constexpr std::size_t piece_bytes = std::size_t{8} << 20;

int in_pieces(long number, const void* start, std::size_t bytes, unsigned third) {
  for (std::size_t done = 0; done < bytes; done += piece_bytes) {
    if (unchecked_syscall(number, {word(start) + done, std::min(piece_bytes, bytes - done), third}) != 0)
      return -1;
  }
  return 0;
}

}  // namespace

bool populates_for_long(const void* start, std::size_t bytes) {
  return bytes > piece_bytes && mapped_bytes != 0 && !overlaps_block(word(start), bytes);
}

int populate_in_pieces(void* start, std::size_t bytes, bool for_writing) {
  return in_pieces(SYS_madvise, start, bytes, for_writing ? advice_populate_write : advice_populate_read);
}

int lock_in_pieces(const void* start, std::size_t bytes) {
  // This checks the range and the limits, and populates nothing.
  if (unchecked_syscall(SYS_mlock2, {word(start), bytes, MLOCK_ONFAULT}) != 0) return -1;
  return in_pieces(SYS_mlock, start, bytes, 0);
}

}  // namespace fdsm
