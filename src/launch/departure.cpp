#include "launch/departure.h"

#include "job/placement.h"
#include "job/presence.h"
#include "launch/story.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

// For a host that has said that it is going. Slurm and systemd kill what is left after 30 s.
constexpr Duration longest_stay = 25s;
constexpr Duration look_interval = 20ms;
constexpr int most_failed_looks = 3;

}  // namespace

bool Departure::leave(const job::NodeSet& hosts, Duration time_to_stop, Duration time_to_begin) {
  const Site& site = supervisor_.site();
  const job::NodeSet others = run_ == 0 ? job::NodeSet{} : hosts & ~job::set_of(std::array{site.host()});
  const Time began = boot_time();
  if (others.any()) announce(Stage::going);
  supervisor_.await_no_ranks(began + time_to_stop - boot_time());
  supervisor_.kill_ranks();

  // Nodes that stay go on saving by themselves, but their keepers on other hosts may not stay.
  const Situation situation = supervisor_.situation();
  const bool stops_nodes = (job::set_of(site.nodes) & ~situation.adopted).any();
  if ((stops_nodes || others.any()) && !save_all_stores(site.folder, job::members(situation.up)))
    say("some stores on this host could not be saved, because the cluster does not serve");
  if (others.none()) return true;
  announce(Stage::ready);
  if (!stops_nodes && time_to_stop == Duration{}) return true;

  for (int failures = 0; failures < most_failed_looks && boot_time() < began + longest_stay;) {
    const bool all = boot_time() < began + time_to_begin;
    const job::Tried<bool> waits = must_wait(others, all);
    if (waits == false) return all;
    if (supervisor_.situation().hurried) break;
    failures = waits ? 0 : failures + 1;
    std::this_thread::sleep_for(look_interval);
  }
  return false;
}

void Departure::announce(Stage stage) {
  // If this fails, the others wait no less than they would for a host that has been lost.
  if (Connection* connection = link_.get())
    (void)job::answer_roll(*connection, job::Roll::leaving, supervisor_.site().host(), answer(stage),
                           call_timeout_);
}

job::Tried<bool> Departure::must_wait(const job::NodeSet& hosts, bool all) {
  Connection* connection = link_.get();
  if (connection == nullptr) return tl::unexpected{Outcome::unavailable};
  const auto short_of = [&](Stage stage) {
    return job::yet_to_answer(*connection, job::Roll::leaving, hosts, answer(stage), call_timeout_);
  };
  const auto staying = all ? job::NodeSet{} : short_of(Stage::going);
  JOB_TRY(staying);
  return short_of(Stage::ready).map([&](const job::NodeSet& unready) { return (unready & ~*staying).any(); });
}

}  // namespace fdsm::launch
