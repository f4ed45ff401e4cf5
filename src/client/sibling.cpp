#include "client/sibling.h"

#include <set>

#include "client/attachment.h"
#include "client/left_stores.h"
#include "client/thread_timers.h"

namespace fdsm {
namespace {

using thread_timers::exclusively;

// How often a handle that waits for a stalled node's welcome looks at its timeout.
constexpr Timeout detour_patience{200};
constexpr Timeout detour_poll{10};

struct Family {
  std::mutex mutex;          ///< For each sibling's locks and detours. The guard never takes it.
  Sibling* first = nullptr;  ///< Changing the list takes both that and exclusively().
  Time horizon{};            ///< The latest deadline that the guard has been given. Under exclusively().
  std::uint64_t grants = 0;
  std::atomic<bool> spread{false};  ///< The process has had handles on two nodes of a cluster.
  /// By cluster, under the mutex. Null until a detach has failed, and never freed: threads may outlive main.
  std::atomic<std::multimap<std::size_t, std::shared_ptr<const LeftStores>>*> left{nullptr};

  std::shared_mutex mapper_mutex;  ///< Shared by those that use the mapper's link.
  std::atomic<NodeLink*> mapper{nullptr};
  std::atomic<std::size_t> mapper_node{0};  ///< Zero if there is none.
  std::atomic<std::size_t> mapper_cluster{0};
};

Family family;

[[maybe_unused]] const bool resets_in_child = run_in_children([] { new (&family) Family; });

/// Neither is ever zero.
std::size_t node_of(const NodeLink& link) { return std::size_t{raw(link.node())} + 1; }
std::size_t cluster_of(const NodeLink& link) {
  const ClusterName name = link.cluster();
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(&name), sizeof name}) | 1;
}

bool apart_from_mapping(std::size_t node, std::size_t cluster) {
  const std::size_t mappers = family.mapper_node;
  return mappers != 0 && mappers != node && family.mapper_cluster == cluster;
}

}  // namespace

Sibling::Sibling(NodeLink& link) : link_(link), node_(node_of(link)), cluster_(cluster_of(link)) {
  const std::lock_guard lock{family.mutex};
  // What was lost before is not this handle's loss.
  fence_losers();
  for (const Sibling* other = family.first; other != nullptr; other = other->next_) {
    if (other->cluster_ == cluster_ && other->node_ != node_) family.spread = true;
  }
  exclusively([this] { next_ = std::exchange(family.first, this); });
  show_section();
}

Sibling::~Sibling() {
  std::unique_lock lock{family.mutex};
  fence_losers();
  exclusively([this] {
    Sibling** place = &family.first;
    while (*place != this) place = &(*place)->next_;
    *place = next_;
  });
  show_section();
  lock.unlock();
  const std::lock_guard all_returned{loans_};
}

bool Sibling::apart() const { return apart_from_mapping(node_, cluster_); }

bool Sibling::maps_another_cluster() const {
  const std::size_t mappers = family.mapper_cluster;
  return mappers != 0 && mappers != cluster_;
}

bool Sibling::maps_elsewhere(const NodeLink& link) {
  return apart_from_mapping(node_of(link), cluster_of(link));
}

void Sibling::fence_losers() {
  for (Sibling* loser = family.first; loser != nullptr; loser = loser->next_) {
    if (loser->held_.empty() || loser->link_.usable()) continue;
    if (loser->apart()) loser->link_.end();
    loser->locks_ -= std::exchange(loser->held_, {}).size();
    for (const Sibling* other = family.first; other != nullptr; other = other->next_) {
      if (other->cluster_ == loser->cluster_ && other->node_ != loser->node_)
        other->link_.fence("it lost a lock that it held through another node");
    }
  }
}

void Sibling::show_section() const {
  if (!family.spread) return;
  const Sibling* holder = nullptr;
  std::uint32_t cutting = 0;
  for (const Sibling* other = family.first; other != nullptr; other = other->next_) {
    const auto grant = std::ranges::find_if(
        other->held_, [](const auto& one) { return !one.second.leaving && one.second.own_restores == 0; });
    if (other->cluster_ != cluster_ || grant == other->held_.end()) continue;
    holder = other;
    cutting = grant->second.restore + 1;
  }
  for (const Sibling* other = family.first; other != nullptr; other = other->next_) {
    if (other->cluster_ != cluster_) continue;
    const bool elsewhere = holder != nullptr && other->node_ != holder->node_;
    other->link_.channel().cutting_restore = elsewhere ? cutting : 0;
    if (elsewhere && other->link_.channel().last_restore >= cutting)
      holder->link_.fence("a restore has taken a lock from it");
  }
  fence_losers();
}

void Sibling::share_fencing() {
  if (!family.spread.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock{family.mutex};
  fence_losers();
}

Sibling* Sibling::leader(Need need) const {
  const bool follows_mapping = need != Need::lock && family.mapper_cluster == cluster_;
  Sibling* mapper = nullptr;
  for (Sibling* other = family.first; other != nullptr; other = other->next_) {
    if (other->cluster_ != cluster_) continue;
    if (!other->held_.empty() || (need == Need::lock && other->locks_ != 0 && other->link_.usable()))
      return other;
    if (follows_mapping && other->node_ == family.mapper_node && other->link_.usable()) mapper = other;
  }
  return mapper;
}

Sibling* Sibling::own_way_to(std::size_t node) {
  if (node == node_) return this;
  for (const auto& detour : detours_) {
    if (detour->sibling.node_ == node && detour->link->usable()) return &detour->sibling;
  }
  return nullptr;
}

tl::expected<Sibling::Way, Outcome> Sibling::way(Need need) {
  if (need != Need::lock && !family.spread.load()) return Way{*this};
  std::size_t tried_node = 0;
  for (Outcome opened = Outcome::ok;;) {
    std::unique_lock lock{family.mutex};
    fence_losers();
    Sibling* const holder = link_.usable() ? leader(need) : nullptr;
    if (Sibling* const way = holder == nullptr ? this : own_way_to(holder->node_)) {
      if (need == Need::lock) ++way->locks_;
      return Way{*way};
    }
    if (opened != Outcome::ok && holder->node_ == tried_node) {
      if (need == Need::gathering && holder->held_.empty()) return Way{*this};
      Way borrowed{*holder, std::shared_lock{holder->loans_}};
      lock.unlock();
      if (need == Need::change) return borrowed;
      // The rest would stay with the other handle, so it is refused, unless that node is only on its way out.
      if (holder->link_.era()) return tl::unexpected{opened};
      opened = Outcome::ok;
    } else {
      tried_node = holder->node_;
      const std::filesystem::path socket = holder->link_.socket_path();
      // One thread opens it for all.
      const std::unique_lock opening{detour_mutex_, std::try_to_lock};
      lock.unlock();
      opened = opening ? open_detour(socket) : Outcome::ok;
      if (!opening) std::this_thread::sleep_for(detour_poll);
    }
    if (const Outcome standing = Caller{link_, {}}.standing(); standing != Outcome::ok)
      return tl::unexpected{standing};
  }
}

Outcome Sibling::open_detour(const std::filesystem::path& socket) {
  Outcome outcome{};
  const Time begun = boot_time();
  auto link = NodeLink::open(socket.c_str(), outcome, detour_patience);
  // Only a node that does not answer uses up the patience.
  if (!link) return boot_time() - begun < detour_patience / 2 ? outcome : Outcome::ok;
  if (link->cluster() != link_.cluster()) {
    fail(Outcome::unavailable, socket.string() + " leads to another cluster now");
    return Outcome::unavailable;
  }
  // The node learns from the first request whose link it is, and only then fences it with the others.
  if (link->era()) {
    link->wait_for_stalls();
    auto detour = std::make_unique<Attachment>(std::move(link));
    const std::lock_guard lock{family.mutex};
    detours_.push_back(std::move(detour));
  } else {
    std::this_thread::sleep_for(detour_poll);
  }
  return Outcome::ok;
}

std::optional<Sibling::Passage> Sibling::borrow_mapping() {
  // The mutex favours those that share it, so they keep out once the mapping is about to go.
  if (family.mapper == nullptr) return std::nullopt;
  std::shared_lock lock{family.mapper_mutex};
  NodeLink* const mapper = family.mapper;
  if (mapper == nullptr) return std::nullopt;
  return Passage{*mapper, std::move(lock)};
}

void Sibling::leave_stores() const {
  auto stores = std::make_shared<const LeftStores>(link_);
  const std::lock_guard lock{family.mutex};
  if (family.left == nullptr) family.left = new std::remove_pointer_t<decltype(family.left.load())>;
  family.left.load()->emplace(cluster_, std::move(stores));
}

Outcome Sibling::settle_left_stores(bool wait) const {
  auto* const left = family.left.load();
  if (left == nullptr || link_.inherited()) return Outcome::ok;
  const auto entry_of = [left](const std::shared_ptr<const LeftStores>& stores) {
    return std::ranges::find_if(*left, [&](const auto& one) { return one.second == stores; });
  };
  for (std::set<std::shared_ptr<const LeftStores>> saved;;) {
    std::shared_ptr<const LeftStores> stores;
    std::unique_lock lock{family.mutex};
    for (const auto& [cluster, some] : *left) {
      if (cluster == cluster_ && !saved.contains(some) && (wait || some->known_lost())) stores = some;
    }
    lock.unlock();
    if (!stores) return Outcome::ok;
    const auto era = stores->save(link_);
    if (!era && era.error() != Outcome::fenced) return era.error();
    if (const Outcome told = era ? tell_holder([&] { return std::optional{*era}; }, 0) : Outcome::ok;
        told != Outcome::ok)
      return told;
    if (era) {
      saved.insert(stores);
      // If this call fails, the next must answer for them.
      Confirmation::then([=] {
        const std::lock_guard again{family.mutex};
        if (const auto entry = entry_of(stores); entry != left->end()) left->erase(entry);
      });
    } else {
      const std::lock_guard again{family.mutex};
      if (const auto entry = entry_of(stores); entry != left->end()) {
        for (const Sibling* other = family.first; other != nullptr; other = other->next_) {
          if (other->cluster_ == cluster_)
            other->link_.fence("stores that an earlier detach failed to save may have been lost");
        }
        // A handle that has lost its node cannot tell the program.
        if (link_.channel().fenced) left->erase(entry);
      }
    }
    if (!link_.usable()) return Caller{link_, {}}.standing();
  }
}

Outcome Sibling::save_stores() const {
  return apart() || maps_another_cluster() ? save_through_mapping() : settle_left_stores();
}

Outcome Sibling::save_through_mapping() const {
  if (const Outcome earlier = settle_left_stores(); earlier != Outcome::ok) return earlier;
  const std::optional<Passage> mapping = borrow_mapping();
  if (!mapping || link_.inherited()) return Outcome::ok;
  const Outcome outcome = Caller{mapping->link, {}}.make(call::Sync{});
  return outcome == Outcome::unknown ? Outcome::unavailable : outcome;
}

Outcome Sibling::pass_on_era() const {
  const std::optional<Passage> mapping = family.spread ? borrow_mapping() : std::nullopt;
  if (!mapping || link_.inherited() || maps_another_cluster()) return Outcome::ok;
  return tell_holder([&] { return mapping->link.era(); }, node_of(mapping->link));
}

Outcome Sibling::tell_holder(const std::function<std::optional<Era>()>& find_era,
                             std::size_t unless_on) const {
  std::unique_lock lock{family.mutex};
  Sibling* const holder = leader(Need::change);
  if (holder == nullptr || holder->node_ == unless_on) return Outcome::ok;
  const std::shared_lock loan{holder->loans_};
  lock.unlock();
  const std::optional<Era> era = find_era();
  const Outcome outcome = era ? holder->link_.raise_era(*era) : Outcome::unavailable;
  return outcome == Outcome::unknown ? Outcome::unavailable : outcome;
}

tl::expected<Sibling::Passage, Outcome> Sibling::prepare_gathering() {
  if (const Outcome earlier = settle_left_stores(); earlier != Outcome::ok) return tl::unexpected{earlier};
  return way(Need::gathering).map([](Way way) { return Passage{way.sibling.link_}; });
}

tl::expected<Sibling::Passage, Outcome> Sibling::prepare_change() {
  return way(Need::change).and_then([](Way way) -> tl::expected<Passage, Outcome> {
    if (const Outcome saved = way.sibling.save_stores(); saved != Outcome::ok) return tl::unexpected{saved};
    return Passage{way.sibling.link_, std::move(way.loan)};
  });
}

Outcome Sibling::lock(LockName name) {
  for (;;) {
    const auto through = way(Need::lock);
    if (!through) return through.error();
    const Outcome outcome = through->sibling.take(name);
    const bool granted = outcome == Outcome::ok || outcome == Outcome::holder_died;
    // The loss of another node is no answer for this handle, unless it fences it.
    if (granted || &through->sibling == this || through->sibling.link_.usable()) return outcome;
  }
}

Outcome Sibling::take(LockName name) {
  Caller caller{link_, {}};
  Outcome outcome = caller.standing();
  if (outcome == Outcome::ok && apart()) {
    // The guard's timers cannot be put back, so this node's deadline must first catch up with them.
    Time horizon{};
    exclusively([&] { horizon = family.horizon; });
    while (link_.channel().deadline.load() < horizon && (outcome = caller.standing()) == Outcome::ok)
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
  if (outcome == Outcome::ok) outcome = caller.make(call::Lock{name, static_cast<std::uint32_t>(::gettid())});
  const std::lock_guard lock{family.mutex};
  const auto restore = static_cast<std::uint32_t>(caller.last_value());
  if ((outcome == Outcome::ok || outcome == Outcome::holder_died) && restore >= own_restore_) {
    held_.emplace(name.id, Grant{++family.grants, restore});
    show_section();
  } else {
    --locks_;
  }
  return outcome;
}

Outcome Sibling::unlock(LockName name) {
  const auto passage = prepare_change();
  if (!passage) return passage.error();
  if (const Outcome told = pass_on_era(); told != Outcome::ok) return told;
  std::unique_lock lock{family.mutex};
  if (const auto [taker, grant] = earliest_grant(name, false); taker != nullptr) grant->second.leaving = true;
  show_section();
  lock.unlock();
  const Outcome outcome = Caller{passage->link, {}}.make(call::Unlock{name});
  lock.lock();
  // It may have been granted only after the call began.
  auto [taker, grant] = earliest_grant(name, true);
  if (taker == nullptr) std::tie(taker, grant) = earliest_grant(name, false);
  if (taker == nullptr) return outcome;
  if (outcome == Outcome::ok || outcome == Outcome::unknown) {
    taker->held_.erase(grant);
    --taker->locks_;
  } else {
    grant->second.leaving = false;
  }
  show_section();
  return outcome;
}

std::pair<Sibling*, Sibling::Grants::iterator> Sibling::earliest_grant(LockName name, bool leaving) const {
  Sibling* taker = nullptr;
  Grants::iterator earliest;
  const auto order = [](auto grant) {
    return std::pair{grant->second.own_restores != 0, grant->second.number};
  };
  for (Sibling* other = family.first; other != nullptr; other = other->next_) {
    if (other->cluster_ != cluster_) continue;
    for (auto [grant, end] = other->held_.equal_range(name.id); grant != end; ++grant) {
      if (grant->second.leaving != leaving || (taker != nullptr && order(earliest) < order(grant))) continue;
      taker = other;
      earliest = grant;
    }
  }
  return {taker, earliest};
}

void Sibling::set_all_leaving(bool leaving) const {
  const std::lock_guard lock{family.mutex};
  for (Sibling* other = family.first; other != nullptr; other = other->next_) {
    if (other->cluster_ != cluster_) continue;
    for (auto& [id, grant] : other->held_)
      grant.own_restores = std::max(0, grant.own_restores + (leaving ? 1 : -1));
  }
  show_section();
}

void Sibling::forget_locks() const {
  const std::lock_guard lock{family.mutex};
  std::uint32_t last = 0;
  for (const Sibling* other = family.first; other != nullptr; other = other->next_) {
    if (other->cluster_ == cluster_) last = std::max(last, other->link_.channel().last_restore.load());
  }
  // The last may be another's, which has cut a section that began after this process's own.
  show_section();
  for (Sibling* other = family.first; other != nullptr; other = other->next_) {
    if (other->cluster_ != cluster_) continue;
    other->own_restore_ = last;
    other->locks_ -= std::erase_if(other->held_, [&](const auto& one) { return one.second.restore < last; });
  }
  show_section();
}

void Sibling::end_loans_after(Timeout timeout) const {
  if (timeout == Timeout{}) return;
  const Time end = boot_time() + timeout;
  const std::lock_guard lock{family.mutex};
  link_.end_loans_at(end);
  for (const auto& detour : detours_) detour->link->end_loans_at(end);
}

void Sibling::set_mapper(NodeLink* link) {
  // Only that node has seen the mapping's stores.
  if (link == nullptr) Caller::note_change();
  if (link == nullptr) family.mapper = nullptr;
  const std::lock_guard lock{family.mapper_mutex};
  // Locks that were lost before there was a mapping do not stop it.
  share_fencing();
  family.mapper = link;
  family.mapper_cluster = link == nullptr ? 0 : cluster_of(*link);
  family.mapper_node = link == nullptr ? 0 : node_of(*link);
}

Time Sibling::deadline_of_mapping(const NodeLink& link) {
  Time deadline = link.channel().deadline;
  exclusively([&] {
    for (const Sibling* sibling = family.first; sibling != nullptr; sibling = sibling->next_) {
      if (sibling->locks_ == 0 || !sibling->apart()) continue;
      if (!sibling->link_.usable()) sibling->link_.end();
      deadline = std::min(deadline, sibling->link_.channel().deadline.load());
    }
    family.horizon = std::max(family.horizon, deadline);
  });
  return deadline;
}

}  // namespace fdsm
