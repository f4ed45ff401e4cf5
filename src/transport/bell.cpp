#include "transport/bell.h"

#include <sys/eventfd.h>
#include <sys/mman.h>

#include <algorithm>

namespace fdsm::net {
namespace {

Result<Region> map_bell(int file) { return Region::map(file, sizeof(Bell::Shared), PROT_READ | PROT_WRITE); }

}  // namespace

Result<Bell> Bell::create() {
  auto file = create_memory_file("fdsm-bell", sizeof(Shared));
  FDSM_TRY(file);
  auto region = map_bell(file->get());
  FDSM_TRY(region);
  Bell bell;
  bell.file_ = std::move(*file);
  bell.region_ = std::move(*region);
  bell.event_.reset(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!bell.event_) return fail_errno("cannot create an eventfd");
  return bell;
}

Result<std::uint32_t> Bell::add(Listener& listener) {
  const auto rope = static_cast<std::uint32_t>(std::ranges::find(listeners_, nullptr) - listeners_.begin());
  if (rope == ropes) return fail(Error{"too many nodes share memory with this one", EBUSY});
  if (rope == listeners_.size()) listeners_.emplace_back();
  listeners_[rope] = &listener;
  return rope;
}

bool Bell::collect() {
  return shared().pulled.collect([this](std::size_t rope) {
    if (rope < listeners_.size() && listeners_[rope] != nullptr) listeners_[rope]->on_bell();
  });
}

// A peer pulls and then looks at the flag; the node sets the flag and then looks for pulls.
bool Bell::may_sleep() {
  shared().asleep = true;
  if (!shared().pulled.any()) return true;
  woke();
  return false;
}

Result<Rope> Rope::tie(int file, Fd event, std::uint32_t number) {
  if (number >= Bell::ropes) return fail("it offered a bell that has no such rope");
  auto region = map_bell(file);
  FDSM_TRY(region);
  Rope rope;
  rope.region_ = std::move(*region);
  rope.event_ = std::move(event);
  rope.number_ = number;
  return rope;
}

void Rope::pull() const {
  auto& bell = *reinterpret_cast<Bell::Shared*>(region_.data());
  bell.pulled.raise(number_);
  // If this process stops between the two steps, the other sleeps on until its next tick.
  if (bell.asleep.load() && bell.asleep.exchange(false)) ::eventfd_write(event_.get(), 1);
}

}  // namespace fdsm::net
