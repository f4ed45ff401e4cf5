// What the rank is to do, and when. rank_rights.cpp does it.
#include "direct/rank_executor.h"

#include "exchange/learner.h"

namespace fdsm {
namespace {

/// A beat's name has room for so many meetings on a board after each that the nodes hold.
constexpr std::uint64_t most_barriers_unseen = 2048;

constexpr auto first_page = [](const auto& one) { return one.run.first; };

}  // namespace

RankExecutor::RankExecutor(Roster& roster, OwnPages& pages)
    : roster_(roster), pages_(pages), learner_(std::make_unique<Learner>()) {}

RankExecutor::~RankExecutor() = default;

void RankExecutor::connect(Lanes& lanes) {
  lanes_ = &lanes;
  roster_.address = lanes.address();
  roster_.has_address = true;
}

void RankExecutor::follow_roster() {
  const std::uint64_t edition = roster_.edition;
  if (std::exchange(edition_, edition) == edition || !connected()) return;
  std::erase_if(imports_,
                [&](const Import& one) { return !stands(one) && (learner_->forget(one.run.first), true); });
  runs_.clear();
  std::erase_if(exports_,
                [&](const Export& one) { return !stands(one) && (runs_.push_back(one.run), true); });
  for (const PageRun run : runs_) {
    if (std::ranges::count(exports_, run, &Export::run) == 0) lanes_->forget(pages_.place_of(run));
  }
  if (imports_.empty() && learner_->beats().count() != 0) *learner_ = {};
  std::array<bool, Roster::capacity> imported{}, exported{};
  for (const Import& one : imports_) imported[one.slot] = true;
  for (const Export& one : exports_) exported[one.slot] = true;
  for (std::size_t slot = 0; slot < roster_.used_imports().size(); ++slot) {
    if (!imported[slot]) adopt_import(slot);
  }
  for (std::size_t slot = 0; slot < roster_.used_exports().size(); ++slot) {
    if (!exported[slot]) adopt_export(slot);
  }
  std::ranges::sort(imports_, {}, first_page);
  std::ranges::sort(exports_, {}, first_page);
  for (Import& import : imports_) {
    if (import.lane || roster_.imports[import.slot].granted != import.serial) continue;
    const LaneAddress writer = roster_.imports[import.slot].writer;
    std::atomic_thread_fence(std::memory_order_acquire);
    if (stands(import)) import.lane = lanes_->open(writer);
  }
}

// The node may end it, and use its slot again, while this copies it.
void RankExecutor::adopt_import(std::size_t slot) {
  const Roster::Import& entry = roster_.imports[slot];
  const Import import{slot, entry.serial, entry.run, When{entry.beat, entry.gate}};
  if (import.serial == 0) return;
  const Lesson lesson = entry.lesson;
  std::atomic_thread_fence(std::memory_order_acquire);
  if (!stands(import)) return;
  imports_.emplace_back(import).used_at = import.wanted.value_or(When{}).beat;
  learner_->adopt(import.run.first, lesson);
}

void RankExecutor::adopt_export(std::size_t slot) {
  const Roster::Export& entry = roster_.exports[slot];
  const Export one{slot, entry.number, entry.run, entry.serial, When{entry.beat, entry.gate}, entry.life};
  const LaneAddress reader = entry.reader;
  std::atomic_thread_fence(std::memory_order_acquire);
  if (one.number != 0 && stands(one)) exports_.emplace_back(one).lane = lanes_->open(reader);
}

RankExecutor::Import* RankExecutor::import_of(PageId page) {
  const auto after = std::ranges::upper_bound(imports_, page, {}, first_page);
  return after != imports_.begin() && page < after[-1].run.end() ? &after[-1] : nullptr;
}

void RankExecutor::barrier(std::uint32_t site) {
  follow_roster();
  round_.reset();
  awaited_ = {};
  beats_.barrier(++barriers_);
  roster_.beat.store(beats_.name(), std::memory_order_release);
  if (!imports_.empty()) carry_out(learner_->barrier(barriers_, site));
}

void RankExecutor::wait(const call::Wait& wait) {
  follow_roster();
  awaited_ = {Gate::Kind::word, wait.offset, wait.page, wait.value};
  if (std::exchange(round_, wait.value) == wait.value)
    return imports_.empty() ? void() : learner_->wait(wait);
  beats_.round();
  roster_.beat.store(beats_.name(), std::memory_order_release);
  if (!imports_.empty()) carry_out(learner_->round(wait));
}

bool RankExecutor::node_needs(const Roster::Beat& beat) const {
  return beat.is_round ? roster_.needs_round : roster_.needs_barrier;
}

bool RankExecutor::calls_node(const Roster::Beat& beat) {
  if (!connected() && !beat.is_round) return false;
  if (auto& wanted = roster_.calls_wanted_at(beat.wait.site); wanted != 0) return --wanted, true;
  return node_needs(beat) || (!beat.is_round && meets_at_node());
}

bool RankExecutor::meets_at_node() const {
  return connected() && roster_.learning && barriers_ % most_barriers_unseen == 0;
}

bool RankExecutor::log(const Roster::Beat& beat) {
  if (!beat.is_round && !(connected() && (roster_.learning || node_needs(beat)))) return false;
  const std::uint64_t unread = roster_.log_written - roster_.log_read;
  if (unread >= Roster::logged_beats) return true;
  roster_.log[roster_.log_written % Roster::logged_beats] = {beat.is_round, beat.wait, beats_.name()};
  ++roster_.log_written;
  return node_needs(beat) || unread >= Roster::logged_beats / 2;
}

void RankExecutor::carry_out(const Plan& next) {
  const auto for_each_in = [&](PageRun run, auto visit) {
    auto one = std::ranges::lower_bound(imports_, run.first, {}, first_page);
    for (; one != imports_.end() && one->run.first < run.end(); ++one) visit(*one);
  };
  for (Import& import : imports_) {
    if (!std::exchange(import.to_drop, false)) continue;
    import.wanted.reset();
    import.used_at = 0;
    if (import.state == Import::State::mapped) import.state = Import::State::spent;
  }
  for (const PageRun run : next.drop) for_each_in(run, [](Import& import) { import.to_drop = true; });
  const std::uint64_t last = std::exchange(last_beat_, beats_.name());
  for (const Plan::Fetch& fetch : next.fetch) {
    for_each_in(fetch.run, [&](Import& import) {
      if (fetch.when != Gate{} || import.used_at <= last) want(import, {beats_.name() + 1, fetch.when});
    });
  }
}

void RankExecutor::want(Import& import, const When& when) {
  using enum Import::State;
  if (import.wanted && import.wanted->same(when)) return;
  import.wanted = when;
  import.used_at = when.beat;
  if (import.state == mapped) import.state = spent;
  if (import.state == asked) import.state = idle;
}

bool RankExecutor::reached(const call::Wait& wait) {
  Import* const import = import_of(wait.page);
  if (import == nullptr) return false;
  if (import->state == Import::State::mapped) {
    const std::optional<std::uint64_t> word = pages_.word(wait.page, wait.offset);
    if (!word || !stands(*import)) return false;
    if (wait.ends_at(*word)) return true;
  }
  want(*import, {beats_.name(), {Gate::Kind::word, wait.offset, wait.page, wait.value}});
  return false;
}

bool RankExecutor::due(const Import& import) const {
  if (!import.wanted) return false;
  const Gate& gate = import.wanted->gate;
  if (gate == Gate{}) return !round_ && import.wanted->beat <= beats_.name();
  return round_ && gate.page == awaited_.page && gate.offset == awaited_.offset &&
         gate.value <= awaited_.value;
}

// The news of a barrier can overtake a reader's `done`, and the next store would then end its import.
bool RankExecutor::due(const Export& one) const {
  return one.state == Export::State::lent && one.life != 0 && !round_ &&
         beats_.count() >= one.lent_at + one.life;
}

std::uint64_t RankExecutor::pages_due() const {
  std::uint64_t pages = 0;
  for (const Export& one : exports_) pages += due(one) && !one.punctual.suspended() ? one.run.count : 0;
  for (const Import& import : imports_)
    pages += due(import) && !import.punctual.suspended() ? import.run.count : 0;
  return pages;
}

void RankExecutor::go_on() {
  for (Import& import : imports_) {
    if (due(import)) import.punctual.refute();
  }
  for (Export& one : exports_) {
    if (due(one)) one.punctual.refute();
  }
}

}  // namespace fdsm
