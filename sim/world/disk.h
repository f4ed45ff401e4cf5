// A keeper's disk: a log of which a crash keeps some prefix, no shorter than what was committed.
#pragma once

#include <set>

#include "core/ports.h"
#include "world/world.h"

namespace fdsm::sim {

class Machine;

class FakeDisk final : public Disk {
  struct Put {
    PageId page;
    Version version;
    Body body;
  };
  struct Erase {
    Handle handle;
  };
  struct Seal {
    ShardId shard;
    Generation sealed;
    Era era;
    Starts starts;
    Moves moves;
  };
  struct Accept {
    ShardId shard;
    Record record;
  };
  struct Handovers {
    std::vector<NodeId> hosts;
  };
  using Entry = std::variant<Put, Erase, Seal, Accept, Handovers>;

 public:
  struct Backup {
    std::vector<Entry> entries;
    std::set<Handle> rotten;
    bool intact = true;
  };

  FakeDisk(World& world, Machine& machine) : world_(world), machine_(machine) {}

  void put(const Extent& extent, std::span<Handle> handles) override;
  void erase(Handle handle) override;
  void put_seal(ShardId shard, Generation sealed, const Era& era, const Starts& starts,
                const Moves& moves) override;
  void put_record(ShardId shard, const Record& record) override;
  void put_handovers(const std::vector<NodeId>& hosts) override;
  void commit(std::uint64_t ticket) override;
  void load(std::uint64_t token, Handle handle) override;

  [[nodiscard]] Recovered recover();
  /// These are for a machine that is down, or about to be.
  void lose_unsynced();
  void roll_back_at_next_start() { rolls_back_ = true; }
  void wipe();
  [[nodiscard]] Backup back_up() const { return {log_, rotten_, intact_}; }
  void put_back(Backup backup);
  /// Puts back a copy that was made between formatting and the first start.
  void roll_back_to_formatting();
  /// As after a snapshot of the whole disk is put back, which the store cannot tell from the original.
  void feign_first_start() { first_start_ = true; }
  /// Nothing more becomes durable until it is wiped.
  void fail() { failed_ = true; }
  /// The bytes of that page's versions change. Returns their handles.
  std::vector<Handle> rot(PageId page);
  /// A start would find that version of the page, or one that was saved after it, and could read it.
  [[nodiscard]] bool holds(const PageVersion& wanted) const;
  /// What has rotted reads right again.
  void heal() { rotten_.clear(); }
  [[nodiscard]] std::size_t versions_of(PageId page) const { return sound_versions(page).size(); }
  /// Commits and loads wait until there is room again, and the keeper is told both times.
  void fill() { full_ = true; }
  void make_room();
  /// How many commits have ended.
  [[nodiscard]] std::uint64_t syncs() const { return syncs_; }
  /// Rotten ones too.
  [[nodiscard]] std::size_t live_versions() const { return live_.size(); }
  [[nodiscard]] bool failed() const { return failed_; }
  [[nodiscard]] bool healthy() const {
    return !failed_ && !full_ && latency <= 1ms && busy_until_ <= world_.now() + 10ms;
  }

  [[nodiscard]] bool in_doubt() const override { return doubted; }

  Duration latency = 200us;
  Duration time_a_load{};   ///< If it has one, loads stand in a queue, with the commits.
  std::uint64_t loads = 0;  ///< How many it has been asked for.
  bool doubted = false;

 private:
  [[nodiscard]] std::vector<Handle> sound_versions(PageId page) const;
  void append(Entry entry);
  void make_durable(std::size_t entries);
  void when_there_is_room(World::Action action);

  World& world_;
  Machine& machine_;
  std::vector<Entry> log_;
  std::size_t durable_ = 0;
  /// The log's length when the machine died part way through a turn.
  std::optional<std::size_t> reached_;
  std::set<Handle> live_;
  std::set<Handle> rotten_;
  std::uint64_t last_ticket_ = 0;
  std::uint64_t syncs_ = 0;
  Time busy_until_{};
  bool intact_ = true;
  bool first_start_ = true;
  bool failed_ = false;
  bool full_ = false;
  std::vector<World::Action> awaiting_room_;
  bool rolls_back_ = false;
};

}  // namespace fdsm::sim
