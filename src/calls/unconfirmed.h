// The stores of processes outside the job that have been saved, but not yet confirmed to them. Another
// process's restore may undo those, and they must then never be confirmed.
#pragma once

#include <map>

#include "coherence/coherence.h"

namespace fdsm {

class UnconfirmedStores {
 public:
  enum class Fate : std::uint8_t { kept, not_known_yet, undone };

  UnconfirmedStores(Context& context, Tenancies& tenancies, Coherence& coherence)
      : context_(context), tenancies_(tenancies), coherence_(coherence) {}

  /// The process maps the block, and has stored nothing yet.
  void add(ProcessId process);
  void remove(ProcessId process);
  /// From now on it may have made any store of this node.
  void will_store(ProcessId process);
  /// Others may store here too, so it must say when it stores again.
  void tell_apart(ProcessId process);
  /// The same for all, because a newcomer is about to store.
  void tell_all_apart();
  /// The stores of that dirty page are being saved as this version.
  void saving(const Page& page, Version version);

  /// Of its stores, for a call that it made at that time.
  [[nodiscard]] Fate fate(ProcessId process, Time called_at);
  /// A call has confirmed those that were saved by then.
  void confirmed(ProcessId process, Time by);
  /// It has asked for a restore itself.
  void given_up(ProcessId process);

  /// Drops those that a checkpoint has taken in, while it can still be told that no restore came first.
  void advance();

 private:
  /// The last of one shard. No restore undoes an earlier one and leaves this.
  struct Saved {
    std::uint32_t restore = 0;  ///< The shard's last before it.
    std::uint32_t interval = 0;
    Time at{};
  };
  struct Storer {
    static constexpr std::uint64_t any = UINT64_MAX;

    std::uint64_t through = 0;  ///< Pages that became dirty later have none of its stores.
    bool undone = false;
    std::map<ShardId, Saved> saved;
  };

  [[nodiscard]] bool may_have_used(ProcessId process, const Page& page) const;
  [[nodiscard]] static bool undoes(const Rewind& last, const Saved& saved);
  /// False until a lease shows what the shard's last restore is.
  bool check(Storer& storer, ShardId shard, const Saved& saved);

  Context& context_;
  Tenancies& tenancies_;
  Coherence& coherence_;
  std::map<ProcessId, Storer> storers_;
  std::uint32_t reviewed_checkpoint_ = 0;
};

}  // namespace fdsm
