#include "channel/region.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>

namespace fdsm {
namespace {

constexpr int populate_write = 23;  // MADV_POPULATE_WRITE, which a system's headers may lack.

}  // namespace

Result<Fd> create_memory_file(const char* name, std::uint64_t bytes) {
  Fd file{::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  // A write can then only go past the end, and fails. It would come from a thread that prints to a closed
  // standard descriptor, whose number the file has for a moment when it is received.
  if (!file || ::ftruncate(file.get(), static_cast<off_t>(bytes)) != 0 ||
      ::fcntl(file.get(), F_SETFL, O_APPEND) != 0 ||
      ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) != 0) {
    return fail_errno("cannot create a shared memory file of " + std::to_string(bytes) + " bytes");
  }
  return file;
}

void* map_beyond_lock_limit(void* address, std::size_t bytes, int protection, int flags, int fd) {
  void* const whole = ::mmap(address, bytes, protection, flags, fd, 0);
  if (whole != MAP_FAILED || errno != EAGAIN) return whole;
  // A mapping that has been unlocked stays so as it grows.
  void* const seed = ::mmap(address, 1, protection, flags, fd, 0);
  if (seed == MAP_FAILED) return seed;
  ::munlock(seed, 1);
  void* const grown = ::mremap(seed, 1, bytes, address == nullptr ? MREMAP_MAYMOVE : 0);
  if (grown == MAP_FAILED) ::munmap(seed, 1);
  return grown;
}

Region::~Region() {
  if (data_ != nullptr) ::munmap(data_, size_);
}

Result<Region> Region::map(int fd, std::uint64_t bytes, int protection, void* address) {
  return map_as(MAP_SHARED, fd, bytes, protection, address);
}

Result<Region> Region::map_privately(int fd, std::uint64_t bytes) {
  return map_as(MAP_PRIVATE, fd, bytes, PROT_READ, nullptr);
}

Result<Region> Region::map_as(int sharing, int fd, std::uint64_t bytes, int protection, void* address) {
  // Inaccessible at first: after mlockall(MCL_FUTURE), the kernel would otherwise fill every hole.
  const int flags = sharing | MAP_NORESERVE | (address != nullptr ? MAP_FIXED_NOREPLACE : 0);
  void* const start = map_beyond_lock_limit(address, bytes, PROT_NONE, flags, fd);
  if (start == MAP_FAILED) {
    return fail_errno("cannot map " + std::to_string(bytes) + " bytes" +
                      (errno == ENOMEM ? " (is `ulimit -v` too low?)" : ""));
  }
  Region region;
  region.data_ = static_cast<std::byte*>(start);
  region.size_ = bytes;
  if (address != nullptr && start != address) return fail_errno("cannot map at the wanted address", EEXIST);
  if (::madvise(start, bytes, MADV_DONTFORK) != 0) return fail_errno("cannot keep a mapping from children");
  ::munlock(start, bytes);
  ::madvise(start, bytes, MADV_DONTDUMP);
  ::madvise(start, bytes, MADV_NOHUGEPAGE);
  FDSM_TRY(region.set_protection(protection));
  return region;
}

Result<> Region::set_protection(int protection) {
  if (::mprotect(data_, size_, protection) != 0) return fail_errno("cannot open a mapping for use");
  return {};
}

bool Region::write(std::uint64_t offset, std::span<const std::byte> bytes) {
  // One call in place of a fault for each page. A kernel that does not know it takes the faults.
  if (::madvise(data_ + offset, bytes.size(), populate_write) != 0 && errno != EINVAL) return false;
  std::memcpy(data_ + offset, bytes.data(), bytes.size());
  return true;
}

}  // namespace fdsm
