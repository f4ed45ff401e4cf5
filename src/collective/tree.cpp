#include "collective/tree.h"

#include <algorithm>
#include <cmath>

namespace fdsm {
namespace {

/// A parent handles its children's packets one by one, and about this many cost as much as another level.
constexpr std::size_t widest_group = 12;
constexpr std::size_t widest_flat_tree = 20;
/// Within one machine a hop costs no more than two or three packets. See journal/collectives.md.
constexpr std::size_t widest_local_star = 6;
constexpr std::size_t local_group = 4;

/// The narrowest that needs no more levels than the widest would.
std::size_t tree_width(std::size_t nodes) {
  const double levels = std::ceil(std::log(static_cast<double>(nodes)) / std::log(double{widest_group}));
  return static_cast<std::size_t>(std::ceil(std::pow(static_cast<double>(nodes), 1 / levels)));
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

  const bool one_machine = std::ranges::adjacent_find(nodes, std::not_equal_to{}, machine_of) == nodes.end();
  if (!one_machine) gather(widest_group, true);
  if (nodes.size() <= widest_flat_tree) {
    if (one_machine && nodes.size() > widest_local_star) gather(local_group, false);
    gather(widest_flat_tree, false);
  } else {
    for (const std::size_t width = tree_width(nodes.size()); nodes.size() > width;) gather(width, false);
  }
  if (std::erase(nodes, self) > 0) place.equals = std::move(nodes);
  std::ranges::reverse(place.children);
  return place;
}

}  // namespace fdsm
