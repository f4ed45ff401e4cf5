#include "programs/interior.h"

namespace fdsm::sim {
namespace {

/// A page is written in every step, or in every second or third.
std::uint64_t period_of(PageId page) { return std::max<std::uint64_t>(1, scramble(raw(page)) % 4); }

/// Zeros, a few words, a smooth field with gaps, or noise, so that each packing is used.
PageBytes interior_bytes(PageId page, std::uint64_t step) {
  step -= step % period_of(page);
  const std::uint64_t seed = scramble(raw(page) << 32 | step);
  std::array<std::uint64_t, page_words> words{};
  const std::uint64_t kind = step == 0 ? 0 : seed % 6;
  for (std::size_t at = 0; kind != 0 && at < (kind == 1 ? 40 : page_words); ++at) {
    const std::uint64_t noise = scramble(seed + at);
    words[at] = kind == 1        ? seed
                : kind == 2      ? noise
                : noise % 8 == 0 ? 0
                                 : seed * at + (noise >> (16 + seed % 40));
  }
  return std::bit_cast<PageBytes>(words);
}

}  // namespace

Interior::Interior(Cluster& cluster, std::size_t ranks, const std::set<PageId>& taken)
    : world_(cluster.world()), witness_(cluster.witness()), lingers_(world_.random.percent(50)) {
  Random& random = world_.random;
  const std::uint64_t pages = cluster.layout().block_pages();
  const std::uint64_t first = random.below(pages);
  std::size_t rank = 0;
  for (std::uint64_t at = first + random.one_of<std::uint64_t>({0, 6, 16}); at > first; --at) {
    if (random.percent(15)) rank = random.below(ranks);
    if (!taken.contains(PageId{at % pages})) ranks_[PageId{at % pages}] = rank;
  }
}

Task Interior::advance(Process& process, std::size_t rank, std::uint64_t step) {
  std::vector<PageId> drafts;
  const bool has_drafts = lingers_ && world_.random.percent(30);
  for (const auto& entry : ranks_) {
    const PageId page = entry.first;
    if (entry.second != rank) continue;
    const bool writes = step % period_of(page) == 0;
    const Mapped mapped = co_await process.touch(page, writes ? Access::write : Access::read);
    expect(page, mapped.bytes, step - 1);
    if (!writes) continue;
    const bool is_draft = has_drafts && world_.random.percent(50);
    if (is_draft) drafts.push_back(page);
    process.fill(page, interior_bytes(page, is_draft ? step + 6000 : step));
  }
  // Long enough for the node to take them all for finished.
  if (lingers_) co_await process.sleep(10ms);
  for (const PageId page : drafts) {
    co_await process.touch(page, Access::write);
    process.fill(page, interior_bytes(page, step));
  }
}

void Interior::expect_saved(std::uint64_t step) {
  for (const auto& [page, rank] : ranks_) {
    const std::uint64_t first =
        std::bit_cast<std::array<std::uint64_t, page_words>>(interior_bytes(page, step))[0];
    const auto is_it = [first](std::uint64_t found) { return found == first; };
    world_.require(first == 0 || witness_.disks_with({page, 0}, is_it) >= quorum,
                   "job: step {} was reported saved, but three keepers have not synced page {}", step,
                   raw(page));
  }
}

Task Interior::audit(Process& auditor, std::uint64_t step) {
  for (const auto& entry : ranks_) {
    const Answer answer = co_await auditor.read(entry.first);
    expect(entry.first, answer.bytes, step);
  }
}

void Interior::expect(PageId page, const SharedBytes& found, std::uint64_t step) {
  world_.require((found ? *found : PageBytes{}) == interior_bytes(page, step),
                 "job: page {} is not as step {} left it", raw(page), step);
}

}  // namespace fdsm::sim
