#include "checkpoint/agent.h"

#include "core/invariant.h"
#include "core/planted.h"
#include "record/encoding.h"
#include "record/events.h"

namespace fdsm {

void Agent::start(Task procedure) {
  INVARIANT(!busy(), "an agent was given two procedures");
  paused_ = procedure_.emplace(std::move(procedure)).handle();
}

void Agent::stop() {
  if (!answer_) calls_.cancel(call_);
  answer_.emplace();
  procedure_.reset();
}

void Agent::advance() {
  if (!busy() || !answer_) return;
  paused_.resume();
  if (procedure_->handle().done()) procedure_.reset();
}

Task Agent::make(Call call) {
  answer_.reset();
  call_ = calls_.make(std::move(call), answer_);
  while (!answer_) co_await pause();
  INVARIANT(answer_->outcome == Outcome::ok, "a call of the node's own failed, though it has no timeout");
}

// Another agent may have seen a later one meanwhile.
void Agent::adopt(const job::JobRecord& record) {
  if (record.revision >= record_.revision) record_ = record;
  context_.learn(record.era());
}

Task Agent::read_record() {
  const Call read = call::Read{context_.layout.control_page(job::record_page)};
  co_await make(read);
  const auto record = answer_->bytes ? job::decode(*answer_->bytes) : job::JobRecord{};
  INVARIANT(record.has_value(), "the job record is of a later version of fdsm");
  adopt(*record);
}

Task Agent::submit(const job::Event& event, job::Submitted& result, const std::function<bool()>* allowed) {
  for (bool current = false;; current = true) {
    const auto next = job::apply(record_, event);
    result.applied = (allowed == nullptr || (*allowed)()) && next;
    // To join another's closing is only to read it. If all wrote, the oldest could lose every swap.
    const bool writes =
        result.applied && !(std::holds_alternative<job::CloseBlock>(event) && next->block == record_.block);
    result.record = writes ? *next : record_;
    if (planted("overtaken-checkpoint-counts") && std::holds_alternative<job::CloseBlock>(event) &&
        record_.block.now == Block::keeping)
      result.applied = false;
    if (!writes && current) co_return;
    if (writes) {
      const Call swap = job::swap_in(*next, context_.layout);
      co_await make(swap);
      if (answer_->value + 1 == next->revision) co_return adopt(*next);
    }
    co_await read_record();
  }
}

Task Agent::finish_restore() {
  if (!record_.rewinding) co_return;
  const Rewind due = record_.rewind_due();
  const Call rewind = call::Restore{due};
  co_await make(rewind);
  const job::Event conclude = job::Rewound{due.number};
  job::Submitted concluded;
  co_await submit(conclude, concluded);
}

}  // namespace fdsm
