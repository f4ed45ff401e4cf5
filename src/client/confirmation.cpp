#include "client/confirmation.h"

namespace fdsm {
namespace {

thread_local Confirmation* innermost = nullptr;

}  // namespace

Confirmation::Confirmation() : outer_(std::exchange(innermost, this)) {}

Confirmation::~Confirmation() { innermost = outer_; }

void Confirmation::note(const NodeLink& link, Time by) {
  if (innermost == nullptr) return;
  innermost->add({link.keep_channel(), by});
  if (innermost->at_once_) innermost->tell();
}

void Confirmation::then(std::function<void()> action) {
  if (innermost == nullptr) return;
  innermost->actions_.push_back(std::move(action));
  if (innermost->at_once_) innermost->tell();
}

void Confirmation::tell_at_once() {
  if (innermost != nullptr) innermost->at_once_ = true;
}

void Confirmation::add(Vouched next) {
  const auto same = std::ranges::find(vouched_, next.channel, &Vouched::channel);
  if (same == vouched_.end()) return vouched_.push_back(std::move(next));
  same->by = std::max(same->by, next.by);
}

void Confirmation::tell() {
  for (const auto& [channel, by] : std::exchange(vouched_, {})) {
    for (Time before = channel->confirmed;
         before < by && !channel->confirmed.compare_exchange_weak(before, by);) {
    }
  }
  for (const auto& action : std::exchange(actions_, {})) action();
}

int Confirmation::end_with(int code) {
  if (code != raw(Outcome::ok)) return code;
  if (outer_ == nullptr) return tell(), code;
  for (const Vouched& one : vouched_) outer_->add(one);
  std::ranges::move(actions_, std::back_inserter(outer_->actions_));
  return code;
}

}  // namespace fdsm
