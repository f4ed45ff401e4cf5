#include "coherence/rights.h"

#include "core/invariant.h"

namespace fdsm {

void Rights::become_reader(bool of_a_debt) {
  INVARIANT(role() == Role::none, "a copy came to a node that had the page");
  title_ = was_owner() ? Title::former_owner_reading : Title::reader;
  durability_ = of_a_debt ? Durability::debt : Durability::saved;
}

void Rights::stop_reading() {
  INVARIANT(title_ != Title::owner && !loaded(), "a copy was given up by its owner, or with its bytes kept");
  title_ = was_owner() ? Title::former_owner : Title::none;
  durability_ = Durability::saved;
}

void Rights::become_owner() {
  INVARIANT(title_ != Title::owner, "a page was granted twice");
  title_ = Title::owner;
}

void Rights::become_former_owner() {
  INVARIANT(title_ == Title::owner && !loaded() && !dirty(), "a page was handed off with something kept");
  title_ = Title::former_owner;
  durability_ = Durability::saved;
}

void Rights::note_stashed() {
  INVARIANT(access() != Access::write, "a page was copied or overwritten while stores could reach it");
  mapping_ = resident() ? Mapping::readable_and_stashed : Mapping::hidden;
}

void Rights::note_unstashed() {
  INVARIANT(resident(), "a page's only bytes were freed");
  if (stashed()) mapping_ = Mapping::readable;
}

void Rights::note_shown() {
  INVARIANT(mapping_ == Mapping::hidden, "a page was installed without its bytes, or twice");
  mapping_ = Mapping::readable_and_stashed;
}

void Rights::note_taken_up() {
  INVARIANT(!loaded(), "bytes that lay aside replaced a page's own");
  mapping_ = Mapping::readable;
}

void Rights::note_opened(bool gated, bool lending) {
  INVARIANT(loaded() && dirty() && !stranded(), "a page became writable with no bytes, or no account of it");
  mapping_ = gated ? Mapping::gated : Mapping::writable;
  if (lending) stores_ = Stores::dirty_and_lent;
}

void Rights::note_protected() {
  INVARIANT(access() == Access::write, "a page was protected that was not writable");
  mapping_ = Mapping::readable;
}

void Rights::note_hidden() {
  INVARIANT(access() == Access::read, "a page was taken from programs while they could store to it");
  mapping_ = stashed() ? Mapping::hidden : Mapping::unloaded;
}

void Rights::note_unloaded() {
  INVARIANT(!resident(), "a page was unloaded while programs had it");
  mapping_ = Mapping::unloaded;
}

void Rights::note_dirty(std::uint64_t place) {
  INVARIANT(title_ == Title::owner && !dirty(), "a page became dirty away from its owner, or twice");
  stores_ = Stores::dirty;
  dirty_place_ = place;
}

void Rights::note_stranded(bool stranded) {
  INVARIANT(dirty(), "a clean page was stranded");
  if (has_lent_stores())
    stores_ = stranded ? Stores::stranded_and_lent : Stores::dirty_and_lent;
  else
    stores_ = stranded ? Stores::stranded : Stores::dirty;
}

void Rights::note_clean() {
  INVARIANT(access() != Access::write, "a writable page counted as clean");
  stores_ = Stores::clean;
  dirty_place_ = 0;
}

void Rights::note_debt() {
  INVARIANT(title_ == Title::owner, "a debt was made or inherited away from the page's owner");
  durability_ = Durability::debt;
}

void Rights::note_saved() { durability_ = Durability::saved; }

void Rights::inherit(const Rights& record, std::uint64_t offset) {
  INVARIANT(title_ == Title::none && record.title_ == Title::owner && record.resident() && !record.stashed(),
            "pages shared a record that were not private");
  *this = record;
  if (dirty()) dirty_place_ += offset;
}

void Rights::check(bool has_copy_set) const {
  INVARIANT(title_ == Title::owner || (!dirty() && !has_copy_set), "a node kept an owner's duties");
  INVARIANT(role() != Role::none || !loaded(), "a node had bytes without a right to them");
  INVARIANT(mapping_ != Mapping::writable || !has_copy_set, "a writable page was shared");
  INVARIANT(loaded() || saved(), "bytes that no keeper has were dropped");
}

}  // namespace fdsm
