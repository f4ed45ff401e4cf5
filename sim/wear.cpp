#include "wear.h"

#include <algorithm>

#include "checks/copies.h"

namespace fdsm::sim {
namespace {

class Wear {
 public:
  Wear(Cluster& cluster, Duration patience) : cluster_(cluster), patience_(patience) {}

  void run() {
    back_up();
    for (std::uint64_t count = random_.between(2, 6); count > 0 && !world_.violation(); --count) {
      world_.run_for(random_.scaled(2 * lease_));
      if (random_.percent(30)) back_up();
      (this->*random_.one_of({&Wear::spoil_disks, &Wear::spoil_disks, &Wear::revive_former_keepers}))();
    }
  }

 private:
  void back_up() {
    for (Machine& machine : cluster_.machines()) backups_[machine.id()] = machine.disk().back_up();
  }

  void note(Machine& victim, std::string_view fault) {
    victim.trace("FAULT: {}", fault);
    world_.count(fmt::format("fault: {}", fault));
  }

  void await_health() {
    if (world_.violation()) return;
    world_.require(cluster_.becomes_whole(cluster_.any_up()->id(), patience_),
                   "liveness: the worn cluster does not become whole");
    require_three_copies(cluster_);
  }

  [[nodiscard]] Seats any_seats() {
    return cluster_.witness().view(static_cast<ShardId>(random_.below(cluster_.layout().shards()))).seats;
  }

  // Until the node has looked, nobody can know. A store looks by itself, however idle it is.
  void spoil_disks() {
    const Duration unnoticed = random_.scaled(lease_);
    const Seats seats = any_seats();
    for (const NodeId node : std::set{random_.pick(seats).node, random_.pick(seats).node}) {
      const auto spoil = random_.one_of({&Wear::spoil_sectors, &Wear::kill_disk, &Wear::delete_files});
      (this->*spoil)(cluster_.machine(node), unnoticed);
    }
    world_.run_for(unnoticed + 1ms);
    // With no spare, only a new disk can make the cluster healthy.
    if (cluster_.becomes_whole(cluster_.any_up()->id(), 4 * lease_)) require_three_copies(cluster_);
    for (Machine& machine : cluster_.machines()) {
      if (!machine.disk().failed()) continue;
      machine.crash();
      machine.disk().wipe();
      machine.start();
    }
    await_health();
  }

  void spoil_sectors(Machine& victim, Duration unnoticed) {
    note(victim, "unreadable sectors");
    Spoilt spoilt;
    for (std::uint64_t page = 0; page < cluster_.layout().block_pages(); ++page) {
      if (random_.percent(50))
        std::ranges::copy(victim.disk().rot(PageId{page}), std::back_inserter(spoilt.versions));
    }
    world_.after(unnoticed, [&victim, spoilt] {
      victim.disk().doubted = true;
      victim.input().disk_spoilt(spoilt);
    });
    world_.after(unnoticed + 5ms + random_.scaled(3 * lease_), [&victim] { victim.disk().doubted = false; });
  }

  void kill_disk(Machine& victim, Duration unnoticed) {
    note(victim, "disk that gives nothing");
    victim.disk().fail();
    world_.after(unnoticed, [&victim] { victim.input().disk_failed(); });
  }

  // They take writes meanwhile, which no start would find.
  void delete_files(Machine& victim, Duration unnoticed) {
    note(victim, "deleted files");
    world_.after(unnoticed, [&victim] {
      victim.disk().fail();
      victim.input().disk_failed();
    });
  }

  [[nodiscard]] bool can_spare(NodeId node) {
    std::set<std::uint32_t> left;
    for (const Machine& other : cluster_.machines()) {
      if (other.up() && other.id() != node) left.insert(cluster_.hosts()[raw(other.id())].machine);
    }
    return left.size() >= keeper_count;
  }

  /// Any number of disks may go back in time, but for three of one shard's present keepers.
  [[nodiscard]] bool within_promise(const std::set<NodeId>& damaged) {
    for (std::uint32_t shard = 0; shard < cluster_.layout().shards(); ++shard) {
      if (cluster_.witness().most_seats(ShardId{shard}, damaged) > keeper_count - quorum) return false;
    }
    return true;
  }

  void revive_former_keepers() {
    std::set<NodeId> former;
    for (const Seat& seat : any_seats()) {
      former.insert(seat.node);
      if (!can_spare(seat.node) || random_.percent(10)) continue;
      cluster_.machine(seat.node).crash();
      await_health();
    }
    world_.run_for(random_.up_to(2 * lease_));
    const std::uint64_t unstarted = random_.one_of({0, 20, 100});
    std::set<NodeId> damaged;
    for (Machine& machine : cluster_.machines()) {
      machine.crash();
      const bool early = former.contains(machine.id()) || random_.percent(15);
      world_.after(random_.scaled(lease_) + (early ? 0ns : 6 * lease_), [&machine] { machine.start(); });
      damaged.insert(machine.id());
      if (!early || !within_promise(damaged)) {
        damaged.erase(machine.id());
      } else if (random_.percent(unstarted)) {
        note(machine, "folder from before the first start");
        machine.disk().roll_back_to_formatting();
      } else if (random_.percent(80)) {
        note(machine, "folder from a backup");
        machine.disk().put_back(backups_.at(machine.id()));
      } else {
        note(machine, "empty disk");
        machine.disk().wipe();
      }
    }
    world_.run_for(7 * lease_);
    await_health();
  }

  Cluster& cluster_;
  Duration patience_;
  World& world_ = cluster_.world();
  Random& random_ = world_.random;
  Duration lease_ = cluster_.settings().lease;
  std::map<NodeId, FakeDisk::Backup> backups_;
};

}  // namespace

void wear_out(Cluster& cluster, Duration patience) { Wear{cluster, patience}.run(); }

}  // namespace fdsm::sim
