// What becomes of the calls and faults that wait for a shard which can never answer, or must not.
#include <fmt/format.h>

#include "calls/processes.h"
#include "core/planted.h"
#include "record/pages.h"

namespace fdsm {
namespace {

bool needs(const Layout& layout, const Call& call, ShardId shard, bool forgotten) {
  return std::visit(
      [&]<class Kind>(const Kind& made) {
        if constexpr (requires { made.page; }) return layout.shard_of(made.page) == shard;
        if constexpr (requires { made.name; }) return layout.shard_of(layout.lock_page(made.name)) == shard;
        if constexpr (requires { made.shard; }) return made.shard == shard;
        if constexpr (std::is_same_v<Kind, call::Checkpoint>) {
          return layout.shard_of(layout.control_page(job::record_page)) == shard ||
                 (!forgotten && made.purpose.kind == Purpose::Kind::restore);
        }
        return false;
      },
      call);
}

}  // namespace

void Processes::shard_ended(ShardId shard, bool forgotten) {
  const std::string cause = fmt::format(
      "it needs shard {}, three of whose five keepers have lost their data; see `fdsm status`", raw(shard));
  std::vector<CallId> doomed;
  for (const auto& [id, pending] : calls_) {
    if (pending->own == nullptr && needs(context_.layout, pending->call, shard, forgotten))
      doomed.push_back(id);
  }
  for (const CallId id : doomed) fail(id, cause);
  if (context_.lending() && !planted("confirmation-waits-for-ever") && coherence_.awaits_confirmation(shard))
    stores_lost(shard);
  // Unlocks and flushes wait for them. The node's own changes of the job record must never fail.
  coherence_.give_up_bundles(shard, context_.layout.control_page(job::record_page));
  std::vector<ProcessId> stuck = coherence_.take_faulters(shard);
  std::ranges::copy(locks_.holders_in(shard), std::back_inserter(stuck));
  fence_all(stuck, cause);
}

void Processes::refuse(PageId page) {
  const std::string cause =
      "an unfinished job of an earlier fdsm has lent from this block, so others may have read later bytes "
      "than "
      "were saved. Resume it, or use `fdsm dump` with --restore or --accept-loss";
  Demand& demand = coherence_.find(page)->demand();
  std::vector<CallId> doomed = demand.reads;
  std::ranges::copy(demand.firm_reads, std::back_inserter(doomed));
  std::ranges::transform(demand.waiters, std::back_inserter(doomed), &Waiter::call);
  std::ranges::transform(demand.operations, std::back_inserter(doomed), &PendingOperation::call);
  for (const CallId id : doomed) fail(id, cause);
  fence_all(demand.take_faulters(), cause);
}

void Processes::fence_all(std::span<const ProcessId> ids, std::string_view cause) {
  for (const ProcessId id : ids) {
    if (const auto process = processes_.find(id); process != processes_.end())
      fence(id, process->second, cause);
  }
}

void Processes::fail(CallId id, const std::string& cause) {
  const auto pending = calls_.find(id);
  if (pending == calls_.end()) return;
  const ProcessId caller = pending->second->process;
  // A rank gets no error that it has not asked for.
  if (Process& process = processes_.at(caller); process.attempt != 0) return fence(caller, process, cause);
  finish(id, {.outcome = withdraw(id, *pending->second), .report = Refusal{.cause = cause}});
}

}  // namespace fdsm
