// The versions of one shard's pages that a keeper knows of or holds.
#pragma once

#include <set>

#include "core/messages.h"
#include "core/page_runs.h"
#include "core/ports.h"

namespace fdsm {

class Shelf {
 public:
  /// Packed, because a keeper has one for every page that it stores.
  struct Kept {
    Generation generation{};
    std::uint64_t serial : 56 = 0;  ///< Enough for a million versions a second, for 2,000 years.
    std::uint64_t slot : page_slot_bits = 0;
    bool listed : 1 = false;     ///< In the record, or saved since. Otherwise it is held for a coming record.
    bool confirmed : 1 = false;  ///< Known to have been on three keepers.
    std::uint32_t interval = 0;
    Handle handle{};  ///< Zero if the record lists it and the bytes are elsewhere.

    [[nodiscard]] Version version() const { return {generation, serial, interval}; }
  };
  static_assert(sizeof(Kept) == 24);

  explicit Shelf(Disk& disk) : disk_(disk) {}

  /// The view of the last record. Its generation is zero if there was none.
  [[nodiscard]] const View& recorded() const { return recorded_; }
  [[nodiscard]] const Kept* find(PageId page, Version version) const;
  [[nodiscard]] Version newest(PageId page) const;
  [[nodiscard]] bool holds_older(PageId page, Version version) const;
  [[nodiscard]] bool empty() const { return pages_.empty(); }
  [[nodiscard]] std::size_t size() const { return pages_.size(); }

  void recover(const Record& record);
  /// Quickest by page, and each page's newest first.
  void recover(const StoredVersion& stored);

  /// False if it knew of all those versions already.
  bool store(const Extent& extent);
  /// Those versions are on three keepers, so the ones that they make needless can go.
  void confirm(const VersionRun& run, const Era& era);
  /// The same if this keeper is none of the three. It notes them for the pages of which it holds older ones.
  void confirm_elsewhere(const VersionRun& run, const Era& era);
  /// Notes how a load went. A damaged copy counts as none, but the fault may pass, so it is erased only as a
  /// sound one would be, or once the version is stored again. True if it is newly damaged.
  bool note_load(const PageVersion& subject, bool sound);
  [[nodiscard]] const std::set<PageVersion>& damaged() const { return damaged_; }
  /// Calls `visit(page, kept)`.
  void for_each(auto visit) const { pages_.for_each(visit); }
  /// Keeps what the record lists and what was saved after it, and deletes the rest.
  void apply(const Record& record);
  /// Leaves out versions that several later ones make needless in that era.
  void report(msg::Sealed& sealed, const Era& era = {}) const;

 private:
  using Versions = PageRuns<Kept>::Few;

  [[nodiscard]] Kept fresh(Version version) const;
  Kept& entry(PageId page, Version version);
  Kept& entry(Versions& versions, Version version) const;
  void confirm(PageId page, Versions& versions, Version version, const Era& era);
  void free_bytes(const Kept& kept);
  void forget(PageId page, const Kept& kept);
  void forget_erased_damage();

  Disk& disk_;
  View recorded_;
  std::set<PageVersion> damaged_;
  PageRuns<Kept> pages_;  ///< Each page's newest first.
};

}  // namespace fdsm
