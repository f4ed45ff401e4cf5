#include "checkpoint/reopener.h"

#include "record/events.h"

namespace fdsm {

void Reopener::advance() {
  if (std::exchange(block_, context_.era.block) != context_.era.block) block_since_ = context_.now;
  const bool awaited = parts_.coherence.local().waits_for_record() ||
                       ((context_.restoring() || context_.job_restoring()) && parts_.users.sections_wait());
  if (block_.now == Block::watched && parts_.users.outsider_waits() && !agent_.busy())
    agent_.start(end_watch());
  if (awaited && !agent_.busy()) agent_.start(open_block());
  agent_.advance();
}

Task Reopener::end_watch() {
  job::Submitted changed;
  const job::Event reopen = job::ReopenBlock{block_};
  co_await agent_.submit(reopen, changed);
}

Task Reopener::open_block() {
  // A job that is alive finishes its own restore, and the record is not read without a pause.
  for (const Time until = context_.now + context_.settings.lease;
       context_.job_restoring() && context_.now < until;)
    co_await agent_.pause();
  const BlockState found = context_.era.block;
  const std::uint32_t attempt = context_.unannounced;
  // The node that began it may have died, or only be slow.
  const bool under_way = found.now == Block::restoring || found.now == Block::keeping;
  const Time patience =
      (found == block_ ? block_since_ : context_.now) +
      (under_way ? 1 << std::min(found.tries(), most_doublings_of_a_wait) : 0) * context_.settings.lease;
  while (context_.era.block == found && context_.now < patience) co_await agent_.pause();
  if (context_.era.block == found) {
    job::Submitted changed;
    const job::Event reopen = job::ReopenBlock{found};
    if (under_way) co_await agent_.submit(reopen, changed);
    // If it is refused, the record has been read.
    const job::Event note = job::NoteChange{attempt};
    if (!under_way || attempt != 0) co_await agent_.submit(note, changed);
    if (context_.unannounced == attempt && parts_.record.runs(attempt)) context_.unannounced = 0;
    const bool left = found.now == Block::restoring || context_.job_restoring();
    if (parts_.record.block == found && left) co_await agent_.finish_restore();
  }
  parts_.coherence.local().retry_stalled();
}

}  // namespace fdsm
