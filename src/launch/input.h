// Rank zero's standard input. Every attempt gets the same bytes from their start, or else learns that it
// cannot. Bytes that no rank reads stay in the launcher's input, for whatever the user runs next.
#pragma once

#include <optional>
#include <thread>

#include "launch/wakeup.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm::launch {

class Input {
 public:
  /// A mark tells one input from another. This one is for none.
  static constexpr std::uint32_t empty = 2;
  /// Whether another launcher's input can have that mark, and it says something about the block.
  [[nodiscard]] static bool outlasts_run(std::uint32_t mark) { return mark % 2 == 1; }

  /// `wakeup` is notified when mark() or misread() may have changed.
  explicit Input(Wakeup& wakeup);
  ~Input() { stop(); }
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  /// Nothing while a pipe is open and silent. One that has not ended after `patience` gets a mark of its own.
  [[nodiscard]] std::optional<std::uint32_t> mark(Duration patience);
  /// For an attempt, when no rank runs. `agreed` is the job's mark, or zero while it has none: a pipe's bytes
  /// are then held back until release(). The descriptor is valid until the next call.
  [[nodiscard]] Result<int> open(std::uint32_t agreed);
  [[nodiscard]] bool held() const { return held_; }
  void release();
  /// The rank has tried to read an input that this host does not have. It has got no more than one NUL.
  [[nodiscard]] bool misread() const;

 private:
  enum class Kind : std::uint8_t { none, file, device, stream };

  [[nodiscard]] Result<int> start_relay(void (Input::*work)());
  void stop();
  void await_first_byte();
  void watch_trap();
  void relay();
  /// False if the relay is to stop.
  [[nodiscard]] bool await(int fd, short events) const;
  [[nodiscard]] std::size_t unread() const;
  /// Takes from the launcher's input what the rank has read of it.
  void catch_up();

  Wakeup& wakeup_;
  Kind kind_ = Kind::none;
  off_t start_ = 0;
  std::optional<std::uint32_t> stream_mark_;
  std::string taken_;  ///< From a stream, unless that was too much to keep.
  std::size_t taken_count_ = 0;

  // Of this attempt.
  bool held_ = false;
  bool trapped_ = false;
  std::size_t fed_ = 0;
  Fd outlet_;
  Fd inlet_;
  Fd dismissal_;
  std::thread thread_;
};

}  // namespace fdsm::launch
