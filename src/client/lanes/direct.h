// Runs a rank's RankExecutor inside its barriers and waits, and does the waiting.
#pragma once

#include <mutex>

#include "client/lanes/own_page_table.h"
#include "client/lanes/rank_lanes.h"
#include "direct/rank_executor.h"

namespace fdsm {

class Direct {
 public:
  Direct(NodeLink& link, const Userfault& mapping) : link_(link), pages_(link, mapping) {}

  /// One thread's use of it. Another thread, or a signal handler, finds it taken and calls the node.
  class Turn {
   public:
    /// `direct` may be null, and then it has only the lanes.
    Turn(RankLanes& lanes, Direct* direct)
        : lanes_(lanes.take() ? &lanes : nullptr), direct_(has_lanes() ? direct : nullptr) {
      if (direct_ != nullptr) direct_->connect(lanes);
    }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      if (has_lanes()) lanes_->give_back();
    }
    [[nodiscard]] bool has_lanes() const { return lanes_ != nullptr; }
    explicit operator bool() const { return direct_ != nullptr; }
    Direct* operator->() const { return direct_; }

   private:
    RankLanes* lanes_;
    Direct* direct_;
  };

  [[nodiscard]] bool connected() const { return executor_.connected(); }
  /// It passes strips by itself.
  [[nodiscard]] bool busy() const { return executor_.busy(); }
  /// How long a busy one waits before it sleeps.
  [[nodiscard]] Duration longest_poll() const;
  [[nodiscard]] bool imports(PageId page) { return executor_.imports(page); }

  /// Sends what is due at a barrier. True if the node wants to hold that.
  [[nodiscard]] bool arrive(std::uint32_t site);
  /// Follows that once the other ranks have been told, and may be repeated while it waits for them.
  void pump();
  /// The barrier goes to the nodes.
  void before_node();
  /// The barrier has passed on a board.
  void log(std::uint32_t site) { log({.wait = {.site = site}}); }
  /// The barrier or wait is over. Waits a little for the pages that were to come with it.
  void leave();

  /// True if the wait is over without the node. Otherwise the node must be asked, and leave() follows. Call
  /// it inside a Caller::Whole.
  [[nodiscard]] bool wait(call::Wait wait);

 private:
  using Word = std::tuple<PageId, std::uint16_t, std::uint64_t>;  ///< With the value that is awaited.

  void connect(RankLanes& lanes);
  void send_first();
  void log(const Roster::Beat& beat);
  void unmap_old_copies();
  void call_node();
  /// False if `done()` has not come true within that time.
  template <class Done>
  [[nodiscard]] bool pump_until(Duration patience, Duration nap, Done done);

  NodeLink& link_;
  OwnPageTable pages_;
  RankLanes* lanes_ = nullptr;  ///< Once it is connected.
  RankExecutor executor_{link_.channel().roster, pages_};
  bool tried_to_connect_ = false;
  bool node_has_work_ = false;  ///< At this barrier.
  bool at_barrier_ = false;     ///< One that has timed out is made again.
  std::uint64_t stirs_ = 0;
  std::optional<Word> waited_for_;  ///< In vain, so its next wait is the node's.
};

}  // namespace fdsm
