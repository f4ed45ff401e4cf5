#include "collective/course.h"

#include <algorithm>
#include <utility>

namespace fdsm {
namespace {

/// A parent handles its children's packets one by one, and about this many cost as much as another level.
constexpr std::size_t widest_group = 12;
constexpr std::size_t widest_flat_tree = 20;
/// Within one machine a hop costs no more than two or three packets. See journal/collectives.md.
constexpr std::size_t widest_local_star = 6;
constexpr std::size_t local_group = 4;
constexpr std::size_t widest_round = 32;
/// Over a long wire, so many machines may meet in one round.
constexpr std::size_t widest_far_round = 48;
/// To send one and receive one, with the waking, between virtual machines.
constexpr Duration packet_time = std::chrono::microseconds{40};
/// Rounds save hops and cost packets, which more nodes than this on one machine have no cores for.
constexpr std::size_t most_local_in_rounds = 64;

/// The least whose power reaches `nodes`.
std::size_t radix_for(std::size_t nodes, std::size_t rounds) {
  for (std::size_t radix = 1;; ++radix) {
    std::size_t reach = 1;
    for (std::size_t round = 0; round < rounds; ++round) reach *= radix;
    if (reach >= nodes) return radix;
  }
}

std::size_t rounds_for(std::size_t nodes, std::size_t radix) {
  std::size_t rounds = 1;
  for (std::size_t reach = radix; reach < nodes; reach *= radix) ++rounds;
  return rounds;
}

bool share_a_machine(const std::vector<Attendee>& nodes) {
  return std::ranges::adjacent_find(nodes, std::not_equal_to{}, &Attendee::machine) == nodes.end();
}

/// Cuts the list into groups of neighbours, and leaves only the first of each in it.
void gather(Course& course, NodeId self, std::vector<Attendee>& nodes, std::size_t width, bool by_machine) {
  std::vector<Attendee> heads;
  std::size_t members = 0;
  for (const Attendee& next : nodes) {
    if (heads.empty() || members == width || (by_machine && next.machine != heads.back().machine)) {
      heads.push_back(next);
      members = 1;
      continue;
    }
    ++members;
    if (next.node == self) course.parent = heads.back().node;
    if (heads.back().node == self) course.children.push_back(next.node);
  }
  nodes = std::move(heads);
}

/// The parts of the list first meet within themselves. Each node then hears from one of every other part.
void add_rounds(Course& course, std::span<const Attendee> nodes, std::size_t own, std::size_t rounds,
                bool wide_first = false) {
  if (nodes.size() == 1) return;
  std::size_t parts = radix_for(nodes.size(), rounds);
  if (wide_first && rounds == 2) parts = (nodes.size() + parts - 1) / parts;
  const auto start = [&](std::size_t part) { return part * nodes.size() / parts; };
  const auto members = [&](std::size_t part) {
    return nodes.subspan(start(part), start(part + 1) - start(part));
  };
  std::size_t own_part = 0;
  while (start(own_part + 1) <= own) ++own_part;
  const std::size_t place = own - start(own_part);
  add_rounds(course, members(own_part), place, rounds - 1);
  Course::Round& round = course.rounds.emplace_back();
  for (std::size_t step = 1; step < parts; ++step) {
    const auto others = members((own_part + step) % parts);
    round.sources.push_back(others[place % others.size()].node);
    for (std::size_t other = place; other < others.size(); other += members(own_part).size())
      round.targets.push_back(others[other].node);
  }
}

bool is_one_machine(std::span<const std::uint32_t> machines) {
  return std::ranges::adjacent_find(machines, std::not_equal_to{}) == machines.end();
}

/// The ranks that meet in rounds, once the others of their machines have gathered.
std::vector<Attendee> lane_heads(Course& within, NodeId self, std::span<const std::uint32_t> machines) {
  std::vector<Attendee> heads;
  for (const std::uint32_t machine : machines) heads.push_back({static_cast<NodeId>(heads.size()), machine});
  const bool local = is_one_machine(machines);
  for (std::size_t before = 0; !local && std::exchange(before, heads.size()) != heads.size();)
    gather(within, self, heads, widest_group, true);
  return heads;
}

std::vector<Shape> shapes_of_heads(std::size_t heads, bool local, bool far) {
  const std::array<std::size_t, 4> on_a_machine{2, 4, widest_group, widest_group};
  const std::array<std::size_t, 4> between{5, widest_group, 2,
                                           far && heads <= widest_far_round ? heads : widest_group};
  std::vector<Shape> shapes;
  for (const std::size_t radix : local ? on_a_machine : between) {
    const auto shape = static_cast<Shape>(rounds_for(heads, radix));
    if (std::ranges::count(shapes, shape) == 0) shapes.push_back(shape);
  }
  return shapes;
}

}  // namespace

Course course_of(NodeId self, std::vector<Attendee> attendees, Shape shape) {
  Course course;
  const bool local = share_a_machine(attendees);
  if (!local) gather(course, self, attendees, widest_group, true);
  if (shape == tree_shape && attendees.size() <= widest_flat_tree) {
    if (local && attendees.size() > widest_local_star) gather(course, self, attendees, local_group, false);
    gather(course, self, attendees, widest_flat_tree, false);
  } else if (shape == tree_shape) {
    const std::size_t width = radix_for(attendees.size(), rounds_for(attendees.size(), widest_group));
    while (attendees.size() > width) gather(course, self, attendees, width, false);
  }
  std::ranges::reverse(course.children);
  if (course.parent) course.rounds.push_back({.targets = {*course.parent}});
  if (const auto own = std::ranges::find(attendees, self, &Attendee::node); own != attendees.end()) {
    add_rounds(course, attendees, static_cast<std::size_t>(own - attendees.begin()),
               std::max<std::size_t>(raw(shape), 1));
  }
  return course;
}

std::vector<Shape> shapes_for(std::vector<Attendee> attendees) {
  const bool local = share_a_machine(attendees);
  if (Course unused; !local) gather(unused, {}, attendees, widest_group, true);
  const std::size_t heads = attendees.size();
  if (heads < 2 || (local && heads > most_local_in_rounds)) return {tree_shape};
  std::vector<Shape> shapes;
  for (const std::size_t radix : {std::size_t{5}, widest_group, widest_round, std::size_t{2}}) {
    const auto shape = static_cast<Shape>(rounds_for(heads, radix));
    if (std::ranges::count(shapes, shape) == 0) shapes.push_back(shape);
  }
  // On one machine a hop takes no longer than a packet's handling, so rounds must first show a gain.
  shapes.insert(heads <= widest_round && (!local || heads == 2) ? shapes.end() : shapes.begin(), tree_shape);
  return shapes;
}

std::vector<std::pair<Shape, Course>> lane_courses(std::uint32_t rank,
                                                   std::span<const std::uint32_t> machines) {
  const auto self = static_cast<NodeId>(rank);
  Course within;
  const std::vector<Attendee> heads = lane_heads(within, self, machines);
  std::ranges::reverse(within.children);
  if (within.parent) within.rounds.push_back({.targets = {*within.parent}});

  std::vector<std::pair<Shape, Course>> courses;
  for (const Shape shape : shapes_of_heads(heads.size(), is_one_machine(machines), true)) {
    Course& course = courses.emplace_back(shape, within).second;
    // Tiles are mostly numbered by rows, which are the longer side. A note then often rides with a strip.
    if (const auto own = std::ranges::find(heads, self, &Attendee::node); own != heads.end())
      add_rounds(course, heads, static_cast<std::size_t>(own - heads.begin()), raw(shape), true);
  }
  return courses;
}

// Trials cost trips too, so a shape that is sure to lose gets none.
std::vector<Shape> lane_shapes(std::span<const std::uint32_t> machines, Duration round_trip) {
  Course unused;
  const std::size_t heads = lane_heads(unused, {}, machines).size();
  const bool far = round_trip >= 10 * packet_time;
  std::vector<Shape> shapes = shapes_of_heads(heads, is_one_machine(machines), far);
  if (!far) return shapes;
  const auto time_of = [&](Shape shape) {
    const auto packets = static_cast<int>(radix_for(heads, raw(shape)) - 1);
    return (round_trip / 2 + packets * packet_time) * int{raw(shape)};
  };
  std::ranges::stable_sort(shapes, {}, time_of);
  const Duration best = time_of(shapes.front());
  std::erase_if(shapes, [&](Shape shape) { return time_of(shape) > best * 4 / 3; });
  return shapes;
}

std::vector<NodeId> partners_in(const Course& course) {
  std::vector<NodeId> all = course.children;
  for (const Course::Round& round : course.rounds) {
    all.insert(all.end(), round.targets.begin(), round.targets.end());
    std::ranges::copy_if(round.sources, std::back_inserter(all),
                         [&](NodeId source) { return std::ranges::count(round.targets, source) == 0; });
  }
  return all;
}

}  // namespace fdsm
