// Empties a copy set: directly, or through delegates when it is large, and by eviction for silent readers.
#pragma once

#include <map>
#include <set>

#include "coherence/page_table.h"
#include "keeping/tenancies.h"

namespace fdsm {

class Invalidation {
 public:
  Invalidation(Context& context, Links& links, const Tenancies& tenancies, PageTable& table)
      : context_(context), links_(links), tenancies_(tenancies), table_(table) {}

  /// As the owner. The page is woken once its round is over and its copy set empty.
  void begin(Page& page, const Tenancy& tenancy, std::uint64_t beat);
  /// That reader has given up that copy unasked. True if it was in the copy set.
  bool drop(Page& page, Peer from, std::uint64_t serial);
  /// Empties the copy set for the next owner, which would have to wait for the evicted readers again.
  [[nodiscard]] std::vector<Reader> take_readers(Page& page) const;
  /// A copy for such a reader would make a later owner find out again that it has gone.
  void drop_evicted_requests(Page& page) const;
  void on(Peer from, const msg::Invalidated& answer);
  void on(Peer from, const msg::Dropped& dropped);
  void on(Peer from, const msg::Evicted& evicted);

  /// As a reader: passes the invalidation on to any others, and returns this node's own part of it.
  [[nodiscard]] Notice accept(Peer from, const msg::Invalidate& invalidate);
  /// This node's copy is gone, or will be before anything is sent.
  void acknowledge(const Notice& notice);

  void tick();
  void forfeit(ShardId shard);

  /// Sets the round's writer, and its beat if that is known.
  std::function<void(PageId, Round&)> name_writer;

 private:
  struct Fanout {
    Peer owner;
    msg::Invalidated answer;
    std::size_t missing = 0;
    Time began{};
  };
  struct Eviction {
    std::uint8_t seats = 0;
    Time began = never;
    Time asked_at{};
    Reminders reminders;
    bool released = false;  ///< As in msg::Evicted, from any keeper.
    std::uint32_t attempt = 0;
  };

  void send(const Page& page, const Tenancy& tenancy, const Round& round, const Reader& to,
            std::vector<Reader> others);
  void delegate(const Page& page, const Tenancy& tenancy, Round& round);
  void repeat(const Page& page, const Tenancy& tenancy, Round& round);
  [[nodiscard]] bool evicted(ShardId shard, const Tenant& tenant) const;
  void evict_silent(Page& page, const Tenancy& tenancy);
  template <class Gone>
  void remove_targets(Page& page, Gone gone);
  void count_answer(std::uint64_t fanout);

  Context& context_;
  Links& links_;
  const Tenancies& tenancies_;
  PageTable& table_;
  std::uint64_t last_round_ = 0;
  std::set<PageId> in_round_;
  std::map<std::uint64_t, Fanout> fanouts_;
  std::map<std::pair<ShardId, Tenant>, Eviction> evictions_;
};

}  // namespace fdsm
