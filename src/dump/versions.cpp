#include "dump/versions.h"

#include <xxhash.h>

#include "dump/stock.h"

namespace fdsm::dump {
namespace {

constexpr std::size_t pages_at_once = 2048;
/// A read has a page's stores saved. Its owner may then open it again on a guess, which a second read
/// refutes.
constexpr int most_reads = 3;

using Pages = std::vector<PageId>;

template <class Question>
Result<std::vector<Answer>> ask_about(Cluster cluster, const Pages& pages) {
  std::vector<Call> calls;
  for (const PageId page : pages) calls.emplace_back(Question{page});
  std::vector<Answer> answers = cluster.connection.call_all(calls, cluster.timeout);
  if (std::ranges::all_of(answers, [](const Answer& answer) { return answer.outcome == Outcome::ok; }))
    return answers;
  return fail(out_of_reach({.in_block = raw(pages.front()) * page_size,
                            .bytes = (raw(pages.back()) - raw(pages.front()) + 1) * page_size}));
}

/// Whether `holds` is true of all the pages that may have been written, which it is given in batches.
Result<bool> all_in_use(Cluster cluster, Extent extent, const std::function<Result<bool>(Pages)>& holds) {
  const auto stock = Stock::take(cluster, extent);
  FDSM_TRY(stock);
  const std::uint64_t end = (extent.in_block + extent.bytes + page_size - 1) / page_size;
  for (std::uint64_t page = extent.in_block / page_size; page < end;) {
    Pages pages;
    for (; page < end && pages.size() < pages_at_once; ++page) {
      if (!stock->blank(PageId{page})) pages.push_back(PageId{page});
    }
    if (pages.empty()) break;
    if (const Result<bool> held = holds(std::move(pages)); !held || !*held) return held;
  }
  return true;
}

/// False if some of the pages have stores that are in no version, however often they are read.
Result<bool> add_versions(Cluster cluster, Pages pages, std::uint64_t& digest) {
  for (int reads = 0;; ++reads) {
    const auto answers = ask_about<call::Where>(cluster, pages);
    FDSM_TRY(answers);
    Pages changing;
    for (std::size_t i = 0; i < pages.size(); ++i) {
      const auto& found = std::get<Whereabouts>((*answers)[i].report);
      if (!found.steady) changing.push_back(pages[i]);
      // A page that has only been read comes into the stock, and must count for nothing.
      if (found.steady && found.changes != 0)
        digest += XXH3_64bits_withSeed(&found.changes, sizeof found.changes, raw(pages[i]));
    }
    if (changing.empty() || reads == most_reads) return changing.empty();
    pages = std::move(changing);
    FDSM_TRY(ask_about<call::Read>(cluster, pages));
  }
}

}  // namespace

Result<std::optional<std::uint64_t>> digest_of_versions(Cluster cluster, std::span<const Extent> extents) {
  std::uint64_t digest = 0;
  for (const Extent& extent : extents) {
    const auto at_rest = all_in_use(
        cluster, extent, [&](Pages pages) { return add_versions(cluster, std::move(pages), digest); });
    FDSM_TRY(at_rest);
    if (!*at_rest) return std::nullopt;
  }
  return digest;
}

Result<bool> written_since(Cluster cluster, std::uint32_t checkpoint, std::span<const Extent> spared) {
  const auto are_older = [&](Pages pages) -> Result<bool> {
    std::erase_if(pages, [&](PageId page) {
      const std::uint64_t at = raw(page) * page_size;
      return std::ranges::any_of(
          spared, [at](const Extent& one) { return at >= one.in_block && at < one.in_block + one.bytes; });
    });
    if (pages.empty()) return true;
    const auto answers = ask_about<call::Where>(cluster, pages);
    FDSM_TRY(answers);
    return std::ranges::all_of(*answers, [&](const Answer& answer) { return answer.value < checkpoint; });
  };
  return all_in_use(cluster, {.bytes = cluster.connection.layout().block_pages() * page_size}, are_older)
      .map(std::logical_not{});
}

}  // namespace fdsm::dump
