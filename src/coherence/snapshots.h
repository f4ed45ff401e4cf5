// The bytes that a job's pages had at its last checkpoint, packed, until the next is committed. A restore
// then need not fetch them. They are that checkpoint's own extents, and any other page as it is opened for
// stores. Nothing depends on their being here, or being the right ones: they are used only under their own
// versions.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <ranges>

#include "coherence/debts.h"

namespace fdsm {

/// One version of a page, which has outlasted this node's right to it.
struct Remnant {
  Version version;
  SharedBytes bytes;
  Fingerprint fingerprint;  ///< Only if it is `owned`.
  bool owned = false;       ///< This node was its owner, and it has no receipts.
  bool changed = false;     ///< By this node's programs, which will probably do so again.
  bool mapped = false;
  bool aside = false;  ///< The Memory has the bytes, unless the page has been installed since.
};

class Snapshots {
 public:
  Snapshots(Context& context, const Tenancies& tenancies, const Debts& debts)
      : context_(context), tenancies_(tenancies), debts_(debts) {}

  /// For a page that is about to become writable. It shows after end_run().
  void keep(const Page& page);
  void end_run();
  /// For a page that has not changed, and will be opened again after the next checkpoint.
  void carry_over(const Page& page);
  /// For an extent that a checkpoint has just cut. It takes the place of older ones if there is no room.
  void keep(const Extent& extent);
  /// Null bytes are zeros.
  [[nodiscard]] std::optional<SharedBytes> find(PageId page, Version version) const;
  [[nodiscard]] std::vector<PageVersion> list(ShardId shard) const;
  [[nodiscard]] std::size_t count(ShardId shard) const;
  /// In pages of memory.
  [[nodiscard]] std::size_t size() const { return context_.counters.snapshots; }
  /// Lets go of those that no restore can ask for, and of some more if memory is short.
  void prune(bool short_of_memory);

 private:
  struct Pages {
    boost::unordered_flat_map<std::uint64_t, std::vector<Extent>> stripes;
    std::size_t count = 0;
    std::size_t bytes = 0;
  };
  /// By the shard, and the checkpoint whose restore needs them.
  using Kept = std::map<std::pair<ShardId, std::uint32_t>, Pages>;

  [[nodiscard]] std::ranges::subrange<Kept::const_iterator> kept_in(ShardId shard) const {
    return {kept_.lower_bound({shard, 0}), kept_.upper_bound({shard, UINT32_MAX})};
  }

  [[nodiscard]] std::uint64_t stripe_of(PageId page) const {
    return raw(page) / context_.settings.extent_pages;
  }
  [[nodiscard]] std::span<const Extent> extents_near(const Pages& pages, PageId page) const;
  /// The extent that is kept for that interval with the record's version of its first page, or null.
  [[nodiscard]] const Extent* extent_of(const Page& page, std::uint32_t interval) const;
  [[nodiscard]] std::uint32_t interval_at(const Page& page) const;
  [[nodiscard]] bool wanted() const;
  [[nodiscard]] bool has_room(std::size_t bytes) const;
  void add(std::uint32_t interval, Extent extent);
  Kept::iterator drop(Kept::iterator entry);

  Context& context_;
  const Tenancies& tenancies_;
  const Debts& debts_;
  Packer packer_;
  std::uint32_t packing_for_ = 0;  ///< The interval in which its pages were opened.
  std::size_t bytes_ = 0;
  Kept kept_;
  std::uint32_t oldest_ = 0;  ///< No interval in `kept_` is before this.
};

}  // namespace fdsm
