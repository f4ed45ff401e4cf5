// How a host leaves a run. Its nodes keep other hosts' pages, so it stays while those may still have to save.
#pragma once

#include "launch/link.h"

namespace fdsm::launch {

class Departure {
 public:
  /// What a host has told the others. It only ever goes forward.
  enum class Stage : std::uint8_t { staying, going, ready };

  Departure(Supervisor& supervisor, Link& link, std::uint32_t run, Timeout call_timeout)
      : supervisor_(supervisor), link_(link), run_(run), call_timeout_(call_timeout) {}

  /// Gives this host's ranks `time_to_stop`, saves its nodes' stores, and returns when the other `hosts` have
  /// done the same. Those that have not begun to are waited for during `time_to_begin`.
  /// False if some never did.
  bool leave(const job::NodeSet& hosts, Duration time_to_stop, Duration time_to_begin);

 private:
  void announce(Stage stage);
  /// Whether some of them are going and not ready, or with `all` merely not ready.
  [[nodiscard]] job::Tried<bool> must_wait(const job::NodeSet& hosts, bool all);
  [[nodiscard]] std::uint64_t answer(Stage stage) const { return std::uint64_t{run_} << 32 | raw(stage); }

  Supervisor& supervisor_;
  Link& link_;
  std::uint32_t run_;
  Timeout call_timeout_;
};

}  // namespace fdsm::launch
