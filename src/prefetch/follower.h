// Follows one process, and asks for its pages ahead of it: from a script if it has come this way before, and
// otherwise along strides.
#pragma once

#include "prefetch/claims.h"
#include "prefetch/replay.h"
#include "prefetch/streams.h"
#include "prefetch/turns.h"
#include "prefetch/updates.h"
#include "prefetch/window.h"

namespace fdsm {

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
  /// These two take the meeting's number.
  void reach_barrier(std::uint64_t meeting, std::uint32_t site);
  void leave_meeting(std::uint64_t meeting, std::uint32_t site);
  [[nodiscard]] Time hold_until();
  /// Asks for pages until the window is full.
  void fetch();
  Time advance();
  [[nodiscard]] Time next_fetch() const { return replay_.next_fetch(); }

  [[nodiscard]] std::uint64_t ticket() const { return turns_.ticket(); }
  /// It has yet to finish with its pages of the time before that meeting.
  [[nodiscard]] bool short_of(std::uint64_t meeting) const {
    return meeting_ != 0 && (meeting_ < meeting || replay_.unmapping());
  }
  [[nodiscard]] std::uint64_t meeting() const { return meeting_; }
  void plan(PageId page, bool needed, Urge& urge) const;
  [[nodiscard]] Time keep_until(PageId page, const Rival& rival);
  [[nodiscard]] bool keeps_shut(PageId page) const {
    return replay_.reserves(page) && replay_.keeps_shut(page);
  }
  void hinted(PageId page) { replay_.hinted(page); }

 private:
  /// The pages that a stream may take. It goes by the page whose fault set it off.
  enum class Reach : std::uint8_t {
    unshared,  ///< This node's own, up to the first that others have copies of.
    read,      ///< This node's own, up to the first that others have only just got, and may be reading.
    own,
    anywhere,
  };
  struct Guess {
    Stretch stretch;
    Reach reach = Reach::anywhere;
    std::size_t track = 0;
  };

  struct Had {
    Access access = Access::none;
    std::uint64_t fault = 0;  ///< The last, by `faults_`.
  };

  void note_local(PageId page, Access access);
  void note_used();
  /// As Streams::Fault::far.
  [[nodiscard]] bool far() const;
  void follow_streams(PageId page, Access access, const PageView& view);
  /// Judges a page that a stream has passed.
  Streams::Fate fate_of(PageId page, Access access);
  /// The last load was the start of an update. If its store has `faulted`, that is recorded in its turn.
  void note_update(PageId page, bool faulted);
  void guess_next();

  ProcessId process_;
  Advice& advice_;
  Window& window_;
  const Pushes& pushes_;
  Pace pace_{advice_};
  Claims claims_{advice_, pace_};
  Turns turns_;
  Updates updates_{advice_};
  Replay replay_{process_, advice_, window_, pushes_, pace_};
  Streams streams_;
  std::deque<Guess> guesses_;
  boost::unordered_flat_set<PageId> guessed_;  ///< By streams that have yet to pass them.
  std::uint64_t meeting_ = 0;                  ///< The last that it has left, or the barrier that it is at.
  bool at_barrier_ = false;
  std::optional<PageId> last_fault_;
  bool may_write_ = true;
  /// What it has needed from other nodes since it last synchronised.
  boost::unordered_flat_map<PageId, Had> had_;
  std::uint64_t faults_ = 0;
};

}  // namespace fdsm
