// Telling the first bytes of one input from those of another, in whatever pieces they come.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

struct XXH3_state_s;

namespace fdsm::launch {

struct InputStart {
  std::uint64_t length = 0;
  std::uint64_t digest = 0;
  std::optional<std::uint64_t> size;  ///< Of the whole input, if that is known.
  bool file = false;                  ///< It was a regular file with bytes in it.
  std::uint64_t sample = 0;           ///< See Source::sample().
  bool operator==(const InputStart&) const = default;

  [[nodiscard]] bool says_nothing() const { return length == 0 && !size; }
  [[nodiscard]] bool has_bytes() const { return length != 0 || size.value_or(0) != 0; }
  [[nodiscard]] bool begins_as(const InputStart& other) const {
    return length == other.length && (length == 0 || digest == other.digest);
  }
  /// Those bytes begin with it.
  [[nodiscard]] bool begins(std::string_view bytes) const;
};

/// One thread adds, and any may look.
class InputDigest {
 public:
  InputDigest();

  void add(std::string_view bytes);
  /// For a file whose input begins at `start`: adds what follows, until there are `length` bytes or no more.
  void extend(int file, std::int64_t start, std::uint64_t length);
  [[nodiscard]] InputStart so_far() const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<XXH3_state_s> state_;
  std::uint64_t length_ = 0;
};

}  // namespace fdsm::launch
