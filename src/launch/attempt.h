// How this host's ranks fare in one attempt of a job: the casualty that ends it, or their saved finish.
#pragma once

#include "launch/processes/supervisor.h"
#include "launch/verdict.h"

namespace fdsm::launch {

class Attempt {
 public:
  /// The record's current one.
  Attempt(Supervisor& supervisor, const job::JobRecord& record, const Order& order, Timeout call_timeout);

  [[nodiscard]] std::uint32_t number() const { return number_; }
  /// Its ranks only load a copy from the archive.
  [[nodiscard]] bool loads() const { return loads_; }
  /// Once there is one, no rank runs here.
  [[nodiscard]] const std::optional<Casualty>& casualty() const { return casualty_; }
  /// The first that has ended well without attaching.
  [[nodiscard]] const std::optional<job::NoteUnattached>& unattached() const { return unattached_; }
  /// It has failed for a reason that no rank's exit shows.
  void lose(std::string story) { casualty_ = Casualty{.story = std::move(story)}; }
  /// Judges the ranks that have exited, and saves the last stores of those that have ended well. At the first
  /// that has not, it stops the others.
  void review(const Situation& situation);
  /// Kills them, and picks the casualty that best explains the others.
  void stop_ranks();

  [[nodiscard]] bool saving(const Situation& situation) const { return settled_ < situation.exits.size(); }
  [[nodiscard]] bool awaits_paused_node() const { return paused_since_ != never; }
  [[nodiscard]] bool done_here(const Situation& situation) const {
    return !situation.ranks_running && !saving(situation);
  }
  /// Starts a stand-in for each finisher, unless the job ends in a moment. Returns when to call again.
  [[nodiscard]] Duration stand_in_for_finishers(const Situation& situation, std::uint64_t cluster);
  /// Tells the other hosts that it is done here. True once all of `hosts` have said so.
  [[nodiscard]] job::Tried<bool> report_done(Connection& connection, const job::NodeSet& hosts);
  [[nodiscard]] bool reported_done() const { return reported_done_; }

 private:
  /// Null if the node does not answer.
  [[nodiscard]] std::unique_ptr<Connection> reach(NodeId node);
  /// Of the node whose saves are awaited.
  [[nodiscard]] bool outlasts_patience(bool paused);
  [[nodiscard]] std::optional<RankReport> report_on(const RankExit& end);
  [[nodiscard]] std::optional<Casualty> judge(const RankExit& end);
  /// Of the exits that are not settled.
  [[nodiscard]] std::optional<Casualty> prime_casualty(const std::vector<RankExit>& exits);
  /// Gives other hosts time to record a loss that may have caused a failure here. One that is lost cannot.
  [[nodiscard]] std::optional<Casualty> hear_other_hosts();

  Supervisor& supervisor_;
  std::uint32_t number_;
  bool loads_;
  bool must_attach_;
  std::vector<NodeId> elsewhere_;  ///< A node with a rank, of each other host that has any.
  Timeout call_timeout_;
  std::optional<Casualty> casualty_;
  std::optional<job::NoteUnattached> unattached_;
  std::size_t settled_ = 0;  ///< How many of the exits are known to be good, with their stores saved.
  Time paused_since_ = never;
  std::size_t stood_in_for_ = 0;
  std::optional<Time> stand_ins_due_;
  bool reported_done_ = false;
};

}  // namespace fdsm::launch
