// A keeper whose disk has damaged some of what it holds. It still knows which versions there are, so it goes
// on counting. It asks the others for good copies, and failing that for a reset.
#include <fmt/format.h>

#include "keeping/keeper.h"

namespace fdsm {
namespace {

/// In one lease. A start may find millions lost; they take turns, and resets make their third copies
/// meanwhile.
constexpr std::size_t most_sought = 1024;

}  // namespace

void Keeper::disk_spoilt(const Spoilt& spoilt) {
  std::size_t known = 0;
  for (const auto& [id, kept] : shards_) known += kept.shelf.damaged().size();
  // The disk repeats itself for as long as no good copy is found.
  if (known == 0 || spoilt.versions.size() > known || !spoilt.shards.empty()) {
    context_.ports.programs.note(
        Severity::warning,
        fmt::format(
            "the disk has damaged part of the log, with {} page versions and {} shards' records; they are "
            "being made again, but check the disk",
            spoilt.versions.size(), spoilt.shards.size()));
  }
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
  awaited_.clear();  // Those may have been read before the damage.
  // A handle may have been given to another version meanwhile, so each is put to the test.
  const boost::container::flat_set<Handle> suspects(spoilt.versions.begin(), spoilt.versions.end());
  for (const auto& [id, kept] : shards_) {
    kept.shelf.for_each([&](PageId page, const Shelf::Kept& version) {
      if (suspects.contains(version.handle)) on(context_.self, msg::Fetch{page, version.version()});
    });
  }
  last_suspect_ = next_token_ - 1;
  context_.repairs_copies = true;
}

void Keeper::note_load(const PageVersion& subject, bool sound) {
  KeptShard& kept = shard(context_.layout.shard_of(subject.page));
  if (!kept.shelf.note_load(subject, sound)) return;
  kept.repair_due = std::min(kept.repair_due, context_.now + context_.timing.reply);
  context_.repairs_copies = true;
  if (!keeping_) return;
  sync_due_ = context_.now;
  seek_good_copy(subject);
}

void Keeper::seek_good_copy(const PageVersion& subject) {
  for (const Seat& seat : directory_.view(context_.layout.shard_of(subject.page)).seats)
    links_.post(seat.node, msg::Fetch{subject.page, subject.version});
}

void Keeper::tend_damage() {
  const bool again = context_.now - sought_at_ >= context_.settings.lease;
  if (again) sought_at_ = context_.now;
  std::size_t place = 0;
  context_.repairs_copies =
      repair_ticket_ > committed_ || (!loads_.empty() && loads_.begin()->first <= last_suspect_);
  for (auto& [id, kept] : shards_) {
    const std::set<PageVersion>& damaged = kept.shelf.damaged();
    if (context_.now >= kept.repair_due) {
      kept.repair_due = never;
      kept.calm_until = Time{};
      if (!damaged.empty()) kept.reset_demanded = kept.lost_bytes = true;
    }
    if (kept.repair_due != never || (kept.lost_bytes && counts(id))) context_.repairs_copies = true;
    if (!again) continue;
    for (const PageVersion& subject : damaged) {
      if (place++ / most_sought == seeking_turn_) seek_good_copy(subject);
    }
  }
  if (again && ++seeking_turn_ * most_sought >= place) seeking_turn_ = 0;
}

void Keeper::take(const msg::Fetched& fetched) {
  const ShardId id = context_.layout.shard_of(fetched.page);
  KeptShard* kept = find(id);
  if (!keeping_ || kept == nullptr || fetched.kind != msg::Fetched::Kind::found ||
      !kept->shelf.damaged().contains({fetched.page, fetched.version})) {
    return;
  }
  kept->shelf.store(packer_.pack({fetched.page, fetched.version}, fetched.body));
  repair_ticket_ = ticket_;
  sync_due_ = context_.now;
}

}  // namespace fdsm
