// A keeper whose disk has damaged some of what it holds. It still knows which versions there are, so it goes
// on counting, and a reset gives it back the bytes or puts them on another keeper.
#include <fmt/format.h>

#include "keeping/keeper.h"

namespace fdsm {

void Keeper::disk_spoilt(const Spoilt& spoilt) {
  context_.ports.programs.note(
      Severity::warning,
      fmt::format(
          "the disk has damaged part of the log, with {} page versions and {} shards' records; they are "
          "being made again, but check the disk",
          spoilt.versions.size(), spoilt.shards.size()));
  if (!keeping_) return;
  for (const ShardId id : spoilt.shards) {
    KeptShard& kept = shard(id);
    store_seal(id, kept);
    // No reset brings a record to a keeper that has left.
    if (kept.shelf.empty()) context_.ports.disk.put_record(id, {kept.shelf.recorded(), context_.era, {}});
    kept.reset_demanded = true;
    sync_due_ = context_.now;
  }
  if (spoilt.versions.empty()) return;
  // A handle may have been given to another version meanwhile, so each is put to the test.
  const boost::container::flat_set<Handle> suspects(spoilt.versions.begin(), spoilt.versions.end());
  for (const auto& [id, kept] : shards_) {
    kept.shelf.for_each([&](PageId page, const Shelf::Kept& version) {
      if (suspects.contains(version.handle)) on(context_.self, msg::Fetch{page, version.version()});
    });
  }
}

void Keeper::lose_bytes(const msg::Fetch& fetch) {
  KeptShard& kept = shard(context_.layout.shard_of(fetch.page));
  const Shelf::Kept* version = kept.shelf.find(fetch.page, fetch.version);
  if (version == nullptr) return;
  kept.reset_demanded = kept.lost_bytes = true;
  if (version->confirmed) return kept.shelf.lose_bytes(fetch.page, fetch.version);
  // This may be its only copy. The reset either confirms or drops it, and one that needs it from here would
  // wait for ever.
  if (!fetch.to_mend || !keeping_) return;
  context_.ports.programs.note(
      Severity::warning,
      "this node keeps no pages: a reset needs one that its disk cannot read; mend the "
      "disk, and restart the node");
  disk_failed();
}

}  // namespace fdsm
