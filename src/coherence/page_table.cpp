#include "coherence/page_table.h"

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t most_hints = 32768;
/// Only a reset frees dormant entries. This many cost 8 MB, and a thirtieth of the memory limit.
constexpr std::size_t most_dormant = 196608;
constexpr std::size_t most_dormant_per_page = 3;
/// A whole entry counts as this many dormant ones.
constexpr std::size_t entry_weight = 3;
constexpr std::uint8_t cuts_alone = 16;

void inherit(Page& heir, const Page& record) {
  heir.inherit(record, raw(heir.id) - raw(record.id));
  heir.reverted = record.reverted;
  heir.hints = record.hints;
  heir.epoch = record.epoch;
  heir.version = record.version;
  heir.author = record.author;
}

}  // namespace

PageTable::Shard& PageTable::shard(ShardId id) {
  auto& shard = shards_[raw(id)];
  if (!shard) shard = std::make_unique<Shard>();
  return *shard;
}

PageRun PageTable::stripe_of(PageId id) const {
  const Layout& layout = context_.layout;
  const std::uint64_t length = context_.settings.extent_pages;
  const PageRun shard{PageId{raw(id) / layout.shard_pages() * layout.shard_pages()}, layout.shard_pages()};
  const PageRun stripe{PageId{raw(id) / length * length}, length};
  if (!layout.in_block(id)) return {id};
  return (planted("extent-across-shards") ? stripe : stripe.within(shard)).within({{}, layout.block_pages()});
}

PrivateRun* PageTable::run_with(const Shard& shard, PageId id) const {
  if (shard.runs.empty()) return nullptr;
  const auto stripe = shard.runs.find(raw(id) / context_.settings.extent_pages);
  if (stripe == shard.runs.end()) return nullptr;
  const auto run =
      std::ranges::find_if(stripe->second, [&](auto& one) { return one->pages().overlaps({id}); });
  return run != stripe->second.end() ? run->get() : nullptr;
}

Page* PageTable::find(PageId id) {
  Page* page = peek(id);
  if (page == nullptr || !page->is_run()) return page;
  dissolve(*page);
  page = peek(id);
  page->hints.stays_alone = cuts_alone;
  return page;
}

Page& PageTable::add(PageRun run) {
  Shard& shard = this->shard(context_.layout.shard_of(run.first));
  if (run.count == 1) return add(shard, run.first);
  entries_ += run.count;
  context_.counters.pages_in_private_runs += run.count;
  auto& stripe = shard.runs[raw(run.first) / context_.settings.extent_pages];
  return *stripe.emplace_back(std::make_unique<PrivateRun>(run));
}

void PageTable::join(std::span<Page* const> records) {
  Page* const run = &add(PageRun::between(records.front()->id, records.back()->pages().end()));
  inherit(*run, *records.front());
  auto next = run->fingerprints().begin();
  for (Page* const record : records) next = std::ranges::copy(record->fingerprints(), next).out;
  replace(records, {&run, 1});
}

void PageTable::dissolve(Page& run) {
  ++context_.counters.runs_dissolved;
  std::vector<Page*> pages;
  for (const PageId id : run.pages().pages()) {
    Page& page = *pages.emplace_back(&add(shard_of(run), id));
    inherit(page, run);
    page.fingerprint = run.fingerprint_of(id);
    if (planted("dissolved-run-passes-for-saved")) page.note_saved();
  }
  replace(std::array{&run}, pages);
}

void PageTable::replace(std::span<Page* const> old, std::span<Page* const> fresh) {
  if (old.front()->dirty()) on_replaced(old, fresh);
  for (Page* const page : fresh) loaded_.insert(Ages::s_iterator_to(*old.front()), *page);
  for (Page* const page : old) {
    loaded_.erase(Ages::s_iterator_to(*page));
    erase(*page);
  }
}

std::vector<Page*> PageTable::runs_in(ShardId id) {
  std::vector<Page*> runs;
  for (const auto& [number, stripe] : shard(id).runs) {
    for (const auto& run : stripe) runs.push_back(run.get());
  }
  std::ranges::sort(runs, {}, &Page::id);
  return runs;
}

Page* PageTable::peek(PageId id) {
  const auto& shard = shards_[raw(context_.layout.shard_of(id))];
  if (!shard) return nullptr;
  const auto page = shard->pages.find(id);
  if (page != shard->pages.end()) return page->second.get();
  if (PrivateRun* const run = run_with(*shard, id)) return run;
  const auto asleep = shard->dormant.of(id);
  if (asleep.empty()) return nullptr;

  const Dormant dormant = asleep.front();
  Page& revived = add(*shard, id);
  revived.become_owner();
  revived.epoch = dormant.epoch;
  if (dormant.owned) {
    revived.version = {Generation{dormant.generation_or_incarnation}, dormant.serial, dormant.interval};
  } else {
    revived.become_former_owner();
    revived.probable_owner = {dormant.node, Incarnation{dormant.generation_or_incarnation}};
  }
  shard->dormant.erase_if(id, [](const Dormant&) { return true; });
  --dormant_;
  hints_.push_back(revived);
  return &revived;
}

bool PageTable::knows(PageId id) const {
  const Shard* shard = find(context_.layout.shard_of(id));
  return shard != nullptr &&
         (shard->pages.contains(id) || run_with(*shard, id) != nullptr || !shard->dormant.of(id).empty());
}

void PageTable::warm(PageId id) const {
  const Shard* shard = find(context_.layout.shard_of(id));
  if (shard == nullptr) return;
  const auto page = shard->pages.find(id);
  if (page == shard->pages.end()) return;
  for (std::size_t offset = 0; offset < sizeof(Page) + 56; offset += 64)
    __builtin_prefetch(reinterpret_cast<const char*>(page->second.get()) + offset, 1);
}

Page& PageTable::add(Shard& shard, PageId id) {
  ++entries_;
  return *shard.pages.emplace(id, std::make_unique<Page>(id)).first->second;
}

Page& PageTable::operator[](PageId id) {
  Page* page = find(id);
  return page != nullptr ? *page : add(shard(context_.layout.shard_of(id)), id);
}

void PageTable::erase(Page& page) {
  if (page.age.is_linked()) hints_.erase(Ages::s_iterator_to(page));
  entries_ -= page.count;
  Shard& shard = shard_of(page);
  if (!page.is_run()) return void(shard.pages.erase(PageId{page.id}));
  context_.counters.pages_in_private_runs -= page.count;
  const auto stripe = shard.runs.find(raw(page.id) / context_.settings.extent_pages);
  stripe->second.erase(
      std::ranges::find(stripe->second, &page, [](auto& run) -> Page* { return run.get(); }));
  if (stripe->second.empty()) shard.runs.erase(stripe);
}

void PageTable::note_first_handoff(PageId id, Peer owner) {
  shard(context_.layout.shard_of(id))
      .dormant.insert(id, 0,
                      {.epoch = 1, .generation_or_incarnation = raw(owner.incarnation), .node = owner.node});
  ++dormant_;
}

void PageTable::forfeit(ShardId id) {
  Shard& shard = this->shard(id);
  dormant_ -= std::exchange(shard.dormant, {}).size();
  shard.usual_owner = {};
  if (!planted("grantor-outlasts-generation")) shard.usual_grantor_trusted = false;
  shard.reclaimed.clear();
}

void PageTable::put_away(Page& page) {
  Shard& shard = shard_of(page);
  if (page.was_owner()) {
    if (!page.copy_set.empty() || !page.receipts.empty()) return;
    const bool owned = page.role() == Role::owner;
    shard.dormant.insert(page.id, 0,
                         {.epoch = page.epoch,
                          .owned = owned,
                          .generation_or_incarnation =
                              owned ? raw(page.version.generation) : raw(page.probable_owner.incarnation),
                          .serial = page.version.serial,
                          .interval = page.version.interval,
                          .node = page.probable_owner.node});
    ++dormant_;
  }
  erase(page);
  if (shard.pages.empty()) shard.pages.rehash(0);
}

void PageTable::wake(Page& page) {
  INVARIANT(!page.is_run(), "a run was to take a page's step");
  if (!std::exchange(page.ready, true)) ready_.push_back(page.id);
}

void PageTable::wake(PageId id) {
  if (Page* page = find(id)) wake(*page);
}

void PageTable::wake_at(Page& page, Time time) {
  if (time >= page.traffic().timer) return;
  page.traffic().timer = time;
  timers_.emplace(time, page.id);
}

void PageTable::await_tenancy(Page& page) {
  if (!std::exchange(page.traffic().awaits_tenancy, true)) shard_of(page).awaiting_tenancy.push_back(page.id);
}

std::vector<PageId> PageTable::take_ready(std::size_t most) {
  for (; !timers_.empty(); timers_.pop()) {
    const auto [time, id] = timers_.top();
    Page* page = find(id);
    // One that was called off would wake the node for nothing.
    if (page == nullptr || !page->activity || page->traffic().timer > std::max(time, context_.now)) continue;
    if (time > context_.now) break;
    page->traffic().timer = never;
    wake(*page);
  }
  if (ready_.empty() && !timers_.empty()) context_.wake_at(timers_.top().first);
  const auto end = ready_.begin() + static_cast<std::ptrdiff_t>(std::min(most, ready_.size()));
  std::vector<PageId> taken(ready_.begin(), end);
  ready_.erase(ready_.begin(), end);
  if (most == 0 && !ready_.empty()) context_.wake_at(context_.now);
  std::ranges::sort(taken);
  // An entry that was made anew may be here twice, and a second step would precede the first one's changes of
  // access.
  taken.erase(std::ranges::unique(taken).begin(), taken.end());
  return taken;
}

void PageTable::enter_loaded(Page& page) {
  if (page.age.is_linked()) hints_.erase(Ages::s_iterator_to(page));
  page.leaving = false;
  loaded_.push_back(page);
  staying_ += page.count;
  shard_of(page).loaded += page.count;
  context_.counters.resident_pages += page.count;
}

void PageTable::leave_loaded(Page& page) {
  if (page.age.is_linked()) loaded_.erase(Ages::s_iterator_to(page)), --staying_;
  page.leaving = false;
  --shard_of(page).loaded;
  --context_.counters.resident_pages;
}

void PageTable::tidy(Page& page) {
  if (page.ready) return;
  if (page.activity && !(page.activity->demand.empty() && page.activity->traffic.empty())) return;
  page.activity.reset();
  if (page.resident()) {
    page.note_unstashed();
    page.bytes.reset();
  }
  if (page.loaded() || page.age.is_linked()) return;
  if (page.probable_owner == Peer{} && !page.was_owner()) return erase(page);
  hints_.push_back(page);
}

void PageTable::mark_leaving(Page& page) {
  if (!std::exchange(page.leaving, true)) loaded_.erase(Ages::s_iterator_to(page)), --staying_;
  wake(page);
}

void PageTable::shed() {
  while (staying_ > context_.resident_limit) {
    if (loaded_.front().is_run()) dissolve(loaded_.front());
    mark_leaving(loaded_.front());
    ++context_.counters.pages_dropped;
  }
  while (hints_.size() > std::min<std::uint64_t>(most_hints, 1 + context_.settings.resident_limit / 4)) {
    Page& page = hints_.front();
    hints_.pop_front();
    if (!page.activity && !page.ready) put_away(page);
  }
}

std::optional<ShardId> PageTable::most_cluttered() const {
  const std::size_t bare = entries_ - context_.counters.resident_pages - hints_.size();
  if (dormant_ + entry_weight * bare <= most_dormant + most_dormant_per_page * context_.resident_limit)
    return std::nullopt;
  const auto worst = std::ranges::max_element(shards_, {}, [](const std::unique_ptr<Shard>& shard) {
    return shard ? static_cast<std::ptrdiff_t>(shard->pages.size() + shard->dormant.size()) -
                       2 * static_cast<std::ptrdiff_t>(shard->loaded)
                 : 0;
  });
  if (!*worst) return std::nullopt;
  return static_cast<ShardId>(worst - shards_.begin());
}

}  // namespace fdsm
