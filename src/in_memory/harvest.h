// Packs this node's portion, while no node lets the block change.
#pragma once

#include <deque>

#include "coherence/coherence.h"
#include "in_memory/depot.h"

namespace fdsm {

class Harvest {
 public:
  Harvest(Context& context, Tenancies& tenancies, Coherence& coherence, const Depot& depot)
      : context_(context), tenancies_(tenancies), coherence_(coherence), depot_(depot) {}

  /// For a frozen node. Takes the right to store from programs, until reopen().
  void close_pages();
  void reopen();

  /// Lists the pages as of now. Each is read from wherever it is by the time that its turn comes.
  void list();
  /// Checks that by a second look at what this node has changed, which goes by its page table and by no list.
  [[nodiscard]] bool misses_a_page() const;
  /// Packs some of them, on the processors of the ranks that wait. False once it is over.
  [[nodiscard]] bool advance();
  /// Empty if there was no room. Otherwise there is at least one.
  [[nodiscard]] std::optional<std::vector<Piece>> take();
  void stop();

 private:
  struct Glimpse {
    PageId page{};
    const PageBytes* bytes = nullptr;    ///< Null for zeros.
    std::optional<Fingerprint> at_base;  ///< If the page has had no version since.
  };

  [[nodiscard]] bool is_current(const Page& page) const;
  /// False unless its bytes are here and current.
  bool glimpse(PageId id, std::vector<Glimpse>& glimpses);
  void ask_for_strays(std::vector<Glimpse>& glimpses);
  [[nodiscard]] std::vector<Piece> pack(std::span<const Glimpse> glimpses, Packer& packer) const;

  Context& context_;
  Tenancies& tenancies_;
  Coherence& coherence_;
  const Depot& depot_;
  std::vector<PageRun> closed_;
  std::vector<PageId> ahead_;  ///< The lowest last.
  std::deque<PageId> strays_;
  std::size_t asked_ = 0;  ///< For so many of the first of those.
  std::deque<Packer> packers_;
  std::vector<Piece> pieces_;
  std::size_t bytes_ = 0;
  Time packed_at_{};
};

}  // namespace fdsm
