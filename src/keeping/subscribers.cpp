#include "keeping/subscribers.h"

#include "core/planted.h"

namespace fdsm {

void Subscribers::list(ShardId shard, Generation generation) {
  Entry& entry = entries_[shard];
  if (entry.generation != generation) entry = {generation, ++edition_, restarts_};
}

bool Subscribers::over(Peer peer, Subscriber& subscriber) {
  if (subscriber.state == Subscriber::State::live &&
      links_.session_end(peer, subscriber.session) < context_.now) {
    links_.close_session(peer, subscriber.session);
    subscriber.state = Subscriber::State::run_out;
  }
  return subscriber.state != Subscriber::State::live;
}

bool Subscribers::recall(ShardId shard, const std::function<bool(NodeId)>& too_slow) {
  list(shard, Generation{});
  const std::uint64_t edition = entries_[shard].edition;
  if (edition > last_recall_) {
    last_recall_ = edition;
    stirred_ = true;
  }
  bool done = true;
  for (auto& [peer, subscriber] : subscribers_) {
    if (subscriber.has_left(shard, edition) || over(peer, subscriber)) continue;
    done = false;
    if (too_slow(peer.node)) links_.close_session(peer, subscriber.session);
  }
  return done;
}

bool Subscribers::evict(const Tenant& tenant) {
  Subscriber& subscriber = subscribers_[tenant.peer];
  if (!over(tenant.peer, subscriber) && !planted("subscriber-evicted-under-lease")) return false;
  if (!planted("eviction-raises-no-floor")) subscriber.floor = std::max(subscriber.floor, tenant.number);
  return true;
}

bool Subscribers::ran_out(Peer peer) const {
  const auto entry = subscribers_.find(peer);
  return entry != subscribers_.end() && entry->second.ran_out();
}

std::vector<Peer> Subscribers::passed_over(ShardId shard) const {
  std::vector<Peer> peers;
  const auto entry = entries_.find(shard);
  if (entry == entries_.end() || entry->second.edition == 0) return peers;
  const std::uint64_t edition = entry->second.edition;
  for (const auto& [peer, subscriber] : subscribers_) {
    // One that has come back passes for having confirmed everything.
    if (subscriber.resumed >= edition || (subscriber.ran_out() && !subscriber.has_left(shard, edition)))
      peers.push_back(peer);
  }
  return peers;
}

void Subscribers::take(Peer from, const msg::Subscribe& request) {
  Subscriber& subscriber = subscribers_[from];
  if (request.number < subscriber.number + (subscriber.state == Subscriber::State::ended ? 1 : 0)) return;
  subscriber.number = request.number;
  calm_until_ = Time{};
  stirred_ = true;
  if (request.ends) return void(subscriber.state = Subscriber::State::ended);

  // Only a list that is sent from now on can give it a lease.
  if (over(from, subscriber)) {
    if (subscriber.ran_out()) subscriber.resumed = edition_;
    subscriber.state = Subscriber::State::live;
    subscriber.confirmed = edition_;
    subscriber.held.clear();
  }
  // One that never gets its lists would hold up a recall for ever, in one session after another.
  if (subscriber.confirmed >= last_recall_ && subscriber.held.empty())
    subscriber.session = links_.session(from);
  subscriber.has = request.keeper == context_.self.incarnation ? request.edition : 0;
  if (subscriber.has >= subscriber.confirmed) {
    subscriber.confirmed = subscriber.has;
    subscriber.held = request.held;
  }
  subscriber.asks = subscriber.asks || !request.wanted.empty();
  for (const auto& [shard, generation] : request.wanted) {
    if (raw(shard) < context_.layout.shards() && directory_.view(shard).generation > generation)
      subscriber.lacks.push_back(shard);
  }
}

void Subscribers::tell(NodeId node) {
  if (const Peer peer = links_.peer(node); includes(peer)) subscribers_[peer].asks = stirred_ = true;
}

void Subscribers::send(Peer peer, Subscriber& subscriber, bool urgent) {
  msg::Listing listing{subscriber.number, subscriber.session, subscriber.has,
                       edition_,          subscriber.floor,   urgent};
  for (const ShardId shard : std::exchange(subscriber.lacks, {}))
    listing.views.push_back({shard, directory_.view(shard)});
  for (const auto& [shard, entry] : entries_) {
    if (entry.edition <= subscriber.has) continue;
    listing.changes.push_back({shard, entry.generation});
    // One keeper of the five is enough for a view that nobody needs yet.
    const View& view = directory_.view(shard);
    if (entry.generation != Generation{} && view.steward == context_.self)
      listing.views.push_back({shard, view});
  }
  if (urgent) {
    subscriber.urged = edition_;
    subscriber.urged_at = context_.now;
  }
  ++context_.counters.lists_sent;
  links_.post(peer.node, std::move(listing));
}

bool Subscribers::advance() {
  if (!std::exchange(stirred_, false)) return false;
  const Duration pause = context_.timing.resend + context_.grace / 4;
  for (auto& [peer, subscriber] : subscribers_) {
    const bool asks = std::exchange(subscriber.asks, false);
    const bool behind = subscriber.confirmed < last_recall_;
    const bool owes = behind || !subscriber.held.empty();
    if (owes && subscriber.state == Subscriber::State::live) calm_until_ = Time{};
    // Recalls that begin while one list is on its way share the next.
    const bool due = (behind && subscriber.urged <= subscriber.confirmed) ||
                     (owes && context_.now - subscriber.urged_at >= pause);
    if ((asks || due) && subscriber.state == Subscriber::State::live && !links_.superseded(peer))
      send(peer, subscriber, owes);
  }
  return !subscribers_.empty();
}

void Subscribers::tick() {
  if (context_.now < calm_until_ && !links_.troubled()) return;
  calm_until_ = context_.now + context_.timing.lease;
  stirred_ = true;
  count_ = 0;
  for (auto entry = subscribers_.begin(); entry != subscribers_.end();) {
    count_ += entry->second.state == Subscriber::State::live ? 1 : 0;
    const bool gone = links_.superseded(entry->first) && over(entry->first, entry->second);
    restarts_ += gone && entry->second.number != 0 ? 1 : 0;
    entry = gone ? subscribers_.erase(entry) : std::next(entry);
  }
}

bool Subscribers::includes(Peer peer) const {
  const auto entry = subscribers_.find(peer);
  return entry != subscribers_.end() && entry->second.state == Subscriber::State::live;
}

std::size_t Subscribers::restarts(ShardId shard) const {
  const auto entry = entries_.find(shard);
  return entry != entries_.end() ? restarts_ - entry->second.restarts : 0;
}

}  // namespace fdsm
