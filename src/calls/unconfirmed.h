// The stores of processes outside the job that have been saved, but not yet confirmed to them. Another
// process's restore may undo those, and they must then never be confirmed. Nor may they be to the
// processes that it was forked from, whose calls answer for its stores too. So the accounts go by who must
// answer, and not by handle: that process may have none yet, or none between two of its programs.
#pragma once

#include <map>
#include <set>

#include "calls/kinship.h"
#include "coherence/coherence.h"

namespace fdsm {

class UnconfirmedStores {
 public:
  UnconfirmedStores(Context& context, Tenancies& tenancies, Coherence& coherence, const Kinship& kinship)
      : context_(context), tenancies_(tenancies), coherence_(coherence), kinship_(kinship) {}

  /// The process maps the block, and has stored nothing yet.
  void add(ProcessId process);
  /// Its accounts stay for those that answer for them.
  void remove(ProcessId process);
  /// The process of that name has exited.
  void forget(std::uint64_t name);
  /// From now on it may have made any store of this node.
  void will_store(ProcessId process);
  /// It and its descendants must say when they store again. A page that is only writable shows nothing.
  void tell_family_apart(ProcessId process);
  /// The same for all, because a newcomer is about to store.
  void tell_all_apart();
  /// As PageUsers::saving_stores.
  void saving(const Page& page, Version version, bool to_keepers);

  /// Of its stores and its descendants', for a call that it made at that time.
  [[nodiscard]] Fate fate(ProcessId process, Time called_at);
  [[nodiscard]] bool has_stored(ProcessId process) const {
    return storers_.contains(process) && storers_.at(process).through != 0;
  }
  [[nodiscard]] bool has_any(ProcessId process);
  /// A call has confirmed those that were saved by then. Its forebears need not answer for them either.
  void confirmed(ProcessId process, Time by);
  /// It has asked for a restore itself.
  void given_up(ProcessId process);
  /// That tells it of any loss so far.
  void fenced(ProcessId process);

  /// Drops those that a checkpoint has taken in, while it can still be told that no restore came first.
  void advance();

 private:
  /// The last of one shard. No restore undoes an earlier one and leaves this.
  struct Saved {
    Rewind restore;  ///< The shard's last before it.
    std::uint32_t interval = 0;
    Time at{};
    bool to_keepers = false;
  };
  struct Account {
    bool undone = false;
    std::map<ShardId, Saved> saved;

    [[nodiscard]] bool empty() const { return !undone && saved.empty(); }
    void add(ShardId shard, Saved next);
    /// Keeps it small, since the one that answers for it may never come.
    void fold(const Account& other);
    /// Drops what `copy`, an account of the same stores, has of those that were saved by then.
    void confirm(const Account& copy, Time by);
  };
  using Accounts = std::map<Kinship::Identity, Account>;  ///< By who answers for them.
  using Line = std::set<Kinship::Identity>;               ///< All who answer for the same stores.
  struct Storer {
    static constexpr std::uint64_t any = UINT64_MAX;

    std::uint64_t through = 0;  ///< Pages that became dirty later have none of its stores.
    Accounts accounts;
  };

  void tell_apart(ProcessId process);
  [[nodiscard]] bool may_have_used(ProcessId process, const Page& page) const;
  /// Those that it answers for. With `of_its_stores`, also those that others hold of its process's stores.
  [[nodiscard]] std::vector<Account*> accounts_of(ProcessId process, bool of_its_stores = false);
  void confirm_for(const Kinship::Identity& forebear, const Kinship::Identity& who, Time by);
  template <class Key>
  void drop_checkpointed(std::map<Key, Account>& accounts);
  [[nodiscard]] static bool undoes(const Rewind& last, const Saved& saved);
  /// No later one has ended. Nothing until a lease on some shard shows that.
  [[nodiscard]] std::optional<Rewind> last_restore();
  /// False until a lease shows what the last restore is.
  bool check(Account& account, ShardId shard, const Saved& saved);

  Context& context_;
  Tenancies& tenancies_;
  Coherence& coherence_;
  const Kinship& kinship_;
  std::map<ProcessId, Storer> storers_;
  std::map<Kinship::Identity, std::map<Line, Account>> left_;  ///< By storers that have gone.
  std::uint32_t reviewed_checkpoint_ = 0;
};

}  // namespace fdsm
