// Locks, as their shard's steward serves them. Holders are saved in reserved pages like any other write; the
// line of waiters is not, because after a reset they all ask again and say how long they have waited.
#pragma once

#include <map>

#include "keeping/keeper.h"
#include "keeping/saver.h"
#include "prefetch/sections.h"

namespace fdsm {

class LockTables final : public Occupant {
 public:
  LockTables(Context& context, Links& links, Tenancies& tenancies, Saver& saver, Keeper& keeper)
      : context_(context), links_(links), tenancies_(tenancies), saver_(saver), keeper_(keeper) {}

  void on(Peer from, const msg::LockRequest& request);
  /// True if it did anything.
  bool advance();
  void tick();

  [[nodiscard]] Holdings holdings(ShardId /*shard*/) const override { return {}; }
  void resume(ShardId shard) override;
  void withdraw(ShardId shard) override { resume(shard); }
  void forfeit(ShardId shard) override;

 private:
  struct Holder {
    Peer peer;
    std::uint64_t ticket = 0;  ///< Zero: nobody, and the entry only remembers a death or its repair.
    bool after_death = false;
    bool reclaimed = false;  ///< Heard from in this generation.
    /// A checkpoint may cut its section, or that of a dead holder before it. There is no such checkpoint
    /// while a job that restores has the block.
    bool cuttable = false;
    bool repaired = false;  ///< It is free, whatever `Deaths` says.
    bool tries = false;     ///< It only looks whether another has the lock, so it never counts as `taken`.
  };
  struct Waiter {
    Peer peer;
    std::uint64_t ticket = 0;
    Time since{};
    bool parked = false;
    bool yields = false;
    bool tries = false;
  };
  /// Locks whose holders may have died, and of which an earlier fdsm kept no entry. It may name others too.
  struct Deaths {
    std::array<std::uint64_t, 2> bits{};

    [[nodiscard]] bool may_have(std::uint32_t id) const { return (bits[id / 64 % 2] >> id % 64 & 1) != 0; }
    bool operator==(const Deaths&) const = default;
  };
  using Replies = std::vector<std::pair<Peer, msg::LockReply>>;
  struct Table {
    Generation generation{};
    Version version;
    std::uint32_t interval = 0;  ///< The latest of its requests', so that it is cut with the block.
    bool loaded = false;
    bool busy = false;
    bool changed = false;
    std::vector<std::pair<Peer, msg::LockRequest>> inbox;
    std::map<std::uint32_t, Holder> holders;
    Deaths deaths;
    std::uint32_t block_changes = 0;  ///< As in BlockState, when `cuttable` was last brought up to date.
    std::uint32_t restore = 0;        ///< The shard's last when the table was stored.
    std::map<LockName, std::vector<Waiter>> lines;
    Replies replies;
    Sections sections;
  };

  void step(PageId page, Table& table);
  void save(PageId page, Table& table);
  void answer(Table& table);
  void handle(Table& table, Peer from, const msg::LockRequest& request);
  /// Tells the first in line, who is getting the lock, and those behind it which pages they will need.
  void announce(const Table& table, LockName name, const std::vector<Waiter>& line);
  /// Brings the waiter who may have the lock to the front. False if there is none.
  [[nodiscard]] static bool pick_next(std::vector<Waiter>& line);
  void promote_waiters(Table& table, ShardId shard, const Tenancy& tenancy);
  [[nodiscard]] bool is_dead(const Table& table, ShardId shard, const Tenancy& tenancy,
                             const Holder& holder) const;
  /// How much longer than a lease that holder has to reclaim, because nodes are overloaded.
  [[nodiscard]] Duration grace(const Tenancy& tenancy, const Holder& holder) const;
  void make_room(Table& table, ShardId shard, const Tenancy& tenancy, LockSpace space) const;
  /// The table was stored before that restore.
  static void follow(Table& table, const Rewind& restore);
  /// A restore has brought the table back as it was at the checkpoint.
  static void free_all(Table& table, const Rewind& restore);
  /// Loads the shard's tables once after each restore.
  void look_after_restore(ShardId shard);
  void follow_block(PageId page, Table& table) const;
  static void tell_holder(Table& table, LockName name, const Holder& holder);
  [[nodiscard]] static Body encode(const Table& table);
  static void decode(const Body& body, Table& table);

  Context& context_;
  Links& links_;
  Tenancies& tenancies_;
  Saver& saver_;
  Keeper& keeper_;
  std::map<PageId, Table> tables_;
  boost::container::flat_set<PageId> ready_;
  std::map<ShardId, std::uint32_t> last_restores_;  ///< For which this node has loaded the tables.
};

}  // namespace fdsm
