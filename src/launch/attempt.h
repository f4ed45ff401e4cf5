// How this host's ranks fare in one attempt of a job: the casualty that ends it, or their saved finish.
#pragma once

#include "launch/supervisor.h"

namespace fdsm::launch {

class Attempt {
 public:
  Attempt(Supervisor& supervisor, std::uint32_t number, Timeout call_timeout)
      : supervisor_(supervisor), number_(number), call_timeout_(call_timeout) {}

  [[nodiscard]] std::uint32_t number() const { return number_; }
  /// Once there is one, no rank runs here.
  [[nodiscard]] const std::optional<Casualty>& casualty() const { return casualty_; }
  /// It has failed for a reason that no rank's exit shows.
  void lose(std::string story) { casualty_ = Casualty{.status = 1, .story = std::move(story)}; }
  /// Kills them, and picks the casualty that best explains the others, if any fell by itself.
  void stop_ranks(const Situation& situation);

  /// Saves the last stores of the ranks that have exited with zero. If those are lost, so is the attempt.
  void settle_finishers(const Situation& situation);
  [[nodiscard]] bool saving(const Situation& situation) const {
    return settled_ < situation.finishers.size();
  }
  [[nodiscard]] bool done_here(const Situation& situation) const {
    return !situation.ranks_running && !saving(situation);
  }
  /// Starts a stand-in for each finisher, unless the job ends in a moment. Returns when to call again.
  [[nodiscard]] Duration stand_in_for_finishers(const Situation& situation, std::uint64_t cluster);
  /// Tells the other hosts that it is done here. True once all of `hosts` have said so.
  [[nodiscard]] job::Tried<bool> report_done(Connection& connection, const job::NodeSet& hosts);

 private:
  /// Where a rank is about to be blamed: a failed one whose node does not answer.
  [[nodiscard]] std::optional<Casualty> find_stranded();

  Supervisor& supervisor_;
  std::uint32_t number_;
  Timeout call_timeout_;
  std::optional<Casualty> casualty_;
  std::size_t settled_ = 0;  ///< How many of the finishers are known to have their stores saved.
  std::size_t stood_in_for_ = 0;
  std::optional<Time> stand_ins_due_;
  bool reported_done_ = false;
};

}  // namespace fdsm::launch
