#include "client/arrays/views.h"

#include <set>

#include "client/connection/caller.h"
#include "client/farewell.h"
#include "client/inheritance.h"

namespace fdsm {
namespace {

using arrays::Checked;

constexpr std::chrono::milliseconds look_again_after{10};

bool same_name(const arrays::Array& one, const arrays::Array& other) {
  return arrays::name_of(one) == arrays::name_of(other);
}

bool replaces(const Views::View& view, const Views::View& old) {
  return same_name(old.array, view.array) || old.pages.overlaps(view.pages);
}

using List = std::vector<Views::View>;

/// Of this process's mapping. It is replaced whole, since a fork may come at any moment.
constinit std::atomic<const List*> bequest{nullptr};
constinit const List* inherited = nullptr;

[[maybe_unused]] const bool passes_to_child = run_in_children([] {
  if (const List* const parents = bequest.exchange(nullptr)) inherited = parents;
});

// Without an annex, no checkpoint has the cells in another order.
Arrangement arrangement_of(const Location& location) {
  // A single element has no cut.
  if (location.premises.array().dimensions == 0) return {};
  Arrangement arrangement = location.stamp.arrangement;
  if (!location.premises.tiled()) arrangement.restores = Arrangement::any;
  return arrangement;
}

std::string whose_cells_have_moved(const Views::View& view) {
  return arrays::label_of(view.array.name) + ", whose cells have moved since";
}

const char* advice(const Views::View& view) {
  return view.tile ? "; release the tile and open it again after a restore or a load"
                   : "; the array is tiled now, so copy its cells with get and put";
}

}  // namespace

Views::View Views::View::plain(const Location& location) {
  const arrays::Array& array = location.premises.array();
  return {.array = array,
          .pages = {PageId{array.offset / page_size}, (arrays::end_of(array) - array.offset) / page_size},
          .arrangement = arrangement_of(location)};
}

Checked<void> Views::tell_node(std::uint32_t number, const View* view) {
  if (!mapped_) return {};
  Request request{.kind = Request::Kind::view, .length = number};
  if (view != nullptr) {
    if (!thread_.joinable()) {
      const auto started = thread_.start("fdsm-views", [this] { serve(); });
      if (!started) return arrays::refuse(started.error().message);
    }
    request.page = view->pages.first;
    request.value = view->pages.count;
    request.arrangement = view->arrangement;
  }
  const Outcome outcome = Caller{link_, Timeout{}}.ask(request).outcome;
  if (outcome == Outcome::ok) return {};
  // A view that only the node knows of is dropped when a thread waits in it.
  return arrays::refuse(last_error(), raw(outcome == Outcome::unknown ? Outcome::unavailable : outcome));
}

tl::unexpected<arrays::Refusal> Views::refuse_unreleased(const arrays::Array& array,
                                                         std::string_view holder) {
  return arrays::refuse(std::string{holder} + " has " + arrays::label_of(array.name) +
                        " in another cut, and its pointers would reach other cells; call fdsm_array_release "
                        "first");
}

Checked<void> Views::add(View view) {
  const std::lock_guard guard{mutex_};
  for (const auto& [number, old] : views_) {
    if (!replaces(view, old)) continue;
    if (old.tile != view.tile) return refuse_unreleased(old.array, "this process");
    if (arrays::same(old.array, view.array) && old.arrangement == view.arrangement) return {};
  }
  // The new one first, so that their common pages are never unwatched.
  ++last_number_;
  if (view.watched()) ARRAYS_TRY(tell_node(last_number_, &view));
  forget_if([&](const View& old) { return replaces(view, old); });
  views_.emplace(last_number_, view);
  publish();
  return {};
}

std::optional<Views::View> Views::remove(std::string_view name) {
  const std::lock_guard guard{mutex_};
  std::optional<View> own;
  forget_if([&](const View& old) { return arrays::name_of(old.array) == name && (own = old); });
  publish();
  return own;
}

// An array of another form is refused for that.
bool Views::has_other_than(const arrays::Array& array, const std::optional<arrays::Heading>& tile) {
  const std::lock_guard guard{mutex_};
  return std::ranges::any_of(views_, [&](const auto& entry) {
    const View& old = entry.second;
    return same_name(old.array, array) && old.tile != tile &&
           arrays::form_of(old.array) == arrays::form_of(array);
  });
}

Checked<Arrangement> Views::check(PageRun pages) {
  if (oldest() == Arrangement{}) return Arrangement{};
  for (;;) {
    Arrangement all;
    std::optional<std::uint32_t> doubted;
    std::unique_lock lock{mutex_};
    for (const auto& [number, view] : views_) {
      if (!view.pages.overlaps(pages)) continue;
      all = all.with(view.arrangement);
      if (outdated(view.arrangement)) doubted = number;
    }
    lock.unlock();
    if (!doubted) return all;
    const auto moved = settle(*doubted);
    // The caller has changed nothing yet.
    if (!moved && moved.error().code == FDSM_UNKNOWN)
      return arrays::refuse(moved.error().cause, FDSM_UNAVAILABLE);
    ARRAYS_TRY(moved);
    if (*moved)
      return arrays::refuse("the offset is in " + whose_cells_have_moved(**moved) + advice(**moved));
  }
}

void Views::forget_if(const std::function<bool(const View&)>& unwanted) {
  std::erase_if(views_, [&](const auto& entry) {
    if (!unwanted(entry.second)) return false;
    if (entry.second.watched()) (void)tell_node(entry.first, nullptr);
    return true;
  });
}

Checked<void> Views::start() {
  const std::lock_guard guard{mutex_};
  mapped_ = true;
  for (const View& old : inheritance::is_heir() && inherited != nullptr ? *inherited : List{}) {
    if (std::ranges::none_of(views_, [&](const auto& own) { return replaces(own.second, old); }))
      views_.emplace(++last_number_, old);
  }
  for (const auto& [number, view] : views_) {
    if (!view.watched()) continue;
    const auto told = tell_node(number, &view);
    mapped_ = told.has_value();
    ARRAYS_TRY(told);
  }
  publish();
  return {};
}

bool Views::has_signed_words(PageId page) {
  if (!any_signed_) return false;
  const std::lock_guard lock{mutex_};
  return std::ranges::any_of(views_ | std::views::values, [&](const View& view) {
    return view.is_signed() && view.pages.overlaps({page});
  });
}

void Views::publish() {
  any_signed_ = std::ranges::any_of(views_ | std::views::values, &View::is_signed);
  Arrangement all;
  for (const auto& [number, view] : views_) all = all.with(view.arrangement);
  oldest_ = all;
  if (!mapped_) return;
  auto list = std::make_unique<List>();
  for (const auto& [number, view] : views_) list->push_back(view);
  delete bequest.exchange(list.release());
}

void Views::stop() {
  if (thread_.joinable()) {
    stopping_ = true;
    link_.channel().doubted_view = UINT32_MAX;
    futex_wake(link_.channel().doubted_view);
    link_.interrupt();
    thread_.join();
  }
  if (std::exchange(mapped_, false)) delete bequest.exchange(nullptr);
}

void Views::serve() {
  std::atomic<std::uint32_t>& doubted = link_.channel().doubted_view;
  // Several views may be waited for, and the word names only the last.
  for (std::set<std::uint32_t> unsettled;;) {
    const Caller::Whole interruptible{link_, Timeout{}};
    if (const std::uint32_t word = doubted.exchange(0); word != 0) unsettled.insert(word - 1);
    if (stopping_) return;
    std::erase_if(unsettled, [&](std::uint32_t number) {
      const auto moved = settle(number);
      if (moved && *moved)
        end_process("it has used its memory of " + whose_cells_have_moved(**moved), advice(**moved));
      return moved.has_value();
    });
    futex_wait(doubted, 0, unsettled.empty() ? never : look_again_after);
  }
}

Checked<std::optional<Views::View>> Views::settle(std::uint32_t number) {
  const auto in_place = [] { return std::optional<View>{}; };
  std::unique_lock lock{mutex_};
  if (!views_.contains(number)) return tell_node(number, nullptr).map(in_place);
  View view = views_.at(number);
  lock.unlock();

  const auto location = locate(link_, arrays::name_of(view.array), false);
  if (!location && location.error().code != FDSM_NOT_FOUND) return tl::unexpected{location.error()};
  if (location && location->premises.tiled() && location->stamp.replacing())
    return arrays::refuse(std::string{why_not(BlockUse::write, location->stamp.block)}, FDSM_UNAVAILABLE);
  const bool exists = location && arrays::same(location->premises.array(), view.array);
  const bool lies_there =
      exists && location->heading &&
      (view.tile ? *location->heading == *view.tile : location->premises.is_plain(*location->heading));

  lock.lock();
  // An offset in a block whose names have been replaced is an offset like any other.
  if (!views_.contains(number) || (!exists && !view.tile)) {
    views_.erase(number);
    publish();
    return tell_node(number, nullptr).map(in_place);
  }
  if (!lies_there) return view;
  view.arrangement = arrangement_of(*location);
  ARRAYS_TRY(tell_node(number, &view));
  views_[number] = view;
  publish();
  return in_place();
}

}  // namespace fdsm
