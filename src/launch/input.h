// Rank zero's standard input. Every attempt gets the same bytes from their start, or else learns that it
// cannot. Bytes that no rank reads stay in the launcher's input, for whatever the user runs next.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "launch/input_start.h"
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

  /// For when misread() ends a job.
  static constexpr const char* misread_story =
      "rank 0 reads its standard input, but this host cannot give it the one that the job began with. "
      "Give every host the same file to go on with that, or add --resume to go on with another";

  /// `wakeup` is notified when mark() or misread() may have changed.
  explicit Input(Wakeup& wakeup);
  ~Input() { stop(); }
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  /// Nothing while a pipe is open and silent. One that has not ended after `patience` gets a mark of its own.
  [[nodiscard]] std::optional<std::uint32_t> mark(Duration patience);
  /// Before open(): the job has read that before, so rank zero must not read anything else.
  void expect(InputStart start);
  /// For an attempt, when no rank runs. `agreed` is the job's mark, or zero while it has none: a pipe's bytes
  /// are then held back until release(). The descriptor is valid until the next call.
  [[nodiscard]] Result<int> open(std::uint32_t agreed);
  /// Rank zero has started with that descriptor, and leads that process group. It gets nothing until then.
  void begin(int group);
  [[nodiscard]] bool held() const { return held_; }
  void release();
  /// The rank has tried to read an input that this host does not have. That has killed its process group.
  [[nodiscard]] bool misread() const;
  /// What has been read: of a pipe, as much as is kept. For one other thread, once expect() has been called.
  [[nodiscard]] InputStart start_read();

 private:
  enum class Kind : std::uint8_t { none, file, device, stream };

  [[nodiscard]] Result<int> make_pipe(void (Input::*work)());
  void stop();
  void await_first_byte();
  void set_trap();
  void relay();
  [[nodiscard]] bool file_starts_as_expected() const;
  /// Takes that much of a stream before the rank gets any. Empty if the relay is to stop.
  [[nodiscard]] std::optional<bool> stream_starts_as_expected();
  /// False if the relay is to stop.
  [[nodiscard]] bool await(int fd, short events) const;
  [[nodiscard]] std::size_t unread() const;
  /// Takes from the launcher's input what the rank has read of it.
  void catch_up();
  /// From a stream that is ready. False at its end.
  bool take(std::size_t most);

  Wakeup& wakeup_;
  Kind kind_ = Kind::none;
  off_t start_ = 0;
  std::optional<std::uint32_t> stream_mark_;
  std::string taken_;  ///< From a stream, unless that was too much to keep.
  std::size_t taken_count_ = 0;
  InputDigest digest_;

  // Of this attempt.
  bool held_ = false;
  InputStart expected_;
  void (Input::*work_)() = nullptr;
  mutable std::mutex trap_mutex_;
  std::atomic<bool> trapped_ = false;
  std::size_t fed_ = 0;
  Fd outlet_;
  Fd inlet_;
  Fd dismissal_;
  std::thread thread_;
};

}  // namespace fdsm::launch
