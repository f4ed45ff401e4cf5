// The handles of each family, and its one account of stores that no call has confirmed.
//
// A member's first store opens the account, and any member's sync closes it. If another's restore has undone
// the stores in between, they must never be confirmed. Ranks end before that, so their stores go on the
// account only then, for relatives outside the job.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "coherence/coherence.h"
#include "core/kin.h"

namespace fdsm {

class Families {
 public:
  using Handles = boost::container::small_vector<ProcessId, 4>;

  Families(Context& context, Tenancies& tenancies, Coherence& coherence)
      : context_(context), tenancies_(tenancies), coherence_(coherence) {}

  /// Before the handle maps the block. It leaves any family that it had.
  void relate(ProcessId handle, const Kin& kin);
  void forget(ProcessId handle);

  /// The handles of fdsm's own commands are not.
  [[nodiscard]] bool is_programs(ProcessId handle) const;
  /// Both have the handle itself, and those that have gone but are not forgotten.
  [[nodiscard]] Handles of_process(ProcessId handle) const;
  [[nodiscard]] Handles of_family(ProcessId handle) const;

  /// Whether the handle's stores go on the account, as they do for a mapping outside the job.
  void count_stores(ProcessId handle, bool counts);
  void will_store(ProcessId handle);
  void rank_will_store(ProcessId handle, PageId page);
  /// Around a rank's sync, whose success leaves nothing to inherit unless the rank has stored since its
  /// start.
  void rank_begins_sync(ProcessId handle, CallId sync);
  void rank_has_synced(ProcessId handle, CallId sync);
  [[nodiscard]] bool is_synced(ProcessId handle) const;
  /// Puts the stores of a rank that ends without a detach on the account.
  void inherit(ProcessId handle, bool attempt_has_ended);
  /// Makes the family's next store come as a fault, since a page that is only writable shows nothing. Returns
  /// the time that names its stores so far.
  Time watch_stores(ProcessId handle);
  /// As PageUsers::saving_stores.
  void saving(const Page& page, Version version);

  [[nodiscard]] bool has_unconfirmed(ProcessId handle) const { return family_of(handle).open(); }
  [[nodiscard]] bool has_inherited(ProcessId handle) const { return family_of(handle).inherited; }
  /// Then a rank's sync confirms them too.
  [[nodiscard]] bool has_only_inherited(ProcessId handle) const { return family_of(handle).only_inherited; }
  [[nodiscard]] Fate fate(ProcessId handle);
  /// A call has confirmed the stores of that name, or told of their loss.
  void confirmed(ProcessId handle, Time stored);
  /// The family has restored by itself.
  void write_off(ProcessId handle);
  /// The node has lost stores, so a family that still had some to save may have too.
  void stores_lost();
  /// The same for ranks' stores, which may be unsaved when their family has no handle left.
  void inherited_lost();
  /// Closes the accounts that a checkpoint has taken in, while it can still be told that no restore came
  /// first.
  void advance();

 private:
  /// Accounts kept for families with no handle. Beyond that, the oldest count as lost.
  static constexpr std::size_t most_absent = 16384;
  static constexpr std::uint64_t any_page = UINT64_MAX;

  struct Member {
    ProcessId handle{};
    std::uint64_t process = 0;
    bool counts = false;
    std::optional<Rewind> stored_after{};  ///< For a rank: a restore that came before its last store.
    std::optional<CallId> first_sync{};    ///< Since that store. The next one then comes as a fault.
    bool synced = false;
  };
  /// The last save of a family's stores. No restore undoes an earlier one and leaves this.
  struct Save {
    Rewind restore;  ///< The last before it.
    std::uint32_t interval = 0;
  };
  struct Family {
    boost::container::small_vector<Member, 2> members;
    Time stored{};               ///< When a member last began to store. It rises each time.
    Time settled{};              ///< The `stored` that it last closed at.
    std::uint32_t interval = 0;  ///< Of that store.
    std::uint64_t through = 0;   ///< Pages that became dirty later have none of its stores.
    std::optional<Save> last_save;
    bool lost = false;
    bool inherited = false;  ///< Some of the stores are a rank's.
    bool only_inherited = false;

    [[nodiscard]] bool open() const { return stored != settled; }
  };

  [[nodiscard]] Family& family_of(ProcessId handle) { return families_.at(names_.at(handle)); }
  [[nodiscard]] const Family& family_of(ProcessId handle) const { return families_.at(names_.at(handle)); }
  [[nodiscard]] Member& member_of(ProcessId handle);
  void open(Family& family, ProcessId handle);
  void close(Family& family);
  void watch(Family& family);
  [[nodiscard]] bool may_have_used(const Family& family, const Page& page) const;
  [[nodiscard]] Fate fate(Family& family);
  static void add(Family& family, Save next);
  [[nodiscard]] static bool undoes(const Rewind& last, const Save& save);
  /// No later one has ended. Nothing until a lease on some shard shows that.
  [[nodiscard]] std::optional<Rewind> last_restore();

  Context& context_;
  Tenancies& tenancies_;
  Coherence& coherence_;
  std::map<ProcessId, std::uint64_t> names_;
  std::map<std::uint64_t, Family> families_;
  std::map<std::uint64_t, Family> absent_;  ///< With no handle, and stores that they may ask about.
  std::uint32_t reviewed_checkpoint_ = 0;
};

}  // namespace fdsm
