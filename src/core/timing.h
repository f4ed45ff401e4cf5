// The protocol's timers, as parts of the lease, and the order that they must keep. Only the lease itself
// bears on safety. The others decide how soon a failure is dealt with.
#pragma once

#include "core/types.h"

namespace fdsm {

struct Timing {
  Duration lease;

  /// The longest that a heartbeat waits at a courier which is not overloaded.
  Duration hold = lease / 60;
  /// The most between two looks at the timers.
  Duration tick = lease / 30;
  /// A busy node or network takes this long with nothing wrong. More earns grace.
  Duration ordinary_delay = lease / 15;
  /// A peer with a heartbeat due has answered by then.
  Duration reply = lease / 10;
  /// A message that may be lost is sent again. Also the longest turn that is not a standstill.
  Duration resend = lease / 6;
  /// Between two pulses, which stand in for heartbeats,
  Duration pulse = lease / 6;
  /// and from one until heartbeats go again, if the next has not come.
  Duration pulse_late = lease * 4 / 15;
  /// Between two batches to a node that needs them, or is owed an answer.
  Duration heartbeat = lease / 5;
  /// A way that has brought no echo is suspect, and others are tried.
  Duration suspect = lease * 3 / 10;
  /// A steward that has not been heard from may be replaced.
  Duration takeover = lease / 3;
  /// A node that has not answered by any way is silent, and its deputy is asked.
  Duration silence = lease * 2 / 5;
  /// Heartbeats go on for this long after a node was last needed.
  Duration interest = lease / 2;
  /// A clock that has missed so much against another, beyond any drift, has stood still.
  Duration standstill = lease / 2;
  /// A tenant that has not been heard is probably gone.
  Duration fading = lease * 3 / 5;
  /// Messages that no way has delivered are reported to the keepers.
  Duration stranded = lease * 3 / 4;
  /// A lease as its giver counts it: clocks may drift apart by up to 3%.
  Duration given_lease = lease + lease / 32;
};

static_assert([] {
  constexpr Timing t{std::chrono::seconds{1}};
  // A healthy peer answers before its way is suspect, though it waits for a tick and for two couriers.
  return t.tick + t.ordinary_delay <= t.reply && t.heartbeat + t.tick + 4 * t.hold <= t.suspect &&
         // Another way is found before the node counts as silent, and before the keepers hear of it.
         t.suspect + 2 * t.tick < t.silence && t.silence + t.takeover < t.stranded &&
         // A lease outlasts the pause before a heartbeat and before its answer, and the search that follows.
         2 * t.heartbeat + t.suspect + t.reply < t.lease && t.heartbeat + t.suspect < t.fading &&
         // A late pulse leaves as much time for a search, and no healthy tenant looks silent meanwhile.
         t.pulse + t.pulse_late + t.ordinary_delay <= 2 * t.heartbeat + t.reply &&
         t.pulse_late + t.reply < t.silence &&
         // A steward can repeat itself before it is replaced, and a needed node gets two heartbeats.
         t.resend + t.reply < t.takeover && 2 * t.heartbeat < t.interest && t.stranded < t.lease &&
         // Nobody who is in touch is given up for a standstill that goes unnoticed.
         t.standstill + 2 * t.heartbeat < t.lease && t.lease < t.given_lease;
}());

}  // namespace fdsm
