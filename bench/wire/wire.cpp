// Joins test hosts by a wire with an exact delay. Host i, from 1, has the device wireI and the address
// 10.98.(i / 256).(i % 256). Twenty times a second it prints the time, and what it has carried so far.
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <deque>
#include <system_error>
#include <vector>

#include "system/fd.h"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::system_clock;

constexpr auto spin = 60us, report_period = 50'000us;
constexpr ssize_t header_bytes = 20;

fdsm::Fd open_device(int host) {
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  fmt::format_to_n(request.ifr_name, IFNAMSIZ - 1, "wire{}", host);
  fdsm::Fd device(open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  if (!device || ioctl(device.get(), TUNSETIFF, &request) < 0)
    throw std::system_error(errno, std::generic_category(), "cannot make a network device");
  return device;
}

class Wire {
 public:
  Wire(int hosts, Clock::duration delay) : delay_(delay) {
    for (int host = 1; host <= hosts; host++) {
      devices_.push_back(open_device(host));
      epoll_event event{EPOLLIN, {.fd = devices_.back().get()}};
      epoll_ctl(poller_.get(), EPOLL_CTL_ADD, event.data.fd, &event);
    }
  }

  void turn() {
    const Clock::duration idle = queue_.empty() ? report_period : queue_.front().due - Clock::now() - spin;
    const timespec wait{0, std::clamp<Clock::duration>(idle, 0us, report_period) / 1ns};
    std::array<epoll_event, 64> events{};
    const int ready = epoll_pwait2(poller_.get(), events.data(), events.size(), &wait, nullptr);
    for (int n = 0; n < ready; n++) take_from(events[n].data.fd);
    for (; !queue_.empty() && queue_.front().due <= Clock::now(); queue_.pop_front()) {
      const Packet& packet = queue_.front();
      std::ignore = write(packet.device, packet.bytes.data(), packet.bytes.size());  // A wire may lose one.
    }
    if (Clock::now() - reported_ < report_period) return;
    reported_ = Clock::now();
    fmt::print("time={:.3f} packets={} bytes={}\n", reported_.time_since_epoch() / 1.0s, packets_, bytes_);
    std::fflush(stdout);
  }

 private:
  struct Packet {
    Clock::time_point due;
    int device;
    std::vector<std::uint8_t> bytes;
  };

  void take_from(int device) {
    for (ssize_t size = 0; (size = read(device, buffer_.data(), buffer_.size())) >= header_bytes;) {
      const std::size_t to = buffer_[18] << 8 | buffer_[19];
      const bool ours = buffer_[0] >> 4 == 4 && buffer_[16] == 10 && buffer_[17] == 98;
      if (!ours || to < 1 || to > devices_.size()) continue;
      queue_.push_back(
          {Clock::now() + delay_, devices_[to - 1].get(), {buffer_.begin(), buffer_.begin() + size}});
      packets_++;
      bytes_ += size;
    }
  }

  Clock::duration delay_;
  fdsm::Fd poller_{epoll_create1(0)};
  std::vector<fdsm::Fd> devices_;
  std::deque<Packet> queue_;  // One delay for all keeps them in order.
  std::array<std::uint8_t, 65536> buffer_{};
  std::int64_t packets_ = 0, bytes_ = 0;
  Clock::time_point reported_;
};

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("A wire with an exact delay between test hosts; on-hosts.sh uses it", "fdsm-wire");
  int hosts = 0, delay = 0;
  app.add_option("hosts", hosts)->required()->check(CLI::Range(1, 1024));
  app.add_option("delay", delay, "One way, in microseconds")->required()->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argc, argv);
  try {
    prctl(PR_SET_TIMERSLACK, 1);
    for (Wire wire(hosts, std::chrono::microseconds{delay});;) wire.turn();
  } catch (const std::exception& error) {
    fmt::print(stderr, "fdsm-wire: {}\n", error.what());
    return 1;
  }
}
