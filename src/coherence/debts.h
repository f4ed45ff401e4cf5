// The versions that this node has made and not saved yet, with their bytes. A debt stays with its maker when
// the page moves on, so that nothing can miss a grant that is on its way.
#pragma once

#include <deque>
#include <map>

#include "coherence/page_table.h"
#include "keeping/saver.h"

namespace fdsm {

/// Debts have places in the order of dirty pages, so one mark serves for both.
class Debts {
 public:
  Debts(Context& context, Links& links, Saver& saver, PageTable& table)
      : context_(context), links_(links), saver_(saver), table_(table) {}

  /// For a dirty page whose `version` has just been made from its `bytes`.
  void incur(const Page& page);
  /// The same for several, of which the first to become dirty had that `place`. None may have a debt that
  /// it `replaces`. This one is paid whole, and nothing replaces it.
  void incur(Extent extent, std::uint64_t place, bool pay_now);
  [[nodiscard]] bool replaces(PageId page, Version version) { return replaceable(page, version) != nullptr; }
  /// The page has a debt that is no part of an extent.
  [[nodiscard]] bool has_lone(PageId page) const { return last_.contains(page); }
  /// A save of that later version begins, and ends. It may make a debt needless.
  void cover(PageId page, Version version);
  void covered(PageId page);
  /// This node answers for `version`, which follows one that `debtor` has yet to save.
  void overtake(PageId page, Version version, NodeId debtor);

  /// These have debts paid.
  void call_in(std::uint64_t mark);
  void call_in(ShardId shard);
  void call_in_oldest(std::size_t count);
  /// The page's version, whether there is room or not. False if that is no debt of this node's that is still
  /// to be sent.
  bool pay_now(const Page& page, std::function<void()> done = {});
  /// Is told of each version that has been paid.
  std::function<void(std::span<const ExtentPage>)> on_paid;
  [[nodiscard]] bool paying() const { return paying_ > 0; }
  [[nodiscard]] bool paid(std::uint64_t mark) const { return debts_.empty() || debts_.begin()->first > mark; }

  /// Those of clean pages that are still here, which no other node can have overtaken.
  void call_in_unmoved();
  /// No page is dirty, and the debts that are left belong in a checkpoint. Tells others which of theirs do
  /// not.
  void close_interval();
  void pay_interval(bool in_background);
  [[nodiscard]] bool interval_paid() const { return owed_to_checkpoint_ == 0; }
  void on(const msg::Overtaken& overtaken);

  void begin_turn() { extent_pages_paid_ = 0; }
  /// Some are to be paid at once, and have not been yet.
  [[nodiscard]] bool behind() const { return !awaited_.empty(); }
  /// Starts the saves that there is room for. Call it when no page is due a look.
  void advance();
  /// The pages that count against the dirty limit. One checkpoint's extents do not, since their pages are
  /// opened again at once.
  [[nodiscard]] std::size_t size() const {
    return lone_ + in_extents_ -
           std::min(in_extents_, std::max(context_.settings.dirty_limit, context_.dirty_limit()));
  }
  /// The pages of memory taken by those that hold a whole page of their own, with their entries.
  [[nodiscard]] std::size_t lone_memory() const { return lone_ + lone_ / 8; }
  /// The same for all.
  [[nodiscard]] std::size_t memory() const { return lone_memory() + extent_bytes_ / page_size; }
  /// True if any was unpaid.
  bool forfeit(ShardId shard);
  /// Drops those that are not being saved.
  void write_off(ShardId shard);

 private:
  enum class State : std::uint8_t { owed, due, paying, covered };
  struct Debt {
    PageId page{};
    Version version;
    std::uint64_t epoch = 0;
    Body body;
    Extent extent;  ///< If it has pages, `page` is its first, and there is no version or body.
    State state = State::owed;
    bool in_checkpoint = false;
    bool excused = false;  ///< Another node answers to checkpoints for a later version of its interval.
  };
  using Entry = std::map<std::uint64_t, Debt>::iterator;

  /// The page's last debt, if it is not being paid and `later` can stand in for it.
  [[nodiscard]] Debt* replaceable(PageId page, Version later);
  Entry add(std::uint64_t place, Debt debt);
  void make_due(Entry entry, std::deque<std::uint64_t>& line);
  template <class Wanted>
  void make_due_by_page(std::deque<std::uint64_t>& line, Wanted wanted);
  void pay(Entry entry, bool in_background, std::function<void()> then = {});
  void release_checkpoint(Debt& debt);
  Entry erase(Entry entry);
  void drop_excused();

  Context& context_;
  Links& links_;
  Saver& saver_;
  PageTable& table_;
  std::map<std::uint64_t, Debt> debts_;
  boost::unordered_flat_map<PageId, Entry> last_;
  std::deque<std::uint64_t> awaited_;
  std::deque<std::uint64_t> background_;
  boost::unordered_flat_map<std::pair<PageId, NodeId>, Version> overtaken_;
  std::uint64_t called_in_ = 0;
  std::size_t lone_ = 0;
  std::size_t in_extents_ = 0;  ///< Pages.
  std::size_t extent_bytes_ = 0;
  std::size_t paying_ = 0;
  std::size_t extent_pages_paid_ = 0;  ///< In this turn.
  std::size_t owed_to_checkpoint_ = 0;
  std::uint32_t committed_ = 0;
};

}  // namespace fdsm
