// What a node has learnt from its saves about how busy their keepers are. Only the choice
// of keepers and the pace of saves depend on it.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "core/context.h"

namespace fdsm {

class KeeperLoads {
 public:
  explicit KeeperLoads(const Context& context)
      : context_(context), window_(context.one_machine() ? widest_window : narrowest_window) {}

  void asked(NodeId keeper, std::size_t pages) {
    if (paused()) window_ = narrowest_window;
    unanswered_[keeper] += static_cast<int>(pages);
    Machine& machine = machine_of(keeper);
    if (std::exchange(machine.parcels, machine.parcels + 1) == 0) machine.silent_since = context_.now;
  }
  /// It has answered after that wait, or is no longer waited for.
  void done(NodeId keeper, std::size_t pages, Duration wait) {
    unanswered_[keeper] -= static_cast<int>(pages);
    Machine& machine = machine_of(keeper);
    --machine.parcels;
    machine.silent_since = context_.now;
    if (wait > patience()) machine.lags_until = std::max(machine.lags_until, context_.now + wait);
  }
  void finished(std::size_t pages, Duration wait) {
    quickest_ = std::min(quickest_, wait);
    finished_at_ = context_.now;
    const bool queued = wait > 2 * quickest_ + context_.timing.ordinary_delay / 2;
    const std::size_t enough =
        std::clamp<std::size_t>(quickest_ / time_a_save, 2 * narrowest_window, widest_window);
    const std::size_t change = (pages + 1) / 2;
    window_ = std::clamp(queued ? window_ - change : window_ + change, narrowest_window, enough);
    // About the median, so that the slow do not excuse themselves.
    usual_ = usual_ == Duration{} ? wait : usual_ + (wait > usual_ ? usual_ : -usual_) / 8;
  }

  /// Every other save, and every reset, waits behind the disks' queues. So those grow only while they drain
  /// quickly, and shrink twice as fast.
  void finished_nearby(std::size_t pages, Duration wait) {
    prompt_pages_ =
        wait < context_.lease_over(20)
            ? std::min(prompt_pages_ + pages, most_windows * context_.ranks_here * widest_window - 1)
            : prompt_pages_ - std::min(prompt_pages_, 2 * pages);
  }
  /// How many windows of debts may be under way in a cluster on one machine.
  [[nodiscard]] std::size_t windows_for_debts() const { return 1 + prompt_pages_ / widest_window; }

  /// Its machine has a queue. Hundreds of nodes may each be adding a parcel to it, and none would notice by
  /// its own backlog before that machine's heartbeats were a lease late.
  [[nodiscard]] bool lags(NodeId keeper) {
    const Machine& machine = machine_of(keeper);
    return context_.now < machine.lags_until ||
           (machine.parcels > 0 && context_.now - machine.silent_since > patience());
  }

  /// The packets that the keeper has yet to answer. Lower is better.
  [[nodiscard]] int backlog(NodeId keeper) { return unanswered_[keeper] / saves_a_packet; }

  /// How many saves should be under way. Nodes save at the same moment, and more than keep the network busy
  /// only overflow its queues, where a lost packet costs 200 ms.
  /// It starts narrow after a pause, until it is known who lags, and widens while answers are prompt.
  [[nodiscard]] std::size_t window() const { return paused() ? narrowest_window : window_; }
  /// The same in packed bytes. Each is in memory about six times until it is on the disks, so pages that
  /// do not shrink get a narrower window, unless the keepers are so distant that it would slow them.
  [[nodiscard]] std::size_t byte_window() const {
    return quickest_ == never ? nearby_bytes : widest_window * page_size;
  }

 private:
  static constexpr int saves_a_packet = 14;

  static constexpr Duration time_a_save = std::chrono::microseconds{24};
  static constexpr std::size_t narrowest_window = 112;
  static constexpr std::size_t widest_window = 768;
  static constexpr std::size_t most_windows = 4;  ///< For each rank.
  static constexpr std::size_t nearby_bytes = 1792 << 10;

  struct Machine {
    int parcels = 0;  ///< Unanswered.
    Time silent_since{};
    Time lags_until{};
  };

  [[nodiscard]] bool paused() const {
    return quickest_ != never && context_.now - finished_at_ > context_.timing.heartbeat;
  }
  Machine& machine_of(NodeId node) { return machines_[context_.host(node).machine]; }
  [[nodiscard]] Duration patience() const { return 2 * usual_ + context_.timing.hold / 8; }

  const Context& context_;
  boost::unordered_flat_map<std::uint32_t, Machine> machines_;
  std::size_t window_;
  std::size_t prompt_pages_ = 0;
  Time finished_at_{};
  Duration usual_{};
  boost::unordered_flat_map<NodeId, int> unanswered_;
  Duration quickest_ = never;
};

}  // namespace fdsm
