// Where a page's bytes are and what programs may do with them. Changes of access are collected, and made
// together by apply(), because a run of pages costs the kernel little more than one.
#pragma once

#include <cstring>
#include <map>

#include "coherence/page_table.h"

namespace fdsm {

[[nodiscard]] inline std::uint64_t word_at(const PageBytes& bytes, std::size_t offset) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.data() + offset, sizeof word);
  return word;
}

class Frames {
 public:
  Frames(Context& context, PageTable& table) : context_(context), table_(table) {}

  /// Gives bytes to a page that has none, or new ones to a page that is not writable.
  void fill(Page& page, SharedBytes bytes);
  /// The bytes of a page that is not writable.
  [[nodiscard]] const SharedBytes& snapshot(Page& page);
  [[nodiscard]] std::uint64_t word(Page& page, std::size_t offset);

  void allow_reading(Page& page);
  /// Makes the page dirty as well.
  void allow_writing(Page& page);
  /// Wakes the page again once no store can reach it.
  void protect(Page& page);
  /// Takes a clean page from programs, but keeps its bytes.
  void conceal(Page& page);
  void unload(Page& page);
  void apply();

  /// Notes that a thread was woken for the page, if one was waiting.
  void served(Page& page);
  /// True, with a timer set, while the page should stay for the thread that it was fetched for.
  [[nodiscard]] bool held(Page& page);

  [[nodiscard]] Fingerprint fingerprint(const SharedBytes& bytes) const { return fingerprinter_(bytes); }
  /// Of a dirty page's bytes. Only a guess while it is writable.
  [[nodiscard]] Fingerprint glance(const Page& page);
  [[nodiscard]] bool looks_changed(const Page& page) { return glance(page) != page.fingerprint; }
  [[nodiscard]] std::uint64_t last_dirty() const { return last_dirty_; }
  void clean(Page& page);
  [[nodiscard]] std::vector<PageId> dirty_pages() const;
  /// Has a dirty page saved, although nobody waits for that yet.
  void save_early(Page& page, Forecast reason);
  /// Has every page that is dirty now saved. Returns a mark for saved().
  std::uint64_t save_all();
  [[nodiscard]] bool saved(std::uint64_t mark) const {
    return dirty_.empty() || dirty_.begin()->first > mark;
  }
  [[nodiscard]] bool wants_saving(const Page& page) const {
    return page.dirty != 0 && page.dirty <= save_through_;
  }
  [[nodiscard]] bool over_limit() const { return dirty_.size() > dirty_limit(); }
  /// Saves have fallen behind, so no more pages may become dirty.
  [[nodiscard]] bool crowded() const { return dirty_.size() > dirty_limit() + dirty_limit() / 4 + 2; }

 private:
  [[nodiscard]] std::size_t dirty_limit() const;
  void hide(Page& page);

  Context& context_;
  PageTable& table_;
  Fingerprinter fingerprinter_{context_.random};
  std::vector<PageId> to_discard_;
  std::vector<PageId> to_protect_;
  std::vector<Frame> to_install_;
  std::vector<PageId> to_make_writable_;
  std::map<std::uint64_t, Page*> dirty_;
  std::uint64_t last_dirty_ = 0;
  std::uint64_t save_through_ = 0;
};

}  // namespace fdsm
