#include "client/reserve/reserve.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "client/arrays/creation.h"
#include "client/attachment.h"
#include "record/record.h"

namespace fdsm {
namespace {

using arrays::Array;
using arrays::Checked;

namespace root {
constexpr std::uint64_t format = 0x3174'6365'746f'7270;  // "protect1"
constexpr std::uint64_t mark = 0;
constexpr std::uint64_t allocated = 8;
constexpr std::uint64_t rank_count = 16;
constexpr std::uint64_t lists = 24;
constexpr std::uint64_t tables = 32;  ///< The page of each rank's, in 32 bits.
constexpr std::uint64_t bytes = arrays::whole_pages(tables + job::most_ranks * sizeof(std::uint32_t));

struct Lists {
  std::uint32_t table_count = 0;  ///< The program may have stored to those beyond, unnoticed.
  std::uint32_t page_of_spares = 0;
};

Lists as_lists(std::uint64_t word) { return std::bit_cast<Lists>(word); }
}  // namespace root

Checked<void> succeeded(int code) {
  if (code != FDSM_OK) return arrays::refuse(last_error(), code);
  return {};
}

/// Of the part in one page. A checksum is the sum of these.
std::uint64_t checksum_part(const std::byte* data, std::size_t bytes, std::uint64_t before) {
  static constexpr PageBytes zeros{};
  return std::memcmp(data, zeros.data(), bytes) == 0 ? 0 : XXH3_64bits(data, bytes) * (2 * before + 1);
}

}  // namespace

Reserve::Reserve(Attachment& self) : self_(&self) {
  const std::lock_guard lock{self.mapping_mutex};
  if (self.mapping) block_ = static_cast<std::byte*>(self.mapping->base());
}

Checked<void> Reserve::each_stretch(std::uint64_t at, std::uint64_t bytes, const auto& visit) {
  if (at + bytes > this->bytes()) ARRAYS_TRY(read_directory());
  if (at + bytes > this->bytes()) return overwritten();
  std::uint64_t done = 0;
  for (const Array& piece : pieces_) {
    const std::uint64_t skipped = std::min(at, piece.bytes);
    const std::uint64_t length = std::min(bytes - done, piece.bytes - skipped);
    if (length != 0) ARRAYS_TRY(visit(piece.offset + skipped, done, length));
    at -= skipped;
    done += length;
  }
  return {};
}

Checked<void> Reserve::each_page(std::uint64_t at, std::uint64_t bytes, const auto& visit) {
  return each_stretch(at, bytes, [&](std::uint64_t offset, std::uint64_t before, std::uint64_t length) {
    Checked<void> visited;
    for (std::uint64_t done = 0, part = 0; visited && done < length; done += part) {
      part = std::min(length - done, page_size - (offset + done) % page_size);
      visited = visit(offset + done, before + done, part);
    }
    return visited;
  });
}

Checked<Reserve> Reserve::open(Attachment& self) {
  Reserve reserve{self};
  ARRAYS_TRY(reserve.read_directory());
  if (reserve.pieces_.empty()) return reserve;
  const auto mark = reserve.word(root::mark);
  ARRAYS_TRY(mark);
  if (*mark != 0 && *mark != root::format) return reserve.overwritten();
  reserve.has_root_ = *mark != 0;
  return reserve;
}

Checked<void> Reserve::read_directory() {
  return list_between_loads(*self_->link, self_->place->in_job).map([&](std::vector<Array> all) {
    pieces_ = directory_ = std::move(all);
    std::erase_if(pieces_, [](const Array& array) { return !arrays::in_reserve(array); });
  });
}

std::uint64_t Reserve::bytes() const {
  std::uint64_t sum = 0;
  for (const Array& piece : pieces_) sum += piece.bytes;
  return sum;
}

tl::unexpected<arrays::Refusal> Reserve::overwritten() const {
  return arrays::refuse(
      "the program has written to the block beyond offset " +
      std::to_string(std::ranges::min(pieces_, {}, &Array::offset).offset) +
      ", where fdsm_protect and fdsm_keep_file keep their data; leave the block's end free, "
      "or use a cluster with a larger --size");
}

Checked<Array> Reserve::next_piece(std::uint64_t missing) const {
  std::vector<std::uint64_t> ends{self_->size()};
  for (const Array& piece : pieces_) ends.push_back(piece.offset);
  std::ranges::sort(ends, std::greater{});
  // Growing by an eighth keeps the names few, however many ranks and variables there are.
  for (const std::uint64_t length : {std::max(missing, arrays::whole_pages(bytes() / 8)), missing}) {
    for (const std::uint64_t end : ends) {
      const std::string name = arrays::reserve_name(end - length);
      if (length > end || arrays::array_named(pieces_, name) != nullptr) continue;
      auto piece = arrays::specify(name, FDSM_UINT8, std::array{length});
      if (piece && arrays::place(*piece, directory_, self_->size())) return piece;
    }
  }
  return arrays::refuse("the block has no room: fdsm_protect and fdsm_keep_file need at least " +
                        std::to_string(bytes() + missing) + " of its " + std::to_string(self_->size()) +
                        " bytes for all ranks, beside its arrays; use a cluster with a larger --size");
}

Checked<void> Reserve::grow_to(std::uint64_t wanted) {
  // Each round that is lost to another rank has added a name, so they are bounded.
  while (bytes() < wanted) {
    const std::size_t names = directory_.size();
    const auto made = next_piece(wanted - bytes()).and_then([&](const Array& piece) {
      return create_between_loads(*self_->link, self_->place->in_job, [&](arrays::Directory& directory) {
        return directory.create(piece, self_->size()).map([](const Array&) { return arrays::Premises{}; });
      });
    });
    ARRAYS_TRY(read_directory());
    if (directory_.size() == names) ARRAYS_TRY(made);
  }
  return {};
}

Checked<void> Reserve::found_root() {
  ARRAYS_TRY(grow_to(root::bytes));
  const auto found = checksum(0, root::bytes);
  ARRAYS_TRY(found);
  // Another rank sets the mark before it changes anything else.
  const auto mark = word(root::mark);
  ARRAYS_TRY(mark);
  if (*mark != root::format) {
    if (*found != 0) return overwritten();
    ARRAYS_TRY(succeeded(fdsm_compare_swap(self_, pieces_[0].offset + root::mark, 0, root::format, nullptr)));
  }
  has_root_ = true;
  return {};
}

template <class Value>
Checked<bool> Reserve::exchange(std::uint64_t at, Value before, Value after) {
  const auto expected = std::bit_cast<std::uint64_t>(before);
  std::uint64_t found = 0;
  ARRAYS_TRY(each_stretch(at, sizeof found, [&](std::uint64_t offset, std::uint64_t, std::size_t) {
    return succeeded(fdsm_compare_swap(self_, offset, expected, std::bit_cast<std::uint64_t>(after), &found));
  }));
  return found == expected;
}

Checked<Reserve::Spares> Reserve::read_spares() {
  const auto lists = word(root::lists).map(root::as_lists);
  ARRAYS_TRY(lists);
  if (lists->page_of_spares == 0) return Spares{};
  Spares spares{std::uint64_t{lists->page_of_spares} * page_size,
                std::vector<Spare>(page_size / sizeof(Spare))};
  ARRAYS_TRY(load(spares.at, std::as_writable_bytes(std::span{spares.list})));
  return spares;
}

Checked<void> Reserve::found_spares() {
  for (Checked<std::uint64_t> at = 0;;) {
    const auto lists = word(root::lists).map(root::as_lists);
    ARRAYS_TRY(lists);
    if (lists->page_of_spares != 0) return {};
    if (*at == 0) at = allocate_new(page_size);
    const auto found = at.and_then([&](std::uint64_t page) { return checksum(page, page_size); });
    ARRAYS_TRY(found);
    if (*found != 0) return overwritten();
    const root::Lists founded{lists->table_count, static_cast<std::uint32_t>(*at / page_size)};
    ARRAYS_TRY(exchange(root::lists, *lists, founded));
  }
}

Checked<bool> Reserve::give_back(std::uint64_t at, std::uint64_t bytes) {
  const Spare given{static_cast<std::uint32_t>(at / page_size),
                    static_cast<std::uint32_t>(bytes / page_size)};
  const auto adjoins = [&](Spare other) {
    return other.pages != 0 &&
           (other.first + other.pages == given.first || given.first + given.pages == other.first);
  };
  ARRAYS_TRY(found_spares());
  for (;;) {
    const auto spares = read_spares();
    ARRAYS_TRY(spares);
    auto place = std::ranges::find_if(spares->list, adjoins);
    if (place == spares->list.end()) place = std::ranges::find(spares->list, 0U, &Spare::pages);
    if (place == spares->list.end()) return false;
    const Spare joined{adjoins(*place) ? std::min(place->first, given.first) : given.first,
                       place->pages + given.pages};
    const auto index = static_cast<std::size_t>(place - spares->list.begin());
    if (auto done = exchange(spares->at + index * sizeof(Spare), *place, joined); !done || *done) return done;
  }
}

Checked<std::uint64_t> Reserve::take_spare(std::uint64_t bytes, std::uint64_t most) {
  const auto pages = static_cast<std::uint32_t>(bytes / page_size);
  const auto fits = [&](Spare spare) { return spare.pages >= pages && spare.pages <= most / page_size; };
  for (;;) {
    const auto spares = read_spares();
    ARRAYS_TRY(spares);
    const auto spare = std::ranges::find_if(spares->list, fits);
    if (spare == spares->list.end()) return 0;
    const auto index = static_cast<std::size_t>(spare - spares->list.begin());
    const auto taken =
        exchange(spares->at + index * sizeof(Spare), *spare, {spare->first + pages, spare->pages - pages});
    ARRAYS_TRY(taken);
    if (*taken) return std::uint64_t{spare->first} * page_size;
  }
}

// A large spare is split only as a last resort, since a variable of its size may come next.
Checked<std::uint64_t> Reserve::allocate(std::uint64_t bytes) {
  if (!has_root_) ARRAYS_TRY(found_root());
  if (auto spare = take_spare(bytes, 2 * bytes); spare != 0U) return spare;
  auto at = allocate_new(bytes);
  if (at) return at;
  auto spare = take_spare(bytes, UINT64_MAX);
  return spare != 0U ? spare : at;
}

Checked<void> Reserve::touch() {
  if (!has_root_) ARRAYS_TRY(found_root());
  return allocate_new(0).map([](std::uint64_t) {});
}

Checked<std::uint64_t> Reserve::allocate_new(std::uint64_t bytes) {
  const std::uint64_t counter = pieces_[0].offset + root::allocated;
  std::uint64_t before = 0;
  ARRAYS_TRY(succeeded(fdsm_fetch_add(self_, counter, bytes, &before)));
  const Checked<void> grown = grow_to(root::bytes + before + bytes);
  if (!grown) (void)fdsm_compare_swap(self_, counter, before + bytes, before, nullptr);
  ARRAYS_TRY(grown);
  return root::bytes + before;
}

Checked<std::uint64_t> Reserve::word(std::uint64_t at) {
  std::uint64_t value = 0;
  return load(at, std::as_writable_bytes(std::span{&value, 1})).map([&](std::uint64_t) { return value; });
}

Checked<std::uint64_t> Reserve::table_of(std::uint32_t rank) {
  std::uint32_t page = 0;
  if (has_root_)
    ARRAYS_TRY(load(root::tables + rank * sizeof page, std::as_writable_bytes(std::span{&page, 1})));
  return std::uint64_t{page} * page_size;
}

Checked<void> Reserve::set_table(std::uint32_t rank, std::uint64_t at) {
  for (const auto ranks = static_cast<std::uint32_t>(self_->place->ranks);;) {
    const auto lists = word(root::lists).map(root::as_lists);
    ARRAYS_TRY(lists);
    if (lists->table_count >= ranks) break;
    const root::Lists raised{ranks, lists->page_of_spares};
    ARRAYS_TRY(exchange(root::lists, *lists, raised));
  }
  const auto page = static_cast<std::uint32_t>(at / page_size);
  return succeeded(
      fdsm_write(self_, pieces_[0].offset + root::tables + rank * sizeof page, &page, sizeof page));
}

Checked<std::vector<std::uint32_t>> Reserve::all_ranks() {
  const auto lists = has_root_ ? word(root::lists).map(root::as_lists) : root::Lists{};
  ARRAYS_TRY(lists);
  if (lists->table_count > job::most_ranks) return overwritten();
  std::vector<std::uint32_t> pages(lists->table_count);
  if (has_root_) ARRAYS_TRY(load(root::tables, std::as_writable_bytes(std::span{pages})));
  std::vector<std::uint32_t> ranks;
  for (std::uint32_t rank = 0; rank < pages.size(); ++rank) {
    if (pages[rank] != 0) ranks.push_back(rank);
  }
  return ranks;
}

Checked<void> Reserve::check_rank_count() {
  const auto count = has_root_ ? word(root::rank_count) : 0;
  ARRAYS_TRY(count);
  if (*count == 0 || std::cmp_equal(*count, self_->place->ranks)) return {};
  return arrays::refuse("the checkpoint has the protected variables of " + std::to_string(*count) +
                        " ranks, which cannot be shared out among " + std::to_string(self_->place->ranks) +
                        "; run as many ranks again, or start over with --fresh");
}

Checked<void> Reserve::fix_rank_count() {
  const auto count = word(root::rank_count);
  ARRAYS_TRY(count);
  if (*count != 0) return {};
  const auto ranks = static_cast<std::uint64_t>(self_->place->ranks);
  return succeeded(fdsm_compare_swap(self_, pieces_[0].offset + root::rank_count, 0, ranks, nullptr));
}

Checked<const std::byte*> Reserve::look(std::uint64_t offset, std::size_t bytes) {
  if (block_ != nullptr) return block_ + offset;
  ARRAYS_TRY(succeeded(fdsm_read(self_, offset, page_.data(), bytes)));
  return page_.data();
}

Checked<void> Reserve::change(std::uint64_t offset, std::span<const std::byte> from) {
  if (block_ == nullptr) return succeeded(fdsm_write(self_, offset, from.data(), from.size()));
  std::ranges::copy(from, block_ + offset);
  return {};
}

Checked<std::uint64_t> Reserve::load(std::uint64_t at, std::span<std::byte> to) {
  std::uint64_t sum = 0;
  ARRAYS_TRY(each_page(at, to.size(), [&](std::uint64_t offset, std::uint64_t before, std::size_t bytes) {
    return look(offset, bytes).map([&](const std::byte* there) {
      std::memcpy(&to[before], there, bytes);
      sum += checksum_part(&to[before], bytes, before);
    });
  }));
  return sum;
}

Checked<std::uint64_t> Reserve::checksum(std::uint64_t at, std::uint64_t bytes) {
  ARRAYS_TRY(each_stretch(at, bytes, [&](std::uint64_t offset, std::uint64_t, std::size_t length) {
    return succeeded(fdsm_prefetch(self_, offset, length, 0));
  }));
  std::uint64_t sum = 0;
  ARRAYS_TRY(each_page(at, bytes, [&](std::uint64_t offset, std::uint64_t before, std::size_t length) {
    return look(offset, length).map([&](const std::byte* there) {
      sum += checksum_part(there, length, before);
    });
  }));
  return sum;
}

std::uint64_t Reserve::checksum_of(std::uint64_t at, std::span<const std::byte> bytes) {
  std::uint64_t sum = 0;
  for (std::uint64_t done = 0, part = 0; done < bytes.size(); done += part) {
    part = std::min(bytes.size() - done, page_size - (at + done) % page_size);
    sum += checksum_part(&bytes[done], part, done);
  }
  return sum;
}

Checked<std::uint64_t> Reserve::store(std::uint64_t at, std::span<const std::byte> from,
                                      std::uint64_t before) {
  struct Run {
    std::uint64_t offset;
    std::uint64_t skipped;
    std::size_t bytes;
  };
  if (before == 0) {
    ARRAYS_TRY(each_stretch(at, from.size(), [&](std::uint64_t offset, std::uint64_t, std::size_t length) {
      return succeeded(fdsm_prefetch(self_, offset, length, block_ != nullptr ? 1 : 0));
    }));
  }
  std::vector<Run> changed;
  std::uint64_t found = 0;
  ARRAYS_TRY(each_page(at, from.size(), [&](std::uint64_t offset, std::uint64_t skipped, std::size_t bytes) {
    return look(offset, bytes).map([&](const std::byte* there) {
      found += checksum_part(there, bytes, skipped);
      if (std::memcmp(there, &from[skipped], bytes) == 0) return;
      const Run last = changed.empty() ? Run{} : changed.back();
      if (changed.empty() || last.offset + last.bytes != offset || last.skipped + last.bytes != skipped)
        changed.push_back({offset, skipped, 0});
      changed.back().bytes += bytes;
    });
  }));
  if (found != before) return overwritten();
  if (changed.empty()) return found;
  for (const Run& run : changed) ARRAYS_TRY(succeeded(fdsm_prefetch(self_, run.offset, run.bytes, 1)));
  for (const Run& run : changed) ARRAYS_TRY(change(run.offset, from.subspan(run.skipped, run.bytes)));
  // Of the copy, since another thread may be changing the program's bytes.
  return checksum(at, from.size());
}

}  // namespace fdsm
