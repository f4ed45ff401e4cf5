// Notices faults that walk through the block at a steady stride, and says how far to run ahead of them.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>

#include "core/types.h"

namespace fdsm {

struct Stretch {
  std::int64_t first = 0;
  std::int64_t stride = 1;
  std::uint64_t pages = 0;
  Access access = Access::read;

  /// Takes the first page off. It may lie outside the block.
  PageId take() {
    --pages;
    first += stride;
    return PageId{static_cast<std::uint64_t>(first - stride)};
  }
};

class Streams {
 public:
  /// Enough for several threads that each walk several arrays.
  static constexpr std::size_t count = 64;

  /// What became of a page that a stream has passed.
  enum class Fate : std::uint8_t {
    used,
    spare,      ///< No use of it shows, but nobody else is the worse for that.
    unchanged,  ///< It was taken from another node. A store of the bytes that it had would leave no trace.
    absent,
  };
  struct Fault {
    PageId page{};
    Access access = Access::read;
    bool foreseen = true;  ///< The page has been asked for. If not, the last stretch was cut short.
    bool local = false;    ///< The guesses that follow will keep to this node's own pages.
    /// For each page that the stream has passed since its last fault.
    std::function<Fate(PageId)> passed = [](PageId) { return Fate::used; };
    /// As PageView::spare, for the page of an earlier fault.
    std::function<bool(PageId)> spare = [](PageId) { return false; };
    bool far = false;  ///< A round trip takes a millisecond or more.
  };
  struct Progress {
    std::size_t stream = 0;
    bool fresh = false;  ///< The fault continues none, so it has begun this one.
    Stretch ahead;       ///< The pages to ask for now.
  };

  [[nodiscard]] Progress fault(const Fault& fault);
  /// The load at that fault was the start of an update, so its stream is after the pages and not copies.
  void upgrade(PageId page);
  /// The process has finished with whatever it was walking. Each stream is fenced where it was last seen.
  void end();
  /// A stream that came this way before may have run off its array here, into somebody else's.
  [[nodiscard]] bool fenced(PageId page) const { return fences_.contains(page); }

 private:
  struct Stream {
    std::int64_t last = 0;    ///< Its latest fault.
    std::int64_t stride = 0;  ///< Zero until a second fault suggests one.
    std::int64_t ahead = 0;   ///< Strides past that fault which have been asked for.
    std::int64_t length = 0;  ///< Strides that it has gone, less a penalty for pages that it did not use.
    Access access = Access::none;
    std::uint64_t used = 0;
  };

  /// Adds the pages between its last fault and this one to its length.
  static void measure(Stream& stream, const Fault& fault, std::int64_t steps, bool among_spare);
  [[nodiscard]] Stream& oldest() { return *std::ranges::min_element(streams_, {}, &Stream::used); }
  [[nodiscard]] Progress follow(Stream& stream, const Fault& fault);

  std::array<Stream, count> streams_{};
  std::uint64_t faults_ = 0;
  boost::unordered_flat_set<PageId> fences_;
};

}  // namespace fdsm
