// Every counter that a node offers: the core's, and the daemon's own.
#pragma once

#include <span>
#include <string_view>

#include "core/counters.h"
#include "transport/report.h"

namespace fdsm {

#define FDSM_DAEMON_COUNTERS(X)                                                 \
  X(bytes_sent, "Bytes sent to other nodes")                                    \
  X(bytes_received, "Bytes received from other nodes")                          \
  X(far_sends, "Writes to connections with other machines")                     \
  X(backlog_bytes, "Bytes waiting for room in sockets now")                     \
  X(batches_dropped, "Batches dropped because a send queue was full")           \
  X(connections, "Nodes connected now")                                         \
  X(handshakes, "Connections made")                                             \
  X(connections_refused, "Connections ended for a wrong key, version or frame") \
  X(programs, "Processes attached now")                                         \
  X(kept_bytes, "Bytes of page versions held as a keeper now")                  \
  X(disk_bytes, "Bytes of disk in use now")                                     \
  X(rss_bytes, "Bytes of memory that the node's process occupies now")          \
  X(cpu_ns, "Nanoseconds of processor time that the node's process has used")   \
  X(turns, "Times that the protocol ran")                                       \
  X(sleeps, "Times that the node went to sleep")

struct DaemonCounters {
#define FDSM_DECLARE(name, help) std::uint64_t name = 0;
  FDSM_DAEMON_COUNTERS(FDSM_DECLARE)
#undef FDSM_DECLARE
};

/// Fills in this process's memory and processor time.
void measure_process(DaemonCounters& counters);
[[nodiscard]] std::vector<Reading> readings_of(const Counters& core, const DaemonCounters& daemon);
/// Prometheus's text format.
[[nodiscard]] std::string to_prometheus(std::span<const Reading> readings, NodeId node);

}  // namespace fdsm
