// Counts what each node sends as a simulated cluster grows: at its start, under a light load that is the same
// for every host, and after one host has died.
#include <CLI/CLI.hpp>
#include <numeric>

#include "programs/job_record.h"
#include "programs/roaming.h"
#include "world/cluster.h"
#include "world/show.h"

namespace fdsm::sim {
namespace {

constexpr std::uint64_t tile_pages = 40'000;
constexpr Duration step_pause = 250ms;

/// Each step it rewrites a page of its tile, and reads a hot page and its neighbours' pages.
Task step_for_ever(Process& process, std::uint64_t scattered_reads) {
  Cluster& cluster = process.machine().cluster();
  const std::uint64_t self = raw(process.machine().id());
  const auto halo = [&](std::uint64_t host) {
    return PageId{host % cluster.size() * tile_pages + tile_pages / 2};
  };
  co_await learn_era(process);
  for (std::uint64_t step = 1;; ++step) {
    co_await process.write({halo(self), 0}, step);
    if (self == 0) co_await process.write({PageId{tile_pages / 4}, 0}, step);
    co_await process.read(PageId{tile_pages / 4});
    co_await process.read(halo(self + 1));
    co_await process.read(halo(self + cluster.size() - 1));
    for (std::uint64_t count = 0; count < scattered_reads; ++count)
      co_await process.read(PageId{cluster.world().random.below(cluster.layout().block_pages())});
    co_await process.sleep(step_pause);
  }
}

struct Plan {
  std::uint64_t scattered_reads = 0;
  std::size_t roamers = 0;
  std::size_t hosts_a_machine = 0;
};

class Census {
 public:
  Census(std::size_t hosts, const Plan& plan)
      : plan_(plan),
        cluster_(world_, {.block_pages = hosts * tile_pages, .founders = hosts, .grouped = true},
                 std::max<std::size_t>(plan.hosts_a_machine, 1)),
        senders_(hosts) {
    cluster_.fabric().conditions.latency = 1ms;
    if (plan.hosts_a_machine > 0) uplinks_ = &cluster_.fabric().limit({});
    cluster_.fabric().tap = [this](NodeId from, NodeId to, const Batch& batch) {
      Sender& sender = senders_[raw(from)];
      ++sender.batches;
      sender.heartbeats += batch.numbered.empty() && batch.casual.empty() ? 1 : 0;
      sender.messages += batch.numbered.size() + batch.casual.size();
      sender.peers.insert(to);
      for (const auto* list : {&batch.numbered, &batch.casual}) {
        for (const Message& message : *list) ++kinds_[message.index()];
      }
      return true;
    };
  }

  bool run() {
    for (Machine& machine : cluster_.machines())
      world_.after(world_.random.up_to(1s), [&machine] { machine.start(); });
    phase("start", 2s);
    phase("idle", 2s);
    for (Machine& machine : cluster_.machines()) {
      Process& process = machine.spawn();
      if (plan_.roamers > 0) process.map();
      process.on_wait = [this](Duration waited, bool) { longest_wait_ = std::max(longest_wait_, waited); };
      process.start_thread(step_for_ever(process, plan_.scattered_reads));
      for (std::size_t thread = 0; thread < plan_.roamers; ++thread)
        process.start_thread(roam(process, pages_roamed_));
    }
    phase("first steps", 2s);
    phase("next steps", 2s);
    phase("steady", 2s);
    const std::uint32_t domain = cluster_.hosts()[cluster_.size() / 2].domain;
    for (Machine& machine : cluster_.machines()) {
      if (cluster_.hosts()[raw(machine.id())].domain == domain) machine.crash();
    }
    phase("a machine dies", 3s);
    phase("it stays away", 5s);
    phase("it is replaced", 6s);
    world_.require(cluster_.becomes_whole(NodeId{0}, 10s), "the cluster does not become whole again");
    if (world_.violation()) fmt::print(stderr, "{}\n", *world_.violation());
    return !world_.violation();
  }

 private:
  struct Sender {
    std::uint64_t batches = 0;
    std::uint64_t heartbeats = 0;
    std::uint64_t messages = 0;
    std::set<NodeId> peers;
  };

  [[nodiscard]] std::string mean_and_most(const std::function<std::uint64_t(const Sender&)>& count,
                                          double per) const {
    std::vector<std::uint64_t> counts;
    std::ranges::transform(senders_, std::back_inserter(counts), count);
    const auto total = static_cast<double>(std::reduce(counts.begin(), counts.end()));
    return fmt::format("{:.0f}/{:.0f}", total / static_cast<double>(counts.size()) / per,
                       static_cast<double>(std::ranges::max(counts)) / per);
  }

  void phase(const char* name, Duration length) {
    std::ranges::fill(senders_, Sender{});
    kinds_ = {};
    longest_wait_ = {};
    pages_roamed_ = 0;
    world_.run_for(length);
    const double per = seconds(length);
    fmt::print(
        "| {} | {} | {} | {} | {} | {} | {:.2f} | {} |", cluster_.size(), name,
        mean_and_most(&Sender::batches, per), mean_and_most(&Sender::heartbeats, per),
        mean_and_most(&Sender::messages, per),
        mean_and_most([](const Sender& sender) { return sender.peers.size(); }, 1), seconds(longest_wait_),
        std::ranges::max(kinds_) == 0 ? "" : message_name(std::ranges::max_element(kinds_) - kinds_.begin()));
    if (uplinks_ != nullptr) print_network(per);
    fmt::print("\n");
    std::fflush(stdout);
  }

  void print_network(double length) {
    const Uplinks::Totals totals = uplinks_->take_totals();
    const auto each = [&](std::uint64_t count) {
      return static_cast<double>(count) / static_cast<double>(cluster_.size());
    };
    fmt::print(" {:.0f} | {:.1f} | {:.0f} | {:.2f} | {:.0f} | {} | {} |", each(totals.packets) / length,
               each(totals.bytes) / length / 1e6, each(2 * totals.connections), seconds(totals.longest_queue),
               each(pages_roamed_) / length, cluster_.total(&Counters::lapses),
               cluster_.total(&Counters::fences));
  }

  World world_{1, false};
  Plan plan_;
  Cluster cluster_;
  Uplinks* uplinks_ = nullptr;
  std::uint64_t pages_roamed_ = 0;
  std::vector<Sender> senders_;
  std::array<std::uint64_t, std::variant_size_v<Message>> kinds_{};
  Duration longest_wait_{};
};

}  // namespace
}  // namespace fdsm::sim

int main(int count, char** arguments) {
  CLI::App app{"Counts each simulated node's traffic, as the mean and the most of any node."};
  std::vector<std::size_t> sizes{50, 400};
  fdsm::sim::Plan plan;
  app.add_option("--hosts", sizes, "Sizes of cluster, with 160 MB a host")->check(CLI::Range(6, 4000));
  app.add_option("--scattered-reads", plan.scattered_reads,
                 "Pages from all over the block that a host also reads in each step");
  app.add_option("--roamers", plan.roamers,
                 "Threads a host that load such pages through the mapping, with no pause");
  app.add_option("--hosts-a-machine", plan.hosts_a_machine,
                 "So many share a network of 30,000 packets and 200 MB a second");
  CLI11_PARSE(app, count, arguments);
  const bool limited = plan.hosts_a_machine > 0;
  fmt::print(
      "| hosts | phase | batches a second | heartbeats among them | messages a second | peers | longest "
      "wait, s | commonest message |{}\n"
      "| --- | --- | --- | --- | --- | --- | --- | --- |{}\n",
      limited ? " packets a second | MB a second | new connections | longest queue, s | loads a second | "
                "lapses so far | fences so far |"
              : "",
      limited ? " --- | --- | --- | --- | --- | --- | --- |" : "");
  return std::ranges::all_of(sizes, [&](std::size_t hosts) { return fdsm::sim::Census{hosts, plan}.run(); })
             ? 0
             : 1;
}
