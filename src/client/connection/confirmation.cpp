#include "client/connection/confirmation.h"

namespace fdsm {
namespace {

thread_local Confirmation* innermost = nullptr;

}  // namespace

Confirmation::Confirmation() : outer_(std::exchange(innermost, this)) {}

Confirmation::~Confirmation() { innermost = outer_; }

void Confirmation::note(const NodeLink& link, Time stored) {
  if (innermost == nullptr) return;
  innermost->channel_ = link.keep_channel();
  innermost->stored_ = std::max(innermost->stored_, stored);
}

int Confirmation::end_with(int code) {
  if (code != raw(Outcome::ok) || !channel_) return code;
  if (outer_ != nullptr) {
    outer_->channel_ = channel_;
    outer_->stored_ = std::max(outer_->stored_, stored_);
  } else {
    family::settle(*channel_, stored_);
  }
  return code;
}

}  // namespace fdsm
