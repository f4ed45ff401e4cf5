// Runs of other nodes' pages that this node's ranks get straight from their writers. The node is in their
// copy sets throughout, but has no copy: whatever else needs one of those pages here ends the import.
#pragma once

#include <map>

#include "coherence/puller.h"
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
    /// These are for whoever asked.
    std::uint64_t expires_at = 0;
    std::uint64_t uses = 0;
    std::uint64_t first_used_at = 0;
    std::uint64_t settles_at = 0;  ///< Nonzero once its uses are counted no more.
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

  /// Asks for those pages that are neither here nor wanted, if their owner can be guessed. They first come
  /// `when`, whose beat has the ranks' name. Not amid page steps.
  void ask(ProcessId process, PageRun run, const Puller::When& when, const Lesson& lesson,
           std::uint64_t expires_at);
  /// The process's first import that overlaps the run, or null.
  [[nodiscard]] Import* find(ProcessId process, PageRun run);
  [[nodiscard]] bool covers(PageId page) { return overlapping({page}) != nullptr; }
  [[nodiscard]] bool any() const { return pages_ != 0; }
  [[nodiscard]] bool any_in(ShardId shard) const { return shards_.contains(shard); }

  /// When these return, no rank has those pages or can get them.
  void end(PageRun run);
  void end(ShardId shard);
  void leave(ProcessId process);
  [[nodiscard]] std::vector<Import> take_ended() { return std::exchange(ended_, {}); }

  /// Ranks may have loaded unsaved bytes of any of them.
  void note_borrowed();
  void on(Peer from, const msg::Exported& answer);

 private:
  [[nodiscard]] Import* overlapping(PageRun run);
  [[nodiscard]] Peer source_of(ProcessId process, PageId id);
  void begin(Import import, const Puller::When& when, const Lesson& lesson);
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
  std::vector<Import> ended_;
};

}  // namespace fdsm
