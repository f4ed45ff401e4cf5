// The steps by which a rank changes its own rights. It may stop between any two, for any time, while its node
// revokes them.
#include <cstring>

#include "core/planted.h"
#include "direct/rank_executor.h"

namespace fdsm {
namespace {

/// For runs in the order of their first pages.
void merge_into(std::vector<PageRun>& runs, PageRun run) {
  if (runs.empty() || run.first < runs.back().first || runs.back().end() < run.first)
    return runs.push_back(run);
  runs.back() = PageRun::between(runs.back().first, std::max(runs.back().end(), run.end()));
}

}  // namespace

// A neighbour that has this rank's new strip may store to its own next, so it is first told what is done
// with.
Task RankExecutor::give(Receives receives) {
  if (!connected()) co_return;
  follow_roster();
  runs_.clear();
  for (bool passed_mapped = true; const Import& import : imports_) {
    passed_mapped = passed_mapped || import.state == Import::State::mapped;
    if (import.state != Import::State::spent) continue;
    if (!std::exchange(passed_mapped, false) && runs_.back().end() < import.run.first) {
      const PageRun gap = PageRun::between(runs_.back().end(), import.run.first);
      if (pages_.bridges(gap)) merge_into(runs_, gap);
    }
    merge_into(runs_, import.run);
  }
  if (!runs_.empty()) {
    co_await step();
    if (planted("rank-done-while-mapped") || pages_.unmap(runs_)) {
      for (Import& import : imports_) {
        if (import.state == Import::State::spent) import.state = Import::State::returned;
      }
    }
    co_await step();
  }
  tell_writers();
  if (receives == Receives::all) receive();
  bool any = false;
  for (Export& one : exports_) {
    if (one.state == Export::State::returned && one.wanted && due(*one.wanted)) {
      if (!planted("rank-sends-unannounced")) roster_.exports[one.slot].lent = one.number;
      one.state = Export::State::shutting;
    }
    any |= one.state == Export::State::shutting;
  }
  if (any && !roster_.node_opens) co_await send_due();
  lanes_->flush();
}

void RankExecutor::tell_writers() {
  using enum Import::State;
  for (Import& import : imports_) {
    if (!import.lane) continue;
    if (import.state == returned) {
      lanes_->send(*import.lane, {LaneRecord::Kind::done, import.serial}, {});
      import.state = idle;
    }
    if (import.state != idle || !import.wanted) continue;
    lanes_->send(*import.lane,
                 {LaneRecord::Kind::want, import.serial, import.wanted->beat, import.wanted->gate}, {});
    import.state = asked;
  }
}

void RankExecutor::receive() {
  using Kind = LaneRecord::Kind;
  arrivals_.clear();
  lanes_->receive(arrivals_);
  for (const Lanes::Arrival& arrival : arrivals_) {
    const LaneRecord& record = arrival.record;
    if (record.kind == Kind::data) {
      const auto import = std::ranges::find(imports_, record.serial, &Import::serial);
      if (import != imports_.end()) note_data(*import, arrival);
      continue;
    }
    const auto one = std::ranges::find_if(exports_, [&](const Export& other) {
      return other.serial == record.serial && other.lane == arrival.lane;
    });
    if (one == exports_.end()) continue;
    // One that has crossed the pages is repeated if they will not do.
    if (record.kind == Kind::want && one->state == Export::State::returned)
      one->wanted = When{record.beat, record.gate};
    if (record.kind != Kind::done || one->state != Export::State::lent) continue;
    roster_.exports[one->slot].lent = 0;
    one->state = Export::State::returned;
    one->punctual.confirm();
    to_open_.push_back(&*one);
    if (planted("rank-opens-before-last-done"))
      for (const Export& other : exports_) roster_.exports[other.slot].lent = 0;
  }
}

void RankExecutor::note_data(Import& import, const Lanes::Arrival& arrival) {
  import.lane = arrival.lane;
  import.state = Import::State::returned;
  if (import.wanted && import.wanted->same({arrival.record.beat, arrival.record.gate}) &&
      arrival.bytes.size() == import.run.count * page_size)
    arrived_.emplace_back(&import, arrival.bytes);
}

bool RankExecutor::due(const When& when) {
  const bool has_word = when.gate != Gate{} && when.gate.offset <= page_size - sizeof(std::uint64_t);
  const std::span page = has_word ? pages_.held({when.gate.page}) : std::span<const std::byte>{};
  if (page.empty()) return beats_.name() >= when.beat;
  std::uint64_t word = 0;
  std::memcpy(&word, &page[when.gate.offset], sizeof word);
  return word >= when.gate.value;
}

// It needs no right to send. If the bytes can change before the reader is done, its import has ended.
Task RankExecutor::send_due() {
  runs_.clear();
  // Each call interrupts the rank's other threads. What is lent is shut already, and may join two runs.
  std::optional<PageId> shut_until;
  for (const Export& one : exports_) {
    const bool adjoins = shut_until && one.run.first <= *shut_until;
    if (one.state == Export::State::shutting)
      merge_into(runs_, adjoins ? PageRun::between(std::min(runs_.back().end(), one.run.first), one.run.end())
                                : one.run);
    if (one.state == Export::State::shutting || (adjoins && one.state == Export::State::lent))
      shut_until = std::max(shut_until.value_or(PageId{}), one.run.end());
  }
  for (const PageRun run : runs_) {
    co_await step();
    if (!planted("sent-while-open") && !pages_.protect(run)) co_return;
  }
  ++sendings_;
  for (Export& one : exports_) {
    if (one.state != Export::State::shutting) continue;
    co_await step();
    const std::span bytes = pages_.held(one.run);
    if (bytes.empty()) continue;
    const When when = std::exchange(one.wanted, {}).value_or(When{});
    lanes_->send(one.lane, {LaneRecord::Kind::data, one.serial, when.beat, when.gate}, {bytes, sendings_});
    one.state = Export::State::lent;
    one.lent_at = beats_.count_at(when.beat).value_or(beats_.count());
  }
}

Task RankExecutor::take() {
  if (!arrived_.empty()) co_await map_arrived();
  if (!to_open_.empty()) co_await open_returned();
  if (arrivals_.empty()) co_return;
  tell_writers();
  lanes_->flush();
}

Task RankExecutor::map_arrived() {
  std::ranges::sort(arrived_, {}, [](const auto& one) { return one.first; });
  for (const auto& one : arrived_) {
    if (one.first->reached) continue;
    co_await step();
    one.first->reached = pages_.reach(one.first->run);
  }
  co_await step();
  roster_.mapping.enter();
  // If it stands now, the frames that were reached are its own.
  std::erase_if(arrived_, [&](const auto& one) {
    one.first->wanted.reset();
    return !one.first->reached || (!planted("rank-fills-ended-import") && !stands(*one.first));
  });
  fillings_.clear();
  for (const auto& [import, bytes] : arrived_) fillings_.push_back({import->run, bytes});
  co_await step();
  const std::size_t filled = pages_.fill(fillings_);
  for (; arrived_.size() > filled; arrived_.pop_back()) arrived_.back().first->reached = false;
  runs_.clear();
  for (const auto& [import, bytes] : arrived_) merge_into(runs_, import->run);
  std::uint64_t taken = roster_.pages_taken.load(std::memory_order_relaxed);
  for (const PageRun run : runs_) {
    co_await step();
    pages_.map(run);
    taken += run.count;
  }
  roster_.pages_taken.store(taken, std::memory_order_relaxed);
  co_await step();
  runs_.clear();
  for (const auto& [import, bytes] : arrived_) {
    import->state = Import::State::mapped;
    import->punctual.confirm();
    if (!stands(*import)) runs_.push_back(import->run);
  }
  arrived_.clear();
  // It may have mapped frames that the node has since put there, and would not know to take away.
  while (!runs_.empty() && !pages_.unmap(runs_)) co_await step();
  roster_.mapping.leave();
}

// A node that finds it inside gives the process none of those pages until it has left, so no handler may run.
Task RankExecutor::open_returned() {
  const auto for_each_to_open = [&](auto visit) {
    for (const Export* one : to_open_)
      roster_.for_each_returned(one->run, [&](PageRun part) { visit(*one, part); });
  };
  bool any = false;
  for_each_to_open([&](const Export&, PageRun) { any = true; });
  if (!any) co_return to_open_.clear();
  std::ranges::sort(to_open_);
  co_await step();
  pages_.hold_signals(true);
  if (!planted("rank-opens-unannounced")) roster_.opening.enter();
  runs_.clear();
  for_each_to_open([&](const Export& one, PageRun part) {
    // In this order: while the export stands, the page can be gated for no other process.
    for (const PageId page : part.pages()) {
      if ((planted("rank-opens-ungated-page") || pages_.gated(page)) && stands(one))
        merge_into(runs_, {page});
    }
  });
  to_open_.clear();
  for (const PageRun run : runs_) {
    co_await step();
    pages_.unprotect(run);
  }
  co_await step();
  if (!planted("rank-opens-unannounced")) roster_.opening.leave();
  pages_.hold_signals(false);
}

}  // namespace fdsm
