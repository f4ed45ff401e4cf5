#include "client/steps.h"

#include <pthread.h>

#include "client/attachment.h"
#include "client/process.h"

namespace fdsm {
namespace {

bool take_one(std::atomic<std::uint64_t>& count) {
  std::uint64_t left = count;
  while (left != 0 && !count.compare_exchange_weak(left, left - 1)) continue;
  return left != 0;
}

bool spend_credit(const NodeLink& link) { return take_one(link.channel().credits); }

constexpr std::uint64_t most_refusals = 10;

[[noreturn]] void give_up(std::string_view why) {
  say("this process goes on after refused steps, so it cannot be protected: ", why);
  ::_exit(1);
}

constinit std::atomic<std::uint64_t> locks_held{0};
[[maybe_unused]] const int children_hold_none = ::pthread_atfork(nullptr, nullptr, Steps::forget_locks);

}  // namespace

void Steps::note_lock() { ++locks_held; }

void Steps::note_unlock() { take_one(locks_held); }

void Steps::forget_locks() { locks_held = 0; }

int Steps::take(Attachment& self, std::uint64_t step) {
  const bool again = refused_ == step;
  numbers_repeat_ = numbers_repeat_ || (last_taken_ == step && self.place->ranks > 1);
  tried_again_ = tried_again_ || again;
  if (tried_again_ && numbers_repeat_)
    give_up("a step was refused, and numbers that repeat do not tell a second try from the next step");
  const int code = try_to_take(self, step);
  if (code == FDSM_OK) {
    last_taken_ = step;
    refused_.reset();
    if (again) take_one(refusals_);
  } else if (code == FDSM_INVALID) {
    refused_ = step;
    if (++refusals_ >= most_refusals) give_up(last_error());
  }
  return code;
}

int Steps::try_to_take(Attachment& self, std::uint64_t step) {
  // Counting it now could wait for a rank that waits for the lock.
  if (locks_held != 0) {
    if (told_ordinary_ != step && refused_ != step) uncounted_.push_back(step);
    return fail(Outcome::invalid, "this process holds a lock");
  }
  bool due = false;
  const int code = decide(self, step, Asker::step, due);
  return code == FDSM_OK && due ? fdsm_checkpoint_start(&self, step) : code;
}

int Steps::decide(Attachment& self, std::uint64_t step, Asker asker, bool& due) {
  for (; !uncounted_.empty(); uncounted_.erase(uncounted_.begin())) {
    const std::uint64_t refused = uncounted_.front();
    if (refused == step) continue;
    if (const int code = count(self, refused, Asker::step, due); code != FDSM_OK) return code;
  }
  return count(self, step, asker, due);
}

int Steps::count(Attachment& self, std::uint64_t step, Asker asker, bool& due) {
  if (!self.link->usable()) return raw(Caller{*self.link, {}}.standing());
  const std::lock_guard lock{mutex_};
  due = false;
  if (asker == Asker::step && std::exchange(told_ordinary_, {}) == step) return FDSM_OK;
  if (std::exchange(step_, step) != step || stage_ != Stage::due) {
    if (!self.place->in_job) {
      const Time now = boot_time();
      stage_ =
          saved_at_ && now - *saved_at_ < cadence_.gap(now - attached_at_) ? Stage::ordinary : Stage::due;
    } else if (stage_ != Stage::meeting && spend_credit(*self.link)) {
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
  do {
    if (stage_ == Stage::meeting) {
      const Answer met = self.link->call(call::Barrier{{.kind = Purpose::Kind::step, .argument = step}});
      if (met.outcome != Outcome::ok) return raw(met.outcome);
    }
    stage_ = Stage::undecided;
    const Answer answer = self.link->call(call::Step{});
    if (answer.outcome != Outcome::ok) return raw(answer.outcome);
    if (answer.value == call::Step::first) stage_ = Stage::meeting;
    if (answer.value == call::Step::due) stage_ = Stage::due;
    // The node may have taken its credits back already.
    if (answer.value == call::Step::ordinary && spend_credit(*self.link)) stage_ = Stage::ordinary;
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

int fdsm_step(fdsm_t* dsm, uint64_t step) {
  return fdsm::with_attachment(dsm, [&](fdsm::Attachment& self) { return self.steps.take(self, step); });
}
