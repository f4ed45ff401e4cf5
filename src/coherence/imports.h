// Runs of other nodes' pages that this node's ranks get straight from their writers. The node is in their
// copy sets throughout, but has no copy: whatever else needs one of those pages here ends the import.
#pragma once

#include <map>

#include "coherence/puller.h"
#include "core/fallback.h"
#include "core/roster.h"

namespace fdsm {

class Imports {
 public:
  struct Import {
    ProcessId process{};
    PageRun run;
    std::uint64_t serial = 0;
    Peer owner;
    Generation generation{};
    std::size_t slot = 0;
    bool begun = false;  ///< Until then it has no frames, and its owner knows nothing of it.
    /// These two are for whoever asked.
    std::uint64_t asked_at = 0;
    std::uint64_t period = 0;
  };
  struct Cause {
    std::optional<Fallback> reason{};  ///< None if it has only had its time.
    std::optional<msg::Invalidate> invalidation{};
  };
  struct Ended {
    Import import;
    Cause cause;
  };

  Imports(Context& context, Links& links, Tenancies& tenancies, PageTable& table, Borrowed& borrowed,
          Router& router, Puller& puller)
      : context_(context),
        links_(links),
        tenancies_(tenancies),
        table_(table),
        borrowed_(borrowed),
        router_(router),
        puller_(puller) {}

  /// Promises the process those pages whose owner can be guessed, and returns the new imports. They first
  /// come `when`, whose beat has the ranks' name.
  std::vector<Import*> ask(ProcessId process, PageRun run, const Puller::When& when, const Lesson& lesson);
  /// Begins those whose pages are no longer here. Another rank may need the old copies for a while, when the
  /// first has long gone on. True if it did anything. Not amid page steps.
  bool advance();
  /// The process's first import that overlaps the run, or null.
  [[nodiscard]] Import* find(ProcessId process, PageRun run);
  [[nodiscard]] bool covers(PageId page) { return overlapping({page}) != nullptr; }
  [[nodiscard]] bool any() const { return pages_ != 0; }
  [[nodiscard]] bool any_in(ShardId shard) const { return shards_.contains(shard); }

  /// When these return, no rank has those pages or can get them.
  void end(PageRun run, const Cause& cause);
  void end(ShardId shard);
  /// Spares those that were asked for after the entry that it is about. They are granted only after its
  /// round.
  void spoil(const msg::Invalidate& invalidate);
  void leave(ProcessId process);
  [[nodiscard]] std::vector<Ended> take_ended() { return std::exchange(ended_, {}); }

  /// Ranks may have loaded unsaved bytes of any of them.
  void note_borrowed();
  void on(Peer from, const msg::Exported& answer);

 private:
  [[nodiscard]] Import* overlapping(PageRun run);
  [[nodiscard]] Peer source_of(ProcessId process, PageId id);
  Import* promise(Import import, const Puller::When& when, const Lesson& lesson);
  /// False if it has to wait.
  [[nodiscard]] bool begin(Import& import);
  void note_borrowed(const Import& import);

  Context& context_;
  Links& links_;
  Tenancies& tenancies_;
  PageTable& table_;
  Borrowed& borrowed_;
  Router& router_;
  Puller& puller_;
  /// By their last pages. Those of one process do not overlap.
  std::map<ProcessId, std::map<PageId, Import>> imports_;
  std::map<ShardId, std::size_t> shards_;
  std::uint64_t pages_ = 0;
  std::vector<std::pair<ProcessId, PageId>> promised_;
  std::vector<Ended> ended_;
};

}  // namespace fdsm
