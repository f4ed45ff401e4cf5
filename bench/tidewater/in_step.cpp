#include "tidewater/plan.h"
#include "tidewater/tidewater.h"
#include "workloads/workloads.h"

namespace fdsm::bench::tidewater {
namespace {

class Stepper {
 public:
  Stepper(Rank& rank, const Plan& plan, const Options& options)
      : rank_(rank),
        plan_(plan),
        hints_(!options.no_hints),
        zipf_(plan, rank.seed),
        random_(rank.own_random()),
        crew_(options.threads) {}

  /// The caller holds the barrier that ends the step.
  void step() {
    ++step_;
    const std::uint64_t zipf_faults = plan_.zipf_faults_a_step();
    visit(plan_.writes(step_), zipf_faults / 2);
    rank_.barrier();
    visit(plan_.reads(step_), zipf_faults - zipf_faults / 2);
  }

  [[nodiscard]] std::uint64_t steps() const { return step_; }
  Tally take_tally() { return crew_.take_tally(); }

 private:
  void visit(const std::vector<Run>& planned, std::uint64_t zipf_faults) {
    // Zipf pages go first, so that the hinted ones arrive while threads wait for them.
    std::vector<Run> runs;
    zipf_.draw(step_, zipf_faults, random_, runs);
    for (const Run& run : planned) {
      if (hints_ && run.faults) rank_.hint(run.first, run.pages, is_write(run.kind));
      runs.push_back(run);
    }
    const auto at_hand = std::ranges::stable_partition(runs, [](const Run& run) { return run.faults; });
    crew_.share(runs.size() - at_hand.size(), [&](std::uint64_t item, Tally& tally) {
      touch(runs[item], tally);
      tally.counts[static_cast<std::size_t>(runs[item].kind)] += runs[item].pages;
    });
    Tally uncounted;
    for (const Run& run : at_hand) is_write(run.kind) ? touch(run, uncounted) : glance(run);
  }

  void touch(const Run& run, Tally& tally) const {
    for (std::uint64_t page = run.first; page < run.first + run.pages; ++page) {
      if (is_write(run.kind)) {
        rewrite_timed(rank_, rank_.pattern, page, run.version, step_, tally);
      } else {
        read_timed(rank_, rank_.pattern, page, run.version, tally);
      }
    }
  }

  /// Of a page that the rank has read before and that has not changed, it reads one word, another each step.
  void glance(const Run& run) const {
    for (std::uint64_t page = run.first; page < run.first + run.pages; ++page) {
      const std::uint64_t place = page * page_words + (page + step_ - 1) % page_words;
      rank_.pattern.expect(place, rank_.word(place).load(std::memory_order_relaxed), run.version);
    }
  }

  Rank& rank_;
  const Plan& plan_;
  bool hints_;
  ZipfReads zipf_;
  Random random_;
  Crew crew_;
  std::uint64_t step_ = 0;
};

Figures figures_of(const Outcome& outcome) {
  const std::uint64_t faults = outcome.total.operations;
  const auto share = [&](auto... kinds) {
    return ratio((outcome.total.counts[static_cast<std::size_t>(kinds)] + ...), faults);
  };
  return outcome.figures()
      .add("faults_a_cpu_s", ratio(faults, outcome.cpu_seconds))
      .add("demand_faults", outcome.work.demand_faults)
      .add("demand_rate", ratio(outcome.work.demand_faults, outcome.seconds))
      .add("pages_fetched", outcome.work.pages_fetched)
      .add("upgrades", outcome.work.upgrades)
      .add("write_share", share(Kind::halo_write, Kind::boundary_write, Kind::hot_write))
      .add("halo_share", share(Kind::halo_write, Kind::halo_read))
      .add("hot_share", share(Kind::hot_write, Kind::hot_read))
      .add("boundary_share", share(Kind::boundary_write))
      .add("zipf_share", share(Kind::zipf_read))
      .add("messages", outcome.work.messages_sent)
      .add("far_sends", outcome.work.far_sends)
      .add("bytes_sent", outcome.work.bytes_sent)
      .add("mean_hops", ratio(outcome.work.hops, outcome.work.requests))
      .add("busiest_cpu", busiest_to_median(outcome.node_cpu))
      .add("busiest_messages", busiest_to_median(outcome.node_messages));
}

}  // namespace

void run_in_step(Rank& rank, const Options& options) {
  if (rank.node_count() != rank.count) {
    give_up("tidewater counts faults between ranks, so its {} ranks need a node each, and have {}",
            rank.count, rank.node_count());
  }
  const Plan plan{options, rank.index, rank.count, rank.first_page, rank.pages()};
  rank.map();
  const std::uint64_t began = now_ns();
  plan.populate(rank, rank.pattern);
  if (!options.strict) must(fdsm_checkpoint(rank.handle(), 0), "fdsm_checkpoint");
  rank.barrier();
  const double fill_seconds = ratio(now_ns() - began, 1e9);
  rank.spoil_on_request(plan.writes(1).back().first * page_words);

  Stepper stepper{rank, plan, options};
  while (stepper.steps() < options.warm_up_steps) {
    stepper.step();
    rank.barrier();
  }
  stepper.take_tally();
  rank.start_clock();
  do {
    stepper.step();
  } while (rank.end_round_with_checkpoints());
  rank.stop_clock();

  const Outcome outcome = rank.collect(stepper.take_tally());
  rank.report(figures_of(outcome)
                  .add("step_ms", ratio(outcome.seconds * 1000, stepper.steps() - options.warm_up_steps))
                  .add("threads", options.threads)
                  .add("hints", options.no_hints ? "off" : "on")
                  .add("filled_mb", ratio((plan.end_page() - rank.first_page) * page_bytes, 1e6))
                  .add("fill_s", fill_seconds));
}

}  // namespace fdsm::bench::tidewater
