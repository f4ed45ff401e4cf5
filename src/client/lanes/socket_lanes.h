// Lanes over TCP. Each address has a secret, which only nodes pass on, and a lane's keys come from the two.
// docs/wire-format.md describes the bytes.
#pragma once

#include <memory>

#include "client/lanes/lane_bell.h"
#include "direct/lanes.h"
#include "system/tcp_socket.h"

namespace fdsm {

/// Listens on a port of the kernel's choice. Null if it cannot, or has no cipher. Its address is `base`, with
/// `way` filled in from the third word on. The bell ends its sleeps too.
[[nodiscard]] std::unique_ptr<Lanes> make_socket_lanes(const HostAddress& host, LaneAddress base,
                                                       const LaneBell* bell = nullptr);

}  // namespace fdsm
