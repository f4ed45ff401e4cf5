// A job's barriers, through a tree of its nodes. Messages only ever raise counts, so repeats do no harm.
#pragma once

#include <map>

#include "calls/barrier_tree.h"
#include "link/links.h"

namespace fdsm {

class Barrier {
 public:
  Barrier(Context& context, Links& links) : context_(context), links_(links) {}

  /// Starts counting afresh if the attempt is new to this node.
  void join(const Membership& membership);
  [[nodiscard]] std::size_t local_ranks() const { return local_ranks_; }
  /// All of this node's ranks have reached the next barrier.
  void reach();
  [[nodiscard]] std::uint64_t reached() const { return reached_; }
  [[nodiscard]] std::uint64_t passed() const { return passed_; }

  void on(Peer from, const msg::Arrive& arrive);
  void on(Peer from, const msg::Depart& depart);
  void tick();

 private:
  void advance();
  void report();
  void pass();

  Context& context_;
  Links& links_;
  std::uint32_t attempt_ = 0;
  std::size_t local_ranks_ = 1;
  BarrierPlace place_;
  std::map<NodeId, msg::Arrive> arrivals_;
  std::uint64_t reached_ = 0;
  std::uint64_t reported_ = 0;
  std::uint64_t passed_ = 0;
  Time reported_at_{};
};

}  // namespace fdsm
