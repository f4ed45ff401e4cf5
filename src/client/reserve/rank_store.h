// One rank's named values in the reserve. Its table lies there too, so a restore puts both back.
#pragma once

#include <set>

#include "client/reserve/reserve.h"

namespace fdsm {

/// Lives no longer than its Reserve. Only the rank itself changes it, and then calls write_table().
class RankStore {
 public:
  /// The stored form. One with no name is free room, which holds zeros.
  struct Entry {
    static constexpr std::uint64_t stale = UINT64_MAX;
    static constexpr int digest_bits = 20;
    static constexpr int restore_bits = 23;

    std::array<char, FDSM_NAME_MAX + 1> name{};
    std::uint64_t at = 0;
    std::uint64_t bytes = 0;
    std::uint64_t checksum = 0;
    std::uint64_t has_value : 1 = 0;
    // The rest of these bits are of a variable. Older versions left zeros or other digests in `restore` and
    // `run`.
    std::uint64_t restore : restore_bits = 0;  ///< The last after which that run has had it.
    std::uint64_t form : digest_bits = 0;      ///< A digest of its type, shape and order, or zero.
    std::uint64_t run : digest_bits = 0;       ///< One of the last run that has had it.
    std::uint64_t step = 0;                    ///< At which it was put.
    /// The last step of the rank's own checkpoints since then, or `stale` once another's has been restored.
    std::uint64_t carried_to = 0;
  };
  struct Wish {
    std::string_view name;
    std::uint64_t bytes = 0;
  };

  [[nodiscard]] static arrays::Checked<RankStore> open(Reserve& reserve, std::uint32_t rank);

  [[nodiscard]] Reserve& reserve() const { return *reserve_; }
  [[nodiscard]] std::uint32_t rank() const { return rank_; }
  /// Null unless it has a value. Valid until the next change.
  [[nodiscard]] const Entry* value_of(std::string_view name) const;
  [[nodiscard]] std::span<const Entry> entries() const { return entries_; }
  /// Leaves `to` alone if the value has been overwritten.
  [[nodiscard]] arrays::Checked<void> get(const Entry& entry, void* to) const;

  /// For those that have none of that size, which lose their values.
  [[nodiscard]] arrays::Checked<void> make_room(std::span<const Wish> wishes);
  /// Lets other ranks have the large stretches of free room that are far more than is `wished`.
  [[nodiscard]] arrays::Checked<void> give_back_room(std::uint64_t wished);
  /// After make_room().
  [[nodiscard]] arrays::Checked<void> put(std::string_view name, const void* from, std::uint64_t step);
  /// Likewise, to describe its value.
  [[nodiscard]] Entry& entry(std::string_view name) { return entries_.at(index_of(name)); }
  [[nodiscard]] arrays::Checked<void> drop(std::string_view name);
  /// Drops the value and keeps the name, which then has no room.
  [[nodiscard]] arrays::Checked<void> retire(std::string_view name);
  [[nodiscard]] bool is_retired(std::string_view name) const;
  /// Keeps the values that this checkpoint will not put. Refuses if one has been overwritten.
  [[nodiscard]] arrays::Checked<void> carry_all_but(const std::set<std::string>& names, std::uint64_t step);
  /// Of the table, which has those of the values.
  [[nodiscard]] std::uint64_t checksum() const { return head_.checksum; }
  [[nodiscard]] arrays::Checked<void> check_values() const;
  /// Whether it was protected, with or without a value, before a checkpoint that was not this rank's own.
  [[nodiscard]] bool is_stale(std::string_view name) const;
  void mark_stale(std::uint64_t restored_step);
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
