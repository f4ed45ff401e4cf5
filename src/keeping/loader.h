// Gets page versions back from their keepers.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "keeping/tenancies.h"
#include "link/repeat.h"

namespace fdsm {

/// A page has at most one load under way. Each ends in its callback, unless its shard is forfeited first.
class Loader {
 public:
  Loader(Context& context, Links& links, const Tenancies& tenancies)
      : context_(context), links_(links), tenancies_(tenancies) {}

  void load(PageId page, Version version, std::function<void(Body)> done);
  void on(Peer from, msg::Fetched fetched);
  /// Asks the next keeper for those that seem to be lost.
  void repeat();
  void forfeit(ShardId shard);
  [[nodiscard]] bool idle() const { return loads_.empty(); }

 private:
  struct Loading {
    Version version;
    std::function<void(Body)> done;
    std::size_t seat = 0;
    std::size_t tries = 0;
    std::uint64_t question = 0;  ///< The number of its last.
    Time asked_at{};
    std::uint8_t asked = 0;    ///< The seats,
    bool asked_twice = false;  ///< and whether the present one's answer may be to an earlier question.
    bool refused = false;      ///< By each keeper in turn.
    std::uint8_t late = 0;     ///< The seats that it has been taken from.
  };
  struct Line {
    Repeat repeat;
    std::deque<std::pair<PageId, std::uint64_t>> questions{};  ///< Oldest first, and some that are past.
    std::size_t bypasses = 0;                                  ///< Since its last answer.
    Time shunned_until{};
  };

  [[nodiscard]] const View& view(PageId page) const;
  [[nodiscard]] Line& line(NodeId keeper);
  /// It cannot answer, and another can.
  [[nodiscard]] bool has_better(PageId page, NodeId keeper) const;
  void ask(PageId page, Loading& loading);
  void ask_next(PageId page, Loading& loading);
  void note_progress(const Seats& seats, NodeId keeper, const Loading& loading);

  Context& context_;
  Links& links_;
  const Tenancies& tenancies_;
  std::map<PageId, Loading> loads_;
  std::map<NodeId, Line> lines_;
  std::uint64_t questions_ = 0;
};

}  // namespace fdsm
