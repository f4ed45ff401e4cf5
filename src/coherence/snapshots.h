// The bytes that a job's pages had at its last checkpoint, from when they are opened for stores until the
// next is committed. A restore then need not fetch them. Nothing depends on their being here, or being the
// right ones: they are used only under their own versions.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <ranges>

#include "coherence/page.h"
#include "keeping/tenancies.h"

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
  Snapshots(Context& context, const Tenancies& tenancies) : context_(context), tenancies_(tenancies) {}

  /// For a page that is about to become writable. Null, or the place for its bytes.
  [[nodiscard]] SharedBytes* place_for(const Page& page);
  [[nodiscard]] const Remnant* find(PageId page, Version version) const;
  [[nodiscard]] std::vector<PageVersion> list(ShardId shard) const;
  [[nodiscard]] std::size_t count(ShardId shard) const;
  [[nodiscard]] std::size_t size() const { return context_.counters.snapshots; }
  /// Lets go of those that no restore can ask for, or of all if memory is short.
  void prune(bool short_of_memory);

 private:
  using Pages = boost::unordered_flat_map<PageId, Remnant>;
  /// By the shard, and the interval in which they were opened.
  using Kept = std::map<std::pair<ShardId, std::uint32_t>, Pages>;

  [[nodiscard]] std::ranges::subrange<Kept::const_iterator> kept_in(ShardId shard) const {
    return {kept_.lower_bound({shard, 0}), kept_.upper_bound({shard, UINT32_MAX})};
  }

  Context& context_;
  const Tenancies& tenancies_;
  Kept kept_;
  std::uint32_t oldest_ = 0;  ///< No interval in `kept_` is before this.
};

}  // namespace fdsm
