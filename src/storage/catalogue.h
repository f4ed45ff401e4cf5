// The log as a keeper sees it: versions by handle, and each shard's last seal and record.
#pragma once

#include <map>
#include <variant>

#include "storage/entry.h"
#include "storage/log.h"
#include "storage/store.h"
#include "storage/witness.h"

namespace fdsm::storage {

/// The calls of the Disk port, as values that can cross to another thread.
namespace request {
struct Put {
  Extent extent;
  std::vector<Handle> handles;  ///< Zero for a page that is left out.
};
struct Erase {
  std::vector<Handle> handles;
};
struct SetAside {
  Handle handle{};
  PageVersion key;
};
struct PutRecord {
  ShardId shard{};
  std::unique_ptr<Record> record;
};
struct PutHandovers {
  std::vector<NodeId> hosts;
};
struct Commit {
  std::uint64_t ticket = 0;
};
struct Load {
  std::uint64_t token = 0;
  Handle handle{};
};
}  // namespace request
using Request = std::variant<request::Put, request::Erase, request::SetAside, Seal, request::PutRecord,
                             request::PutHandovers, request::Commit, request::Load>;

/// For one thread. Calls block, and throw as the log's do. A round of work is apply() for each request,
/// then commit(), load() until none is left, and finish_round().
class Catalogue {
 public:
  Catalogue(std::unique_ptr<Device> log, Witness witness,
            std::uint32_t segment_size = Geometry{}.segment_size, Parity parity = {}, Outline outline = {},
            std::unique_ptr<Device> mirror = {});

  /// The first call. Handles count up from one.
  [[nodiscard]] Recovered recover(Broken broken = Broken::refuse);

  /// It is asked once the log has no free segment left to give back. The catalogue must not move afterwards.
  void when_full(const AwaitRoom& await_room);

  void apply(const Request& request);
  /// Returns the round's tickets, once they are durable.
  [[nodiscard]] std::vector<std::uint64_t> commit();
  /// Does the first `most` of the round's loads that are left.
  [[nodiscard]] std::vector<Completions::Load> load(std::size_t most = SIZE_MAX);
  void finish_round();

  /// Looks for damage in one more part of the log.
  void scrub_one();
  /// Throws unless a start would find the log and its witness. It makes the other files again.
  void check_names();
  /// Between rounds. Saves what can be saved from any damage that is known, and says what cannot. Empty if
  /// none is new and none is left.
  [[nodiscard]] std::optional<Spoilt> mend();

  /// Makes everything durable, the witness too.
  void sync();
  /// Has the next start read the whole log.
  void forbid_quick_start() { witness_.note_running_on(0); }
  void allow_quick_start(std::uint64_t place) { witness_.note_running_on(place); }
  [[nodiscard]] Log& log() { return log_; }

 private:
  using Versions = std::vector<std::pair<PageVersion, EntryId>>;
  /// A version that the keeper could not load, and the entry that names it to a start.
  struct Suspect {
    PageVersion key;
    EntryId note{};
  };

  /// Adds those that the notes name to the sorted `versions`, unless a sound copy is there. Gives their
  /// notes.
  [[nodiscard]] std::map<PageVersion, EntryId> take_up(std::span<const EntryId> notes, Versions& versions);
  void write_note(Handle handle, Suspect& suspect);
  void handle(const request::Put& put);
  void handle(const request::Erase& erase);
  void handle(const request::SetAside& aside);
  void handle(const Seal& seal);
  void handle(const request::PutRecord& put);
  void handle(const request::PutHandovers& put) { witness_.note_handovers(put.hosts); }
  void handle(const request::Commit& commit);
  void handle(const request::Load& load);
  /// The old entry goes at the end of the round, after any load that asked for it.
  void replace(EntryId& current, EntryId next);

  Witness witness_;
  Log log_;
  std::deque<EntryId> versions_;  ///< By handle.
  std::map<ShardId, EntryId> seals_;
  std::map<ShardId, EntryId> records_;
  std::map<Handle, Suspect> suspects_;
  bool unsettled_ = false;  ///< The map may still have a segment that only holds what was set aside.

  std::vector<std::byte> entry_;
  std::vector<std::uint64_t> tickets_;
  std::vector<std::pair<std::uint64_t, EntryId>> loads_;
  std::vector<EntryId> obsolete_;
};

}  // namespace fdsm::storage
