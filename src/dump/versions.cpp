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
  if (pages.empty()) return std::vector<Answer>{};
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

/// Calls `visit(page, answer)` for each page whose stores are all in its version. Returns those that have
/// others, however often they are read.
Result<Pages> visit_at_rest(Cluster cluster, Pages pages, const auto& visit) {
  for (int reads = 0;; ++reads) {
    const auto answers = ask_about<call::Where>(cluster, pages);
    FDSM_TRY(answers);
    Pages changing;
    for (std::size_t i = 0; i < pages.size(); ++i) {
      const Answer& answer = (*answers)[i];
      std::get<Whereabouts>(answer.report).steady ? visit(pages[i], answer) : changing.push_back(pages[i]);
    }
    if (changing.empty() || reads == most_reads) return changing;
    pages = std::move(changing);
    FDSM_TRY(ask_about<call::Read>(cluster, pages));
  }
}

Extent whole_block(Cluster cluster) {
  return {.bytes = cluster.connection.layout().block_pages() * page_size};
}

/// False if some of the pages do not come to rest.
Result<bool> add_versions(Cluster cluster, Pages pages, std::uint64_t& digest) {
  const auto add = [&](PageId page, const Answer& answer) {
    // A page that has only been read comes into the stock, and must count for nothing.
    if (const std::uint64_t changes = std::get<Whereabouts>(answer.report).changes; changes != 0)
      digest += XXH3_64bits_withSeed(&changes, sizeof changes, raw(page));
  };
  return visit_at_rest(cluster, std::move(pages), add).map([](const Pages& left) { return left.empty(); });
}

Result<Pages> written_among(Cluster cluster, const Pages& pages, std::uint32_t checkpoint) {
  Pages written;
  const auto changing = visit_at_rest(cluster, pages, [&](PageId page, const Answer& answer) {
    if (answer.value >= checkpoint) written.push_back(page);
  });
  FDSM_TRY(changing);
  written.insert(written.end(), changing->begin(), changing->end());
  return written;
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
    return written_among(cluster, pages, checkpoint).map([](const Pages& written) {
      return written.empty();
    });
  };
  return all_in_use(cluster, whole_block(cluster), are_older).map(std::logical_not{});
}

Result<std::uint64_t> digest_of_writes_since(Cluster cluster, std::uint32_t checkpoint) {
  std::uint64_t digest = 0;
  const auto add = [&](const Pages& pages) -> Result<bool> {
    const auto written = written_among(cluster, pages, checkpoint);
    FDSM_TRY(written);
    const auto answers = ask_about<call::Read>(cluster, *written);
    FDSM_TRY(answers);
    for (std::size_t i = 0; i < written->size(); ++i) {
      const PageBytes bytes = (*answers)[i].bytes ? *(*answers)[i].bytes : PageBytes{};
      digest += XXH3_64bits_withSeed(bytes.data(), bytes.size(), raw((*written)[i]));
    }
    return true;
  };
  FDSM_TRY(all_in_use(cluster, whole_block(cluster), add));
  return digest;
}

}  // namespace fdsm::dump
