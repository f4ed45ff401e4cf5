#include "launch/reports/succession_watch.h"

#include <condition_variable>

#include "cluster/succession.h"

namespace fdsm::launch {

SuccessionWatch::SuccessionWatch(Supervisor& supervisor) : link_(supervisor) {
  const Site& site = supervisor.site();
  const Succession succession{site.notes, site.config};
  if (!site.watches_succession() || succession.behind().empty()) return;
  thread_ =
      std::jthread{[this, succession, timeout = call_timeout_for(site.config)](const std::stop_token& stop) {
        const std::stop_callback wake{stop, [this] { link_.interrupt(); }};
        std::mutex mutex;
        std::unique_lock lock{mutex};
        for (std::condition_variable_any rest; !stop.stop_requested();) {
          if (Connection* connection = link_.get(); connection && succession.has_ended(*connection, timeout))
            break;
          rest.wait_for(lock, stop, timeout, [] { return false; });
        }
        link_.drop();
      }};
}

}  // namespace fdsm::launch
