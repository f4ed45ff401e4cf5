#include "keeping/mending.h"

#include <bit>
#include <set>

#include "core/planted.h"
#include "keeping/directory.h"

namespace fdsm {
namespace {

constexpr std::size_t urgent_window = 512;
constexpr std::size_t background_window = 128;
constexpr std::size_t crowded_window = 48;

std::size_t copies_on(unsigned seats) { return static_cast<std::size_t>(std::popcount(seats)); }

}  // namespace

std::uint8_t Mending::counted(const Chosen& chosen) const {
  return static_cast<std::uint8_t>(~(chosen.confirmed ? 0U : discounted_));
}

bool Mending::needless(const Chosen& chosen) const {
  return copies_on(chosen.holders & counted(chosen)) >= quorum;
}

// Slow copies mean full queues, in which the tenants' pages stand too.
std::size_t Mending::window() const {
  if (pace_ == Pace::urgent) return urgent_window;
  return usual_wait_ > context_.lease_over(10) ? crowded_window : background_window;
}

// Asking again for what only stands in a queue would multiply the load just when it is highest.
Duration Mending::patience(const Active& active) const {
  if (pace_ == Pace::urgent) return context_.lease_over(active.late ? 3 : 10) + context_.grace;
  const Duration least = context_.lease_over(active.holders == 0 ? 3 : 1);
  return std::clamp(3 * usual_wait_, least, 4 * context_.settings.lease) + context_.grace;
}

bool Mending::lacks_source(const Active& active) const {
  const std::size_t seat = active.source % keeper_count;
  return (active.holders >> seat & 1U) == 0 || !links_.can_keep(seats_[seat].node);
}

// Those that may never be found go last, or they could fill the window for ever.
void Mending::add(const Chosen& chosen) {
  if (chosen.holders == 0) return waiting_.push_back(chosen);
  waiting_.push_front(chosen);
  ++held_;
}

std::vector<PageId> Mending::copyless() const {
  std::set<PageId> pages;
  for (const auto& [subject, active] : active_) {
    if (active.holders == 0) pages.insert(subject.page);
  }
  for (auto chosen = waiting_.rbegin(); chosen != waiting_.rend() && chosen->holders == 0; ++chosen)
    pages.insert(chosen->page);
  return {pages.begin(), pages.end()};
}

void Mending::finish(std::map<PageVersion, Active>::iterator entry) {
  if (entry->second.held) --held_;
  active_.erase(entry);
}

void Mending::advance(std::uint8_t targets, std::size_t shares) {
  targets_ = targets;
  if (context_.now - checked_at_ >= context_.lease_over(30)) {
    checked_at_ = context_.now;
    for (auto& [subject, active] : active_) {
      if (context_.now - active.asked_at < patience(active)) continue;
      if (!repeat_.due(active.asked_at, lacks_source(active))) continue;
      ++active.source;
      active.late = true;
      fetch(subject, active);
    }
  }
  // Starting in lumps keeps the copies in few batches and few commits.
  const std::size_t room = shares * window();
  if (active_.size() > room / 2) return;
  for (; !waiting_.empty() && active_.size() < room; waiting_.pop_front()) {
    const Chosen& chosen = waiting_.front();
    const PageVersion subject{chosen.page, chosen.version};
    const std::size_t source = seat_of(seats_, context_.self.node).value_or(0);
    fetch(subject, active_[subject] = {chosen.holders, context_.now, Time{}, source, chosen.holders != 0,
                                       counted(chosen)});
  }
}

void Mending::fetch(const PageVersion& subject, Active& active) {
  active.asked_at = context_.now;
  // A keeper that was replaced while it was away keeps its pages until they have been copied.
  if (active.holders == 0 && active.late) {
    if (former_keeper_) links_.post(*former_keeper_, msg::Fetch{subject.page, subject.version, true});
    if (!planted("former-keeper-sought-at-random") && !std::exchange(asked_all_, true)) {
      for (std::size_t index = 0; index < context_.hosts.size(); ++index) {
        const auto node = static_cast<NodeId>(index);
        if (!context_.host(node).lost && !seat_of(seats_, node))
          links_.post(node, msg::Fetch{subject.page, subject.version, true});
      }
    }
    links_.post(static_cast<NodeId>(context_.random() % context_.hosts.size()),
                msg::Fetch{subject.page, subject.version, true});
  }
  for (std::size_t step = 0; step < keeper_count; ++step, ++active.source) {
    const std::size_t seat = active.source % keeper_count;
    if ((active.holders != 0 && (active.holders >> seat & 1U) == 0) || !links_.can_keep(seats_[seat].node))
      continue;
    links_.post(seats_[seat].node, msg::Fetch{subject.page, subject.version, true});
    // With no known holder, any of the keepers that did not report may have it.
    if (active.holders != 0) return;
  }
}

void Mending::on(Peer from, const msg::Fetched& fetched) {
  const auto entry = active_.find({fetched.page, fetched.version});
  const auto source = seat_of(seats_, from.node);
  if (entry == active_.end()) return;
  Active& active = entry->second;
  const auto source_bit = static_cast<std::uint8_t>(source ? 1U << *source : 0);
  if (fetched.kind != msg::Fetched::Kind::found) {
    // A holder drops a version only once a newer one is on three keepers.
    if (fetched.kind == msg::Fetched::Kind::superseded && (active.holders & source_bit) != 0) {
      finish(entry);
    } else {
      active.holders &= static_cast<std::uint8_t>(~source_bit);
      lost_a_source_ = lost_a_source_ || (active.held && active.holders == 0);
    }
    return;
  }
  if (!source) former_keeper_ = from.node;
  auto copies = copies_on(active.holders & active.counted);
  for (std::size_t seat = 0; seat < keeper_count && (copies < quorum || active.late); ++seat) {
    if (((targets_ & active.counted & ~active.holders) >> seat & 1U) == 0 ||
        !links_.can_keep(seats_[seat].node))
      continue;
    links_.post(seats_[seat].node, msg::Mend{generation_, fetched.page, fetched.version, fetched.body});
    ++copies;
  }
}

void Mending::on(Peer from, const msg::Mended& mended) {
  const auto entry = active_.find({mended.page, mended.version});
  const auto seat = seat_of(seats_, from.node);
  if (entry == active_.end() || !seat || mended.generation != generation_) return;
  entry->second.holders |= static_cast<std::uint8_t>(1U << *seat);
  if (copies_on(entry->second.holders & entry->second.counted) < quorum) return;
  ++context_.counters.pages_mended;
  repeat_.answered();
  repeat_.reached(entry->second.asked_at);
  usual_wait_ += (context_.now - entry->second.began - usual_wait_) / 16;
  finish(entry);
}

}  // namespace fdsm
