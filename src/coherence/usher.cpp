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

bool Usher::Line::drop_through(auto served) {
  const auto last = std::ranges::find_if(leaders, served);
  if (last == leaders.end()) return false;
  leaders.erase(leaders.begin(), last + 1);
  return true;
}

void Usher::bring_up_to_date(Line& line, Page& page, Subject subject) const {
  // The steward misses a handoff now and then, and would send requests after that leader for good.
  if (line.generation != subject.generation || context_.now - line.moved > context_.settings.lease)
    line = {.generation = subject.generation};
  line.drop_through(
      [&](const Leader& one) { return one.writer == context_.self && one.serial != page.traffic().owning; });
}

void Usher::note_turn(PageId page, Peer owner, std::uint64_t epoch) {
  const auto found = lines_.find(page);
  if (found == lines_.end()) return;
  Line& line = found->second;
  if (line.drop_through([&](const Leader& one) { return one.writer == owner && one.epoch < epoch; }))
    line.moved = context_.now;
  if (line.leaders.empty()) lines_.erase(found);
}

Usher::Place Usher::place(Page& page, const msg::Request& request) {
  if (lines_.size() >= most_pages) lines_.clear();
  Line& line = lines_[page.id];
  bring_up_to_date(line, page, request.subject);
  line.moved = context_.now;
  const Peer writer = request.from.peer;
  const auto is_it = [&](const Leader& one) { return one.writer == writer && one.serial >= request.serial; };
  // Those that have come since wait for it, so the page will come to rest.
  if (std::ranges::any_of(line.leaders, is_it) && !planted("leader-is-lined-up-again")) return {};
  line.drop_through([&](const Leader& one) { return one.writer == writer; });

  if (request.hops <= most_hops_of_a_follower && !planted("nobody-follows")) {
    for (const Leader& leader : line.leaders | std::views::reverse) {
      if (together(leader.writer, writer)) return {leader, true};
    }
  }
  const Place place{line.leaders.empty() ? std::nullopt : std::optional{line.leaders.back()}};
  // The writer may know of a later epoch than the steward, and would send on those that come to wait.
  line.leaders.push_back({writer, request.serial, std::max(page.epoch, request.last_seen)});
  return place;
}

std::optional<Usher::Leader> Usher::last_leader(Page& page, Subject subject) {
  const auto found = lines_.find(page.id);
  if (found == lines_.end()) return std::nullopt;
  Line& line = found->second;
  bring_up_to_date(line, page, subject);
  return line.leaders.empty() ? std::nullopt : std::optional{line.leaders.back()};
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
  // Whoever comes a second time, or after a later meeting, begins the next round.
  const bool same_round = std::ranges::count(door.party, writer) == 0 &&
                          (request.urge.meeting <= door.meeting || planted("party-outlasts-meeting"));
  if (door.leader.epoch != 0 && same_round && !planted("nobody-gathers")) {
    door.party.push_back(writer);
    return door.leader;
  }
  door.leader = {writer, request.serial, request.last_seen};
  door.meeting = request.urge.meeting;
  door.party = {writer};
  return std::nullopt;
}

}  // namespace fdsm
