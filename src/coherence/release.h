// How an owner's changes become versions, and the one rule for letting a page's bytes out: a version is saved
// first, unless it goes to the ranks of an attempt that lends.
#pragma once

#include <deque>

#include "coherence/local_work.h"

namespace fdsm {

/// Each step is true once it is done, and otherwise arranges for the page to be woken. A save that is not
/// urgent waits for room.
class Release {
 public:
  Release(Context& context, Saver& saver, PageTable& table, Frames& frames, Debts& debts, PageUsers& users)
      : context_(context), saver_(saver), table_(table), frames_(frames), debts_(debts), users_(users) {}

  /// For a copy, a grant or an explicit read. Afterwards the page is saved, or at least clean if they borrow.
  bool share(Page& page, bool borrows, bool urgent = true);
  /// For a firm read. Afterwards the page is clean.
  bool sample(Page& page);
  /// Saves the `unsaved` version of a clean page, whoever made it, and leaves the page free meanwhile.
  void save_version(Page& page, std::function<void()> done);
  /// Saves a dirty page, although nobody else wants it.
  bool keep(Page& page, bool urgent = true) {
    return !page.dirty() || save_changes(page, page.leaving, urgent);
  }
  /// Turns a dirty page into a debt, for a checkpoint that is saved later.
  bool snapshot(Page& page);
  /// The same for one that is protected already, and is not to be opened again.
  void make_debt(Page& page);
  /// The same for a record whose bytes are in an extent, which the caller owes to Debts in this turn.
  void note_packed(Page& page, Version version, std::span<const Fingerprint> fingerprints);
  /// For a protected record whose bytes are those of its version.
  void found_unchanged(Page& page);
  /// No store can reach the page.
  bool protect(Page& page);
  /// Saves the result of operations, whose senders have come that far. They show only when `done` is called.
  void save_applied(Page& page, Body body, std::uint32_t interval, std::function<void(Page&)> done);
  /// Leaves nothing of the page unsaved, for a tenancy that is ending.
  void vacate(Page& page);
  /// Takes up saves that were put off for want of room.
  void resume_backlog();
  [[nodiscard]] std::size_t backlog() const { return backlog_.size(); }

 private:
  /// Whether a dirty page can become a debt.
  [[nodiscard]] bool may_lend(const Page& page) const {
    return context_.lending() && !frames_.wants_saving(page);
  }
  /// `borrowed_too`: even if the stores have changed nothing, and only the version before them is unsaved.
  bool save_changes(Page& page, bool borrowed_too, bool urgent);
  void save(Page& page, Version version, Body body, Fingerprint fingerprint, std::function<void(Page&)> done);
  void adopt(Page& page, Version version, Fingerprint fingerprint);

  [[nodiscard]] bool worth_reopening(const Page& page) const;

  Context& context_;
  Saver& saver_;
  PageTable& table_;
  Frames& frames_;
  Debts& debts_;
  PageUsers& users_;
  std::deque<PageId> backlog_;
};

}  // namespace fdsm
