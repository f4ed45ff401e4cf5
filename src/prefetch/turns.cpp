#include "prefetch/turns.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr int thrashing = 3;
constexpr int highest_score = 8;
/// With several hundred, turns were seen to take longer than the faults that they save. See
/// journal/prefetch.md.
constexpr std::size_t most_pages = 128;
constexpr std::size_t most_ranks = 32;
/// The time in which all that wait get a slice: several times what it takes to move the pages.
constexpr Duration round_time = 1ms;
constexpr Duration round_time_a_page = 50us;
/// A page that has not changed while the process ran for so long is no longer in use.
constexpr Duration turn_idle = 15us;
constexpr Duration idle_a_page = 4us;
/// For a rival that is not taking turns.
constexpr Duration turn_patience = 50us;

}  // namespace

// Turns put the ranks in single file, and each must move all the pages. So they begin only once repeated
// faults have cost several times that.
bool Turns::worth_it() const {
  const std::size_t ranks = std::min(advice_.context().hosts.size(), most_ranks);
  return written_.size() <=
             std::min<std::size_t>(most_pages, advice_.context().settings.resident_limit / 4) &&
         (took_turns_ ? 4 : 1) * repeats_ >= written_.size() * ranks / 2;
}

void Turns::fault(PageId page, bool repeated) {
  score_ = std::clamp(score_ + (repeated ? 1 : -1), 0, highest_score);
  repeats_ += repeated ? 1 : 0;
  if (!repeated && written_.size() <= most_pages) written_.push_back(page);
  if (score_ == 0) end_turn();
  if (ticket_ == 0) {
    if (score_ < thrashing || !worth_it()) return;
    if (!std::exchange(taking_turns_, true)) {
      for (const PageId written : written_) pages_.try_emplace(written);
    }
    begin_turn();
  }
  if (pages_.size() < most_pages) pages_[page] = {};
}

void Turns::pause() {
  end_turn();
  if (!written_.empty()) took_turns_ = taking_turns_;
  pages_.clear();
  written_.clear();
  repeats_ = 0;
  taking_turns_ = false;
}

void Turns::begin_turn() {
  ticket_ = ++last_ticket_;
  began_ = pace_.ran();
  for (auto& [page, kept] : pages_) {
    kept = {.digest = advice_.digest(page)};
    advice_.want(page, Access::write);
  }
}

void Turns::end_turn() {
  if (std::exchange(ticket_, 0) == 0) return;
  leaving_.clear();
  for (const auto& [page, kept] : pages_) advice_.reconsider(page);
}

bool Turns::glance(PageId page, Kept& kept) {
  const auto digest = advice_.digest(page);
  if (!kept.digest) kept.digest = advice_.digest_of_version(page);
  return std::exchange(kept.digest, digest) != digest;
}

Time Turns::keep_until(PageId page, const Rival& rival, bool ahead) {
  Kept& kept = pages_.at(page);
  const auto count = static_cast<int>(pages_.size());
  const Duration slice = (round_time + count * round_time_a_page) / static_cast<int>(rival.waiting);
  if (pace_.ran() - began_ >= slice) return end_turn(), Time{};

  kept.changed_at = std::min(kept.changed_at, pace_.ran());
  if (pace_.ran() - kept.changed_at >= turn_idle + count * idle_a_page) {
    if (!glance(page, kept)) {
      pages_.erase(page);
      if (pages_.empty()) end_turn();
      return {};
    }
    kept.changed_at = pace_.ran();
  }

  if (rival.urge.ticket == 0 && rival.urge.needed()) {
    kept.needed_at = std::min(kept.needed_at, pace_.ran());
    ahead = pace_.blocked() || pace_.ran() - kept.needed_at >= turn_patience;
  } else if (rival.urge.ticket == 0) {
    ahead = false;
  }
  // With one page there is nothing to gather, and the owner's queue is the only order.
  if (count == 1 && rival.urge.ticket != 0 && !pace_.blocked()) ahead = false;
  if (!ahead && !(pace_.stuck() && rival.urge.needed())) return pace_.next_look();
  if (rival.takes && !std::exchange(kept.leaving, true)) leaving_.push_back(page);
  return {};
}

void Turns::advance() {
  std::erase_if(leaving_, [&](PageId page) {
    const auto found = pages_.find(page);
    if (found == pages_.end() || !found->second.leaving) return true;
    if (advice_.view(page).owned) return false;
    found->second = {};
    if (pages_.size() > 1) advice_.want(page, Access::write);
    return true;
  });
}

}  // namespace fdsm
