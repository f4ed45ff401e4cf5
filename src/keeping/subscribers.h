// A keeper's list of the shards that it serves, and the nodes that read any of them on the strength of it.
#pragma once

#include <boost/container/flat_map.hpp>

#include "keeping/directory.h"
#include "link/links.h"

namespace fdsm {

class Subscribers {
 public:
  Subscribers(Context& context, Links& links, const Directory& directory)
      : context_(context), links_(links), directory_(directory) {}

  /// Generation zero takes the shard off the list, and nobody is told until they ask.
  void list(ShardId shard, Generation generation);
  /// Takes it off, and tells them. True once none can be reading it. The leases of any who are `too_slow` are
  /// not renewed.
  [[nodiscard]] bool recall(ShardId shard, const std::function<bool(NodeId)>& too_slow);
  /// False while it may be reading. Otherwise no list will serve that tenancy, or an earlier one, again.
  [[nodiscard]] bool evict(const Tenant& tenant);
  /// Its subscription has run out, and was not given up.
  [[nodiscard]] bool ran_out(Peer peer) const;
  /// Those whose subscriptions ran out before they had confirmed that shard's recall.
  [[nodiscard]] std::vector<Peer> passed_over(ShardId shard) const;

  void take(Peer from, const msg::Subscribe& request);
  /// Sends that node the list in this turn, if it subscribes.
  void tell(NodeId node);
  /// True if a recall may have come nearer to its end.
  bool advance();
  void tick();

  [[nodiscard]] bool includes(Peer peer) const;
  /// As of the last tick.
  [[nodiscard]] std::size_t count() const { return count_; }
  /// How many have restarted since the shard was listed.
  [[nodiscard]] std::size_t restarts(ShardId shard) const;

 private:
  struct Entry {
    Generation generation{};
    std::uint64_t edition = 0;  ///< That changed it last.
    std::size_t restarts = 0;
  };
  struct Subscriber {
    enum class State : std::uint8_t { run_out, live, ended } state = State::run_out;
    std::uint64_t number = 0;
    std::uint64_t session = 0;
    std::uint64_t floor = 0;
    std::uint64_t has = 0;        ///< The edition that it last named.
    std::uint64_t confirmed = 0;  ///< It reads no shard that had left the list by this one,
    std::vector<ShardId> held;    ///< but for these.
    std::uint64_t resumed = 0;    ///< The edition at which it last came back after running out.
    std::uint64_t urged = 0;      ///< The last that it was asked to confirm.
    Time urged_at{};
    bool asks = false;
    std::vector<ShardId> lacks;  ///< Their views.

    [[nodiscard]] bool ran_out() const { return state == State::run_out && session != 0; }
    [[nodiscard]] bool has_left(ShardId shard, std::uint64_t edition) const {
      return confirmed >= edition && std::ranges::count(held, shard) == 0;
    }
  };

  /// Ends the subscription if its lease has run out.
  bool over(Peer peer, Subscriber& subscriber);
  void send(Peer peer, Subscriber& subscriber, bool urgent);

  Context& context_;
  Links& links_;
  const Directory& directory_;
  boost::container::flat_map<ShardId, Entry> entries_;
  boost::container::flat_map<Peer, Subscriber> subscribers_;
  std::uint64_t edition_ = 1;
  std::uint64_t last_recall_ = 0;  ///< The edition that all must confirm.
  std::size_t restarts_ = 0;
  std::size_t count_ = 0;
  bool stirred_ = false;
  Time calm_until_{};  ///< No subscriber owes an answer, and none has come or gone.
};

}  // namespace fdsm
