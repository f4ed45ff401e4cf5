#include "collective/attendance.h"

#include <fmt/format.h>

#include <utility>

#include "collective/tally.h"
#include "core/desk.h"

namespace fdsm {

void Attendance::begin(const Membership& membership, NodeId self) {
  *this = {};
  ranks_ = static_cast<std::uint32_t>(membership.nodes.size());
  for (std::uint32_t rank = 0; rank < ranks_; ++rank) {
    if (membership.nodes[rank] == self) seats_[rank];
  }
}

std::optional<Answer> Attendance::enter(std::uint32_t rank, call::Barrier call, std::uint64_t on_lanes) {
  const Purpose& purpose = call.purpose;
  const auto found = seats_.find(rank);
  if (found == seats_.end()) return refusal(fmt::format("rank {} does not belong on this node", rank));
  Seat& seat = found->second;
  if (seat.purpose && seat.calling) {
    return refusal(fmt::format("another thread or process of rank {} is already waiting in {}", rank,
                               call_of(*seat.purpose)));
  }
  // The rank timed out in a call and then exited. It has been counted, so its stand-in sees that call out.
  if (seat.purpose && purpose.kind == Purpose::Kind::exit) {
    seat.calling = true;
    return std::nullopt;
  }
  if (seat.purpose && seat.purpose != purpose) return refusal(call_again(*seat.purpose));
  if (call.values.size() != bytes_from(rank, purpose)) return refusal("the values have the wrong length");
  if (seat.purpose && seat.process != call.process && seat.values != call.values) {
    return refusal(fmt::format(
        "another process of rank {} has left {} unfinished, and the other ranks count on that call; "
        "end no process in the middle of a collective call",
        rank, call_of(purpose)));
  }
  seat.calling = true;
  if (std::exchange(seat.purpose, purpose)) return std::nullopt;

  seat.early = true;
  seat.process = call.process;
  seat.values = call.values;
  Tally own = tally_of(rank, purpose, std::move(call.values));
  own.ticket = call.ticket;
  own.lanes = call.lanes.ticket;
  if (!call.lanes.address.empty() && purpose.bytes <= Desk::most_bytes && ranks_ <= Seating::most_ranks)
    own.addresses = {{rank, call.lanes.address.front()}};
  on_lanes != 0 ? undecided_.push_back({on_lanes, call.site, std::move(own)}) : count(std::move(own));
  return std::nullopt;
}

void Attendance::decide(const std::function<const Tally*(std::uint64_t)>& whole,
                        const std::function<void(std::uint32_t, std::uint32_t)>& counted) {
  for (auto& [number, site, own] : std::exchange(undecided_, {})) {
    if (const Tally* passed = whole(number)) {
      seats_.at(own.first.rank).passed_already = *passed;
    } else {
      counted(own.first.rank, site);
      count(std::move(own));
    }
  }
}

const Tally* Attendance::passed_already(std::uint32_t rank) const {
  const std::optional<Tally>& whole = seats_.at(rank).passed_already;
  return whole ? &*whole : nullptr;
}

void Attendance::count(Tally own) {
  ++present_;
  tally_ ? merge(*tally_, std::move(own), ranks_) : void(tally_ = std::move(own));
}

std::optional<Tally> Attendance::take_tally() {
  if (present_ < seats_.size()) return std::nullopt;
  present_ = 0;
  for (auto& [rank, seat] : seats_) seat.early = false;
  return std::exchange(tally_, std::nullopt);
}

bool Attendance::early(std::uint32_t rank) const {
  const auto seat = seats_.find(rank);
  return seat != seats_.end() && seat->second.early;
}

bool Attendance::counted_early(std::uint32_t rank) const {
  return early(rank) && passed_already(rank) == nullptr &&
         std::ranges::count(undecided_, rank, [](const Undecided& one) { return one.own.first.rank; }) == 0;
}

std::optional<Purpose> Attendance::purpose_of(std::uint32_t rank) const {
  const auto seat = seats_.find(rank);
  return seat != seats_.end() ? seat->second.purpose : std::nullopt;
}

void Attendance::step_out(std::uint32_t rank) {
  if (const auto seat = seats_.find(rank); seat != seats_.end()) seat->second.calling = false;
}

Answer Attendance::leave(std::uint32_t rank, const Tally& whole) {
  Answer answer = answer_to(rank, whole);
  seats_.at(rank) = {};
  return answer;
}

Answer answer_to(std::uint32_t rank, const Tally& whole) {
  if (!whole.agreed()) {
    const bool named = rank == whole.first.rank || rank == whole.dissent.rank;
    return refusal(describe_dissent(whole),
                   named ? Refusal::Effect::ends_job : Refusal::Effect::job_is_ending);
  }
  if (!whole.partials.empty()) return {.report = Combined{whole.partials.front().values, whole.ticket}};
  return whole.ticket.serial != 0 ? Answer{.report = Combined{{}, whole.ticket}} : Answer{};
}

}  // namespace fdsm
