// Single-writer, multiple-reader pages with no manager. Messages and programs' needs change a page's state
// and wake it; advance() then takes each woken page as far as it can go.
#pragma once

#include "coherence/exposure.h"
#include "coherence/gates.h"
#include "coherence/imports.h"
#include "coherence/opener.h"
#include "coherence/owner.h"
#include "coherence/pusher.h"
#include "coherence/reclaimer.h"
#include "coherence/requester.h"
#include "coherence/save_queue.h"
#include "coherence/sweep.h"
#include "core/contention.h"

namespace fdsm {

class Coherence final : public Occupant {
 public:
  Coherence(Context& context, Links& links, Tenancies& tenancies, Saver& saver, Keeper& keeper,
            PageUsers& users);

  /// Wakes the page, so that whatever the caller adds is seen.
  Demand& demand(PageId page);
  /// `borrows`: the process is a rank of the attempt that lends.
  void fault(ProcessId process, PageId page, Access access, bool borrows);
  void listen_to(Advisor& advisor) { stays_.listen_to(advisor); }
  /// Where an owned page is, for others to follow().
  [[nodiscard]] std::optional<msg::Moved> whereabouts(PageId page);
  /// Has the next request for a wanted page go straight there.
  void follow(const msg::Moved& place);
  /// Gives up a copy, which spares its owner an invalidation.
  void relinquish(PageId page);
  [[nodiscard]] Page* find(PageId page) { return table_.find(page); }
  void warm(PageId page) const { table_.warm(page); }
  [[nodiscard]] bool knows(PageId page) const { return table_.knows(page); }
  /// Takes back the faults that wait for that shard, and gives their processes.
  [[nodiscard]] std::vector<ProcessId> take_faulters(ShardId shard);
  /// The pages to which its threads wait to store.
  [[nodiscard]] std::vector<PageId> stores_awaited_by(ProcessId process);
  /// Ends the writes that are on their way to that shard, but for those to one page.
  void give_up_bundles(ShardId shard, PageId spared);
  /// An acknowledgement waits for a page of that shard that was borrowed.
  [[nodiscard]] bool awaits_confirmation(ShardId shard);
  /// Call it once the ranks of an ended attempt have been fenced.
  void follow_era() { borrowed_.follow_era(); }
  [[nodiscard]] Frames& frames() { return frames_; }
  [[nodiscard]] Reloader& reloader() { return reloader_; }
  [[nodiscard]] Debts& debts() { return debts_; }
  [[nodiscard]] Exposure& exposure() { return exposure_; }
  [[nodiscard]] Puller& puller() { return puller_; }
  [[nodiscard]] Pusher& pusher() { return pusher_; }
  [[nodiscard]] Imports& imports() { return imports_; }
  [[nodiscard]] Advisor& advisor() { return stays_.advisor(); }
  [[nodiscard]] Sweep& sweep() { return sweep_; }
  [[nodiscard]] Opener& opener() { return opener_; }
  [[nodiscard]] LocalWork& local() { return local_; }
  [[nodiscard]] PageTable& table() { return table_; }
  [[nodiscard]] std::uint64_t grants_taken() const { return owner_.grants_taken(); }
  [[nodiscard]] std::vector<PageId> take_newly_kept() { return owner_.take_newly_kept(); }
  [[nodiscard]] bool keeps_page() { return owner_.keeps_page(); }
  [[nodiscard]] Duration push_patience() const { return requester_.push_patience(); }
  void watch_pages(PageWatcher& watcher) { requester_.watch_pages(watcher); }

  void on(Peer from, msg::Request request);
  void on(Peer from, msg::Copy copy);
  void on(Peer from, const msg::Relay& relay);
  void on(Peer from, msg::Reclaim reclaim);
  void on(Peer from, const msg::Reclaimed& answer);
  void on(Peer from, msg::Regain regain);
  void on(Peer from, msg::Adopt adopt);
  void on(Peer from, const msg::Regained& answer);
  void on(Peer from, msg::Grant grant);
  void on(Peer /*from*/, const msg::Overtaken& overtaken) { debts_.on(overtaken); }
  void on(Peer from, const msg::Firm& answer);
  void on(Peer /*from*/, const msg::Next& /*next*/) {
    context_.expect_input({});
    context_.ports.memory.expect_page();
  }
  void on(Peer from, const msg::Invalidate& invalidate);
  void on(Peer from, const msg::Invalidated& answer) { invalidation_.on(from, answer); }
  void on(Peer from, const msg::Dropped& dropped) { invalidation_.on(from, dropped); }
  void on(Peer from, const msg::Evicted& evicted) { invalidation_.on(from, evicted); }
  void on(Peer from, const msg::Results& results);
  void on(Peer from, const msg::Located& located);
  void on(Peer from, const msg::Moved& moved);
  void on(Peer from, const msg::Pull& pull) { pusher_.on(from, pull); }
  void on(Peer from, const msg::Hasten& hasten) { pusher_.on(from, hasten); }
  void on(Peer from, msg::Push push) { puller_.on(from, std::move(push)); }
  void on(Peer from, const msg::Done& done) { pusher_.on(from, done); }
  void on(Peer from, const msg::Import& import) { pusher_.on(from, import); }
  void on(Peer from, const msg::Exported& answer) { imports_.on(from, answer); }
  void on(Peer from, const msg::ImportEnded& ended) { pusher_.on(from, ended); }

  void begin_turn();
  /// True if it did anything. What does not fit in this turn asks for another.
  bool advance();
  void tick();

  [[nodiscard]] Holdings holdings(ShardId shard) const override;
  [[nodiscard]] bool expects_news(ShardId shard) const override;
  void resume(ShardId shard) override;
  void withdraw(ShardId shard) override;
  void forfeit(ShardId shard) override;

  [[nodiscard]] std::vector<Contention> take_contention(std::size_t most);
  [[nodiscard]] std::string describe() const;

 private:
  friend class Advice;

  /// Null, and counted, if the message belongs to another generation.
  const Tenancy* admit(Subject subject);
  /// True if the message is for a steward that is still registering, and will be handled then.
  template <class Kind>
  bool too_early(Peer from, Kind& message);
  /// For a message that only the steward takes.
  template <class Kind>
  void as_steward(Peer from, Kind& message, auto& taker);
  /// The same as fault(), with the page's own record.
  void fault(ProcessId process, Page& entry, Access access, bool borrows);
  void pass_on(msg::Request bundle);
  void step(Page& page);
  void locate(Page& page, const Tenancy& tenancy);
  /// Takes all the shard's pages from programs, so that its lease stops only those who have to wait for it.
  void conceal(ShardId shard);
  void count_transfer(const Page& page, Peer from);

  Context& context_;
  Links& links_;
  Tenancies& tenancies_;
  PageUsers& users_;
  PageTable table_;
  Debts debts_;
  Borrowed borrowed_{context_, table_};
  Snapshots snapshots_{context_, tenancies_, debts_};
  Exposure exposure_{context_.layout, tenancies_, table_};
  Frames frames_;
  Router router_;
  Invalidation invalidation_;
  LocalWork local_;
  Gates gates_;
  Puller puller_{context_, links_, tenancies_, table_, frames_, borrowed_, router_};
  Imports imports_{context_, links_, tenancies_, table_, borrowed_, router_, puller_};
  Exports exports_{context_, links_};
  Pusher pusher_{context_, links_, tenancies_, table_, frames_, invalidation_, local_, gates_, exports_};
  Combiner combiner_;
  Release release_;
  Stays stays_{context_, table_, router_};
  Cutter cutter_;
  Sweep sweep_{context_, tenancies_, table_, frames_, debts_, local_, cutter_};
  SaveQueue save_queue_{context_, table_, frames_, local_, release_, cutter_};
  FirmReads firm_reads_;
  Owner owner_;
  Requester requester_;
  Reloader reloader_;
  Reclaimer reclaimer_;
  Opener opener_{context_, links_, tenancies_, table_, frames_, local_, reloader_};
  std::size_t steps_left_ = 0;
  std::multimap<ShardId, std::function<void()>> early_;
  boost::unordered_flat_map<PageId, Contention> contention_;
};

}  // namespace fdsm
