// Copies versions between a shard's keepers until each is on three.
#pragma once

#include <deque>
#include <map>

#include "keeping/choice.h"
#include "link/links.h"

namespace fdsm {

class Mending {
 public:
  /// Bits of `Chosen::holders` are positions in `seats`.
  Mending(Context& context, Links& links, Generation generation, const Seats& seats)
      : context_(context), links_(links), generation_(generation), seats_(seats) {}

  void add(const Chosen& chosen);
  /// Starts at most `window` versions at a time, copying to the seats in `targets`.
  void advance(std::uint8_t targets, std::size_t window);
  void on(Peer from, const msg::Fetched& fetched);
  void on(Peer from, const msg::Mended& mended);
  [[nodiscard]] bool done() const { return waiting_.empty() && active_.empty(); }
  /// All that is left are versions that no keeper had, and which may never be found.
  [[nodiscard]] bool only_seeks() const { return held_ == 0; }

 private:
  struct Active {
    std::uint8_t holders = 0;
    Time asked_at{};
    std::size_t source = 0;
    bool held = false;  ///< By some keeper, when it was added.
    bool late = false;  ///< Some disk may be slow, so every keeper is sent a copy.
  };

  void fetch(const PageVersion& subject, Active& active);
  void finish(std::map<PageVersion, Active>::iterator entry);

  Context& context_;
  Links& links_;
  Generation generation_;
  Seats seats_;
  std::uint8_t targets_ = 0;
  std::deque<Chosen> waiting_;
  std::map<PageVersion, Active> active_;
  std::size_t held_ = 0;
  Time checked_at_{};
  std::optional<NodeId> former_keeper_;  ///< The last node without a seat that had a version.
};

}  // namespace fdsm
