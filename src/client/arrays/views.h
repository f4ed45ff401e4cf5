// The arrays and tiles whose addresses a handle has been given, and has not released.
//
// Views are watched: their node shuts the process out of each when the cells may have moved, unless only its
// own calls can have moved them (Program::speaks_for_rank). Once a thread waits there, a thread of the
// library looks where they lie. It has the view opened again, or ends the process, since a load cannot fail.
// A call looks for itself, and fails.
#pragma once

#include <map>
#include <mutex>

#include "client/arrays/location.h"

namespace fdsm {

class Views {
 public:
  explicit Views(NodeLink& link) : link_(link) {}
  Views(const Views&) = delete;
  Views& operator=(const Views&) = delete;
  ~Views() { stop(); }

  struct View {
    /// Earlier than any move.
    static constexpr Arrangement unknown{0, 0};

    arrays::Array array{};
    std::optional<arrays::Heading> tile;  ///< Empty for the plain array.
    PageRun pages;
    Arrangement arrangement;  ///< The cells lay there then. If it is the default, the view is not watched.

    [[nodiscard]] static View plain(const Location& location);
    [[nodiscard]] bool is_signed() const { return !tile && array.type == FDSM_INT64; }
    [[nodiscard]] bool watched() const { return arrangement != Arrangement{}; }
  };

  /// Refuses if one of the same name, or in its place, has other cells there. Otherwise it replaces those.
  [[nodiscard]] arrays::Checked<void> add(View view);
  /// Returns the view of that name, if there was one.
  std::optional<View> remove(std::string_view name);
  /// There is one of that array whose addresses do not fit that cut.
  [[nodiscard]] bool has_other_than(const arrays::Array& array, const std::optional<arrays::Heading>& tile);
  [[nodiscard]] static tl::unexpected<arrays::Refusal> refuse_unreleased(const arrays::Array& array,
                                                                         std::string_view holder);

  /// Refuses if those pages lie in a view whose cells have moved. Otherwise that holds until the node has a
  /// later arrangement than the one returned, which is the default if they lie in no watched view.
  [[nodiscard]] arrays::Checked<Arrangement> check(PageRun pages);
  /// Whether that page lies in the view of a plain array of 64-bit signed integers.
  [[nodiscard]] bool has_signed_words(PageId page);
  /// As check(), for all views at once, with no lock and no look.
  [[nodiscard]] Arrangement oldest() const { return oldest_.load(); }
  [[nodiscard]] bool outdated(Arrangement arrangement) const {
    return arrangement.outdated_by(link_.channel().arrangement.load());
  }

  /// Call it when the node knows of the mapping, before that is opened. A child of fork adds its parent's
  /// views.
  [[nodiscard]] arrays::Checked<void> start();
  /// Call it before the block is unmapped.
  void stop();

 private:
  [[nodiscard]] arrays::Checked<void> tell_node(std::uint32_t number, const View* view);
  void forget_if(const std::function<bool(const View&)>& unwanted);
  /// Call it after each change. It also leaves the views to children of fork.
  void publish();
  void serve();
  /// Looks where its cells lie. Returns the view if they have moved, and otherwise brings it up to date.
  [[nodiscard]] arrays::Checked<std::optional<View>> settle(std::uint32_t number);

  NodeLink& link_;
  std::mutex mutex_;
  std::map<std::uint32_t, View> views_;
  std::atomic<Arrangement> oldest_{Arrangement{}};
  std::atomic<bool> any_signed_{false};
  std::uint32_t last_number_ = 0;
  bool mapped_ = false;
  std::atomic<bool> stopping_{false};
  LibraryThread thread_;
};

}  // namespace fdsm
