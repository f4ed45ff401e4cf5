#include "launch/reports/hot_pages.h"

#include <map>
#include <set>

#include <fmt/ranges.h>
#include "launch/story.h"

namespace fdsm::launch {
namespace {

using arrays::Array;

constexpr std::string_view annex_mark = "#tiles";

struct PageUse {
  Duration waited{};
  std::set<unsigned> ranks;
  std::set<unsigned> writers;
};

/// Of one array, or of all the pages that belong to none.
struct ArrayUse {
  Duration waited{};
  Duration shared{};       ///< For pages that several ranks were seen to wait for.
  Duration overwritten{};  ///< For pages that several were seen to store to.
  std::vector<std::pair<PageId, const PageUse*>> pages;
};

std::string indices_of(const Array& array, std::uint64_t byte) {
  std::uint64_t element = byte / arrays::element_type(array.type)->bytes;
  const auto shape = arrays::shape_of(array);
  std::vector<std::uint64_t> indices(shape.size());
  for (std::size_t axis = shape.size(); axis-- > 0; element /= shape[axis])
    indices[axis] = element % shape[axis];
  return fmt::format("[{}]", fmt::join(indices, ", "));
}

/// The tiled array that this one is, or is an annex of. Empty for a plain one.
std::string_view tiled_name(const Array* array, std::span<const Array> known) {
  if (array == nullptr) return {};
  const std::string_view name = arrays::name_of(*array).substr(0, arrays::name_of(*array).rfind(annex_mark));
  const std::string annex = fmt::format("{}{}0", name, annex_mark);
  return std::ranges::count(known, annex, arrays::name_of) != 0 ? name : "";
}

std::string_view remedy(bool tiled, bool several_writers) {
  if (tiled) return "These are a tiled array's halos: refresh them less often, or use fewer and larger tiles";
  if (several_writers) {
    return "Several ranks store to such a page, so it moves back and forth: give each rank whole pages of "
           "4096 bytes, or make a grid a tiled array (fdsm_tile_open), or add up with fdsm_allreduce";
  }
  return "Ranks fetch such a page after another has stored to it: make a grid a tiled array "
         "(fdsm_tile_open), or ask ahead with fdsm_prefetch";
}

std::string_view why(Fallback reason) {
  switch (reason) {
    case Fallback::unforeseen:
      return "it is loaded at times that follow no pattern";
    case Fallback::late:
      return "its writer is slow to come to a barrier or wait after it has stored";
    case Fallback::overwritten:
      return "it is rewritten before its reader has come to a barrier or wait; use two strips in turn, each "
             "with a flag of its own";
    case Fallback::refused:
      return "it has no single writer that could send it";
    case Fallback::disturbed:
      return "something else on the reader's node uses it";
    case Fallback::no_room:
      return "the reader has too many strips, or too little --memory";
  }
  return "of a reason that this version does not know";
}

}  // namespace

std::string advise_on_edges(std::span<const SlowEdge> edges, std::span<const Array> known) {
  const SlowEdge& worst = *std::ranges::max_element(edges, {}, &SlowEdge::times);
  return fmt::format(
      "Rank {} keeps getting {} from {} the slow way{}, because {}", worst.reader,
      describe_page(worst.page, known),
      worst.writer != 0 ? fmt::format("rank {}", worst.writer - 1) : fmt::format("node {}", raw(worst.owner)),
      edges.size() > 1 ? fmt::format(" (one of {} such ranks)", edges.size()) : "", why(worst.reason));
}

std::string describe_page(PageId page, std::span<const Array> known) {
  const std::uint64_t offset = raw(page) * page_size;
  const Array* array = arrays::array_at(known, offset);
  if (array == nullptr) return fmt::format("offset {}", offset);
  // Its cells lie tile by tile, so a page has no indices.
  if (const std::string_view tiled = tiled_name(array, known); !tiled.empty())
    return "a tile of " + printable(tiled);
  const std::uint64_t start = offset - array->offset;
  return fmt::format("{}{} to {}", printable(arrays::name_of(*array)), indices_of(*array, start),
                     indices_of(*array, std::min(start + page_size, array->bytes) - 1));
}

std::string advise_on_pages(std::span<const FaultSample> samples, std::span<const Array> known) {
  std::map<PageId, PageUse> pages;
  Duration all{};
  for (const FaultSample& sample : samples) {
    PageUse& use = pages[sample.page];
    use.waited += sample.weight;
    use.ranks.insert(sample.rank);
    if (sample.access == Access::write) use.writers.insert(sample.rank);
    all += sample.weight;
  }
  std::map<const Array*, ArrayUse> uses;
  Duration shared{};
  for (const auto& [page, use] : pages) {
    ArrayUse& array = uses[arrays::array_at(known, raw(page) * page_size)];
    array.waited += use.waited;
    if (use.ranks.size() < 2) continue;
    shared += use.waited;
    array.shared += use.waited;
    if (use.writers.size() > 1) array.overwritten += use.waited;
    array.pages.emplace_back(page, &use);
  }
  if (uses.empty()) return {};
  const bool contended = shared > all / 20;
  const auto& [array, worst] = *std::ranges::max_element(
      uses, {}, [&](const auto& entry) { return contended ? entry.second.shared : entry.second.waited; });
  const std::string_view tiled = tiled_name(array, known);
  const std::string place =
      array == nullptr ? "memory that no fdsm_array_create has named"
                       : arrays::label_of(printable(tiled.empty() ? arrays::name_of(*array) : tiled));
  const std::string opening =
      fmt::format("{}% of the time in faults was in {}", worst.waited * 100 / all, place);
  if (!contended) {
    return opening +
           ", where no page stands out as shared: keep each rank to the same pages from step to step, use "
           "them in order, or ask ahead with fdsm_prefetch";
  }
  const bool several_writers = worst.overwritten >= worst.shared / 4;
  const auto [page, use] = std::ranges::max(worst.pages, {}, [&](const auto& entry) {
    return std::pair{several_writers && entry.second->writers.size() > 1, entry.second->waited};
  });
  const auto others = static_cast<std::uint64_t>(
      std::ranges::count_if(uses, [](const auto& entry) { return !entry.second.pages.empty(); }) - 1);
  return fmt::format(
      "{}{}; the worst page is {}, shared by ranks {}. {}", opening,
      others == 0 ? "" : fmt::format(" (pages of {} are shared too)", counted(others, "other array")),
      describe_page(page, known), ranges_of({use->ranks.begin(), use->ranks.end()}),
      remedy(!tiled.empty(), several_writers));
}

}  // namespace fdsm::launch
