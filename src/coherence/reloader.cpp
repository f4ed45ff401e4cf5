#include "coherence/reloader.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// Heartbeats wait behind those on a network. On one machine, more keep all the keepers' disks busy.
constexpr std::size_t most_coming = 1024;
constexpr std::size_t most_coming_nearby = 8192;
constexpr std::size_t least_coming = 128;
constexpr std::size_t reloads_per_turn = 256;
/// Then the ranks' pages do not lie in runs, or were never written.
constexpr int most_adoptions_in_vain = 16;
/// One may be a header that all ranks read.
constexpr int orphans_that_show_a_tile = 2;

}  // namespace

void Reloader::expect(Page& page) {
  page.hints.regained = true;
  if (context_.settings.tuning.reload && !page.resident() && page.version.serial != 0)
    expected_[context_.layout.shard_of(page.id)].push_back(page.id);
}

// A quarter is left for the pages that ranks ask for.
std::uint64_t Reloader::room() const {
  const std::uint64_t limit = context_.resident_limit - context_.resident_limit / 4;
  return limit - std::min(limit, context_.counters.resident_pages + coming_.size());
}

std::size_t Reloader::lump() const { return std::min(reloads_per_turn, window_ / 2); }

bool Reloader::full() const { return coming_.size() + lump() > window_; }

// Faults, commits and heartbeats stand behind these loads, on disks and links of any speed. So the window is
// what can be served in the time for which nobody is missed.
void Reloader::note_arrival(const Coming& coming) {
  const std::size_t widest = context_.one_machine() ? most_coming_nearby : most_coming;
  const bool prompt = context_.now - coming.since < context_.timing.resend || planted("reload-keeps-no-pace");
  window_ = std::clamp(prompt ? window_ + 1 : window_ - 1, least_coming, widest);
}

void Reloader::begin(std::span<const NodeId> nodes) {
  attempt_ = {.share = 1 + context_.layout.block_pages() / nodes.size()};
  for (std::uint32_t rank = 0; rank < nodes.size(); ++rank) {
    if (nodes[rank] != context_.self.node) continue;
    attempt_.ranks.push_back(rank);
    const bool stays = planted("guest-waits-for-its-faults")
                           ? !last_lenders_.empty()
                           : std::ranges::binary_search(last_lenders_, rank);
    if (!stays && context_.attempt > 1 && !planted("newcomer-waits-for-its-faults")) ++attempt_.arrivals;
  }
}

void Reloader::note_store(const Page& page) {
  if (page.hints.regained || page.epoch > 1) return;
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(page.id));
  if (tenancy == nullptr || page.version.generation != tenancy->view.generation) adopt_from(page.id);
}

// Only its copy shows that a page has been with the steward since the restore, so this looks one load back.
void Reloader::note_load(PageId id) {
  if (!lacks_its_pages() || adoption_) return;
  const Page* last = table_.peek(std::exchange(attempt_.last_load, id).value_or(id));
  if (last == nullptr || last->role() == Role::none || last->version.serial == 0) return;
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(last->id));
  if (tenancy == nullptr || last->version.generation == tenancy->view.generation) return;
  const Peer owner = last->role() == Role::owner ? context_.self : last->probable_owner;
  if (owner != tenancy->view.steward || ++attempt_.orphans_loaded < orphans_that_show_a_tile) return;
  attempt_.orphans_loaded = 0;
  adopt_from(last->id);
}

void Reloader::adopt_from(PageId id) {
  if (adoption_ || !context_.settings.tuning.reload || attempt_.in_vain >= most_adoptions_in_vain) return;
  // Tiles may be uneven.
  adoption_ = {id, id, std::min(room(), (attempt_.ranks.size() + 1) * attempt_.share)};
}

// A step often begins with stores to the strips at a tile's end. A survivor has its tile already, and the
// pages before that may be the lost rank's.
std::optional<ShardId> Reloader::next_shard(bool found_any, bool to_the_end) {
  const Layout& layout = context_.layout;
  const ShardId first = layout.shard_of(adoption_->first);
  const ShardId last = layout.shard_of(adoption_->next);
  if (adoption_->backwards) {
    if (!found_any || (!to_the_end && last != first) || last == ShardId{}) return std::nullopt;
    return ShardId{raw(last) - 1};
  }
  if (found_any && to_the_end &&
      layout.in_block(PageId{(raw(last) + std::uint64_t{1}) * layout.shard_pages()}))
    return ShardId{raw(last) + 1};
  if (!lacks_its_pages()) return std::nullopt;
  adoption_->backwards = true;
  return first;
}

void Reloader::go_on_adopting() {
  const ShardId shard = context_.layout.shard_of(adoption_->next);
  // Only a writer's end resets the shard, so a mere reader's pages would have no owner for ever.
  const Tenancy* tenancy = tenancies_.obtain(shard, true);
  if (tenancy == nullptr) return;
  adoption_->asked = true;
  ask({{adoption_->next, tenancy->view.generation}, adoption_->pages_left}, *tenancy);
}

void Reloader::claim(std::vector<PageId> pages) {
  claims_.emplace();
  if (!context_.settings.tuning.reload) return;
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  for (const PageId id : pages) append(claims_->shards[context_.layout.shard_of(id)].pages, id, {});
  go_on_claiming();
}

// A survivor has named its own pages first, so the answer also shows that those are back.
void Reloader::go_on_claiming() {
  for (auto next = claims_->shards.begin(); next != claims_->shards.end();) {
    auto& [shard, claim] = *next++;
    const Tenancy* tenancy = claim.asked ? nullptr : tenancies_.obtain(shard, true);
    if (tenancy == nullptr) continue;
    claim.asked = true;
    ask({.subject = {claim.pages.front().first, tenancy->view.generation}, .named = claim.pages}, *tenancy);
  }
}

void Reloader::end_claims() {
  const std::optional<Claims> claims = std::exchange(claims_, {});
  if (!claims) return;
  if (attempt_.arrivals > 0 && claims->longest.pages > 0) adopt_from(claims->longest.first);
  context_.wake_at(context_.now + Duration{1});
}

void Reloader::ask(const msg::Adopt& adopt, const Tenancy& tenancy) {
  if (tenancy.view.steward != context_.self) return links_.send(tenancy.view.steward, adopt);
  const msg::Regained orphans = adopt.named.empty() ? find_orphans(context_.self, adopt) : find_named(adopt);
  for (const VersionRun& run : orphans.versions) {
    run.for_each([&](PageId id) {
      Page& page = table_[id];
      router_.claim_if_first_owner(page, tenancy);
      expect(page);
      table_.tidy(page);
    });
  }
  on(orphans);
}

bool Reloader::is_anothers(PageId id, Peer asker) {
  const Page* page = table_.peek(id);
  if (page == nullptr) {
    const auto& readers = table_.shard(context_.layout.shard_of(id)).reclaimed;
    return !planted("adopted-over-its-readers") &&
           std::ranges::any_of(readers, [&](const auto& reader) { return covers(reader.second.pages, id); });
  }
  if (page->role() != Role::owner && page->was_owner()) return page->probable_owner != asker;
  if (asker == context_.self) return false;
  const bool reads =
      std::ranges::any_of(page->copy_set, [&](const Reader& one) { return one.tenant.peer == asker; });
  const auto asks = [&](const msg::Request& request) { return request.from.peer == asker; };
  return !reads && !(page->activity && std::ranges::any_of(page->activity->traffic.queue, asks));
}

msg::Regained Reloader::find_orphans(Peer asker, const msg::Adopt& adopt) {
  const Layout& layout = context_.layout;
  const ShardId shard = layout.shard_of(adopt.subject.page);
  msg::Regained orphans{adopt.subject, {}, msg::Regained::Kind::adopted};
  std::uint64_t found = 0;
  for (PageId id = adopt.subject.page; layout.in_block(id) && found < adopt.most; id = PageId{raw(id) + 1}) {
    if (layout.shard_of(id) != shard) {
      orphans.kind = msg::Regained::Kind::adopted_to_the_end;
      break;
    }
    if (is_anothers(id, asker)) break;
    if (table_.knows(id)) continue;
    const Version version = keeper_.first_version(id, adopt.subject.generation).value_or(Version{});
    if (version.serial == 0) continue;
    append(orphans.versions, id, version);
    ++found;
  }
  return orphans;
}

msg::Regained Reloader::find_named(const msg::Adopt& adopt) {
  const Layout& layout = context_.layout;
  msg::Regained orphans{adopt.subject, {}, msg::Regained::Kind::claimed};
  PageId next{};
  for (const VersionRun& run : adopt.named) {
    run.for_each([&](PageId id) {
      if (id < next || !layout.in_block(id) || layout.shard_of(id) != layout.shard_of(adopt.subject.page))
        return;
      next = PageId{raw(id) + 1};
      if (table_.knows(id) ? !planted("claimed-though-known") : is_anothers(id, {})) return;
      if (const auto version = keeper_.first_version(id, adopt.subject.generation))
        append(orphans.versions, id, *version);
    });
  }
  return orphans;
}

msg::Regained Reloader::find_blanks(const msg::Adopt& adopt) {
  const Layout& layout = context_.layout;
  const auto is_blank = [&](PageId id) {
    if (!layout.in_block(id) || layout.shard_of(id) != layout.shard_of(adopt.subject.page)) return false;
    if (!planted("blank-page-granted-twice") && (table_.knows(id) || is_anothers(id, {}))) return false;
    const auto version = keeper_.first_version(id, adopt.subject.generation);
    return version && (*version == Version{} || planted("stored-page-granted-as-blank"));
  };
  PageRun run{adopt.subject.page, 0};
  while (run.count < adopt.most && is_blank(run.end())) ++run.count;
  msg::Regained blanks{adopt.subject, {}, msg::Regained::Kind::blank};
  if (run.count > 0) blanks.versions.push_back({run.first, static_cast<std::uint32_t>(run.count)});
  return blanks;
}

void Reloader::on(Peer from, const msg::Adopt& adopt, const Tenancy& /*tenancy*/) {
  if (links_.superseded(from)) return;
  msg::Regained orphans = adopt.blank           ? find_blanks(adopt)
                          : adopt.named.empty() ? find_orphans(from, adopt)
                                                : find_named(adopt);
  for (const VersionRun& run : orphans.versions)
    if (!planted("adopted-twice")) run.for_each([&](PageId id) { table_.note_first_handoff(id, from); });
  links_.send(from, std::move(orphans));
}

void Reloader::on(const msg::Regained& answer) {
  using Kind = msg::Regained::Kind;
  if (answer.kind == Kind::claimed) {
    if (!claims_) return;
    claims_->shards.erase(context_.layout.shard_of(answer.subject.page));
    for (const VersionRun& run : answer.versions) {
      context_.counters.pages_adopted += run.pages;
      if (run.pages > claims_->longest.pages) claims_->longest = run;
    }
    return;
  }
  if (answer.kind == Kind::named || answer.kind == Kind::blank || !adoption_ ||
      adoption_->next != answer.subject.page)
    return;
  std::uint64_t pages = 0;
  for (const VersionRun& run : answer.versions) run.for_each([&](PageId) { ++pages; });
  context_.counters.pages_adopted += pages;
  attempt_.in_vain = pages == 0 ? attempt_.in_vain + 1 : 0;
  attempt_.adopted += pages;

  const std::optional<ShardId> next = next_shard(pages != 0, answer.kind == Kind::adopted_to_the_end);
  if (!next || pages >= adoption_->pages_left) return adoption_.reset();
  adoption_->next = PageId{raw(*next) * context_.layout.shard_pages()};
  adoption_->pages_left -= pages;
  adoption_->asked = false;
  context_.wake_at(context_.now + Duration{1});
}

void Reloader::go_on_loading() {
  const auto lacks = [&](PageId id) {
    const Page* page = table_.peek(id);
    return page != nullptr && page->role() == Role::owner && !page->resident();
  };
  const auto awaited = [&](const Coming& coming) {
    const Page* page = table_.peek(coming.page);
    return page != nullptr && page->activity && page->activity->demand.read;
  };
  const auto arrived = [&](const Coming& coming) { return !awaited(coming) && (note_arrival(coming), true); };
  while (!coming_.empty() && arrived(coming_.front())) coming_.pop_front();
  // A page whose first keeper lacked it must not hold up the rest.
  if (full() && !context_.one_machine()) std::erase_if(coming_, arrived);
  // In lumps, which are read from the disk and installed as runs.
  if (expected_.empty() || full()) return;
  std::deque<PageId>& pages = expected_.begin()->second;
  for (std::uint64_t left = std::min<std::uint64_t>(lump(), room()); left > 0 && !pages.empty();
       pages.pop_front()) {
    if (!lacks(pages.front())) continue;
    Page& page = table_[coming_.emplace_back(pages.front(), context_.now).page];
    page.demand().read = true;
    // Each array's first stores would fault, and have the next array's strips fetched as a guess.
    const std::uint64_t unsaved = context_.counters.dirty_pages + context_.counters.debts + coming_.size();
    // Beyond the limit, pages would be saved to make room for guesses.
    if (page.copy_set.empty() && page.traffic().queue.empty() && unsaved <= context_.dirty_limit() / 4 * 3)
      page.demand().write = !planted("reloaded-pages-stay-shut");
    table_.wake(page);
    --left;
  }
  if (pages.empty()) expected_.erase(expected_.begin());
  if (room() == 0) expected_.clear();
}

void Reloader::advance() {
  if (!context_.lending()) return interrupted_.clear(), adoption_.reset();
  last_lenders_ = attempt_.ranks;
  for (; !adoption_ && !interrupted_.empty(); interrupted_.pop_back()) adoption_ = interrupted_.back();
  if (claims_) return go_on_claiming();
  if (adoption_ && !adoption_->asked) go_on_adopting();
  go_on_loading();
  if (expected_.empty()) return;
  context_.wake_at(context_.now + (full() ? context_.lease_over(1000) : Duration{1}));
}

// A lost host's seats are given to others soon after the restart, each by a reset.
void Reloader::forfeit(ShardId shard) {
  if (claims_ && claims_->shards.contains(shard)) claims_->shards.at(shard).asked = false;
  const bool goes_on = context_.lending() && !context_.job_restoring() && !planted("reset-ends-the-reload");
  if (const auto pages = expected_.extract(shard); pages && goes_on)
    interrupted_.push_back({pages.mapped().front(), pages.mapped().front(), pages.mapped().size()});
  if (!adoption_ || context_.layout.shard_of(adoption_->next) != shard) return;
  adoption_->asked = false;
  if (!goes_on) adoption_.reset();
}

}  // namespace fdsm
