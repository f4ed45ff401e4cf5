#include "client/steps.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/attachment.h"
#include "client/connection/process.h"
#include "client/open_call.h"
#include "client/rehearsal.h"

namespace fdsm {
namespace {

bool take_one(std::atomic<std::uint64_t>& count) {
  std::uint64_t left = count;
  while (left != 0 && !count.compare_exchange_weak(left, left - 1)) continue;
  return left != 0;
}

bool spend_credit(const NodeLink& link, std::uint64_t step) {
  if (!take_one(link.channel().credits)) return false;
  link.channel().step_numbers += static_cast<std::uint32_t>(XXH3_64bits(&step, sizeof step));
  return true;
}

constexpr std::uint64_t most_refusals = 10;

}  // namespace

void show_step(const Attachment& self, std::uint64_t step) {
  if (self.link->usable()) self.link->channel().next_step.store(step + 1, std::memory_order_relaxed);
}

void Steps::note_refusal() {
  if (++refusals_ < most_refusals) return;
  say("this process goes on after refused steps, so it cannot be protected: ", last_error());
  ::_exit(1);
}

int Steps::decide(Attachment& self, std::uint64_t step, Asker asker, bool& due) {
  if (!self.link->usable()) return raw(Caller{*self.link, {}}.standing());
  const std::lock_guard lock{mutex_};
  const bool repeats = step == step_ && stage_ == Stage::due;
  if (const int code = repeats ? FDSM_OK : OpenCall::check_none(self); code != FDSM_OK) return code;
  show_step(self, step);
  due = false;
  // It may prepare only for the steps that were due, and count on their being saved.
  if (asker == Asker::program) rule_out_memory();
  if (const auto rehearsed = rehearsal::is_due(self, step)) {
    rehearsal::fail_once(self);
    rule_out_memory();
    due = *rehearsed;
    return FDSM_OK;
  }
  if (asker == Asker::step && std::exchange(told_ordinary_, {}) == step) return FDSM_OK;
  step_ = step;
  if (!repeats) {
    if (!self.place->in_job) {
      const Time now = boot_time();
      stage_ =
          saved_at_ && now - *saved_at_ < cadence_.gap(now - attached_at_) ? Stage::ordinary : Stage::due;
    } else if (stage_ != Stage::meeting && spend_credit(*self.link, step)) {
      stage_ = Stage::ordinary;
    } else if (const int code = as_one_call(&self, [&](Attachment&) { return ask_node(self, step); });
               code != FDSM_OK) {
      return code;
    }
  }
  due = stage_ == Stage::due;
  if (asker == Asker::program && !due) told_ordinary_ = step;
  return FDSM_OK;
}

int Steps::ask_node(Attachment& self, std::uint64_t step) {
  // They may save state of their own, and keep only that of the last checkpoints.
  if (has_programs_functions()) rule_out_memory();
  do {
    if (stage_ == Stage::meeting) {
      const Answer met = self.link->call(call::Barrier{{.kind = Purpose::Kind::step, .argument = step}});
      if (met.outcome != Outcome::ok) return raw(met.outcome);
    }
    stage_ = Stage::undecided;
    const Answer answer = self.link->call(call::Step{may_be_in_memory()});
    if (answer.outcome != Outcome::ok) return raw(answer.outcome);
    if (answer.value == call::Step::first) stage_ = Stage::meeting;
    if (answer.value == call::Step::due) stage_ = Stage::due;
    // The node may have taken its credits back already.
    if (answer.value == call::Step::ordinary && spend_credit(*self.link, step)) stage_ = Stage::ordinary;
  } while (stage_ == Stage::undecided || stage_ == Stage::meeting);
  return FDSM_OK;
}

void Steps::note_checkpoint(Time began) {
  const std::lock_guard lock{mutex_};
  if (stage_ == Stage::due) stage_ = Stage::undecided;
  const Time now = boot_time();
  cadence_.note_checkpoint(now - began, now - attached_at_);
  saved_at_ = now;
  refusals_ = 0;
}

}  // namespace fdsm

int fdsm_checkpoint_due(fdsm_t* dsm, uint64_t step, int* due) {
  return fdsm::with_attachment(dsm, [&](fdsm::Attachment& self) {
    if (due == nullptr) return fdsm::given_null("fdsm_checkpoint_due");
    bool is_due = false;
    const int code = self.steps.decide(self, step, fdsm::Steps::Asker::program, is_due);
    if (code == FDSM_OK) *due = is_due ? 1 : 0;
    return code;
  });
}
