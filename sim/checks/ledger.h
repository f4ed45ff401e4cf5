// What each word may hold, through lending, checkpoints, restores and accepted losses.
//
// Every change gives a word a value above all earlier ones: a store takes its value at the instant, and a
// call only replaces a value that it has read. So "older" means "less", and a word needs only lower bounds.
#pragma once

#include <set>

#include "checks/witness.h"

namespace fdsm::sim {

class Ledger {
 public:
  using Bounds = std::map<Address, std::uint64_t>;

  /// Who makes a change or a read.
  struct Actor {
    Peer node;
    std::uint32_t attempt = 0;  ///< Zero outside a job.
    bool restored = false;      ///< Its job has restored, so nobody else may write.
  };
  /// What was known of a page when a read of it began.
  struct Glance {
    PageId page{};
    std::uint64_t upheavals = 0;
    bool marked = false;  ///< Or it may have been.
    Bounds least;
  };

  Ledger(World& world, const Witness& witness, const std::vector<Address>& words);

  /// The value for a store that is made at this instant.
  [[nodiscard]] std::uint64_t store(const Actor& actor, Address address);
  /// The value for a call, which then has an effect, none, or no answer.
  [[nodiscard]] std::uint64_t propose(const Actor& actor, Address address);
  void applied(const Actor& actor, std::uint64_t value);
  void refused(std::uint64_t value);
  /// A call has returned that promises three copies of that store or write.
  void acknowledged(std::uint64_t value);
  /// The same for a sync that began while the store's page was still writable, or for a write.
  void acknowledged_at_owner(std::uint64_t value);

  [[nodiscard]] Glance begin_read(const Actor& actor, PageId page) const;
  /// `let_out` is false for a load from a page that may have stores which only its own node has seen.
  void saw(const Actor& actor, const Glance& glance, Address address, std::uint64_t value, bool let_out);
  void saw(const Actor& actor, const Glance& glance, const SharedBytes& bytes, bool let_out);
  /// For a reader that has read the job record since `settled_before` was settlement().
  void was_lost(const Glance& glance, std::optional<std::uint64_t> settled_before);

  /// The number of a new checkpoint, which is to be its step.
  [[nodiscard]] std::uint64_t next_step() { return ++last_step_; }
  /// All who take it have arrived.
  void cut(const Actor& actor, std::uint64_t step);
  void saved(std::uint64_t step);
  void saw_pinned(std::uint64_t step, PageId page, const SharedBytes& bytes);

  /// Nothing is promised from the start of a restore until the latest has returned. Gives its number.
  [[nodiscard]] std::uint64_t begin_restore(bool lends);
  /// It did nothing. `rewinding` is what held before it began.
  void restore_refused(std::uint64_t restore, bool rewinding);
  /// Attempts up to `ended` can write no more.
  void restored(std::uint64_t restore, std::uint64_t step, std::uint32_t ended);
  /// Stores of attempts up to that one may be lost although they were seen.
  void accept_loss(std::uint32_t attempt);
  /// No page is lost now.
  void settled() { may_be_lost_ = false; }

  /// Changes when older values become possible.
  [[nodiscard]] std::uint64_t upheavals() const { return upheavals_; }
  /// How many have begun.
  [[nodiscard]] std::uint64_t restores() const { return restores_; }
  [[nodiscard]] bool rewinding() const { return rewinding_; }
  /// Empty while pages may be lost. Otherwise the same for as long as none can be.
  [[nodiscard]] std::optional<std::uint64_t> settlement() const;

 private:
  struct Change {
    Address address;
    Actor author;
    bool stored = false;
    std::uint64_t restores = 0;
  };
  struct Word {
    std::set<std::uint64_t> possible{0};
    /// Writes without an answer, from outside a job that restores. They may land even after a restore.
    std::set<std::uint64_t> strays;
    std::uint64_t acknowledged = 0;
    std::uint64_t seen = 0;
    /// The last change that each attempt has completed. Its own ranks never see less.
    std::map<std::uint32_t, std::uint64_t> made;
  };
  struct Exposure {
    std::uint64_t last_store = 0;
    bool may_be_marked = false;
  };
  struct Cut {
    std::map<Address, std::set<std::uint64_t>> values;
    bool open = false;  ///< Other processes' changes may still get into it.
    std::uint64_t upheavals = 0;
  };

  std::uint64_t issue(const Actor& actor, Address address, bool stored);
  [[nodiscard]] std::uint64_t least(const Actor& actor, const Word& word) const;
  /// It is of this timeline, and the block is not being put back.
  [[nodiscard]] bool current(const Change& change) const {
    return !rewinding_ && change.restores == restores_;
  }

  World& world_;
  const Witness& witness_;
  std::vector<Change> changes_{1};  ///< By value.
  std::map<Address, Word> words_;
  std::map<PageId, Exposure> pages_;
  std::map<std::uint64_t, Cut> cuts_;
  std::uint64_t last_step_ = 0;
  std::uint64_t saved_step_ = 0;
  std::uint64_t restores_ = 0;
  std::uint64_t upheavals_ = 0;
  std::uint64_t lendings_ = 0;
  std::uint32_t undone_ = 0;
  std::uint32_t forgiven_ = 0;
  bool rewinding_ = false;
  bool may_be_lost_ = false;
};

}  // namespace fdsm::sim
