// Gets copies and gives them up by groups, with no step for a page that nothing else is doing anything with.
// A copy that comes this way is an ordinary one, but that it may have no version.
#pragma once

#include <boost/container/small_vector.hpp>

#include "coherence/router.h"

namespace fdsm {

/// Only spoil(), brings() and pull_soon() may be called amid page steps.
class Puller {
 public:
  /// As in msg::Pull.
  struct When {
    std::uint64_t beat = 0;
    Gate gate{};
    bool standing = true;
  };

  Puller(Context& context, Links& links, Tenancies& tenancies, PageTable& table, Frames& frames,
         Borrowed& borrowed, Router& router)
      : context_(context),
        links_(links),
        tenancies_(tenancies),
        table_(table),
        frames_(frames),
        borrowed_(borrowed),
        router_(router) {}

  /// Gives up those copies that nothing needs, and tells their owners. Leaves in `groups` those that must
  /// stay
  /// for a moment longer.
  void drop(std::span<PageGroup> groups);
  /// Asks for those pages that are neither here nor asked for, if their owner can be guessed. Those that are
  /// not `mapped` wait for a fault when they have come.
  void pull(PageGroup group, const When& when, PageGroup::Mask mapped);
  /// Has pages come at once.
  void pull_soon(PageRun run) { soon_.push_back(run); }
  /// Some of them have been asked for, and have not come.
  [[nodiscard]] bool expects(PageGroup group);
  [[nodiscard]] bool covers(PageId page) { return covering(page) != nullptr; }
  /// No peer if the page must not be pulled.
  [[nodiscard]] Peer source_of(PageId id);

  /// For a page that is not here. True if a pull will serve all that programs want of it.
  [[nodiscard]] bool brings(Page& page);
  /// The page's copy set may have lost this node's entries up to that serial, so bytes that are on their way
  /// under one of those may be stale.
  void spoil(PageId page, std::uint64_t serial = UINT64_MAX);

  void on(Peer from, msg::Push push);
  /// True if it did anything.
  bool advance();
  void forfeit(ShardId shard);

 private:
  struct Pending {
    PageGroup group;
    PageGroup::Mask mapped = 0;
    Generation generation{};
    std::uint64_t serial = 0;
    Peer owner;
    Time awaited_since = never;
    std::vector<Gate> hastened{};  ///< The gates at which it is due.
  };

  [[nodiscard]] const Tenancy* active_tenancy(PageId page) const;
  [[nodiscard]] Pending* covering(PageId page);
  [[nodiscard]] bool may_drop(Page& page);
  void hasten(Pending& pull, Gate gate);
  [[nodiscard]] std::optional<Pending> take_pending(Peer from, const msg::Push& push);
  [[nodiscard]] bool take_copy(Page& page, const Pending& pull, msg::PushedPage& copy);

  Context& context_;
  Links& links_;
  Tenancies& tenancies_;
  PageTable& table_;
  Frames& frames_;
  Borrowed& borrowed_;
  Router& router_;
  /// By their groups. No page is in two.
  boost::unordered_flat_map<PageId, boost::container::small_vector<Pending, 2>> pending_;
  std::vector<PageRun> soon_;
};

}  // namespace fdsm
