// One rank's named values in the reserve. Its table lies there too, so a restore puts both back.
#pragma once

#include "client/reserve.h"

namespace fdsm {

/// Lives no longer than its Reserve. Only the rank itself changes it, and then calls write_table().
class RankStore {
 public:
  /// The stored form. One with no name is free room, which holds zeros.
  struct Entry {
    std::array<char, FDSM_NAME_MAX + 1> name{};
    std::uint64_t at = 0;
    std::uint64_t bytes = 0;
    std::uint64_t checksum = 0;
    std::uint64_t has_value = 0;
    std::uint64_t step = 0;  ///< At which it was put.
  };
  struct Wish {
    std::string_view name;
    std::uint64_t bytes = 0;
  };

  [[nodiscard]] static arrays::Checked<RankStore> open(Reserve& reserve, std::uint32_t rank);

  /// Null unless it has a value. Valid until the next change.
  [[nodiscard]] const Entry* value_of(std::string_view name) const;
  [[nodiscard]] std::span<const Entry> entries() const { return entries_; }
  /// Leaves `to` alone if the value has been overwritten.
  [[nodiscard]] arrays::Checked<void> get(const Entry& entry, void* to) const;

  /// For those that have none of that size, which lose their values.
  [[nodiscard]] arrays::Checked<void> make_room(std::span<const Wish> wishes);
  /// After make_room().
  [[nodiscard]] arrays::Checked<void> put(std::string_view name, const void* from, std::uint64_t step);
  [[nodiscard]] arrays::Checked<void> drop(std::string_view name);
  /// Drops the value and keeps the name, which then has no room.
  [[nodiscard]] arrays::Checked<void> retire(std::string_view name);
  [[nodiscard]] bool is_retired(std::string_view name) const;
  /// Also after a change that has failed.
  [[nodiscard]] arrays::Checked<void> write_table();

 private:
  /// The entries follow it.
  struct Head {
    std::uint64_t capacity = 0;
    std::uint64_t checksum = 0;
  };

  RankStore(Reserve& reserve, std::uint32_t rank) : reserve_(&reserve), rank_(rank) {}
  [[nodiscard]] std::size_t index_of(std::string_view name) const;
  [[nodiscard]] bool take_free_room(const Wish& wish);
  void add_free_room(std::uint64_t at, std::uint64_t bytes);

  Reserve* reserve_;
  std::uint32_t rank_;
  std::uint64_t table_at_ = 0;
  Head head_;
  std::uint64_t head_checksum_ = 0;
  std::vector<Entry> entries_;
};

}  // namespace fdsm
