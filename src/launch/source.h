// One of the launcher's own inputs, and what can be learned of it without taking a byte.
#pragma once

#include <optional>
#include <string>

#include "core/types.h"
#include "launch/callers_offset.h"
#include "launch/input_start.h"

namespace fdsm::launch {

class Source {
 public:
  enum class Kind : std::uint8_t { none, file, device, stream };

  /// A mark tells one input from another. This one is for none.
  static constexpr std::uint32_t empty = 2;
  /// Whether another launcher's input can have that mark, and it says something about the block.
  [[nodiscard]] static bool outlasts_run(std::uint32_t mark) { return mark % 2 == 1; }
  /// Of a stream, so much is kept for the next attempt. Of a file, so much is compared even if it is not
  /// read.
  static constexpr std::size_t most_kept = std::size_t{64} << 20;
  static constexpr std::size_t most_peeked = std::size_t{1} << 16;
  /// For the writer of a short input to close it.
  static constexpr Duration time_to_end = std::chrono::milliseconds{200};
  /// For an input that the job is known to have had.
  static constexpr Duration time_to_repeat = std::chrono::seconds{2};

  /// The input begins where the descriptor stands now.
  explicit Source(int fd);

  [[nodiscard]] int fd() const { return fd_; }
  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] off_t start() const { return start_; }
  /// Zero for anything but a file.
  [[nodiscard]] std::uint64_t size() const;
  /// A digest of pieces throughout a file that is longer than `most_kept`, and otherwise zero.
  [[nodiscard]] std::uint64_t sample() const;
  /// Puts a file back to its start. If it cannot be opened anew, that moves every process that shares it, and
  /// is done only `with_caller`.
  void rewind(bool with_caller);

  /// Nothing while a pipe is open and silent. One that has not ended after `patience` gets a mark of its own.
  /// The first answer for a stream stands, so ask before taking from it.
  [[nodiscard]] std::optional<std::uint32_t> mark(Duration patience);
  /// False also if that cannot be seen. It asks for the mark.
  [[nodiscard]] bool surely_is(const InputStart& expected);

  [[nodiscard]] bool is_ready(short events, Duration patience = {}) const;
  /// The next bytes of a stream that is ready, which stay in it. None at its end.
  [[nodiscard]] std::string peek() const;

 private:
  int fd_;
  Kind kind_ = Kind::none;
  off_t start_;
  CallersOffset callers_offset_;
  std::optional<std::uint32_t> stream_mark_;
  std::optional<std::string> whole_stream_;
};

/// Tells what a reader of that descriptor would get now from anything else, where an Input does not: all of a
/// file from its offset, or of a pipe that ends within `patience` and holds all its bytes. Of standard input,
/// only what a file with the size zero has all the same. Zero if that cannot be seen.
[[nodiscard]] std::uint64_t glance_at(int fd, Duration patience);

}  // namespace fdsm::launch
