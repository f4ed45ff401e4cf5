#include "coherence/debts.h"

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t hints_per_message = 1024;
/// More would overflow the way to a keeper, and be copied once more.
constexpr std::size_t extent_pages_a_turn = 192;

}  // namespace

// A checkpoint needs the last version of its own interval, so one from the next cannot replace that.
Debts::Debt* Debts::replaceable(PageId page, Version later) {
  const auto last = last_.find(page);
  if (last == last_.end()) return nullptr;
  Debt& debt = last->second->second;
  const bool follows = debt.version.generation == later.generation && debt.version.serial < later.serial;
  const bool same_interval =
      debt.version.interval == later.interval || planted("debt-replaced-across-intervals");
  return debt.state <= State::due && follows && same_interval ? &debt : nullptr;
}

void Debts::incur(const Page& page) {
  INVARIANT(page.dirty() && page.stashed(), "a debt was made of a page that had no changes at hand");
  if (Debt* debt = replaceable(page.id, page.version)) {
    debt->version = page.version;
    debt->epoch = page.epoch;
    debt->body = {page.bytes, page.receipts};
    debt->excused = false;
    return;
  }
  last_.insert_or_assign(
      page.id, add(page.dirty_place(), {page.id, page.version, page.epoch, {page.bytes, page.receipts}}));
}

void Debts::incur(Extent extent, std::uint64_t place, bool pay_now) {
  context_.counters.pages_in_extents += extent.pages.size();
  const PageId first = extent.pages.front().page;
  const Entry entry = add(planted("sync-passes-an-extent") ? UINT32_MAX + place : place,
                          {.page = first, .extent = std::move(extent)});
  if (pay_now) extent_pages_paid_ < extent_pages_a_turn ? pay(entry, false) : make_due(entry, awaited_);
}

Debts::Entry Debts::add(std::uint64_t place, Debt debt) {
  lone_ += debt.extent.pages.empty() ? 1 : 0;
  in_extents_ += debt.extent.pages.size();
  extent_bytes_ += debt.extent.bytes.size;
  context_.counters.debts = lone_ + in_extents_;
  ++table_.shard(context_.layout.shard_of(debt.page)).debts;
  const Entry entry = debts_.emplace_hint(debts_.end(), place, std::move(debt));
  if (place <= called_in_) make_due(entry, awaited_);
  return entry;
}

void Debts::cover(PageId page, Version version) {
  if (Debt* debt = replaceable(page, version)) debt->state = State::covered;
}

void Debts::covered(PageId page) {
  const auto last = last_.find(page);
  if (last != last_.end() && last->second->second.state == State::covered) erase(last->second);
}

void Debts::overtake(PageId page, Version version, NodeId debtor) {
  // They are only hints, and a job that takes no checkpoints never sends them.
  if (overtaken_.size() > context_.settings.dirty_limit) overtaken_.clear();
  overtaken_.insert_or_assign({page, debtor}, version);
}

void Debts::make_due(Entry entry, std::deque<std::uint64_t>& line) {
  if (entry->second.state > State::due) return;
  entry->second.state = State::due;
  line.push_back(entry->first);
}

// Neighbouring pages share their keepers, and are saved for less together.
template <class Wanted>
void Debts::make_due_by_page(std::deque<std::uint64_t>& line, Wanted wanted) {
  std::vector<Entry> entries;
  for (auto entry = debts_.begin(); entry != debts_.end(); ++entry) {
    if (wanted(entry->second)) entries.push_back(entry);
  }
  std::ranges::stable_sort(entries, {}, [](Entry entry) { return entry->second.page; });
  for (const Entry entry : entries) make_due(entry, line);
}

void Debts::call_in(std::uint64_t mark) {
  // An extent that is being paid in the background may have parcels that still wait for a lull.
  if (!planted("sync-waits-for-a-lull") && !paid(mark)) saver_.hurry();
  for (auto entry = debts_.upper_bound(called_in_); entry != debts_.end() && entry->first <= mark; ++entry)
    make_due(entry, awaited_);
  called_in_ = std::max(called_in_, mark);
}

void Debts::call_in(ShardId shard) {
  if (table_.shard(shard).debts == 0) return;
  make_due_by_page(awaited_, [&](const Debt& debt) { return context_.layout.shard_of(debt.page) == shard; });
}

void Debts::call_in_oldest(std::size_t count) {
  if (debts_.empty() || !paid(called_in_)) return;
  call_in(std::next(debts_.begin(), static_cast<std::ptrdiff_t>(std::min(count, debts_.size() - 1)))->first);
}

bool Debts::pay_now(const Page& page, std::function<void()> done) {
  const auto last = last_.find(page.id);
  if (last == last_.end()) return false;
  const Debt& debt = last->second->second;
  if (debt.state > State::due || debt.version != page.version) return false;
  pay(last->second, false, std::move(done));
  return true;
}

void Debts::call_in_unmoved() {
  make_due_by_page(awaited_, [&](const Debt& debt) {
    if (!debt.extent.pages.empty()) return true;
    const Page* page = table_.find(debt.page);
    return page != nullptr && page->role() == Role::owner && !page->dirty() && page->version == debt.version;
  });
}

void Debts::close_interval() {
  for (auto& [place, debt] : debts_) {
    if (planted("extent-outside-checkpoint") && !debt.extent.pages.empty()) continue;
    if (!debt.excused && !std::exchange(debt.in_checkpoint, true)) ++owed_to_checkpoint_;
  }
  std::map<NodeId, msg::Overtaken> hints;
  for (const auto& [key, version] : overtaken_) {
    msg::Overtaken& hint = hints[key.second];
    hint.by.push_back({key.first, version});
    if (hint.by.size() == hints_per_message) links_.post(key.second, std::exchange(hint, {}));
  }
  for (auto& [debtor, hint] : hints) links_.post(debtor, std::move(hint));
  overtaken_.clear();
}

void Debts::pay_interval(bool in_background) {
  if (!in_background) saver_.hurry();
  make_due_by_page(in_background ? background_ : awaited_,
                   [](const Debt& debt) { return debt.in_checkpoint; });
}

void Debts::on(const msg::Overtaken& overtaken) {
  for (const auto& [page, version] : overtaken.by) {
    Debt* debt = replaceable(page, version);
    if (debt == nullptr || std::exchange(debt->excused, true)) continue;
    release_checkpoint(*debt);
    ++context_.counters.debts_excused;
  }
}

void Debts::release_checkpoint(Debt& debt) {
  if (std::exchange(debt.in_checkpoint, false)) --owed_to_checkpoint_;
}

Debts::Entry Debts::erase(Entry entry) {
  Debt& debt = entry->second;
  release_checkpoint(debt);
  if (debt.state == State::paying) --paying_;
  if (const auto last = last_.find(debt.page); last != last_.end() && last->second == entry)
    last_.erase(last);
  --table_.shard(context_.layout.shard_of(debt.page)).debts;
  lone_ -= debt.extent.pages.empty() ? 1 : 0;
  in_extents_ -= debt.extent.pages.size();
  extent_bytes_ -= debt.extent.bytes.size;
  context_.counters.debts = lone_ + in_extents_;
  return debts_.erase(entry);
}

void Debts::pay(Entry entry, bool in_background, std::function<void()> then) {
  if (planted("debt-leaves-with-its-page")) {
    const Page* page = table_.find(entry->second.page);
    if (page == nullptr || page->role() != Role::owner) return void(erase(entry));
  }
  Debt& debt = entry->second;
  debt.state = State::paying;
  ++paying_;
  extent_pages_paid_ += debt.extent.pages.size();
  const auto done = [this, entry, then = std::move(then)] {
    const Debt& paid = entry->second;
    const ExtentPage lone{paid.page, paid.version};
    on_paid(paid.extent.pages.empty() ? std::span{&lone, 1} : paid.extent.pages);
    erase(entry);
    if (then) then();
  };
  if (!debt.extent.pages.empty()) return saver_.save(debt.extent, done, in_background);
  saver_.save(debt.page, debt.version, debt.epoch, std::move(debt.body), done,
              {.background = in_background, .tells_steward = false});
}

// The commit shows that the version which overtook each of them is saved.
void Debts::drop_excused() {
  committed_ = context_.era.checkpoint;
  for (auto entry = debts_.begin(); entry != debts_.end();) {
    const Debt& debt = entry->second;
    const bool needless = debt.excused && debt.state <= State::due && debt.version.interval < committed_;
    entry = needless ? erase(entry) : std::next(entry);
  }
}

void Debts::advance() {
  if (committed_ != context_.era.checkpoint) drop_excused();
  // Pages that others wait for may never leave any room.
  while ((!awaited_.empty() || !background_.empty()) && (saver_.room_for_debts() > 0 || paying_ == 0)) {
    if (extent_pages_paid_ >= extent_pages_a_turn) return context_.wake_at(context_.now);
    const bool in_background = awaited_.empty();
    if (in_background && !saver_.takes_background()) return;
    std::deque<std::uint64_t>& line = in_background ? background_ : awaited_;
    const auto entry = debts_.find(line.front());
    line.pop_front();
    if (entry == debts_.end() || entry->second.state != State::due) continue;
    if (!in_background || entry->second.in_checkpoint) pay(entry, in_background);
  }
}

void Debts::write_off(ShardId shard) {
  if (table_.shard(shard).debts == 0) return;
  for (auto entry = debts_.begin(); entry != debts_.end();) {
    const bool dropped =
        entry->second.state <= State::due && context_.layout.shard_of(entry->second.page) == shard;
    context_.counters.versions_written_off += dropped ? 1 : 0;
    entry = dropped ? erase(entry) : std::next(entry);
  }
}

bool Debts::forfeit(ShardId shard) {
  if (table_.shard(shard).debts == 0) return false;
  for (auto entry = debts_.begin(); entry != debts_.end();)
    entry = context_.layout.shard_of(entry->second.page) == shard ? erase(entry) : std::next(entry);
  return true;
}

}  // namespace fdsm
