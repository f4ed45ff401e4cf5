// One process's racy use of a few pages, as a rank or an outsider. A ledger checks all that it sees.
#pragma once

#include "checks/ledger.h"
#include "world/cluster.h"

namespace fdsm::sim {

/// What all racers of a run share.
struct Arena {
  static constexpr std::size_t words_a_page = 3;

  explicit Arena(Cluster& home);

  Cluster& cluster;
  std::vector<PageId> pages;
  Ledger ledger;
  std::uint64_t timeout_percent;  ///< Of writes, checkpoints and restores.
  /// Sections of the one lock so far, and the ledger's upheavals when the last began, unless it has ended.
  std::uint64_t sections = 0;
  std::optional<std::uint64_t> section_open;
  /// Calls for a checkpoint or a restore while outsiders may be in sections.
  std::uint64_t open_checkpoints_begun = 0;
  std::uint64_t open_checkpoints_ended = 0;
  /// Once such a call has met a section: the ledger's restores that cannot explain another broken lock.
  std::optional<std::uint64_t> restores_spent;
};

class Racer {
 public:
  using Activity = Task (Racer::*)(PageId);

  Racer(Arena& arena, Process& process, std::uint32_t attempt);

  [[nodiscard]] const Ledger::Actor& actor() const { return actor_; }
  /// Whether a write was refused because it is an outsider's.
  [[nodiscard]] bool was_refused() const { return was_refused_; }
  void restored(bool lends);
  /// Ends the process if it is fenced.
  Task make(Call call, Answer& answer);
  /// The same, once and with a short timeout. False if that has run out.
  Task try_briefly(Call call, Answer& answer, bool& ended);

  Task read(PageId page);
  Task wait(PageId page);
  Task load(PageId page);
  Task store(PageId page);
  Task write(PageId page);
  Task sync(PageId page);
  Task store_and_sync(PageId page);
  Task prefetch(PageId page);
  Task use_lock(PageId page);
  /// As its launcher would, once it has exited. `whole` says that none of its attempt's stores was lost.
  Task sync_node(bool& whole);

 private:
  void saw(const Ledger::Glance& glance, Address address, std::uint64_t value, Ledger::By by);
  void saw(const Ledger::Glance& glance, const SharedBytes& bytes, Ledger::By by);
  Task make_once(Call call, Duration timeout, Answer& answer);
  Task fetch(PageId page, Answer& answer);
  Task touch(PageId page, Access access);
  void store_now(PageId page);
  void acknowledge();

  Arena& arena_;
  Ledger& ledger_;
  World& world_;
  Process& process_;
  Ledger::Actor actor_;
  std::vector<std::uint64_t> unacknowledged_;  ///< What it has stored or loaded.
  bool was_refused_ = false;
};

}  // namespace fdsm::sim
