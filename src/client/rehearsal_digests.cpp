#include "client/rehearsal_digests.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "arrays/connected.h"
#include "arrays/tiled.h"
#include "client/attachment.h"
#include "job/rehearsal.h"

namespace fdsm::rehearsal {
namespace {

class DigestList {
 public:
  using Kind = job::Rehearsal::Kind;

  explicit DigestList(Attachment& self) : self_(self) {}

  void add(Kind kind, std::string_view name, std::uint64_t offset, std::uint64_t digest) {
    entries += std::to_string(static_cast<int>(kind)) + ' ' + std::to_string(offset) + ' ' +
               std::to_string(digest) + ' ' + std::string{name} + '\0';
  }

  arrays::Checked<void> add_block() {
    const auto all = arrays::directory_behind(*self_.link).list();
    ARRAYS_TRY(all);
    std::vector<arrays::Array> plain;
    for (const arrays::Array& array : *all) {
      if (!arrays::check_unreserved(array.name)) continue;
      const auto premises = arrays::Premises::find(array.name, *all);
      ARRAYS_TRY(premises);
      if (premises->tiled()) ARRAYS_TRY(add_tiled(array));
      if (!premises->tiled()) plain.push_back(array);
    }
    const auto used = used_pages();
    ARRAYS_TRY(used);
    for (const std::uint64_t offset : *used) {
      const arrays::Array* const array = arrays::array_at(plain, offset);
      if (array != nullptr || arrays::array_at(*all, offset) == nullptr) ARRAYS_TRY(add_page(array, offset));
    }
    return {};
  }

  std::string entries;

 private:
  /// Their offsets. Most of a large block has never been touched.
  arrays::Checked<std::vector<std::uint64_t>> used_pages() {
    constexpr std::size_t shards_at_once = 64;
    const std::uint64_t shard_pages = self_.link->layout().shard_pages();
    const std::uint64_t pages = self_.size() / page_size;
    std::vector<std::uint64_t> used;
    for (std::uint64_t first = 0; first < pages;) {
      std::vector<Call> calls;
      for (std::uint64_t page = first; page < pages && calls.size() < shards_at_once; page += shard_pages)
        calls.emplace_back(call::Stocktake{static_cast<ShardId>(page / shard_pages)});
      const auto stocks = arrays::ask_all(*self_.link, calls, {});
      ARRAYS_TRY(stocks);
      for (const Answer& stock : *stocks) {
        for (std::uint64_t index = 0; stock.bytes && index < std::min(shard_pages, pages - first); ++index) {
          if (((*stock.bytes)[index / 8] >> (index % 8) & std::byte{1}) != std::byte{0})
            used.push_back((first + index) * page_size);
        }
        first += shard_pages;
      }
    }
    return used;
  }

  void add_unless_blank(Kind kind, std::string_view name, std::uint64_t offset,
                        std::span<const std::byte> bytes) {
    if (std::ranges::any_of(bytes, [](std::byte byte) { return byte != std::byte{0}; }))
      add(kind, name, offset, XXH3_64bits(bytes.data(), bytes.size()));
  }

  arrays::Checked<void> add_page(const arrays::Array* array, std::uint64_t offset) {
    PageBytes page{};
    if (const int code = fdsm_read(&self_, offset, page.data(), page.size()); code != FDSM_OK)
      return arrays::refuse(last_error(), code);
    if (array != nullptr) add_unless_blank(Kind::array, array->name, offset - array->offset, page);
    if (array == nullptr) add_unless_blank(Kind::page, std::to_string(offset), 0, page);
    return {};
  }

  /// Only its cells, since its mailboxes count restores.
  arrays::Checked<void> add_tiled(const arrays::Array& array) {
    constexpr std::uint64_t bytes_at_once = 16 << 20;
    const std::uint64_t row_bytes = array.bytes / array.shape[0];
    const std::uint64_t most_rows = std::max<std::uint64_t>(bytes_at_once / row_bytes, 1);
    std::array<std::int64_t, FDSM_DIMENSIONS_MAX> first{};
    std::array<std::int64_t, FDSM_DIMENSIONS_MAX> count{};
    std::ranges::copy(arrays::shape_of(array), count.begin());
    for (std::uint64_t row = 0; row < array.shape[0]; row += most_rows) {
      const std::uint64_t rows = std::min(most_rows, array.shape[0] - row);
      first[0] = static_cast<std::int64_t>(row);
      count[0] = static_cast<std::int64_t>(rows);
      std::vector<std::byte> cells(rows * row_bytes);
      const int code = fdsm_array_get(&self_, array.name, array.type, array.dimensions, first.data(),
                                      count.data(), cells.data());
      if (code != FDSM_OK) return arrays::refuse(last_error(), code);
      for (std::size_t at = 0; at < cells.size(); at += page_size) {
        add_unless_blank(Kind::array, array.name, row * row_bytes + at,
                         std::span{cells}.subspan(at, std::min<std::size_t>(page_size, cells.size() - at)));
      }
    }
    return {};
  }

  Attachment& self_;
};

}  // namespace

arrays::Checked<std::string> list_digests(Attachment& self) {
  DigestList list{self};
  for (const auto& [name, digest] : self.private_state.digests())
    list.add(DigestList::Kind::variable, name, 0, digest);
  if (self.place->rank == 0) ARRAYS_TRY(list.add_block());
  return std::move(list.entries);
}

}  // namespace fdsm::rehearsal
