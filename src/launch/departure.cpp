#include "launch/departure.h"

#include <thread>

#include "job/presence.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

// For a host that has said that it is going. Slurm and systemd kill what is left after 30 s.
constexpr Duration longest_stay = 25s;
constexpr Duration look_interval = 20ms;
constexpr int most_failed_looks = 3;

}  // namespace

Departure::Departure(std::function<Connection*()> connect, std::uint32_t run, NodeId self,
                     std::vector<NodeId> others, Timeout call_timeout)
    : connect_(std::move(connect)),
      run_(run),
      self_(self),
      others_(std::move(others)),
      call_timeout_(call_timeout),
      began_(boot_time()) {
  std::erase(others_, self);
  announce(Stage::going);
}

bool Departure::await_others(Duration time_to_begin, const std::function<bool()>& hurried) {
  if (others_.empty()) return true;
  for (int failures = 0; failures < most_failed_looks && boot_time() < began_ + longest_stay;) {
    const bool all = boot_time() < began_ + time_to_begin;
    const job::Tried<bool> waits = must_wait(all);
    if (waits == false) return all;
    if (hurried()) break;
    failures = waits ? 0 : failures + 1;
    std::this_thread::sleep_for(look_interval);
  }
  return false;
}

void Departure::announce(Stage stage) {
  // If this fails, the others wait no less than they would for a host that has been lost.
  if (Connection* connection = others_.empty() ? nullptr : connect_())
    (void)job::answer_roll(*connection, job::Roll::leaving, self_, answer(stage), call_timeout_);
}

job::Tried<bool> Departure::must_wait(bool all) {
  Connection* connection = connect_();
  if (connection == nullptr) return tl::unexpected{Outcome::unavailable};
  const auto short_of = [&](Stage stage) {
    return job::yet_to_answer(*connection, job::Roll::leaving, others_, answer(stage), call_timeout_);
  };
  const auto staying = all ? std::vector<NodeId>{} : short_of(Stage::going);
  JOB_TRY(staying);
  return short_of(Stage::ready).map([&](const std::vector<NodeId>& unready) {
    return !std::ranges::includes(*staying, unready);
  });
}

}  // namespace fdsm::launch
