// Tells the node when one process of a rank ends another on purpose. A sender that has attached says so
// itself, in `kill`. For any other, such as a shell, the receiver does.
#pragma once

namespace fdsm {

/// Handles the usual signals that would end this process, which they still do.
void listen_for_dismissal();

}  // namespace fdsm
