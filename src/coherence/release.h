// How an owner's changes become versions, and the one rule for letting a page's bytes out: a version is saved
// first, unless a mark that is saved warns of it.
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

  /// For a copy, a grant or an explicit read. Afterwards the page is not `withheld`.
  bool share(Page& page, bool urgent = true) { return let_out(page, Aim::share, urgent); }
  /// The same before this node's own operations, which are no reason to give the page a mark.
  bool settle(Page& page) { return let_out(page, Aim::settle, true); }
  /// Saves a dirty page, although nobody else wants it.
  bool keep(Page& page, bool urgent = true) { return save_changes(page, Aim::keep, urgent); }
  /// Turns a dirty page into a debt, for a checkpoint that is saved later.
  bool snapshot(Page& page);
  /// The same for one that is protected already, and is not to be opened again.
  void make_debt(Page& page);
  /// No store can reach the page.
  bool protect(Page& page);
  /// Saves the result of operations, whose senders have come that far. They show only when `done` is called.
  void save_applied(Page& page, Body body, std::uint32_t interval, std::function<void(Page&)> done);
  /// Leaves nothing of the page unsaved, for a tenancy that is ending.
  void vacate(Page& page);
  /// Takes up saves that were put off for want of room.
  void resume_backlog();
  /// Pages that have begun to get their marks for a reader who has the page before them too.
  [[nodiscard]] std::vector<PageId> take_read_runs() { return std::exchange(read_runs_, {}); }
  /// A guess, about a dirty page: its last version was another node's, so its next save should mark it.
  [[nodiscard]] bool has_two_writers(const Page& page) const;

 private:
  enum class Aim : std::uint8_t { keep, share, settle };

  bool let_out(Page& page, Aim aim, bool urgent);
  bool save_changes(Page& page, Aim aim, bool urgent);
  void save(Page& page, Version version, Body body, Fingerprint fingerprint, std::function<void(Page&)> done);
  void adopt(Page& page, Version version, Fingerprint fingerprint);

  /// Guesses, which only decide how soon a page is lent or can be written again.
  [[nodiscard]] bool worth_marking(Page& page) const;
  [[nodiscard]] bool continues_read_run(Page& page) const;
  [[nodiscard]] bool worth_reopening(const Page& page) const;
  void found_unchanged(Page& page);

  Context& context_;
  Saver& saver_;
  PageTable& table_;
  Frames& frames_;
  Debts& debts_;
  PageUsers& users_;
  std::deque<PageId> backlog_;
  std::vector<PageId> read_runs_;
};

}  // namespace fdsm
