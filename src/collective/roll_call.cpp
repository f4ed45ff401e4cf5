// A rank that asks joins no meeting of the nodes until it has its answer, and only such a meeting gives out
// the next ticket. So there is one roll call at a time, and no desk is used again before it has been read.
#include "collective/roll_call.h"

#include <cstring>

#include "collective/tally.h"
#include "core/planted.h"

namespace fdsm {

void RollCall::begin(const Membership& membership) {
  attempt_ = membership.attempt;
  own_ranks_.clear();
  machines_.clear();
  for (std::uint32_t rank = 0; rank < membership.nodes.size(); ++rank) {
    if (membership.nodes[rank] == context_.self.node) own_ranks_.push_back(rank);
    machines_.push_back(meetings_.machine_of(membership.nodes[rank]));
  }
  issued_ = wanted_ = serial_ = first_missed_ = 0;
  stage_ = Stage::over;
}

void RollCall::issue(std::uint32_t rank, const Tally& whole, Answer& answer) {
  const bool seats = whole.addresses.size() == machines_.size();
  if (answer.outcome != Outcome::ok || (whole.lanes.step == LaneTicket::Step::none && !seats)) return;
  if (!std::holds_alternative<Combined>(answer.report)) answer.report = Combined{};
  auto& combined = std::get<Combined>(answer.report);
  issued_ = std::max(issued_, whole.lanes.serial);
  // The process may have attached since the desks were closed.
  if (whole.lanes.serial > serial_) combined.lanes = whole.lanes;
  if (!seats) return;
  combined.seating.machines = machines_;
  std::vector<bool> needed(machines_.size());
  for (const auto& [shape, course] : lane_courses(rank, machines_)) {
    for (const NodeId partner : partners_in(course)) needed[raw(partner)] = true;
  }
  for (const RankAddress& entry : whole.addresses) {
    if (entry.rank < needed.size() && needed[entry.rank]) combined.seating.partners.push_back(entry);
  }
}

std::optional<RollCall::OpenCall> RollCall::take_over(std::uint32_t rank) {
  if (issued_ == 0) return std::nullopt;
  for (Desk* desk : context_.ports.programs.desks(attempt_, rank)) {
    const std::uint64_t number = desk->take_over();
    if (Desk::serial_of(number) != issued_) continue;
    wanted_ = std::max(wanted_, issued_);
    return OpenCall{number, call_at(*desk, rank, number)};
  }
  return std::nullopt;
}

call::Barrier RollCall::call_at(const Desk& desk, std::uint32_t rank, std::uint64_t number) {
  const Desk::Place place = desk.places.at(number % 2);
  const Purpose& purpose = place.purpose;
  if (purpose.kind > Purpose::Kind::broadcast || purpose.element > Element::complex128 ||
      purpose.reduction > Reduction::max || purpose.bytes > Desk::most_bytes) {
    // The process has scribbled on its channel.
    context_.learn({.ended = attempt_});
    return {};
  }
  const auto values = std::span{place.values}.first(bytes_from(rank, purpose));
  return {purpose, {values.begin(), values.end()}};
}

const Tally* RollCall::whole(std::uint64_t number) const {
  const Tally* last = meetings_.passed(Lane::roll_calls);
  if (planted("roll-call-answers-any-meeting") && number >= first_missed_) number = first_missed_ - 1;
  return number + 1 == first_missed_ && last->agreed() ? last : nullptr;
}

void RollCall::on(Peer /*from*/, const msg::Summons& summons) {
  // No ticket is given out without this node, so it has restarted, and its ranks' desks are gone.
  if (!planted("restarted-node-ignores-summons") && summons.attempt > attempt_)
    context_.learn({.ended = summons.attempt});
  if (summons.attempt == attempt_) wanted_ = std::max(wanted_, summons.serial);
}

void RollCall::advance() {
  while (under_way()) {
    const Tally* passed = meetings_.passed(Lane::roll_calls);
    if (passed == nullptr) return;
    if (stage_ == Stage::over) {
      count();
    } else if (stage_ == Stage::counting) {
      if (!passed->agreed()) return context_.learn({.ended = attempt_});
      const std::vector<std::byte>& least = passed->partials.at(0).values;
      std::memcpy(&first_missed_, least.data(), std::min(least.size(), sizeof first_missed_));
      first_missed_ > Desk::first_of(serial_) ? collect() : void(stage_ = Stage::over);
    } else {
      stage_ = Stage::over;
    }
  }
}

std::pair<const Desk*, std::uint64_t> RollCall::close(std::uint32_t rank) const {
  std::pair<const Desk*, std::uint64_t> furthest{nullptr, Desk::first_of(serial_)};
  for (Desk* desk : context_.ports.programs.desks(attempt_, rank)) {
    if (const std::uint64_t missed = desk->close(serial_); missed > furthest.second)
      furthest = {desk, missed};
  }
  return furthest;
}

void RollCall::count() {
  ++context_.counters.roll_calls;
  stage_ = Stage::counting;
  serial_ = wanted_;
  std::uint64_t missed = UINT64_MAX;
  for (const std::uint32_t rank : own_ranks_)
    missed = std::min(planted("roll-call-counts-one-rank") ? UINT64_MAX : missed, close(rank).second);
  const Purpose least{.kind = Purpose::Kind::allreduce,
                      .element = Element::uint64,
                      .reduction = Reduction::min,
                      .argument = serial_,
                      .bytes = sizeof missed};
  const auto bytes = std::as_bytes(std::span{&missed, 1});
  meetings_.meet(tally_of(own_ranks_.front(), least, {bytes.begin(), bytes.end()}), Lane::roll_calls);
  summon();
}

void RollCall::collect() {
  std::optional<Tally> ours;
  for (const std::uint32_t rank : own_ranks_) {
    const Desk* desk = close(rank).first;
    if (desk == nullptr) return context_.learn({.ended = attempt_});
    call::Barrier call = call_at(*desk, rank, first_missed_ - 1);
    Tally own = tally_of(rank, call.purpose, std::move(call.values));
    ours ? merge(*ours, std::move(own), static_cast<std::uint32_t>(machines_.size()))
         : void(ours = std::move(own));
  }
  stage_ = Stage::collecting;
  meetings_.meet(std::move(ours).value_or(Tally{}), Lane::roll_calls);
}

void RollCall::summon() {
  summoned_at_ = context_.now;
  for (const NodeId node : partners_in(meetings_.tree())) {
    links_.keep_in_touch(node);
    links_.post(node, msg::Summons{attempt_, serial_});
  }
}

void RollCall::tick() {
  if (stage_ == Stage::counting && !planted("summons-not-repeated") && attempt_ > context_.era.ended &&
      context_.now - summoned_at_ >= context_.lease_over(6))
    summon();
}

}  // namespace fdsm
