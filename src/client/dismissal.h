// Tells the node when one process of a rank ends another on purpose. A sender that has attached says so
// itself, in `kill`. For any other, such as a shell, the receiver does. See also kill_commands.h.
#pragma once

namespace fdsm {

struct Farewell;

/// For a signal that is about to be sent. `victim` is as for `kill`. Safe in a signal handler.
void note_signal(Farewell& farewell, int victim, int signal);

/// Handles the usual signals that would end this process, which they still do.
void listen_for_dismissal();

}  // namespace fdsm
