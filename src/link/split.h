// A cluster that has split in two parts with a bridge between them. All the ways across lead through a host
// that may be short of time, and no deputy beyond it can be asked. So the silence of many says little.
#pragma once

#include <array>

#include "core/context.h"

namespace fdsm {

class Split {
 public:
  static constexpr int leases = 4;

  /// At each tick, with the machines that have lately fallen silent, deputies and all.
  void count_silent(std::size_t machines, const Context& context) {
    if (machines >= least_machines) silent_until_ = context.now + leases * context.timing.lease;
  }
  /// That node reaches another only through a relay. In a split, many machines do.
  void note_bridge(NodeId user, const Context& context) {
    const std::uint32_t machine = context.host(user).machine;
    auto* entry = std::ranges::find(bridged_, machine, &Bridged::machine);
    if (entry == bridged_.end()) entry = std::ranges::min_element(bridged_, {}, &Bridged::until);
    *entry = {machine, context.now + leases * context.timing.lease};
  }

  /// A node in reach is overloaded. It may be the bridge, and those behind it then need time to be heard.
  void note_overload(const Context& context) { overloaded_until_ = context.now + context.timing.lease; }
  /// With the machines whose answers have stood in a queue. That shows before a bridge reports its own.
  void count_late(std::size_t machines, const Context& context) {
    if (machines >= least_machines) note_overload(context);
  }

  /// How long after its lease a node keeps its rights. A split with no bridge earns nothing, and nor does a
  /// node that has been renewed since many were last silent. Behind a bridge that keeps up, silence is a cut.
  [[nodiscard]] Duration patience(const Context& context, Time renewed_at) const {
    const Duration span = leases * context.timing.lease;
    const bool earned = renewed_at + span <= silent_until_;
    const Time bridged_until = std::ranges::min(bridged_, {}, &Bridged::until).until;
    const Time until = std::min({silent_until_, bridged_until, overloaded_until_});
    return earned && context.now < until ? span : Duration{};
  }

 private:
  /// So many failures may cost that long.
  static constexpr std::size_t least_machines = 4;

  struct Bridged {
    std::uint32_t machine = 0;
    Time until{};
  };

  Time silent_until_{};
  Time overloaded_until_{};
  std::array<Bridged, least_machines> bridged_;  ///< The latest.
};

}  // namespace fdsm
