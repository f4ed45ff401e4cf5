// Decides a meeting that a rank has given up waiting for on its lanes, where others may have passed it. Every
// node closes its ranks' desks. The nodes then meet twice: to find the last meeting that all ranks came to,
// and to work out its result.
#pragma once

#include "collective/meetings.h"

namespace fdsm {

class RollCall {
 public:
  RollCall(Context& context, Links& links, Meetings& meetings)
      : context_(context), links_(links), meetings_(meetings) {}

  /// For an attempt that is new to this node.
  void begin(const Membership& membership);

  /// Adds to the answer with which that rank leaves a meeting of the nodes.
  void issue(std::uint32_t rank, const Tally& whole, Answer& answer);
  struct OpenCall {
    std::uint64_t number = 0;
    call::Barrier call;
  };
  /// Before each of a rank's collective calls. If it has left one open on its lanes, a roll call begins.
  [[nodiscard]] std::optional<OpenCall> take_over(std::uint32_t rank);
  [[nodiscard]] bool under_way() const { return stage_ != Stage::over || wanted_ > serial_; }
  /// Afterwards: the tally of all ranks, or null if they are to hold that meeting through their nodes.
  [[nodiscard]] const Tally* whole(std::uint64_t number) const;

  void on(Peer from, const msg::Summons& summons);
  void advance();
  void tick();

 private:
  enum class Stage : std::uint8_t { over, counting, collecting };

  void count();
  void collect();
  /// Closes the rank's desks, and returns the one that has got furthest, if any, and how far.
  [[nodiscard]] std::pair<const Desk*, std::uint64_t> close(std::uint32_t rank) const;
  [[nodiscard]] call::Barrier call_at(const Desk& desk, std::uint32_t rank, std::uint64_t number);
  void summon();

  Context& context_;
  Links& links_;
  Meetings& meetings_;
  std::uint32_t attempt_ = 0;
  std::vector<std::uint32_t> own_ranks_;
  std::vector<std::uint32_t> machines_;  ///< By rank.
  // These three are serials of tickets.
  std::uint64_t issued_ = 0;
  std::uint64_t wanted_ = 0;
  std::uint64_t serial_ = 0;  ///< Of the last roll call that has begun.
  Stage stage_ = Stage::over;
  Time summoned_at_{};
  std::uint64_t first_missed_ = 0;  ///< By any rank.
};

}  // namespace fdsm
