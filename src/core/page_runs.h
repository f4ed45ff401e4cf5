// A table of small entries about pages, for millions of them.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <utility>

#include "core/page_run.h"

namespace fdsm {

inline constexpr int page_slot_bits = 5;

/// Keeps any number of entries for each page. Those of neighbouring pages lie together, so a full run costs
/// little more than its entries, and a walk along it misses the cache once. `Entry` has a field `slot` of
/// `page_slot_bits` bits, which is the table's. Any change moves the entries of the run.
template <class Entry>
class PageRuns {
 public:
  using Few = boost::container::small_vector<Entry, 4 << page_slot_bits>;

  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::size_t size() const { return size_; }

  [[nodiscard]] std::span<Entry> of(PageId page) { return find<Entry>(runs_, page); }
  [[nodiscard]] std::span<const Entry> of(PageId page) const { return find<const Entry>(runs_, page); }

  /// Puts it after the first `place` entries of the page.
  Entry& insert(PageId page, std::size_t place, Entry entry) {
    Run& run = runs_[raw(page) >> page_slot_bits];
    if (run.size() == run.capacity()) run.reserve(run.size() + spare_room(run));
    entry.slot = slot_of(page);
    ++size_;
    return *run.insert(first_of(run, page) + static_cast<std::ptrdiff_t>(place), entry);
  }

  /// Calls `change(page, entries)` for each of these pages, with a Few of its entries to change as it likes.
  /// That moves the entries of a run once for all its pages. It must not use the table.
  void edit(PageRun pages, auto change) {
    Few own;
    Few all;
    for (PageId page = pages.first; page < pages.end();) {
      const auto found = runs_.try_emplace(raw(page) >> page_slot_bits).first;
      Run& run = found->second;
      const auto first = first_of(run, page);
      auto next = first;
      all.clear();
      do {
        const auto begin = std::exchange(next, end_of(next, run.end(), page));
        own.assign(begin, next);
        change(page, own);
        for (const Entry& entry : own) all.emplace_back(entry).slot = slot_of(page);
        page = PageId{raw(page) + 1};
      } while (page < pages.end() && slot_of(page) != 0);
      splice(run, first - run.begin(), next - first, all);
      if (run.empty()) runs_.erase(found);
    }
  }

  /// Offers the page's entries in order.
  void erase_if(PageId page, auto unwanted) {
    const auto run = runs_.find(raw(page) >> page_slot_bits);
    if (run == runs_.end()) return;
    const auto first = first_of(run->second, page);
    remove(run->second, first, end_of(first, run->second.end(), page), unwanted);
    if (run->second.empty()) runs_.erase(run);
  }

  void erase_if(auto unwanted) {
    for (auto& [number, run] : runs_) remove(run, run.begin(), run.end(), unwanted);
    boost::unordered::erase_if(runs_, [](const auto& run) { return run.second.empty(); });
  }

  /// Calls `visit(page, entry)`, with the entries of each page in order.
  void for_each(auto visit) { visit_all(runs_, visit); }
  void for_each(auto visit) const { visit_all(runs_, visit); }

 private:
  using Run = std::vector<Entry>;

  /// A run that fills up once has none left. One with very many entries grows by an eighth.
  static std::size_t spare_room(const Run& run) {
    return std::max(std::clamp<std::size_t>(run.size(), 1, 8), run.size() / 8);
  }

  static std::uint8_t slot_of(PageId page) { return raw(page) % (1U << page_slot_bits); }

  // Pages mostly come in order, and a search costs more than all else that is done for one.
  auto first_of(auto& run, PageId page) const {
    const auto before = [&](const Entry& entry) { return entry.slot < slot_of(page); };
    auto first = run.begin() + std::min(last_place_, std::ssize(run));
    if (first != run.begin() && !before(first[-1])) first = run.begin();
    first = first_not(first, run.end(), before);
    last_place_ = first - run.begin();
    return first;
  }
  static auto end_of(auto first, auto end, PageId page) {
    return first_not(first, end, [&](const Entry& entry) { return entry.slot == slot_of(page); });
  }
  static auto first_not(auto first, auto end, auto leads) {
    // Nearly every page has one or two.
    for (int step = 0; step < 4; ++step, ++first) {
      if (first == end || !leads(*first)) return first;
    }
    return std::partition_point(first, end, leads);
  }

  template <class Element>
  std::span<Element> find(auto& runs, PageId page) const {
    const auto run = runs.find(raw(page) >> page_slot_bits);
    if (run == runs.end()) return {};
    const auto first = first_of(run->second, page);
    return {first, end_of(first, run->second.end(), page)};
  }

  static void visit_all(auto& runs, auto& visit) {
    for (auto& [number, run] : runs) {
      for (auto& entry : run) visit(PageId{number << page_slot_bits | entry.slot}, entry);
    }
  }

  void splice(Run& run, std::ptrdiff_t place, std::ptrdiff_t old, const Few& fresh) {
    const std::ptrdiff_t more = std::ssize(fresh) - old;
    if (more > 0 && run.size() + more > run.capacity())
      run.reserve(run.size() + std::max<std::size_t>(more, spare_room(run)));
    const auto rest = std::copy_n(fresh.begin(), std::min(old, std::ssize(fresh)), run.begin() + place);
    more > 0 ? run.insert(rest, fresh.begin() + old, fresh.end()) : run.erase(rest, rest - more);
    size_ += static_cast<std::size_t>(more);
    if (run.capacity() > run.size() + spare_room(run)) run.shrink_to_fit();
  }

  void remove(Run& run, auto first, auto end, auto& unwanted) {
    auto kept = first;
    for (auto entry = first; entry != end; ++entry) {
      if (!unwanted(*entry)) *kept++ = *entry;
    }
    size_ -= static_cast<std::size_t>(end - kept);
    run.erase(kept, end);
    if (run.capacity() > run.size() + spare_room(run)) run.shrink_to_fit();
  }

  boost::unordered_flat_map<std::uint64_t, Run> runs_;
  std::size_t size_ = 0;
  mutable std::ptrdiff_t last_place_ = 0;  ///< In any run. Only a hint.
};

}  // namespace fdsm
