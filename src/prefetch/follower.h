// Follows one process, and asks for its pages ahead of it: from a script if it has come this way before, and
// otherwise along strides.
#pragma once

#include "prefetch/claims.h"
#include "prefetch/scripts.h"
#include "prefetch/streams.h"
#include "prefetch/turns.h"
#include "prefetch/updates.h"
#include "prefetch/window.h"

namespace fdsm {

/// Pages that one node rewrites and others reread in step are pushed, which beats any prefetching.
struct Pushes {
  std::function<void(ProcessId, PageId, Access)> wanted;
  std::function<bool(PageId)> handles;
};

class Follower {
 public:
  Follower(ProcessId process, Advice& advice, Window& window, const Pushes& pushes,
           std::uint64_t& last_ticket)
      : process_(process),
        advice_(advice),
        window_(window),
        pushes_(pushes),
        turns_(advice, pace_, last_ticket) {}

  void fault(PageId page, Access access, bool may_write);
  void pause(bool at_meeting);
  void leave_meeting(std::uint32_t site);
  /// Asks for pages until the window is full.
  void fetch();
  Time advance();

  [[nodiscard]] std::uint64_t ticket() const { return turns_.ticket(); }
  [[nodiscard]] Time keep_until(PageId page, const Rival& rival);

 private:
  /// The pages that a stream may take. It goes by the page whose fault set it off.
  enum class Reach : std::uint8_t {
    unshared,  ///< This node's own, up to the first that others have copies of.
    own,
    anywhere,
  };
  struct Guess {
    Stretch stretch;
    Reach reach = Reach::anywhere;
    std::size_t track = 0;
  };

  /// True if the script has the fault in hand.
  bool follow_script(PageId page, Access access, const PageView& view);
  void follow_streams(PageId page, Access access, const PageView& view);
  /// Judges a page that a stream has passed.
  Streams::Fate fate_of(PageId page, Access access);
  /// The last load was the start of an update. If its store has `faulted`, that is recorded in its turn.
  void note_update(PageId page, bool faulted);
  [[nodiscard]] bool pushed(PageId page, Access access) const;
  void record(PageId page, Access access);
  void begin_replay();
  void take_outcomes();
  void replay_next();
  void guess_next();

  ProcessId process_;
  Advice& advice_;
  Window& window_;
  const Pushes& pushes_;
  Pace pace_{advice_};
  Claims claims_{advice_, pace_};
  Turns turns_;
  Updates updates_{advice_};
  Scripts scripts_;
  Streams streams_;
  std::deque<Guess> guesses_;
  boost::unordered_flat_set<PageId> guessed_;  ///< By streams that have yet to pass them.
  std::size_t replayed_ =
      0;  ///< Lines of the script; those of them that were asked for; and those known to be right.
  std::size_t fetched_ = 0;
  std::size_t evidence_ = 0;
  bool may_write_ = true;
  /// What it has needed from other nodes since it last synchronised.
  boost::unordered_flat_map<PageId, Access> had_;
};

}  // namespace fdsm
