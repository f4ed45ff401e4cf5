#include "launch/slurm/batch_host_watch.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <condition_variable>
#include <random>

#include "launch/slurm/slurm_control.h"
#include "system/clock.h"
#include "system/environment.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_all_hosts_looks = 2s;
constexpr Duration longest_wait_for_slurm = 30min;
// One of these may be the batch host, and another may be lost.
constexpr std::size_t hosts_that_ask = 3;
constexpr Duration until_first_question = 10s;

}  // namespace

bool host_answers(const std::string& address, std::uint16_t port) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto places =
      tcp::resolver{context}.resolve(address, std::to_string(port), tcp::resolver::numeric_service, error);
  tcp::socket socket{context};
  error = boost::asio::error::timed_out;
  boost::asio::async_connect(socket, places, [&](boost::system::error_code how, auto&&) { error = how; });
  context.run_for(2s);
  return !error || error == boost::asio::error::connection_refused;
}

BatchHostWatch::BatchHostWatch(const Site& site, Time launched_at)
    : address_(environment_variable("SLURM_LAUNCH_NODE_IPADDR")),
      port_(static_cast<std::uint16_t>(site.config.hosts.front().port - 1)),
      hosts_(working_hosts(site.config).size()),
      launched_at_(std::time(nullptr) - (boot_time() - launched_at) / 1s),
      next_question_(site.position() < hosts_that_ask ? launched_at + until_first_question : never) {
  if (address_.empty() || hosts_ < 2 || !slurm::has_controller()) return;
  thread_ = std::jthread{[this](const std::stop_token& dismissed) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    std::condition_variable_any sleep;
    while (!dismissed.stop_requested()) {
      look();
      const Duration rest = std::min(has_answered_ ? pause() : 30 * pause(), next_question_ - boot_time());
      sleep.wait_for(lock, dismissed, rest, [] { return false; });
    }
  }};
}

bool BatchHostWatch::holds_finish_back() {
  if (!has_answered_ || boot_time() >= finish_due_) return false;
  finish_due_ = requeue_may_come() ? std::min(finish_due_, boot_time() + longest_wait_for_slurm) : never;
  return finish_due_ != never;
}

bool BatchHostWatch::requeue_may_come() {
  const bool silent = !host_answers(address_, port_);
  if (!silent && !asks_) return false;
  if (!may_be_requeued_) {
    const auto status = slurm::job_status();
    if (!status) return silent || slurm::was_ended_with_job(status.error());
    may_be_requeued_ = status->may_be_requeued;
  }
  return may_be_requeued_ && (silent || slurm::end_job_if_batch_host_is_lost(launched_at_));
}

void BatchHostWatch::see_out() {
  thread_ = {};
  if (asks_) next_question_ = {};
  for (const Time due = boot_time() + longest_wait_for_slurm; has_answered_ && boot_time() < due && look();)
    std::this_thread::sleep_for(std::min<Duration>(pause(), 1min));
}

bool BatchHostWatch::look() {
  const bool silent = !host_answers(address_, port_);
  if (!silent) has_answered_ = true;
  const bool due = boot_time() >= next_question_;
  if (due)
    next_question_ =
        boot_time() + std::max<Duration>((std::time(nullptr) - launched_at_) * 1s, until_first_question);
  return (silent || due) && !slurm::end_job_if_batch_host_is_lost(launched_at_) && silent;
}

Duration BatchHostWatch::pause() const {
  std::random_device random;
  const auto mean = between_all_hosts_looks.count() * static_cast<Duration::rep>(hosts_);
  return Duration{std::uniform_int_distribution<Duration::rep>{0, 2 * mean}(random)};
}

}  // namespace fdsm::launch
