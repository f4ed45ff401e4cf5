// Telling the first bytes of one input from those of another, in whatever pieces they come.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string_view>

struct XXH3_state_s;

namespace fdsm::launch {

struct InputStart {
  std::uint64_t length = 0;
  std::uint64_t digest = 0;
  bool operator==(const InputStart&) const = default;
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
