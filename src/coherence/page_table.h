// The pages that this node knows of, and which of them are due a look.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <queue>

#include "coherence/page.h"
#include "core/context.h"
#include "core/page_runs.h"

namespace fdsm {

class PageTable {
 public:
  /// The least that must be remembered until the next reset, of an idle page that this node owns or has
  /// owned.
  struct Dormant {
    std::uint64_t epoch : 58 = 0;
    std::uint64_t slot : page_slot_bits = 0;
    bool owned : 1 = false;
    /// If owned, what to load from the keepers. Otherwise where to forward requests.
    std::uint64_t generation_or_incarnation = 0;
    std::uint64_t serial = 0;
    std::uint32_t interval = 0;
    NodeId node{};
  };
  struct Reclaimed {
    Reader reader;
    std::vector<VersionRun> pages;
  };
  struct Shard {
    boost::unordered_flat_map<PageId, std::unique_ptr<Page>> pages;
    /// By their stripe. Their pages are not in `pages`.
    boost::unordered_flat_map<std::uint64_t, boost::container::small_vector<std::unique_ptr<PrivateRun>, 1>>
        runs;
    PageRuns<Dormant> dormant;
    std::vector<PageId> awaiting_tenancy;
    /// At the steward: the copy sets of the pages that nobody has asked for in this generation.
    std::map<Peer, Reclaimed> reclaimed;
    std::size_t loaded = 0;
    std::size_t resident = 0;
    std::size_t dirty = 0;
    std::size_t debts = 0;
    Peer usual_owner;  ///< Who last answered for a page that this node had no hint of.
    bool usual_owner_trusted = false;
    Peer usual_grantor;  ///< Who last granted a page that this node had asked for.
    bool usual_grantor_trusted = false;
  };

  /// A thread that has had this page is made to wait for a higher one until then, and has no claim on this.
  std::pair<PageId, Time> forsaken{};

  explicit PageTable(Context& context) : context_(context), shards_(context.layout.shards()) {}

  /// The page's own record. It dissolves a run that has the page.
  [[nodiscard]] Page* find(PageId id);
  /// The record that stands for the page, which may be a run. That lasts until the next find() or join().
  [[nodiscard]] Page* peek(PageId id);
  /// Calls `visit(record)` for those that stand for any of these pages. It may dissolve that one.
  void for_each_in(PageRun run, auto visit) {
    for (PageId id = run.first; id < run.end();) {
      Page* const record = peek(id);
      id = record != nullptr ? record->pages().end() : PageId{raw(id) + 1};
      if (record != nullptr) visit(*record);
    }
  }
  /// The pages that may share an extent or a run with this one.
  [[nodiscard]] PageRun stripe_of(PageId id) const;
  /// For pages of one stripe that it does not know.
  Page& add(PageRun run);
  /// Makes one record of these, which are in order and fit for a PrivateRun.
  void join(std::span<Page* const> records);
  void dissolve(Page& run);
  [[nodiscard]] std::vector<Page*> runs_in(ShardId id);
  /// Is told of dirty records that are about to give way to others.
  std::function<void(std::span<Page* const> old, std::span<Page* const> fresh)> on_replaced;
  /// Whether it has any record of the page. It revives no dormant entry.
  [[nodiscard]] bool knows(PageId id) const;
  /// Starts to bring its entry into the processor's cache.
  void warm(PageId id) const;
  Page& operator[](PageId id);
  [[nodiscard]] Shard& shard(ShardId id);
  [[nodiscard]] Shard& shard_of(const Page& page) { return shard(context_.layout.shard_of(page.id)); }
  [[nodiscard]] const Shard* find(ShardId id) const { return shards_[raw(id)].get(); }
  void erase(Page& page);
  /// At the steward, for a page that it does not know: it has gone there in epoch one.
  void note_first_handoff(PageId id, Peer owner);
  /// Forgets all but the entries in `pages`, when the tenancy is over.
  void forfeit(ShardId id);

  void wake(Page& page);
  void wake(PageId id);
  void wake_at(Page& page, Time time);
  void await_tenancy(Page& page);
  [[nodiscard]] std::size_t ready() const { return ready_.size(); }
  /// The pages that have been due longest, in address order.
  [[nodiscard]] std::vector<PageId> take_ready(std::size_t most);

  /// Call when a page has got bytes, lost them, or become a mere hint: each kind is aged separately.
  void enter_loaded(Page& page);
  void leave_loaded(Page& page);
  /// Frees what an idle page does not need, possibly the page itself.
  void tidy(Page& page);
  void mark_leaving(Page& page);
  /// Marks the oldest pages as leaving while there are too many.
  void shed();
  /// A shard whose reset would free many entries that nothing else can, if there are too many of those.
  [[nodiscard]] std::optional<ShardId> most_cluttered() const;

 private:
  using Ages = boost::intrusive::list<
      Page, boost::intrusive::member_hook<Page, boost::intrusive::list_member_hook<>, &Page::age>>;
  using Timer = std::pair<Time, PageId>;

  Page& add(Shard& shard, PageId id);
  [[nodiscard]] PrivateRun* run_with(const Shard& shard, PageId id) const;
  /// Those that are `fresh` have their state already. The others are freed.
  void replace(std::span<Page* const> old, std::span<Page* const> fresh);
  void put_away(Page& page);

  Context& context_;
  std::vector<std::unique_ptr<Shard>> shards_;
  Ages loaded_;              ///< Pages with bytes, except those that are leaving.
  Ages hints_;               ///< Idle pages without, whose entries may be forgotten or made dormant.
  std::size_t staying_ = 0;  ///< The pages in `loaded_`.
  std::size_t entries_ = 0;  ///< Also in pages.
  std::size_t dormant_ = 0;
  std::deque<PageId> ready_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

}  // namespace fdsm
