#include "client/reserve/rank_store.h"

namespace fdsm {
namespace {

using arrays::Checked;
static_assert(sizeof(RankStore::Entry) == 112 && std::has_unique_object_representations_v<RankStore::Entry>);

bool is_free_room(const RankStore::Entry& entry) { return entry.name[0] == '\0'; }

Checked<void> check_intact(Reserve& reserve, const RankStore::Entry& entry) {
  const auto checksum = reserve.checksum(entry.at, entry.bytes);
  ARRAYS_TRY(checksum);
  if (*checksum != entry.checksum) return reserve.overwritten();
  return {};
}

}  // namespace

Checked<RankStore> RankStore::open(Reserve& reserve, std::uint32_t rank) {
  RankStore store{reserve, rank};
  const auto at = reserve.table_of(rank);
  ARRAYS_TRY(at);
  if (*at == 0) return store;
  store.table_at_ = *at;
  const auto head_checksum = reserve.load(*at, std::as_writable_bytes(std::span{&store.head_, 1}));
  ARRAYS_TRY(head_checksum);
  store.head_checksum_ = *head_checksum;
  if (store.head_.capacity == 0 || store.head_.capacity > reserve.bytes() / sizeof(Entry))
    return reserve.overwritten();
  store.entries_.resize(store.head_.capacity);
  const auto checksum = reserve.load(*at + sizeof(Head), std::as_writable_bytes(std::span{store.entries_}));
  ARRAYS_TRY(checksum);
  if (*checksum != store.head_.checksum) return reserve.overwritten();
  std::erase_if(store.entries_, [](const Entry& entry) { return is_free_room(entry) && entry.bytes == 0; });
  return store;
}

std::size_t RankStore::index_of(std::string_view name) const {
  const auto found =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return entry.name.data() == name; });
  return static_cast<std::size_t>(found - entries_.begin());
}

const RankStore::Entry* RankStore::value_of(std::string_view name) const {
  const std::size_t index = index_of(name);
  return index < entries_.size() && entries_[index].has_value != 0 ? &entries_[index] : nullptr;
}

Checked<void> RankStore::get(const Entry& entry, void* to) const {
  ARRAYS_TRY(check_intact(*reserve_, entry));
  return reserve_->load(entry.at, {static_cast<std::byte*>(to), entry.bytes}).map([](std::uint64_t) {});
}

bool RankStore::take_free_room(const Wish& wish) {
  Entry entry{.bytes = wish.bytes};
  wish.name.copy(entry.name.data(), FDSM_NAME_MAX);
  if (wish.bytes != 0) {
    const auto room = std::ranges::find_if(
        entries_, [&](const Entry& other) { return is_free_room(other) && other.bytes >= wish.bytes; });
    if (room == entries_.end()) return false;
    entry.at = room->at;
    room->at += wish.bytes;
    room->bytes -= wish.bytes;
  }
  entries_.push_back(entry);
  return true;
}

void RankStore::add_free_room(std::uint64_t at, std::uint64_t bytes) {
  std::erase_if(entries_, [&](const Entry& other) {
    if (!is_free_room(other) || (other.at + other.bytes != at && at + bytes != other.at)) return false;
    at = std::min(at, other.at);
    bytes += other.bytes;
    return true;
  });
  entries_.push_back({.at = at, .bytes = bytes});
}

Checked<void> RankStore::give_back_room(std::uint64_t wished) {
  constexpr std::uint64_t least = 32 * page_size;
  for (const Entry& room : std::vector{entries_}) {
    if (!is_free_room(room) || room.bytes < std::max(least, 2 * wished)) continue;
    const std::uint64_t first = arrays::whole_pages(room.at);
    const std::uint64_t end = (room.at + room.bytes) / page_size * page_size;
    const auto given = reserve_->give_back(first, end - first);
    ARRAYS_TRY(given);
    if (!*given) break;
    std::erase_if(entries_, [&](const Entry& entry) { return is_free_room(entry) && entry.at == room.at; });
    if (first > room.at) add_free_room(room.at, first - room.at);
    if (end < room.at + room.bytes) add_free_room(end, room.at + room.bytes - end);
  }
  return {};
}

Checked<void> RankStore::make_room(std::span<const Wish> wishes) {
  std::vector<Wish> left;
  std::uint64_t needed = 0;
  for (const Wish& wish : wishes) {
    if (const std::size_t index = index_of(wish.name);
        index < entries_.size() && entries_[index].bytes == wish.bytes)
      continue;
    ARRAYS_TRY(drop(wish.name));
    if (take_free_room(wish)) continue;
    left.push_back(wish);
    needed += wish.bytes;
  }
  if (left.empty()) return {};

  // Or a variable that keeps growing would leave its old room behind each time.
  std::uint64_t outgrown = 0;
  for (const Entry& entry : entries_) outgrown = std::max(outgrown, is_free_room(entry) ? entry.bytes : 0);
  std::uint64_t bytes = arrays::whole_pages(needed + outgrown / 2);
  auto at = reserve_->allocate(bytes);
  if (!at && std::exchange(bytes, arrays::whole_pages(needed)) > arrays::whole_pages(needed))
    at = reserve_->allocate(bytes);
  ARRAYS_TRY(at);
  add_free_room(*at, bytes);
  for (const Wish& wish : left) std::ignore = take_free_room(wish);
  return {};
}

Checked<void> RankStore::put(std::string_view name, const void* from, std::uint64_t step) {
  Entry& entry = entries_.at(index_of(name));
  return reserve_->store(entry.at, {static_cast<const std::byte*>(from), entry.bytes}, entry.checksum)
      .map([&](std::uint64_t checksum) {
        entry.checksum = checksum;
        entry.has_value = 1;
        entry.step = entry.carried_to = step;
      });
}

Checked<void> RankStore::drop(std::string_view name) {
  const std::size_t index = index_of(name);
  if (index == entries_.size()) return {};
  const Entry entry = entries_[index];
  if (entry.checksum != 0) ARRAYS_TRY(put(name, std::vector<std::byte>(entry.bytes).data(), 0));
  entries_.erase(entries_.begin() + static_cast<std::ptrdiff_t>(index));
  if (entry.bytes != 0) add_free_room(entry.at, entry.bytes);
  return {};
}

Checked<void> RankStore::retire(std::string_view name) {
  return drop(name).map([&] { std::ignore = take_free_room({name, 0}); });
}

bool RankStore::is_retired(std::string_view name) const {
  const std::size_t index = index_of(name);
  return index < entries_.size() && entries_[index].has_value == 0 && entries_[index].bytes == 0;
}

Checked<void> RankStore::carry_all_but(const std::set<std::string>& names, std::uint64_t step) {
  for (Entry& entry : entries_) {
    if (is_free_room(entry) || names.contains(entry.name.data())) continue;
    if (entry.has_value != 0) ARRAYS_TRY(check_intact(*reserve_, entry));
    if (entry.carried_to != Entry::stale) entry.carried_to = step;
  }
  return {};
}

Checked<void> RankStore::check_values() const {
  for (const Entry& entry : entries_) {
    if (entry.has_value != 0) ARRAYS_TRY(check_intact(*reserve_, entry));
  }
  return {};
}

bool RankStore::is_stale(std::string_view name) const {
  const std::size_t index = index_of(name);
  return index < entries_.size() && entries_[index].carried_to == Entry::stale && !is_retired(name);
}

void RankStore::mark_stale(std::uint64_t restored_step) {
  for (Entry& entry : entries_) {
    if (!is_free_room(entry) && entry.carried_to != restored_step) entry.carried_to = Entry::stale;
  }
}

Checked<void> RankStore::write_table() {
  if (entries_.empty() && table_at_ == 0) return {};
  const bool moves = entries_.size() > head_.capacity;
  if (moves) {
    const std::uint64_t bytes = arrays::whole_pages(sizeof(Head) + 2 * entries_.size() * sizeof(Entry));
    const auto at = reserve_->allocate(bytes);
    ARRAYS_TRY(at);
    table_at_ = *at;
    head_ = {.capacity = (bytes - sizeof(Head)) / sizeof(Entry)};
    head_checksum_ = 0;
  }
  std::vector<Entry> all = entries_;
  all.resize(head_.capacity);
  const auto checksum =
      reserve_->store(table_at_ + sizeof(Head), std::as_bytes(std::span{all}), head_.checksum);
  ARRAYS_TRY(checksum);
  head_.checksum = *checksum;
  const auto head_checksum = reserve_->store(table_at_, std::as_bytes(std::span{&head_, 1}), head_checksum_);
  ARRAYS_TRY(head_checksum);
  head_checksum_ = *head_checksum;
  return moves ? reserve_->set_table(rank_, table_at_) : Checked<void>{};
}

}  // namespace fdsm
