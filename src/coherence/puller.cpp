#include "coherence/puller.h"

#include <boost/container/static_vector.hpp>

#include "core/planted.h"

namespace fdsm {
namespace {

/// A writer's beat mostly follows the store that is waited for, and then one packet does.
constexpr Duration pause_before_hastening = std::chrono::microseconds{400};
constexpr std::size_t most_hastenings = 8;

template <class Item>
using OneEach = boost::container::static_vector<Item, PageGroup::size>;

bool requested(const Page& page) {
  return page.activity && (page.activity->traffic.reading != 0 || page.activity->traffic.owning != 0);
}

}  // namespace

const Tenancy* Puller::active_tenancy(PageId page) const {
  const Tenancy* tenancy = tenancies_.find(context_.layout.shard_of(page));
  return tenancy != nullptr && tenancy->state == Tenancy::State::active ? tenancy : nullptr;
}

Puller::Pending* Puller::covering(PageId page) {
  const auto pulls = pending_.find(PageGroup::of(page).first);
  if (pulls == pending_.end()) return nullptr;
  const auto pull =
      std::ranges::find_if(pulls->second, [&](const Pending& one) { return one.group.has(page); });
  return pull != pulls->second.end() ? &*pull : nullptr;
}

// Waiters that a copy has not satisfied are after the next.
bool Puller::may_drop(Page& page) {
  if (page.role() != Role::reader || page.probable_owner == Peer{}) return false;
  if (!page.activity) return true;
  const auto& [demand, traffic] = *page.activity;
  return !demand.read && !demand.saved && !demand.write && demand.reads.empty() && traffic.owning == 0 &&
         traffic.relays.empty();
}

void Puller::drop(std::span<PageGroup> groups) {
  boost::container::small_vector<std::pair<Peer, msg::Done>, 16> news;
  for (PageGroup& staying : groups) {
    const PageGroup group = std::exchange(staying, {staying.first});
    const Tenancy* tenancy = active_tenancy(group.first);
    if (tenancy == nullptr) continue;
    group.for_each([&](PageId id) {
      Page* page = table_.find(id);
      if (page == nullptr || !may_drop(*page)) return;
      if (frames_.held_as_saved(*page)) return staying.add(id);
      if (news.empty() || news.back().first != page->probable_owner ||
          news.back().second.serial != page->serial || news.back().second.subject.page != group.first)
        news.emplace_back(page->probable_owner,
                          msg::Done{{group.first, tenancy->view.generation}, 0, page->serial});
      news.back().second.pages |= PageGroup::of(id).pages;
      spoil(id, page->serial);
      if (!planted("done-while-mapped")) frames_.drop_copy(*page);
      page->activity ? table_.wake(*page) : table_.tidy(*page);
    });
  }
  frames_.apply();
  for (auto& [owner, done] : news)
    links_.send(owner, done, context_.lending() ? Haste::now : Haste::with_next);
}

// The owner keeps one entry for a reader, the one with the highest serial. It would pass over an earlier
// request for good, and forget an earlier copy along with the pushed one.
Peer Puller::source_of(PageId id) {
  const Page* page = table_.find(id);
  if (covers(id) ||
      (page != nullptr && (page->role() != Role::none || requested(*page)) && !planted("pull-beside-copy")))
    return {};
  if (page != nullptr && page->probable_owner != Peer{}) return page->probable_owner;
  return table_.shard(context_.layout.shard_of(id)).usual_owner;
}

void Puller::pull(PageGroup group, const When& when, PageGroup::Mask mapped) {
  const Tenancy* tenancy = tenancies_.obtain(context_.layout.shard_of(group.first), false);
  if (tenancy == nullptr) return;
  OneEach<std::pair<Peer, PageGroup>> shares;
  group.for_each([&](PageId id) {
    const Peer owner = source_of(id);
    if (owner == Peer{} || owner == context_.self) return;
    if (shares.empty() || shares.back().first != owner) shares.emplace_back(owner, PageGroup{group.first});
    shares.back().second.add(id);
  });
  const bool at_once = when.beat == 0 && when.gate == Gate{};
  for (const auto& [owner, share] : shares) {
    Pending& pull = pending_[group.first].emplace_back(
        Pending{share, mapped, tenancy->view.generation, router_.next_serial(), owner});
    if (at_once) pull.hastened.emplace_back();
    links_.send(owner,
                msg::Pull{{group.first, pull.generation},
                          share.pages,
                          tenancy->number,
                          pull.serial,
                          when.beat,
                          when.gate,
                          context_.lending(),
                          when.standing},
                at_once || context_.lending() ? Haste::now : Haste::with_next);
  }
}

bool Puller::expects(PageGroup group) {
  if (const auto pulls = pending_.find(group.first); pulls != pending_.end()) {
    for (const Pending& pull : pulls->second) {
      if ((pull.group.pages & group.pages) != 0) return true;
    }
  }
  bool coming = false;
  group.for_each([&](PageId id) {
    const Page* page = table_.find(id);
    coming |= page != nullptr && page->role() == Role::none && page->activity && page->activity->demand.read;
  });
  return coming;
}

bool Puller::brings(Page& page) {
  Pending* pull = covering(page.id);
  const Demand& demand = page.demand();
  if (pull == nullptr || demand.saved || !demand.reads.empty()) return false;
  if (demand.faulted_at != Time{} || demand.hinted) return hasten(*pull, {}), true;
  if (demand.waiters.empty()) return true;
  pull->awaited_since = std::min(pull->awaited_since, context_.now);
  const Time due = pull->awaited_since + pause_before_hastening + 2 * context_.distance();
  if (context_.now < due) return table_.wake_at(page, due), true;
  // Gates have no sign.
  for (const Waiter& waiter : demand.waiters)
    hasten(*pull, {Gate::Kind::word, waiter.offset, page.id, waiter.ends_at(0) ? 0 : waiter.value});
  return true;
}

void Puller::hasten(Pending& pull, Gate gate) {
  if (pull.hastened.size() >= most_hastenings) gate = {};
  if (std::ranges::any_of(pull.hastened, [&](const Gate& sent) { return sent == gate || sent == Gate{}; }))
    return;
  pull.hastened.push_back(gate);
  ++context_.counters.pulls_hastened;
  links_.send(pull.owner, msg::Hasten{{pull.group.first, pull.generation}, pull.serial, gate});
}

void Puller::spoil(PageId page, std::uint64_t serial) {
  Pending* pull = covering(page);
  if (pull != nullptr && pull->serial <= serial) pull->group.remove(page);
}

std::optional<Puller::Pending> Puller::take_pending(Peer from, const msg::Push& push) {
  const auto pulls = pending_.find(push.subject.page);
  if (pulls == pending_.end()) return std::nullopt;
  const auto found = planted("push-for-another-pull")
                         ? pulls->second.end() - 1
                         : std::ranges::find(pulls->second, push.serial, &Pending::serial);
  if (found == pulls->second.end() || found->owner != from) return std::nullopt;
  Pending pull = std::move(*found);
  pulls->second.erase(found);
  if (pulls->second.empty()) pending_.erase(pulls);
  return pull;
}

bool Puller::take_copy(Page& page, const Pending& pull, msg::PushedPage& copy) {
  if (page.role() != Role::none || requested(page) || (copy.unsaved && !context_.lending())) return false;
  router_.learn(page, pull.owner, copy.epoch);
  page.hints.owner_trusted = page.probable_owner == pull.owner;
  page.become_reader(copy.unsaved && !planted("dirty-push-passes-for-saved"));
  page.serial = pull.serial;
  page.note_copy(copy.version);
  page.hints.restless = copy.unsaved;
  page.hints.seen = true;
  page.hints.read_once = false;
  page.hints.touched_at = Time{};
  if (page.activity) page.traffic().timer = never;  // Its next step sets any that it still needs.
  frames_.fill(page, std::move(copy.bytes));
  if (!planted("push-not-borrowed")) borrowed_.note(page);
  ++context_.counters.pages_fetched;
  return true;
}

void Puller::on(Peer from, msg::Push push) {
  const bool whole = std::cmp_equal(std::popcount(push.pages), push.copies.size());
  const std::optional<Pending> pull = take_pending(from, push);
  if (!pull) return void(++context_.counters.messages_refused);
  if (active_tenancy(push.subject.page) == nullptr) return;
  const bool visible = (planted("push-shown-without-lease") ||
                        tenancies_.leased(context_.layout.shard_of(push.subject.page))) &&
                       !context_.restoring();
  const PageGroup mapped{pull->group.first, pull->mapped};
  PageGroup missing = pull->group;
  OneEach<Page*> idle;
  auto next = push.copies.begin();
  PageGroup{pull->group.first, whole ? push.pages : PageGroup::Mask{}}.for_each([&](PageId id) {
    msg::PushedPage& copy = *next++;
    if (!pull->group.has(id)) return;
    Page& page = table_[id];
    if (!take_copy(page, *pull, copy)) return;
    missing.remove(id);
    if (page.activity || !visible || frames_.under_load(page)) {
      page.demand().read |= mapped.has(id);
      return table_.wake(page);
    }
    if (mapped.has(id)) frames_.allow_reading(page);
    idle.push_back(&page);
  });
  frames_.apply();
  for (Page* page : idle) table_.tidy(*page);
  missing.for_each([&](PageId id) {
    Page& page = table_[id];
    page.demand().read |= mapped.has(id) && page.role() == Role::none;
    table_.wake(page);
  });
}

bool Puller::advance() {
  if (soon_.empty()) return false;
  for (const PageRun run : std::exchange(soon_, {})) {
    for_each_group(run, context_.layout.block_pages(), [&](PageGroup group) {
      pull(group, {}, group.pages);
      group.for_each([&](PageId id) {
        if (Pending* pull = covering(id)) return hasten(*pull, {});
        Page& page = table_[id];
        if (page.resident()) return;
        page.demand().read = true;
        table_.wake(page);
      });
    });
  }
  return true;
}

void Puller::forfeit(ShardId shard) {
  erase_if(pending_, [&](const auto& entry) { return context_.layout.shard_of(entry.first) == shard; });
}

}  // namespace fdsm
