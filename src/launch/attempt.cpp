#include "launch/attempt.h"

#include "job/presence.h"
#include "launch/story.h"

namespace fdsm::launch {
namespace {

// For ranks that are about to report the same error.
constexpr Duration time_to_explain = std::chrono::milliseconds{250};

/// The one that best explains the others. A lost node can make any rank fail; a real failure comes again.
std::optional<Casualty> prime_casualty(const std::vector<Casualty>& all) {
  if (all.empty()) return std::nullopt;
  return std::ranges::max(all, {},
                          [](const Casualty& one) { return std::pair{one.lost_its_node, one.own_fault()}; });
}

}  // namespace

void Attempt::stop_ranks(const Situation& situation) {
  if (std::ranges::any_of(situation.casualties, &Casualty::own_fault))
    supervisor_.await_no_ranks(time_to_explain);
  supervisor_.kill_ranks();
  const std::optional<Casualty> stranded = find_stranded();
  // Looked at afterwards, because an answer may be from a node that has been started again.
  const std::vector<Casualty> all = supervisor_.situation().casualties;
  casualty_ = prime_casualty(all);
  if (stranded && casualty_ && casualty_->own_fault()) casualty_ = stranded;
  if (!casualty_ || !casualty_->lost_its_node) return;
  // The failure may be real. The status counts only if the job cannot start again.
  for (const Casualty& one : all) {
    if (!one.own_fault() || one.node == casualty_->node) continue;
    casualty_->status = one.status;
    casualty_->story += ", and " + one.story;
    break;
  }
}

// A rank can notice that its node has gone, and exit, before the supervisor does.
std::optional<Casualty> Attempt::find_stranded() {
  std::vector<Casualty> casualties = supervisor_.situation().casualties;
  if (const auto prime = prime_casualty(casualties); !prime || !prime->own_fault()) return std::nullopt;
  job::NodeSet asked;
  for (Casualty& one : casualties) {
    if (!one.own_fault() || asked[raw(one.node)]) continue;
    asked.set(raw(one.node));
    if (Connection::attach(supervisor_.site().folder.socket(one.node).c_str(), nullptr, call_timeout_))
      continue;
    one.lost_its_node = true;
    one.story += fmt::format(", and node {} did not answer", raw(one.node));
    return one;
  }
  return std::nullopt;
}

// A rank need not detach, and success must not be reported, nor a node stopped, over unsaved stores.
void Attempt::settle_finishers(const Situation& situation) {
  job::NodeSet saved;
  for (; saving(situation); ++settled_) {
    const NodeId node = situation.finishers[settled_].node;
    if (saved[raw(node)]) continue;
    const bool paused = situation.paused[raw(node)];
    const auto lost_through =
        paused ? std::nullopt : save_stores(supervisor_.site().folder, node, call_timeout_);
    // Looked at afterwards, because the answer may be from a node that has been started again.
    const Finisher finisher = supervisor_.situation().finishers[settled_];
    if (paused || finisher.lost_its_node || lost_through >= number_) {
      supervisor_.kill_ranks();
      return lose(fmt::format("node {} was lost before it had saved the last stores of rank {}", raw(node),
                              finisher.rank));
    }
    if (!lost_through) return;
    saved.set(raw(node));
  }
}

Duration Attempt::stand_in_for_finishers(const Situation& situation, std::uint64_t cluster) {
  if (stood_in_for_ == settled_) return Duration::max();
  stand_ins_due_ = stand_ins_due_.value_or(boot_time() + time_to_finish);
  if (const Duration left = *stand_ins_due_ - boot_time(); left > Duration{}) return left;
  for (stand_ins_due_.reset(); stood_in_for_ < settled_; ++stood_in_for_) {
    const Finisher& finisher = situation.finishers[stood_in_for_];
    supervisor_.start_stand_in({cluster, number_, finisher.rank}, finisher.node);
  }
  return Duration::max();
}

job::Tried<bool> Attempt::report_done(Connection& connection, const job::NodeSet& hosts) {
  if (!reported_done_)
    JOB_TRY(job::answer_roll(connection, job::Roll::done, supervisor_.site().host(), number_, call_timeout_));
  reported_done_ = true;
  return job::yet_to_answer(connection, job::Roll::done, hosts, number_, call_timeout_)
      .map([](const job::NodeSet& busy) { return busy.none(); });
}

}  // namespace fdsm::launch
