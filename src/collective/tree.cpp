#include "collective/tree.h"

#include <algorithm>
#include <span>

namespace fdsm {
namespace {

constexpr std::size_t most_at_top = 100;
constexpr std::size_t widest_group = 12;
constexpr std::size_t widest_round = 10;

/// The narrowest that covers the count in no more levels than the widest would.
std::size_t even_width(std::size_t count, std::size_t widest) {
  std::size_t levels = 0;
  for (std::size_t covered = 1; covered < count; covered *= widest) ++levels;
  const auto covers = [&](std::size_t width) {
    std::size_t covered = 1;
    for (std::size_t level = 0; level < levels; ++level) covered *= width;
    return covered >= count;
  };
  std::size_t width = 2;
  while (!covers(width)) ++width;
  return width;
}

/// Cuts the group into parts of nearly equal size, which first settle among themselves in the same way.
void plan_rounds(std::span<const NodeId> group, std::size_t self, std::size_t widest,
                 std::vector<TreePlace::Round>& rounds) {
  if (group.size() == 1) return;
  const std::size_t count = even_width(group.size(), widest);
  const auto start = [&](std::size_t part) { return group.size() * part / count; };
  const auto members = [&](std::size_t part) {
    return group.subspan(start(part), start(part + 1) - start(part));
  };
  std::size_t own = 0;
  while (start(own + 1) <= self) ++own;
  const std::size_t seat = self - start(own);
  plan_rounds(members(own), seat, widest, rounds);

  TreePlace::Round& round = rounds.emplace_back();
  // Each part begins with its successor, so that no node gets everybody's last packet.
  for (std::size_t step = 1; step < count; ++step) {
    const std::span other = members((own + step) % count);
    round.from.push_back(other[seat % other.size()]);
    for (std::size_t at = seat; at < other.size(); at += members(own).size()) round.to.push_back(other[at]);
  }
}

}  // namespace

TreePlace tree_place(NodeId self, std::vector<NodeId> nodes,
                     const std::function<std::uint32_t(NodeId)>& machine_of) {
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  TreePlace place;
  // Cuts the list into groups of neighbours, and leaves only the first of each in it.
  const auto gather = [&](std::size_t width, bool by_machine) {
    std::vector<NodeId> heads;
    std::size_t members = 0;
    for (const NodeId node : nodes) {
      if (heads.empty() || members == width || (by_machine && machine_of(node) != machine_of(heads.back()))) {
        heads.push_back(node);
        members = 1;
        continue;
      }
      ++members;
      if (node == self) place.parent = heads.back();
      if (heads.back() == self) place.children.push_back(node);
    }
    nodes = std::move(heads);
  };

  if (std::ranges::adjacent_find(nodes, std::not_equal_to{}, machine_of) != nodes.end())
    gather(widest_group, true);
  while (nodes.size() > most_at_top)
    gather(even_width((nodes.size() + most_at_top - 1) / most_at_top, widest_group), false);
  if (const auto top = std::ranges::find(nodes, self); top != nodes.end())
    plan_rounds(nodes, static_cast<std::size_t>(top - nodes.begin()), widest_round, place.rounds);
  std::ranges::reverse(place.children);
  return place;
}

}  // namespace fdsm
