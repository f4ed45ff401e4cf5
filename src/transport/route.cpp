#include "transport/route.h"

namespace fdsm::net {

using namespace std::chrono_literals;

Route::Route(const HostConfig& host) : name_(host.address), port_(host.port) {
  if (const auto address = Address::numeric(name_, port_)) {
    addresses_.push_back(*address);
    next_lookup_ = never;
  }
}

Result<std::optional<Address>> Route::address(Time now) {
  if (lookup_ && lookup_->done()) {
    // If the name service is down, the old addresses are still the best guess.
    if (auto found = lookup_->get()) {
      addresses_ = std::move(*found);
    } else {
      lookup_error_ = found.error().message;
    }
    lookup_.reset();
    next_lookup_ = now + (addresses_.empty() ? 1s : 10s);
  }
  if (!addresses_.empty()) return addresses_[choice_ % addresses_.size()];
  if (!lookup_ && now < next_lookup_) return fail(Error{lookup_error_, EHOSTUNREACH});
  if (!lookup_) lookup_ = std::make_unique<Lookup>(name_, port_);
  return std::nullopt;
}

void Route::failed(Time now) {
  ++choice_;
  if (!lookup_ && now >= next_lookup_) lookup_ = std::make_unique<Lookup>(name_, port_);
}

}  // namespace fdsm::net
