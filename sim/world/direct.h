// A simulated rank's own page table and lanes, for the RankExecutor that the library runs too.
#pragma once

#include <deque>

#include "direct/rank_executor.h"
#include "world/process.h"

namespace fdsm::sim {

class FakeDirect final : private OwnPages, private Lanes {
 public:
  /// `all` lists the ranks that can reach each other, and gets this one too. Unless it is `unlucky` it never
  /// stops between its steps, and its lanes are quick and sound.
  FakeDirect(World& world, Process& process, std::vector<FakeDirect*>& all, bool unlucky = true);

  /// As in the library's Direct, but that an unlucky one's patience is left to chance.
  Task arrive(std::uint32_t site, bool& for_node);
  Task pump();
  Task log(Roster::Beat beat);
  Task leave();
  Task wait(call::Wait wait, bool& over);
  /// The word, if its node holds it.
  [[nodiscard]] std::optional<std::uint64_t> peek(const call::Wait& wait);

  Duration latency{};  ///< Of a lane to another host, as in Conditions.
  /// The meeting needs no more notes. leave() implies it.
  void hold_none() override;
  [[nodiscard]] bool busy() const { return executor_.busy(); }

 private:
  struct Letter {
    Lane from{};
    LaneRecord record;
    std::vector<std::byte> bytes;
  };
  struct Way {
    Time busy_until{};
    bool failed = false;
    bool held = false;
    std::vector<Letter> waiting{};
  };

  bool gated(PageId page) override;
  std::span<const std::byte> held(PageRun run) override;
  bool bridges(PageRun gap) override;
  bool protect(PageRun run) override;
  void unprotect(PageRun run) override;
  void hold_signals(bool /*held*/) override {}
  bool reach(PageRun run) override;
  std::size_t fill(std::span<const Filling> fillings) override;
  void map(PageRun run) override;
  bool unmap(std::span<const PageRun> runs) override;
  std::optional<std::uint64_t> word(PageId page, std::size_t offset) override;
  bool stops(std::coroutine_handle<> rest) override;

  [[nodiscard]] LaneAddress address() const override { return {raw(self_) + std::uint64_t{1}}; }
  Lane open(const LaneAddress& other) override;
  void send(Lane lane, const LaneRecord& record, const Payload& payload) override;
  void hold(Lane lane) override { ways_.at(lane).held = true; }
  void flush() override {}
  void sleep(Duration /*most*/) override {}
  void receive(std::vector<Arrival>& arrivals) override;

  void connect();
  [[nodiscard]] bool is_patient(Time since, std::uint64_t percent);
  [[nodiscard]] Duration nap(Duration longest);
  Task send_first();
  void post(Lane lane, Way& way);

  World& world_;
  Process& process_;
  std::vector<FakeDirect*>& all_;
  Lane self_;
  RankExecutor executor_;
  std::map<Lane, Way> ways_;
  std::deque<Letter> inbox_;
  std::vector<Letter> received_;
  std::vector<std::byte> loaded_;
  bool node_has_work_ = false;  ///< At this barrier.
  bool unlucky_;
  Duration longest_stop_;
  Duration longest_delay_;
};

}  // namespace fdsm::sim
