#include "client/steps.h"

#include "client/attachment.h"

namespace fdsm {
namespace {

bool spend_credit(const NodeLink& link) {
  std::atomic<std::uint64_t>& credits = link.channel().credits;
  std::uint64_t left = credits;
  while (left != 0 && !credits.compare_exchange_weak(left, left - 1)) continue;
  return left != 0;
}

}  // namespace

int Steps::decide(Attachment& self, std::uint64_t step, Asker asker, bool& due) {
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
  bool due = false;
  const int code = fdsm::with_attachment(dsm, [&](fdsm::Attachment& self) {
    return self.steps.decide(self, step, fdsm::Steps::Asker::step, due);
  });
  return code == FDSM_OK && due ? fdsm_checkpoint_start(dsm, step) : code;
}
