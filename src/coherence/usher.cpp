#include "coherence/usher.h"

#include <ranges>

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t most_pages = 4096;
/// A follower that comes too late for its leader returns with more, and then leads.
constexpr std::uint8_t most_hops_of_a_follower = 2;

}  // namespace

// A guess must wait where a press can find it, and a ticket where the owner can compare it. A request that is
// in a crowd's line may wait at any writer, even at one that would be sent to wait for it.
bool Usher::takes(const msg::Request& request) const {
  return request.kind == msg::Request::Kind::own && !request.urge.guess && request.urge.ticket == 0 &&
         !request.in_line && !context_.one_machine() && !planted("nobody-is-lined-up");
}

bool Usher::together(Peer one, Peer other) const {
  return context_.host(one.node).machine == context_.host(other.node).machine;
}

void Usher::drop_served(Line& line, Page& page, Peer asking) const {
  auto& leaders = line.leaders;
  const auto drop_through = [&](auto served) {
    const auto last = std::ranges::find_if(leaders, served);
    if (last != leaders.end()) leaders.erase(leaders.begin(), last + 1);
  };
  drop_through([&](const Leader& one) { return one.writer == asking; });
  drop_through(
      [&](const Leader& one) { return one.writer == context_.self && one.serial != page.traffic().owning; });
  drop_through(
      [&](const Leader& one) { return one.epoch < page.epoch && together(one.writer, page.probable_owner); });
}

Usher::Place Usher::place(Page& page, const msg::Request& request) {
  if (lines_.size() >= most_pages) lines_.clear();
  Line& line = lines_[page.id];
  if (line.generation != request.subject.generation || line.served_by <= page.epoch)
    line = {.generation = request.subject.generation, .began = page.epoch, .served_by = page.epoch};
  const Peer writer = request.from.peer;
  // A line must end, or whoever chases the page would never find it at rest. An unheard handoff is no turn.
  if (request.last_seen > line.began + 1 && !planted("line-never-ends")) return {};
  drop_served(line, page, writer);
  ++line.served_by;

  if (request.hops <= most_hops_of_a_follower && !planted("nobody-follows")) {
    for (const Leader& leader : line.leaders | std::views::reverse) {
      if (together(leader.writer, writer)) return {leader, true};
    }
  }
  const Place place{line.leaders.empty() ? std::nullopt : std::optional{line.leaders.back()}};
  line.leaders.push_back({writer, request.serial, page.epoch});
  return place;
}

Usher::Door& Usher::door_of(Subject subject) {
  if (doors_.size() >= most_pages) doors_.clear();
  Door& door = doors_[subject.page];
  if (door.lowest == Peer{} || door.generation != subject.generation)
    door = {.generation = subject.generation, .lowest = context_.self};
  return door;
}

// The death of a writer resets the shard, so no request is lost at a door.
void Usher::note_writer(Subject subject, Peer writer) {
  if (writer == context_.self || !together(writer, context_.self) || context_.one_machine()) return;
  Peer& lowest = door_of(subject).lowest;
  if (writer.node < lowest.node) lowest = writer;
}

std::optional<Peer> Usher::door(Subject subject) const {
  const auto found = doors_.find(subject.page);
  if (found == doors_.end()) return std::nullopt;
  if (found->second.generation != subject.generation && !planted("door-outlasts-generation"))
    return std::nullopt;
  return found->second.lowest;
}

std::optional<Usher::Leader> Usher::gather(const msg::Request& request) {
  Door& door = door_of(request.subject);
  const Peer writer = request.from.peer;
  // Whoever comes a second time has had its turn, and begins the next round.
  if (door.leader.epoch != 0 && std::ranges::count(door.party, writer) == 0 && !planted("nobody-gathers")) {
    door.party.push_back(writer);
    return door.leader;
  }
  door.leader = {writer, request.serial, request.last_seen};
  door.party = {writer};
  return std::nullopt;
}

}  // namespace fdsm
