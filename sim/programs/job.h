// A time-stepped job on a ring of cells, updated in place, with launchers that start it again after a
// failure. Every value that a rank loads is compared with a serial run.
#pragma once

#include "collective/lane_meetings.h"
#include "programs/interior.h"
#include "programs/job_record.h"
#include "programs/workload.h"
#include "world/direct.h"

namespace fdsm::sim {

class Job final : public Workload {
 public:
  /// Unless `ranks_fail`, no attempt may end before all its ranks are done.
  Job(Cluster& cluster, Duration beat, std::uint64_t steps, bool ranks_fail);

  /// Before it starts. It then seldom takes a checkpoint of its own, so that most are in memory.
  void rely_on_steps();

  /// After that. Some ranks then wait long at a step, and are killed soon after it. Others dump the block.
  /// `on_long_wait` is told of such a rank's machine, and gives the time for which the other ranks stay away.
  void keep_ranks_waiting(std::function<Duration(Machine&)> on_long_wait);

  void wind_down() override { hurrying_ = true; }
  [[nodiscard]] bool finished() const override { return finished_; }
  Task audit(Process& auditor) override;

 private:
  struct Rank {
    Process& process;
    Membership membership;
    JobRecord record;
    std::uint64_t result = 0;         ///< Of its last call.
    std::vector<std::byte> values{};  ///< Likewise.
    bool done = false;
    std::uint64_t offers = 0;              ///< Its calls of fdsm_step.
    std::optional<std::uint64_t> saves{};  ///< The step of the checkpoint that it is in.
    BoardPass pass{};
    std::unique_ptr<LaneMeetings> lanes{};
    bool on_lanes = false;  ///< Its pass is for those, and not for the board.
    Combined combined{};    ///< From its last call.
    std::uint64_t tickets_made = 0;
    std::uint64_t stirs = 0;
    std::unique_ptr<FakeDirect> direct{};
    std::uint64_t stretch = 0;  ///< Names its work since its last restore. Later ones have higher names.
    bool ticks = false;
    bool ticker_runs = false;

    void take(const Answer& answer) {
      result = answer.value;
      if (const auto* report = std::get_if<Combined>(&answer.report)) values = (combined = *report).values;
    }
  };

  void supervise();
  Task launch(Process& launcher);
  Task conclude(Process& launcher, std::uint32_t attempt);
  Task stop(Process& launcher);
  Task watch(Process& outsider);
  Task dump(Process& outsider);

  Task run(Rank& rank);
  Task subcycle(Rank& rank, std::uint64_t cycle);
  Task add_fluxes(Rank& rank, std::uint64_t step);
  void start_worker(const Rank& rank);
  Task work(Rank& worker);
  Task meet(Rank& rank, call::Barrier call);
  Task meet_on_board(Rank& rank, const call::Barrier& call, bool for_node, bool& passed);
  Task stray(Rank& rank);
  void give_lanes(Rank& rank, std::size_t index);
  Task meet_on_lanes(Rank& rank, const call::Barrier& call, Board::Number number, bool quiet);
  Task add_up(Rank& rank, std::uint64_t step);
  Task meet_neighbours(Rank& rank, std::uint64_t phase);
  Task checkpoint(Rank& rank, std::uint64_t step);
  Task offer_checkpoints(Rank& rank, std::uint64_t step);
  Task be_refused(Rank& rank, std::uint64_t step, bool vetoes);
  Task restore(Rank& rank, std::uint64_t& step);
  void tempt_fate(Rank& rank);
  /// Before a step that is due. It `waits` if the other ranks are to be late for this one.
  Task come_late(Rank& rank, bool& waits);
  Task tick(Rank& rank);
  /// A restore must give one moment of one stretch, and no work that an earlier restore has given up.
  Task check_moment(Rank& rank, std::uint64_t step);
  Task expect(Rank& rank, Address address, std::uint64_t value);
  Task store(Rank& rank, Address address, std::uint64_t value);
  Task insist(Rank& rank, Call call);
  Task make(Rank& rank, Eventual<Answer> call, Outcome* outcome = nullptr);

  [[nodiscard]] Address address_of(std::size_t slot) const;
  [[nodiscard]] std::set<PageId> shared_pages() const;
  [[nodiscard]] Address cell(std::size_t index) const { return address_of(index % cells_); }
  [[nodiscard]] Address flag(std::size_t rank, std::uint64_t phase) const {
    return address_of(cells_ + (phase * rank_count_ + rank % rank_count_) % flags_);
  }
  [[nodiscard]] Address flux() const { return address_of(cells_ + flags_); }
  [[nodiscard]] Address sum() const { return address_of(cells_ + flags_ + 1); }
  /// The two are equal outside the workers' sections.
  [[nodiscard]] Address twin(std::size_t which) const { return address_of(cells_ + flags_ + 2 + which); }
  /// Has the stretch that made the rank's last step.
  [[nodiscard]] Address signature(std::size_t rank) const { return twin(2 + 2 * rank); }
  /// Another thread of the rank keeps storing there during its calls of fdsm_step.
  [[nodiscard]] Address clock(std::size_t rank) const { return twin(3 + 2 * rank); }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  Duration beat_;
  std::uint64_t steps_;
  bool ranks_fail_;
  /// Several, now and then, so that the prefetcher learns the ranks' habits.
  std::uint64_t subcycles_;
  std::size_t rank_count_;
  std::size_t cells_;
  /// With two for each rank, which take turns, no flag is stored to while others wait for it.
  std::size_t flags_ = rank_count_ * random_.between(1, 2);
  std::size_t slots_a_page_;
  std::uint64_t page_stride_;
  std::uint64_t checkpoint_every_;
  /// The job asks once to go back from this step, with no failure.
  std::uint64_t regret_at_;
  bool neighbour_waits_;
  bool uses_locks_;
  bool impatient_;
  bool strict_;
  std::uint64_t overlap_percent_;
  std::uint64_t offers_a_step_;
  Duration max_lost_;
  bool has_workers_;
  bool stops_;                       ///< Its first two runs are asked to.
  std::set<std::uint32_t> stopped_;  ///< Their last attempts.
  /// By attempt and step: all nodes had heard of a stop before any rank called for that checkpoint.
  std::map<std::pair<std::uint32_t, std::uint64_t>, bool> stops_known_;
  /// By attempt and offer: whether it was due for the first rank that made it.
  std::map<std::pair<std::uint32_t, std::uint64_t>, bool> was_due_;
  std::uint64_t sums_a_step_ = random_.one_of({0, 1, 4, 24, 48});
  std::uint64_t notes_lost_percent_ = random_.one_of({0, 1, 10});
  std::uint64_t saved_step_ = 0;  ///< The last that a rank was told is saved.
  /// The serial run: every cell after each subcycle.
  std::vector<std::vector<std::uint64_t>> serial_;
  bool relies_on_steps_ = false;
  Interior interior_{cluster_, rank_count_, shared_pages()};
  std::map<std::uint32_t, std::vector<Board::Place>> boards_;  ///< By attempt.
  std::vector<FakeDirect*> directs_;
  std::uint64_t stray_percent_ = random_.one_of({0, 0, 5, 30});
  std::deque<Rank> ranks_;
  /// By attempt: the workers that have made only their first store, since one last made its second.
  std::map<std::uint32_t, std::uint64_t> half_sections_;
  std::map<std::uint32_t, std::uint64_t> sections_;  ///< By attempt: those that workers have begun.
  std::deque<Rank> workers_;                         ///< The ranks' other processes.
  std::uint32_t attempt_ = 0;
  std::uint32_t concluded_ = 0;  ///< An attempt whose ranks are all done.
  Process* launcher_ = nullptr;
  Process* outsider_ = nullptr;
  Process* stopper_ = nullptr;
  Time launched_at_{};
  MemoryPolicy memory_policy_{};
  bool has_tickers_ = false;
  int kills_left_ = 0;
  std::function<Duration(Machine&)> on_long_wait_;
  int long_waits_left_ = 0;
  Time late_until_{};
  bool is_dumped_ = false;
  std::uint64_t ticks_ = 0;
  /// By stretch, rank and the value of its clock: the next.
  std::map<std::tuple<std::uint64_t, std::uint32_t, std::uint64_t>, std::uint64_t> next_ticks_;
  std::uint64_t last_stretch_ = 0;
  std::map<std::uint64_t, std::uint64_t> makers_;   ///< By step: the stretch whose work still stands.
  std::map<std::uint64_t, std::uint64_t> origins_;  ///< By stretch: the one that it must go on from.
  bool hurrying_ = false;
  bool finished_ = false;
};

}  // namespace fdsm::sim
