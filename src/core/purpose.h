// What a job's ranks meet for, and what they bring.
#pragma once

#include "core/lane_address.h"
#include "core/types.h"

namespace fdsm {

/// In the order of the C API's codes, which start from one.
enum class Element : std::uint8_t {
  byte,
  int8,
  uint8,
  int16,
  uint16,
  int32,
  uint32,
  int64,
  uint64,
  float32,
  float64,
  complex64,
  complex128,
};
enum class Reduction : std::uint8_t { none, sum, min, max };

/// The call that brings a rank to a meeting. Every rank must give the same, field for field.
struct Purpose {
  enum class Kind : std::uint8_t {
    barrier,
    allreduce,
    broadcast,
    checkpoint,
    checkpoint_start,
    restore,
    exit,
    tile_open,
    tile_refresh,
    step,
  };
  Kind kind = Kind::barrier;
  Element element = Element::byte;
  Reduction reduction = Reduction::none;
  std::uint32_t root = 0;      ///< In a job's checkpoint, its node puts Pacer::numbers_of here.
  std::uint64_t argument = 0;  ///< The call's step, its count of elements, or a hash of its arguments.
  std::uint32_t part = 0;      ///< Which of the call's meetings this is.
  std::uint32_t bytes = 0;     ///< Of the values that this meeting carries.
  bool operator==(const Purpose&) const = default;
};

/// How many bytes of values that rank brings.
[[nodiscard]] inline std::size_t bytes_from(std::uint32_t rank, const Purpose& purpose) {
  return purpose.kind != Purpose::Kind::broadcast || purpose.root == rank ? purpose.bytes : 0;
}

/// A job has four series of meetings, and none waits for another.
enum class Lane : std::uint8_t {
  calls,       ///< Those that its ranks wait in.
  background,  ///< Those that its nodes hold while the ranks go on.
  pacing,      ///< Those in which they choose the steps for checkpoints.
  roll_calls,  ///< Those in which they decide a meeting that the ranks began among themselves.
};

/// The values of `span` ranks from `first`, combined.
struct Partial {
  std::uint32_t first = 0;
  std::uint32_t span = 1;
  std::vector<std::byte> values;
};

/// In how many rounds the nodes exchange what they know. Zero is a tree, which takes the fewest messages.
enum class Shape : std::uint8_t {};
inline constexpr Shape tree_shape{};

/// Lets the ranks of one machine hold their next meetings on a Board. Rank 0 makes it, and the nodes pass it
/// on.
struct BoardTicket {
  std::uint64_t board = 0;
  std::uint64_t serial = 0;  ///< Higher in each ticket for that board. Zero for none.
};

/// The same for ranks that share no memory: see LaneMeetings.
struct LaneTicket {
  enum class Step : std::uint8_t {
    none,
    enrol,  ///< Each is to bring its address to the next meeting.
    meet,
  };
  Step step = Step::none;
  Shape shape{};             ///< Of the first meeting.
  std::uint64_t serial = 0;  ///< From rank 0's node. Higher in each ticket of the attempt.
};

struct RankAddress {
  std::uint32_t rank = 0;
  LaneAddress address;
};

/// What some ranks have brought to one meeting.
struct Tally {
  struct Voice {
    std::uint32_t rank = 0;
    Purpose purpose;
  };
  Voice first;    ///< The lowest rank.
  Voice dissent;  ///< The lowest with another purpose, or else the first again.
  /// In the order of the ranks. Once all have agreed there is one, unless the meeting carries no values.
  std::vector<Partial> partials;
  std::uint8_t objections = 0;  ///< Of any node, to the next stage of a checkpoint. Each bit is one.
  std::vector<RankAddress> addresses;
  // These three are as the lowest rank and its node give them.
  Shape next_shape{};
  BoardTicket ticket;
  LaneTicket lanes;

  [[nodiscard]] bool agreed() const { return first.purpose == dissent.purpose; }
};

}  // namespace fdsm
