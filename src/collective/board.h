// Memory in which the ranks of one machine meet without their nodes. Each rank's place in a meeting is
// decided once: it has come, or it is barred. So either all ranks pass there, or all go to their nodes
// instead.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "core/calls.h"
#include "core/desk.h"

namespace fdsm {

/// No call waits, and a rank may stop or die anywhere in one.
class Board {
 public:
  static constexpr std::size_t most_bytes = Desk::most_bytes;

  /// Later meetings have higher numbers, and those that follow each other here differ in the lowest bit.
  enum class Number : std::uint64_t {};
  enum class Verdict : std::uint8_t { waits, passed, goes_to_nodes };

  /// All zeros is its first state.
  struct alignas(128) Place {
    std::atomic<std::uint64_t> stamp;  ///< Twice a number, and one more if the rank is barred from that.
    Purpose purpose;
    std::array<std::byte, most_bytes> values;
  };
  /// A rank may come to the next meeting while another still reads the last.
  static constexpr std::size_t places_a_rank = 2;

  explicit Board(std::span<Place> places) : places_(places) {}

  void arrive(Number number, std::uint32_t rank, const Purpose& purpose, std::span<const std::byte> values);
  /// Unless it has come.
  void bar(Number number, std::uint32_t rank);
  /// After this the meeting waits no more.
  void bar_the_absent(Number number);
  /// Ranks that differ in their purposes go to their nodes, which say how.
  [[nodiscard]] Verdict look(Number number, const Purpose& purpose) const;
  /// Of a meeting that has passed. `room` is scratch, and the result lies in it.
  [[nodiscard]] std::span<const std::byte> combine(Number number, const Purpose& purpose,
                                                   std::vector<std::byte>& room) const;

 private:
  [[nodiscard]] std::uint32_t ranks() const {
    return static_cast<std::uint32_t>(places_.size() / places_a_rank);
  }
  [[nodiscard]] Place& place(Number number, std::uint32_t rank) const;

  std::span<Place> places_;
};

/// Tells apart the calls that are made from one place, as through a binding.
[[nodiscard]] inline std::uint64_t site_of(const Purpose& purpose, std::uint32_t site) {
  return std::uint64_t{site} + 8 * std::uint64_t{purpose.bytes} + raw(purpose.kind);
}

/// When one process of a rank uses the board. Its node hears nothing of such a meeting, so that is only where
/// the node has lately had nothing to do, either before the meeting or after it.
class BoardPass {
 public:
  struct Entry {
    std::optional<Board::Number> number;  ///< With none, the process must leave the board alone.
    bool quiet = false;                   ///< Otherwise it bars itself.
  };

  struct Leeway {
    std::uint64_t stirs;  ///< So many since the last call count as none.
    /// Roster::grants. A site after which that rises is left to the nodes, which ask for such pages ahead
    /// only at their own meetings.
    std::uint64_t grants;
  };

  /// For each call. `stirs` is the node's count of what it has done that concerns this process. It loses
  /// little by a meeting that is `logged` for it.
  [[nodiscard]] Entry enter(const Purpose& purpose, std::uint32_t site, std::uint64_t stirs,
                            bool logged = false, Leeway leeway = {0, 0});
  /// Some rank has not come, and may have no way to the board.
  void waited_in_vain();
  /// Before the call goes to the node. If that times out, the next must go there too.
  void hand_in() { serial_ = 0; }
  /// From the answer to a call that went to the node.
  void renew(BoardTicket ticket) { serial_ = ticket.serial, uses_ = 0; }

 private:
  struct Site {
    std::uint64_t quiet_times = 0;
    std::uint64_t needed = 3;
  };

  std::uint64_t serial_ = 0;
  std::uint64_t uses_ = 0;
  std::uint64_t passes_ = 0;   ///< On the board, since it last waited in vain.
  std::uint64_t backoff_ = 0;  ///< For how many calls it then stayed away.
  std::uint64_t calls_to_skip_ = 0;
  std::uint64_t stirs_ = 0;
  std::uint64_t grants_ = 0;
  std::array<Site, 251> sites_{};  ///< By a hash. A clash only sends more calls to the node.
  std::size_t last_site_ = 0;
};

}  // namespace fdsm
