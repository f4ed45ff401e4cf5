// An input of the ranks. Every attempt gets the same bytes from their start, or else learns that it cannot.
// Bytes that no rank reads stay in the launcher's input, for whatever the user runs next.
#pragma once

#include <atomic>
#include <thread>

#include "launch/descriptors.h"
#include "launch/source.h"
#include "launch/trap.h"
#include "launch/wakeup.h"

namespace fdsm::launch {

class Input {
 public:
  /// `wakeup` is notified when the source's mark may have changed.
  /// A signal that ends a pipe's writer may take the `time_for_signal` to reach us.
  Input(int fd, Wakeup& wakeup, Duration time_for_signal)
      : source_(fd), wakeup_(wakeup), time_for_signal_(time_for_signal) {}
  ~Input() { stop(); }
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  [[nodiscard]] Source& source() { return source_; }

  struct Opened {
    int fd = -1;
    int wire = -1;  ///< For Command::wires, if there is one.
    bool may_be_trap = false;
  };
  /// For an attempt, when no rank runs. The job has had what is `expected` before, so it must not read
  /// anything else. `agreed` is the run's mark if it keeps one, or zero while it has none: a pipe's bytes are
  /// then held back until release(). `other` says that it is known to be another input, and `again` that
  /// ranks have run on this host. The descriptors are valid until the next call.
  [[nodiscard]] Result<Opened> open(const InputStart& expected, std::optional<std::uint32_t> agreed,
                                    bool other, bool again);
  /// The ranks have started. They get nothing from a stream until then.
  void begin();
  [[nodiscard]] bool held() const { return held_; }
  void release();
  /// The job has been told to stop. So may a pipe's writer have been, and its end then means nothing.
  void note_stop();
  /// A rank has tried to read an input that this host does not have. That has killed the owner of the wire.
  [[nodiscard]] bool misread() const;
  /// What is now known of the job's input: of a pipe, what has been read and kept. For one other thread.
  [[nodiscard]] InputStart known();
  /// What has been read of a pipe. For the same thread.
  [[nodiscard]] bool has_begun_as(const InputStart& start);

 private:
  [[nodiscard]] Result<Opened> refuse();
  void stop();
  void await_first_byte();
  void relay();
  /// False once the stream has ended, or has turned out to be another.
  bool feed();
  /// For when the rank has been shown the end of a named pipe. False if the thread is to stop.
  [[nodiscard]] bool await_next_writer();
  void set_trap();
  /// Takes that much of a stream before the rank gets any. Empty if the relay is to stop.
  [[nodiscard]] std::optional<bool> stream_starts_as_expected();
  /// False if the thread is to stop.
  [[nodiscard]] bool await(int fd, short events) const;
  /// Takes from the launcher's input what the rank has read of it.
  void catch_up();
  /// From a stream that is ready. False at its end.
  bool take(std::size_t most);

  Source source_;
  Wakeup& wakeup_;
  const Duration time_for_signal_;
  mutable std::mutex mutex_;  ///< For the rest, once a stream is accepted.
  std::string taken_;         ///< From a stream, unless that was too much to keep.
  std::size_t taken_count_ = 0;
  Time end_counts_from_ = never;  ///< The stream has no more than that, unless the job was stopped before.
  Time stopped_at_ = never;
  InputDigest digest_;
  std::optional<std::size_t> first_end_;  ///< Where a rank was first shown the end of a named pipe.
  bool given_ = false;                    ///< A file, to an earlier attempt.

  // Of this attempt.
  InputStart expected_;
  std::optional<std::uint64_t> size_;  ///< Of what the rank is given, unless that is a stream or a device.
  std::uint64_t sample_ = 0;
  bool held_ = false;
  bool may_go_on_ = false;  ///< A named pipe has ended where it should, and may have further writers.
  void (Input::*work_)() = nullptr;
  bool closed_before_ = false;  ///< The stream's writer had gone when the attempt began.
  std::atomic<bool> accepted_ = false;
  std::optional<Trap> trap_;
  std::size_t fed_ = 0;
  Pipe pipe_;
  Fd dismissal_;
  std::thread thread_;
};

}  // namespace fdsm::launch
