// Reads that an owner puts off until its programs have written what the reader is after.
#pragma once

#include <map>

#include "coherence/frames.h"

namespace fdsm {

class Gates {
 public:
  Gates(Context& context, PageTable& table, Frames& frames)
      : context_(context), table_(table), frames_(frames) {}

  /// Empty unless the gate has a word, in a page that this node owns and holds.
  [[nodiscard]] std::optional<bool> reached(const Gate& gate);
  /// If so, a turn comes soon after it has opened.
  [[nodiscard]] bool shut(const Gate& gate);
  /// Keeps the request if its gate is shut.
  [[nodiscard]] bool hold(msg::Request& request);
  /// The requests whose gates have opened, or that have waited long enough.
  [[nodiscard]] std::vector<msg::Request> take_released();

 private:
  using Key = std::tuple<PageId, std::uint16_t, std::uint64_t>;
  struct Group {
    Time until{};
    std::vector<msg::Request> requests;
  };

  Context& context_;
  PageTable& table_;
  Frames& frames_;
  std::map<Key, Group> groups_;
};

}  // namespace fdsm
