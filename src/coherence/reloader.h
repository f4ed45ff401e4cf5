// Brings a job's pages back into memory after a restore, ahead of its faults. Those that the node has
// regained are known. A rank that has moved, or whose node is new, shows where its own lie by its memory
// checkpoint or its first faults: the node then adopts the stored pages around it, up to one that another
// node has come for.
#pragma once

#include <deque>
#include <map>

#include "coherence/router.h"

namespace fdsm {

class Reloader {
 public:
  Reloader(Context& context, Links& links, const Keeper& keeper, Tenancies& tenancies, PageTable& table,
           Router& router)
      : context_(context),
        links_(links),
        keeper_(keeper),
        tenancies_(tenancies),
        table_(table),
        router_(router) {}

  /// Call it with each rank's node, when an attempt begins here.
  void begin(std::span<const NodeId> nodes);
  /// This node owns the page without having asked for it, and its ranks will probably use it.
  void expect(Page& page);
  /// A rank of the attempt that lends waits to store there.
  void note_store(const Page& page);
  /// Or to load from there.
  void note_load(PageId id);
  /// Those pages are about to be stored over. Asks to own them, and loads nothing until end_claims().
  void claim(std::vector<PageId> pages);
  /// Some steward has yet to answer.
  [[nodiscard]] bool claiming() const { return claims_ && !claims_->shards.empty(); }
  void end_claims();
  /// At the steward.
  void on(Peer from, const msg::Adopt& adopt, const Tenancy& tenancy);
  /// The same: the run of never-written pages that nobody has come for.
  [[nodiscard]] msg::Regained find_blanks(const msg::Adopt& adopt);
  void on(const msg::Regained& answer);
  /// Call it once a turn.
  void advance();
  /// A tenancy has begun, which a request may have waited for.
  void resume() const {
    if (claiming() || adoption_) context_.wake_at(context_.now + Duration{1});
  }
  void forfeit(ShardId shard);

 private:
  /// One goes on at a time, from shard to shard.
  struct Adoption {
    PageId first{};
    PageId next{};
    std::uint64_t pages_left = 0;
    bool backwards = false;  ///< A shard at a time, each from its start.
    bool asked = false;
  };

  struct Claims {
    struct Shard {
      std::vector<VersionRun> pages;
      bool asked = false;
    };
    std::map<ShardId, Shard> shards;
    VersionRun longest;  ///< Of those that were granted. It lies in a tile that has moved here.
  };

  struct Coming {
    PageId page{};
    Time since{};
  };

  struct Attempt {
    std::vector<std::uint32_t> ranks;  ///< This node's.
    std::uint64_t share = 0;           ///< Of the block, for one rank.
    std::uint64_t arrivals = 0;        ///< Ranks that last lent elsewhere, or under this node's last start.
    std::uint64_t adopted = 0;
    int in_vain = 0;  ///< Requests in a row that brought nothing.
    std::optional<PageId> last_load;
    int orphans_loaded = 0;
  };

  /// The run of stored pages that nobody has come for.
  [[nodiscard]] msg::Regained find_orphans(Peer asker, const msg::Adopt& adopt);
  [[nodiscard]] msg::Regained find_named(const msg::Adopt& adopt);
  void ask(const msg::Adopt& adopt, const Tenancy& tenancy);
  void go_on_claiming();
  [[nodiscard]] bool is_anothers(PageId id, Peer asker);
  /// After the steward has answered for one.
  /// None if the adoption is over.
  [[nodiscard]] std::optional<ShardId> next_shard(bool found_any, bool to_the_end);
  [[nodiscard]] bool lacks_its_pages() const {
    return attempt_.adopted + attempt_.share / 2 < attempt_.arrivals * attempt_.share;
  }
  void adopt_from(PageId id);
  void go_on_adopting();
  void go_on_loading();
  [[nodiscard]] std::size_t lump() const;
  [[nodiscard]] bool full() const;
  void note_arrival(const Coming& coming);
  /// How many more pages may come in without being needed.
  [[nodiscard]] std::uint64_t room() const;

  Context& context_;
  Links& links_;
  const Keeper& keeper_;
  Tenancies& tenancies_;
  PageTable& table_;
  Router& router_;
  std::map<ShardId, std::deque<PageId>> expected_;
  std::deque<Coming> coming_;
  std::size_t window_ = 512;  ///< How many may be.
  std::optional<Adoption> adoption_;
  std::vector<Adoption> interrupted_;  ///< Of pages that resets took back before they were loaded.
  std::optional<Claims> claims_;
  Attempt attempt_;
  std::vector<std::uint32_t> last_lenders_;  ///< The ranks of the last attempt that lent here.
};

}  // namespace fdsm
