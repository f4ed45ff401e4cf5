// What each word may hold, through lending, checkpoints, restores and lost attempts.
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
    bool lends = false;
    std::uint32_t ended = 0;  ///< The last attempt whose end its node has heard of.
  };
  /// How bytes were got.
  enum class By : std::uint8_t {
    call,
    load,
    load_of_dirty_page,  ///< Its node does not vouch for it.
  };
  /// What was known of a page when a read of it began.
  struct Glance {
    PageId page{};
    std::uint64_t upheavals = 0;
    Bounds least;
    /// The last change of the newest attempt that has made one. It may be missing only if that attempt is
    /// over.
    Bounds latest;
  };

  Ledger(World& world, const Witness& witness, const std::vector<Address>& words);

  /// The value for a store that is made at this instant.
  [[nodiscard]] std::uint64_t store(const Actor& actor, Address address);
  /// The value for a call, which then has an effect, none, or no answer.
  [[nodiscard]] std::uint64_t propose(const Actor& actor, Address address);
  void applied(const Actor& actor, std::uint64_t value);
  void refused(std::uint64_t value);
  /// A call has returned that promises three copies of that value, which was stored, written or loaded.
  void acknowledged(std::uint64_t value);

  /// The highest value that the word may have.
  [[nodiscard]] std::uint64_t newest(Address address) const { return *words_.at(address).possible.rbegin(); }
  [[nodiscard]] Glance begin_read(const Actor& actor, PageId page) const;
  void saw(const Actor& actor, const Glance& glance, Address address, std::uint64_t value, By by);

  /// The number of a new checkpoint, which is to be its step.
  [[nodiscard]] std::uint64_t next_step() { return ++last_step_; }
  /// All who take it have arrived.
  void cut(const Actor& actor, std::uint64_t step);
  /// It has turned out to be no older than that.
  void cut_after(std::uint64_t step, const Glance& glance);
  void saved(std::uint64_t step);
  void saw_pinned(std::uint64_t step, PageId page, const SharedBytes& bytes);

  /// Nothing is promised from the start of a restore until the latest has returned. Gives its number.
  [[nodiscard]] std::uint64_t begin_restore();
  /// It did nothing. `rewinding` is what held before it began.
  void restore_refused(std::uint64_t restore, bool rewinding);
  /// Attempts up to `ended` can write no more.
  void restored(std::uint64_t restore, std::uint64_t step, std::uint32_t ended);

  /// Changes when older values become possible.
  [[nodiscard]] std::uint64_t upheavals() const { return upheavals_; }
  /// How many have begun.
  [[nodiscard]] std::uint64_t restores() const { return restores_; }
  [[nodiscard]] bool rewinding() const { return rewinding_; }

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
  std::map<std::uint64_t, Cut> cuts_;
  std::uint64_t last_step_ = 0;
  std::uint64_t saved_step_ = 0;
  std::uint64_t restores_ = 0;
  std::uint64_t upheavals_ = 0;
  std::uint32_t undone_ = 0;
  bool rewinding_ = false;
};

}  // namespace fdsm::sim
