// Memory that the ranks of one machine share. It is a System V segment, since that has a name that fits in a
// message, and yet goes with its last user.
#pragma once

#include <cstdint>
#include <memory>

namespace fdsm {

/// Empty on failure. A child of fork does not get it.
class Segment {
 public:
  /// Of zeros.
  [[nodiscard]] static Segment create(std::size_t bytes);
  [[nodiscard]] static Segment attach(std::uint64_t name, std::size_t bytes);

  explicit operator bool() const { return start_ != nullptr; }
  /// The segment's id and a random word, which tells it from one of another namespace.
  [[nodiscard]] std::uint64_t name() const { return *start_; }
  /// At the start of a page.
  [[nodiscard]] std::byte* data() const;

 private:
  struct Detach {
    void operator()(std::uint64_t* start) const;
  };
  [[nodiscard]] static Segment map(int id, std::size_t bytes);

  std::unique_ptr<std::uint64_t, Detach> start_;
};

}  // namespace fdsm
