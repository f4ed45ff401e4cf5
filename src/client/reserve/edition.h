// Tells whether the program's code has changed since a variable was saved. By its calls alone, a program that
// has renamed a variable looks like one that has gone on to its next phase.
#pragma once

#include <map>
#include <optional>

#include "client/reserve/rank_store.h"

namespace fdsm {

/// A rank's table lists the parts of its code, such as libraries and modules, each with a digest. The edition
/// rises when a part has another. One that has yet to be loaded, or is new, changes nothing.
class Edition {
 public:
  /// No variable can have this name.
  static constexpr std::string_view entry_name = "\2code";

  /// A part that is no loaded object.
  void note(std::string_view name, std::span<const std::byte> text);
  /// Empty if no checkpoint has listed the parts.
  [[nodiscard]] arrays::Checked<std::optional<std::uint8_t>> number(const RankStore& store);
  /// Lists them, and returns the number.
  [[nodiscard]] arrays::Checked<std::uint8_t> take(RankStore& store, std::uint64_t step);

 private:
  /// Digests of their texts, by those of their names. The stored list also has the number, under zero.
  using Parts = std::map<std::uint32_t, std::uint32_t>;

  void note_loaded_objects();
  /// What the table is to list. Empty if it lists nothing yet.
  [[nodiscard]] arrays::Checked<Parts> merge_with(const RankStore& store);

  Parts parts_;
  int objects_seen_ = 0;
};

}  // namespace fdsm
