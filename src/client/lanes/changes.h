// A small strip travels as the words in which it differs from an earlier version, or from zeros.
#pragma once

#include <map>
#include <vector>

#include "direct/lanes.h"
#include "wire/buffer.h"

namespace fdsm {

struct Change {
  /// Comparing and keeping a longer strip costs more than it is likely to save.
  static constexpr std::size_t most_pages = 4;

  std::uint64_t pages = 0;
  std::uint64_t base = 0;     ///< The version that it changes. Zero is all zeros.
  std::uint64_t version = 0;  ///< That it makes.
  wire::Bytes words{};

  [[nodiscard]] static bool suits(const Lanes::Payload& payload) {
    const std::size_t size = payload.bytes.size();
    return payload.edition != 0 && size != 0 && size % page_size == 0 && size <= most_pages * page_size;
  }
};

/// The writer's end.
class SentStrips {
 public:
  /// For a payload that suits, and the import with that serial. The words are valid until the next call.
  [[nodiscard]] Change change_for(Lanes::Lane lane, std::uint64_t serial, const Lanes::Payload& payload);
  /// That reader lacks a version, so it gets each strip whole.
  void doubt(Lanes::Lane lane);
  void forget(wire::Bytes bytes) { strips_.erase({bytes.data(), bytes.size()}); }

 private:
  struct Copy {
    std::uint64_t serial = 0;
    std::uint64_t version = 0;
  };
  struct Strip {
    std::vector<std::uint64_t> words;
    std::uint64_t edition = 0;
    std::uint64_t version = 0;
    std::uint64_t base = 0;  ///< Of `change`, which leads to `version`.
    wire::Buffer change;
    std::map<Lanes::Lane, Copy> copies;
  };

  std::map<std::pair<const std::byte*, std::size_t>, Strip> strips_;
  std::uint64_t versions_ = 0;
  wire::Buffer scratch_;
};

/// The reader's end.
class ReceivedStrips {
 public:
  /// The whole strip, which is valid until release(). Empty if the base is not here.
  [[nodiscard]] wire::Bytes apply(Lanes::Lane lane, std::uint64_t serial, const Change& change);
  void release();

 private:
  struct Strip {
    std::vector<std::uint64_t> words;
    std::uint64_t version = 0;
    std::uint64_t used_in = 0;
  };

  std::map<std::pair<Lanes::Lane, std::uint64_t>, Strip> strips_;
  std::vector<std::vector<std::uint64_t>> replaced_;  ///< Since the last release().
  std::uint64_t releases_ = 1;
};

}  // namespace fdsm
