#include "keeping/loader.h"

#include "core/invariant.h"

namespace fdsm {
namespace {

/// When others have answered so many of a keeper's loads while it has answered none, it has a queue of work
/// that nobody needs. New loads then start elsewhere, for so many leases.
constexpr std::size_t bypasses_that_shun = 64;
constexpr int leases_shunned = 4;

}  // namespace

const View& Loader::view(PageId page) const {
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(page));
  INVARIANT(tenancy != nullptr && tenancy->bound(), "a page was loaded without a tenancy");
  return tenancy->view;
}

Loader::Line& Loader::line(NodeId keeper) {
  const auto known = lines_.find(keeper);
  if (known != lines_.end()) return known->second;
  return lines_.emplace(keeper, Line{Repeat{context_, context_.timing.resend}}).first->second;
}

void Loader::load(PageId page, Version version, std::function<void(Body)> done) {
  const View& view = this->view(page);
  std::size_t first =
      seat_of(view.seats, context_.self.node).value_or(seat_of(view.seats, view.steward.node).value_or(0));
  if (context_.now < line(view.seats[first].node).shunned_until) first = (first + 1) % keeper_count;
  ++context_.counters.pages_loaded;
  ask(page, loads_.insert_or_assign(page, Loading{version, std::move(done), first}).first->second);
}

void Loader::ask(PageId page, Loading& loading) {
  const Seats& seats = view(page).seats;
  for (std::size_t skipped = 0; skipped < keeper_count && !links_.can_keep(seats[loading.seat].node);
       ++skipped) {
    loading.seat = (loading.seat + 1) % keeper_count;
  }
  ++loading.tries;
  loading.question = ++questions_;
  loading.asked_at = context_.now;
  loading.asked_twice = (loading.asked >> loading.seat & 1U) != 0;
  loading.asked |= static_cast<std::uint8_t>(1U << loading.seat);
  line(seats[loading.seat].node).questions.emplace_back(page, loading.question);
  links_.post(seats[loading.seat].node, msg::Fetch{page, loading.version});
}

void Loader::ask_next(PageId page, Loading& loading) {
  loading.seat = (loading.seat + 1) % keeper_count;
  ask(page, loading);
}

// Only versions that were found count, since a refusal overtakes what waits for the disk. An answer that may
// be to either of two questions does not show where its keeper's queue stands, but that repeats are of use.
void Loader::note_progress(const Seats& seats, NodeId keeper, const Loading& loading) {
  const bool asked_last = keeper == seats[loading.seat].node;
  const bool in_order = !asked_last || !loading.asked_twice;
  Line& own = line(keeper);
  own.bypasses = 0;
  if (in_order) own.repeat.answered();
  if (in_order && asked_last) own.repeat.reached(loading.asked_at);
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    if ((loading.late >> seat & 1U) == 0 || (seats[seat].node == keeper && in_order)) continue;
    Line& late = line(seats[seat].node);
    late.repeat.bypassed();
    if (++late.bypasses >= bypasses_that_shun)
      late.shunned_until = context_.now + leases_shunned * context_.timing.lease;
  }
}

void Loader::on(Peer from, msg::Fetched fetched) {
  const auto entry = loads_.find(fetched.page);
  if (entry == loads_.end() || entry->second.version != fetched.version) return;
  Loading& loading = entry->second;
  const Seats& seats = view(fetched.page).seats;
  if (fetched.kind == msg::Fetched::Kind::found) {
    note_progress(seats, from.node, loading);
    const auto done = std::move(loading.done);
    loads_.erase(entry);
    return done(std::move(fetched.body));
  }
  if (from.node != seats[loading.seat].node) return;
  // After a whole round of refusals the timer takes over: the page waits, and never reads as something else.
  loading.refused = loading.tries > keeper_count;
  if (!loading.refused) ask_next(fetched.page, loading);
}

// All may seem to be gone only because this node's link is full.
bool Loader::has_better(PageId page, NodeId keeper) const {
  const auto able = [&](const Seat& seat) { return links_.can_keep(seat.node); };
  return !links_.can_keep(keeper) && std::ranges::any_of(view(page).seats, able);
}

void Loader::repeat() {
  for (auto& [keeper, line] : lines_) {
    for (; !line.questions.empty(); line.questions.pop_front()) {
      const auto [page, question] = line.questions.front();
      const auto entry = loads_.find(page);
      if (entry == loads_.end() || entry->second.question != question) continue;
      Loading& loading = entry->second;
      if (!line.repeat.due(loading.asked_at, loading.refused || has_better(page, keeper))) break;
      if (!std::exchange(loading.refused, false))
        loading.late |= static_cast<std::uint8_t>(1U << loading.seat);
      loading.tries = 0;
      ask_next(page, loading);
    }
  }
}

void Loader::forfeit(ShardId shard) {
  std::erase_if(loads_, [&](const auto& entry) { return context_.layout.shard_of(entry.first) == shard; });
}

}  // namespace fdsm
