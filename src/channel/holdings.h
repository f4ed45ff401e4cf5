// What a node holds of each page. The node writes it, and its programs read it for hits that cost no message.
#pragma once

#include <atomic>
#include <cstring>

#include "channel/channel.h"

namespace fdsm {

struct PageState {
  enum Value : std::uint8_t {
    absent,
    saved,    ///< Readable, by explicit reads too.
    unsaved,  ///< Readable through the mapping only.
    writable,
    lent,  ///< Readable through borrowers' mappings only.
    lent_writable,
    gated,  ///< As `lent`, but one rank opens it for its own stores. See Memory::gate.
  };

  [[nodiscard]] static constexpr bool is_lent(Value state) { return state >= lent; }

  [[nodiscard]] static constexpr Access access(Value state) {
    if (state == writable || state == lent_writable) return Access::write;
    return state == absent ? Access::none : Access::read;
  }
};

/// A view of a sparse file: a header, then one byte a page.
class Holdings {
 public:
  [[nodiscard]] static constexpr std::uint64_t bytes(std::uint64_t pages) { return sizeof(Header) + pages; }

  Holdings() = default;
  explicit Holdings(std::byte* start)
      : header_(reinterpret_cast<Header*>(start)),
        states_(reinterpret_cast<std::atomic<PageState::Value>*>(start + sizeof(Header))) {}

  /// While it is set, a process rings the doorbell after it posts.
  [[nodiscard]] std::atomic<bool>& node_asleep() const { return header_->node_asleep; }

  /// The node shares its ranks' cores, and has work in hand. So a rank that runs may have interrupted it.
  [[nodiscard]] std::atomic<bool>& node_works() const { return header_->node_works; }

  [[nodiscard]] PageState::Value state(PageId page) const {
    return states_[raw(page)].load(std::memory_order_acquire);
  }
  [[nodiscard]] Access access(PageId page) const { return PageState::access(state(page)); }

  /// How often this object has changed the access to a page.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }

  /// To leave `saved`, call it before the bytes can change; to enter it, after they are in place.
  void set(PageId page, PageState::Value next) {
    const bool was_saved = state(page) == PageState::saved;
    changes_ += access(page) != PageState::access(next) ? 1 : 0;
    states_[raw(page)].store(next, std::memory_order_release);
    if (was_saved) advance(page, 2);
  }

  /// Changes the bytes of a short run so that no read_saved() sees part of the change.
  template <class Change>
  void rewrite(PageRun run, Change&& change) {
    const auto step = [&] {
      for (std::uint64_t i = 0; i < run.count; ++i) advance(PageId{raw(run.first) + i}, 1);
    };
    step();
    change();
    step();
  }

  /// Runs `copy`, which loads from the page, if that is saved. True if it stayed so, and unchanged,
  /// meanwhile.
  template <class Copy>
  [[nodiscard]] bool read_saved(PageId page, Copy&& copy) const {
    const std::uint64_t before = sequence(page).load(std::memory_order_acquire);
    if (before % 2 != 0 || state(page) != PageState::saved) return false;
    copy();
    std::atomic_thread_fence(std::memory_order_acquire);
    return sequence(page).load(std::memory_order_relaxed) == before;
  }

 private:
  // Pages share sequence numbers, which keeps the table at a byte a page. A clash only costs a reader a call.
  static constexpr std::size_t stripes = 8191;

  struct alignas(page_size) Header {
    std::atomic<bool> node_asleep;
    std::atomic<bool> node_works;
    alignas(cache_line) std::array<std::atomic<std::uint64_t>, stripes> sequences;
  };

  [[nodiscard]] std::atomic<std::uint64_t>& sequence(PageId page) const {
    return header_->sequences[raw(page) % stripes];
  }

  void advance(PageId page, std::uint64_t by) {
    sequence(page).store(sequence(page).load(std::memory_order_relaxed) + by, std::memory_order_release);
    std::atomic_thread_fence(std::memory_order_release);
  }

  std::uint64_t changes_ = 0;
  Header* header_ = nullptr;
  std::atomic<PageState::Value>* states_ = nullptr;
};

}  // namespace fdsm
