#include "solo_team.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <system_error>

namespace ocean {

Pages::Pages(std::size_t bytes) : bytes_(std::max(bytes, page_size)) {
  void* memory = mmap(nullptr, bytes_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(),
                            fmt::format("cannot get {}M of memory", bytes >> 20));
  }
  madvise(memory, bytes_, MADV_HUGEPAGE);  // Faster to compute on, and much faster to write to a disk.
  data_ = static_cast<std::byte*>(memory);
}

Pages::~Pages() { munmap(data_, bytes_); }

SoloTeam::SoloTeam(const Plan& plan, int rank)
    : plan_(plan), rank_(rank), state_(plan.layout(rank).bytes), strip_(plan.tiles[rank].ocean.strip_bytes) {}

std::vector<std::uint64_t> SoloTeam::add_up(std::size_t first, std::span<const std::uint64_t> words) {
  std::vector<std::uint64_t> totals(sum_words(plan_));
  std::ranges::copy(words, &totals[first]);
  return totals;
}

std::vector<Array<Surface>> SoloTeam::gather_surfaces() {
  std::vector<Array<Surface>> surfaces;
  surfaces.emplace_back(plan_.tiles[rank_].box, 1, state_.data() + plan_.layout(rank_).surface);
  return surfaces;
}

}  // namespace ocean
