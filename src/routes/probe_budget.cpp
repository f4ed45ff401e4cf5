#include "routes/probe_budget.h"

#include "core/planted.h"

namespace fdsm {

void ProbeBudget::note(NodeId node, Duration round_trip) {
  const std::uint32_t machine = context_.host(node).machine;
  if (round_trip <= context_.timing.ordinary_delay) return void(late_machines_.erase(machine));
  if (context_.same_machine(node)) return;
  Queue& queue = late_machines_[machine];
  queue.delay = std::min(round_trip, 4 * context_.timing.lease);
  queue.noted_at = context_.now;
}

Duration ProbeBudget::delay(NodeId node) const {
  const auto entry = late_machines_.find(context_.host(node).machine);
  if (entry == late_machines_.end()) return {};
  const Queue& queue = entry->second;
  // A queue would have let something out by now.
  return context_.now - queue.noted_at > context_.timing.silence + queue.delay ? Duration{} : queue.delay;
}

bool ProbeBudget::take(NodeId node) {
  if (planted("probes-unrationed") || delay(node) == Duration{}) return true;
  Queue& queue = late_machines_.at(context_.host(node).machine);
  const Duration pause = 2 * queue.delay * static_cast<int>(context_.nodes_on_this_machine());
  if (queue.probed_at != Time{} && context_.now - queue.probed_at < pause) {
    ++context_.counters.probes_withheld;
    return false;
  }
  queue.probed_at = context_.now;
  return true;
}

}  // namespace fdsm
