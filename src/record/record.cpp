#include "record/record.h"

namespace fdsm::job {

Era JobRecord::era() const {
  return {.ended = state == State::running ? attempt - 1 : attempt,
          .checkpoint = checkpoint,
          .exclusive = exclusive,
          .informed = true,
          .lender = lender,
          .settled = settled,
          .pin = pinned,
          .block = block,
          .arrangement = {.recuts = 0, .restores = restore},
          .rewound = rewinding ? restore - 1 : restore,
          .stopping = stop != Stop::none || move != Stop::none ? attempt : 0};
}

Contents JobRecord::contents_once_changed() const {
  if (!has_checkpoint) return Contents::beyond_recall;
  if (contents == Contents::at_checkpoint) return Contents::unrestored;
  const bool noted = ranks_restore() || contents == Contents::kept || contents == Contents::overwritten;
  return noted ? contents : Contents::unrestored;
}

bool JobRecord::half_done() const {
  return contents == Contents::mid_step || contents == Contents::overwritten ||
         (contents == Contents::unrestored && held());
}

bool JobRecord::left_unrestorable() const {
  return (contents == Contents::unrestored && !held()) || contents == Contents::kept ||
         contents == Contents::beyond_recall || (contents == Contents::overwritten && !last_job.finished);
}

// Only on a block that has been held. Any other may have others' writes, or a finished job's results.
bool JobRecord::starts_from_checkpoint() const {
  return contents == Contents::mid_step || (contents == Contents::unrestored && held());
}

Rewind JobRecord::rewind_due() const {
  if (erasing()) return {.number = restore};
  return rewinding ? Rewind{restore, checkpoint, 0, changes_at_checkpoint} : Rewind{};
}

std::string why_not_restore(const JobRecord& record) {
  return "the block has been written since its job was given up, and a restore would undo that. To go back "
         "to step " +
         std::to_string(record.step) +
         ", run `fdsm dump --restore`. To keep it, take a checkpoint first, or give --accept-loss to a "
         "program that does not restore";
}

std::string_view flaw_in(const JobRecord& record) {
  using enum Contents;
  const auto holds = [&](auto... any) { return ((record.contents == any) || ...); };
  const bool exclusive = record.exclusive % 2 == 1;
  const bool closed = record.held() || record.loading();
  const std::pair<bool, std::string_view> rules[] = {
      {record.state != State::running || (record.begun && record.attempts != 0),
       "ranks run, but no job has begun"},
      {record.state != State::running || (!record.erasing() && !record.loading()),
       "ranks run on a block that is being replaced"},
      {record.stop != Stop::saved || record.state == State::running || record.state == State::failed,
       "a run goes on after its stop"},
      {record.move == Stop::none || record.state == State::running, "a move outlasts its attempt"},
      {record.filling == 0 || !record.last_job.finished, "a job has finished, and was never loaded"},
      {!record.half_filled() || record.filling != 0, "the block waits for no copy"},
      {!exclusive || (record.active() && record.ranks_restore() && record.held()),
       "others are shut out, but no job that restores is running"},
      {record.has_checkpoint ? !holds(beyond_recall) : holds(whole, given_up, beyond_recall),
       "the contents are at odds with the checkpoint"},
      {closed || !holds(mid_step, at_checkpoint, overwritten), "an unfinished job's block is open to others"},
      {!record.held() || !record.has_checkpoint || !holds(whole, given_up, kept),
       "the block is held for no job"},
      {!record.last_job.finished || !holds(given_up, unrestored, kept, beyond_recall),
       "a finished job has left its work undone"},
      {closed || record.erasing() || record.rewinding || !record.unsettled(),
       "a block that an earlier version lent from is open to others"},
      {!record.rewinding || (record.has_checkpoint && (closed || record.block.now == Block::restoring)),
       "a restore is due that has no checkpoint, or would undo others' writes"},
      {record.stake ? record.has_checkpoint : !record.watched(), "the block is watched for no job"},
      {!record.erasing() || (!record.has_checkpoint && record.pinned.checkpoint == 0),
       "a checkpoint outlasts an erasure"},
  };
  for (const auto& [kept_to, flaw] : rules) {
    if (!kept_to) return flaw;
  }
  return {};
}

}  // namespace fdsm::job
