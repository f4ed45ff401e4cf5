#include "collective/lane_meetings.h"

#include <bit>
#include <utility>

#include "collective/elements.h"
#include "collective/tally.h"
#include "core/planted.h"

namespace fdsm {
namespace {

constexpr int longest_ticket_backoff = 1023;
/// After so many quiet calls through the nodes, some rank may have a new process, and so a new address.
constexpr std::uint64_t first_enrolment_again = 256;

}  // namespace

void LaneMeetings::enter(const call::Barrier& call, bool quiet) {
  state_ = State::away;
  sites_.at(site_).next_is_quiet = quiet;
  site_ = site_of(call.purpose, call.site) % sites_.size();
  if (quiet) ++quiet_calls_missed_;
}

const Course& LaneMeetings::course() const {
  const auto found = std::ranges::find(courses_, shape_, [](const auto& entry) { return entry.first; });
  return (found != courses_.end() ? *found : courses_.front()).second;
}

void LaneMeetings::arrive(Board::Number number, const call::Barrier& call, Time now) {
  if (std::exchange(expected_, shape_) != shape_) {
    for (const NodeId rank : partners_in(course())) post_.expect(address_of(rank));
  }
  if (!desk_.come(raw(number), call.purpose, call.values) && !planted("closed-desk-lets-a-rank-come"))
    return stay_away(number);
  state_ = State::waits;
  rounds_begun_ = 0;
  own_.number = raw(number);
  own_.tally = tally_of(rank_, call.purpose, call.values);
  if (rank_ == 0) fit_shapes(), own_.tally.next_shape = trials_.next(now, meetings_a_lap_, random_);
  std::erase_if(notes_, [&](const LaneNote& note) { return note.number < own_.number; });
  for (const Course::Round& round : course().rounds) {
    for (const NodeId rank : round.targets) post_.announce(address_of(rank));
  }
  advance();
}

void LaneMeetings::stay_away(Board::Number number) {
  own_.number = raw(number);
  call_off();
}

void LaneMeetings::hear(LaneNote note) {
  if (note.number >= own_.number) notes_.push_back(std::move(note));
}

Board::Verdict LaneMeetings::look() {
  if (state_ == State::waits && !notes_.empty()) advance();
  if (state_ == State::waits) return Board::Verdict::waits;
  return state_ == State::passed ? Board::Verdict::passed : Board::Verdict::goes_to_nodes;
}

void LaneMeetings::give_up() {
  if (planted("impatient-rank-calls-off") && state_ == State::waits) call_off();
  if (state_ == State::waits) state_ = State::in_doubt;
}

std::vector<std::byte> LaneMeetings::take_values() {
  return own_.tally.partials.empty() ? std::vector<std::byte>{} : std::move(own_.tally.partials[0].values);
}

void LaneMeetings::tell(std::span<const NodeId> ranks, LaneNote::Kind kind) {
  own_.kind = kind;
  for (const NodeId rank : ranks) post_.send(address_of(rank), own_);
}

LaneNote* LaneMeetings::heard(NodeId from, LaneNote::Kind kind) {
  const auto found = std::ranges::find_if(notes_, [&](const LaneNote& note) {
    return (planted("lane-note-of-another-meeting") || note.number == own_.number) && note.kind == kind &&
           (note.from == from || kind == LaneNote::Kind::off);
  });
  return found != notes_.end() ? &*found : nullptr;
}

bool LaneMeetings::collect(const std::vector<NodeId>& ranks) {
  const auto part_of = [&](NodeId rank) { return heard(rank, LaneNote::Kind::part); };
  if (std::ranges::count(ranks, nullptr, part_of) != 0) return false;
  const DefaultArithmetic as_a_node_adds;
  for (const NodeId rank : ranks) merge(own_.tally, std::move(part_of(rank)->tally), ranks_);
  return true;
}

void LaneMeetings::advance() {
  if (heard({}, LaneNote::Kind::off) != nullptr) return call_off();
  const Course& course = this->course();
  for (std::size_t& round = rounds_begun_; round == 0 || !course.parent; ++round) {
    if (!collect(round == 0 ? course.children : course.rounds[round - 1].sources)) return;
    if (round == course.rounds.size()) return pass();
    tell(course.rounds[round].targets, LaneNote::Kind::part);
  }
  if (LaneNote* whole = heard(*course.parent, LaneNote::Kind::whole)) {
    own_.tally = std::move(whole->tally);
    pass();
  }
}

void LaneMeetings::pass() {
  // The nodes say how the calls differ.
  if (!planted("lanes-ignore-purposes") && !own_.tally.agreed()) return call_off();
  tell(course().children, LaneNote::Kind::whole);
  state_ = State::passed;
  if (!planted("passed-meeting-left-open")) desk_.first_open = own_.number + 1;
  if (!planted("lane-shape-chosen-alone") || rank_ == 0) shape_ = own_.tally.next_shape;
  quiet_calls_missed_ = 0;
  if (unused_ticket_) sites_.at(*std::exchange(unused_ticket_, std::nullopt)).backoff = 0;
}

void LaneMeetings::call_off() {
  state_ = State::away;
  desk_.first_open = own_.number + 1;
  own_.tally = {};
  tell(partners_in(course()), LaneNote::Kind::off);
  notes_.clear();
}

void LaneMeetings::hand_in(call::Barrier& call, std::uint32_t rank) {
  rank_ = rank;
  if (rank == 0 && !enrols_) call.lanes.ticket = offer();
  if (!std::exchange(enrols_, false)) return;
  if (const LaneAddress own = post_.address(); own.name != 0) call.lanes.address = {own};
}

LaneTicket LaneMeetings::offer() {
  if (unused_ticket_) {
    Site& site = sites_.at(*std::exchange(unused_ticket_, std::nullopt));
    site.to_skip = site.backoff;
    site.backoff = static_cast<std::uint16_t>(std::min(2 * site.backoff + 1, longest_ticket_backoff));
  }
  if (std::has_single_bit(quiet_calls_missed_) &&
      (courses_.empty() || quiet_calls_missed_ >= first_enrolment_again)) {
    quiet_calls_missed_ += 2;
    return {.step = LaneTicket::Step::enrol};
  }
  Site& here = sites_.at(site_);
  if (courses_.empty() || !here.next_is_quiet) return {};
  if (here.to_skip != 0) return --here.to_skip, LaneTicket{};
  unused_ticket_ = site_;
  fit_shapes();
  return {.step = LaneTicket::Step::meet, .shape = trials_.best()};
}

std::uint64_t LaneMeetings::renew(const Combined& answer) {
  if (!answer.seating.machines.empty()) take_seat(answer.seating);
  enrols_ = answer.lanes.step == LaneTicket::Step::enrol;
  if (answer.lanes.step != LaneTicket::Step::meet || courses_.empty()) return 0;
  shape_ = answer.lanes.shape;
  return answer.lanes.serial;
}

const LaneAddress& LaneMeetings::address_of(NodeId rank) const {
  return std::ranges::lower_bound(partners_, raw(rank), {}, &RankAddress::rank)->address;
}

void LaneMeetings::take_seat(const Seating& seating) {
  ranks_ = static_cast<std::uint32_t>(seating.machines.size());
  own_.from = static_cast<NodeId>(rank_);
  courses_ = lane_courses(rank_, seating.machines);
  partners_ = seating.partners;
  std::ranges::sort(partners_, {}, &RankAddress::rank);
  expected_.reset();
  machines_ = seating.machines;
  round_trip_.reset();
  shapes_.clear();
}

void LaneMeetings::fit_shapes() {
  const Duration now = post_.round_trip();
  if (round_trip_ && (now == Duration{} || (2 * now < 3 * *round_trip_ && 3 * now > 2 * *round_trip_)))
    return;
  round_trip_ = now;
  if (std::vector<Shape> shapes = lane_shapes(machines_, now); shapes != shapes_) {
    shapes_ = std::move(shapes);
    trials_ = ShapeTrials{shapes_, ranks_, shapes_.front()};
  }
}

}  // namespace fdsm
