// The pages at the block's end that hold ranks' private state. Programs that use offsets of their own begin
// at the other end. See journal/private-state.md.
//
// The directory names its pieces, so it goes wherever the block does, also into a larger one. In their order
// they make one row of bytes, in which everything here has its address. The row begins with a root.
#pragma once

#include <vector>

#include "arrays/array.h"

namespace fdsm {

struct Attachment;

/// For the length of one call, since a restore changes what it has read.
class Reserve {
 public:
  [[nodiscard]] static arrays::Checked<Reserve> open(Attachment& self);

  /// The address of whole pages of zeros.
  [[nodiscard]] arrays::Checked<std::uint64_t> allocate(std::uint64_t bytes);
  /// Waits for all that an allocation does, and may be given up.
  [[nodiscard]] arrays::Checked<void> touch();
  /// Offers such pages to all ranks. False if the list of those is full.
  [[nodiscard]] arrays::Checked<bool> give_back(std::uint64_t at, std::uint64_t bytes);
  /// The address of a rank's table, or zero.
  [[nodiscard]] arrays::Checked<std::uint64_t> table_of(std::uint32_t rank);
  [[nodiscard]] arrays::Checked<void> set_table(std::uint32_t rank, std::uint64_t at);
  /// Those that have a table, in any job so far.
  [[nodiscard]] arrays::Checked<std::vector<std::uint32_t>> all_ranks();
  /// Refuses a job whose rank count is not that of the protected variables.
  [[nodiscard]] arrays::Checked<void> check_rank_count();
  /// After an allocation.
  [[nodiscard]] arrays::Checked<void> fix_rank_count();

  /// These return the bytes' checksum, which is zero for zeros.
  [[nodiscard]] arrays::Checked<std::uint64_t> load(std::uint64_t at, std::span<std::byte> to);
  [[nodiscard]] arrays::Checked<std::uint64_t> checksum(std::uint64_t at, std::uint64_t bytes);
  /// The one that those bytes would have there.
  [[nodiscard]] static std::uint64_t checksum_of(std::uint64_t at, std::span<const std::byte> bytes);
  /// Changes only the pages that differ. Refuses unless the bytes there have the checksum `before`.
  [[nodiscard]] arrays::Checked<std::uint64_t> store(std::uint64_t at, std::span<const std::byte> from,
                                                     std::uint64_t before);

  /// For bytes that are not as we left them.
  [[nodiscard]] tl::unexpected<arrays::Refusal> overwritten() const;
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  /// Pages that a rank has given back. Ranks change one by an atomic, and it is unused if it has none.
  struct Spare {
    std::uint32_t first = 0;
    std::uint32_t pages = 0;
  };
  struct Spares {
    std::uint64_t at = 0;  ///< Of the page that lists them.
    std::vector<Spare> list;
  };

  explicit Reserve(Attachment& self);

  [[nodiscard]] arrays::Checked<void> read_directory();
  [[nodiscard]] arrays::Checked<void> grow_to(std::uint64_t wanted);
  [[nodiscard]] arrays::Checked<arrays::Array> next_piece(std::uint64_t missing) const;
  [[nodiscard]] arrays::Checked<std::uint64_t> allocate_new(std::uint64_t bytes);
  /// Zero unless a spare has that many, and no more than `most`.
  [[nodiscard]] arrays::Checked<std::uint64_t> take_spare(std::uint64_t bytes, std::uint64_t most);
  [[nodiscard]] arrays::Checked<Spares> read_spares();
  [[nodiscard]] arrays::Checked<void> found_spares();
  /// False if the eight bytes there are no longer `before`.
  template <class Value>
  [[nodiscard]] arrays::Checked<bool> exchange(std::uint64_t at, Value before, Value after);
  [[nodiscard]] arrays::Checked<void> found_root();
  [[nodiscard]] arrays::Checked<std::uint64_t> word(std::uint64_t at);
  /// Calls `visit(offset in the block, bytes before, bytes)` for the part in each piece, or in each page.
  arrays::Checked<void> each_stretch(std::uint64_t at, std::uint64_t bytes, const auto& visit);
  arrays::Checked<void> each_page(std::uint64_t at, std::uint64_t bytes, const auto& visit);
  /// Within a page. Valid until the next call.
  [[nodiscard]] arrays::Checked<const std::byte*> look(std::uint64_t offset, std::size_t bytes);
  [[nodiscard]] arrays::Checked<void> change(std::uint64_t offset, std::span<const std::byte> from);

  Attachment* self_;
  std::byte* block_ = nullptr;  ///< Null unless the handle has it mapped.
  std::vector<arrays::Array> directory_;
  std::vector<arrays::Array> pieces_;
  bool has_root_ = false;
  std::vector<std::byte> page_ = std::vector<std::byte>(page_size);
};

}  // namespace fdsm
