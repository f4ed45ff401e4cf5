// A node: the protocol core, tied to sockets, a disk, programs and time.
#pragma once

#include <optional>

#include "config/config.h"
#include "node/node_log.h"
#include "system/spin.h"

namespace fdsm {

struct NodeOptions {
  ClusterFolder folder;
  NodeId node{};
  std::string listen;   ///< An address or an interface. Empty: the node's address in the host list.
  std::string metrics;  ///< Where to serve Prometheus. Empty: nowhere.
  Duration spin = Spin::usual_window;
  NodeLog::Options log;
  Incarnation above{};                ///< This start's incarnation must be higher.
  std::optional<std::uint32_t> move;  ///< Of the description by which the node belongs on this host.
};

/// Takes over the process and runs until SIGTERM or SIGINT. If peers turn out to know a higher incarnation of
/// the node, or its clock has stood still, it returns an incarnation instead, and the caller must start a new
/// process with that as `above`.
[[nodiscard]] Result<std::optional<Incarnation>> run_node(const NodeOptions& options);

}  // namespace fdsm
