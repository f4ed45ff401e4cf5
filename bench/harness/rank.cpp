#include "harness/rank.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <set>

#include "harness/usage.h"

namespace fdsm::bench {
namespace {

// The reserved pages: the numbers of the last round and of one to checkpoint; a word a rank to exchange; a
// mailbox a rank.
constexpr std::uint64_t last_round_place = 0;
constexpr std::uint64_t checkpoint_round_place = 1;
constexpr std::uint64_t table_page = 1;
constexpr std::uint64_t mailbox_pages = 3;
constexpr std::uint64_t mailbox_bytes = mailbox_pages * page_bytes;
/// With rounds of up to five seconds, there is a checkpoint at least every thirty.
constexpr double seconds_a_checkpoint = 25;

std::uint64_t mailbox_page(std::uint64_t ranks, std::uint64_t rank) {
  return table_page + (ranks + page_words - 1) / page_words + rank * mailbox_pages;
}

}  // namespace

struct Rank::Report {
  Tally tally;
  Reading start;
  Reading stop;
  bool first_on_node;
  std::uint64_t most_hops;
  std::uint64_t nodes;
  NodeMemory memory;
};

Figures Outcome::figures(double batch) const {
  Figures line;
  line.add("workload", workload).add("ranks", operations.size()).add("nodes", nodes).add("seconds", seconds);
  line.add("operations", total.operations).add("rate", ratio(total.operations, seconds));
  line.add_waits(total.waits, batch).add("cpu_s", cpu_seconds).add("node_mb", ratio(memory.bytes, 1e6));
  line.add("overhead_mb", ratio(memory.overhead, 1e6));
  return line;
}

std::uint64_t Rank::reserved_pages(std::uint64_t ranks) { return mailbox_page(ranks, ranks); }

Rank::Rank(std::string workload, const Options& options)
    : Block({}),
      index(fdsm_rank(handle())),
      count(fdsm_ranks(handle())),
      first_page(reserved_pages(count)),
      seed(agree_on_seed(!options.strict)),
      pattern(seed),
      workload_(std::move(workload)),
      options_(options) {
  const auto node_folder = std::filesystem::absolute(std::getenv("FDSM_SOCKET")).parent_path();
  const auto first_of = [&](const std::vector<std::uint64_t>& keys) {
    return std::ranges::find(keys, keys[index]) == keys.begin() + static_cast<std::ptrdiff_t>(index);
  };
  const auto nodes = exchange(machine_wide_key(node_folder));
  node_ = node_process(node_folder);
  node_count_ = std::set(nodes.begin(), nodes.end()).size();
  first_on_node_ = first_of(nodes);
  if (first_of(exchange(machine_wide_key(node_folder.parent_path())))) {
    machine_nodes_ = node_processes(node_folder.parent_path());
  }
}

std::uint64_t Rank::agree_on_seed(bool restoring) const {
  if (pages() < first_page) give_up("the block is too small for {} ranks; raise --size", count);
  std::uint64_t step = 0;
  if (restoring) must(fdsm_restore(handle(), &step), "fdsm_restore");
  if (leads()) write_word(last_round_place, 0);
  if (leads()) write_word(checkpoint_round_place, 0);
  return exchange(fresh_seed())[0];
}

std::vector<std::uint64_t> Rank::exchange(std::uint64_t value) const {
  write_word(table_page * page_words + index, value);
  barrier();
  std::vector<std::uint64_t> values(count);
  must(fdsm_read(handle(), table_page * page_bytes, values.data(), count * sizeof value), "fdsm_read");
  barrier();
  return values;
}

std::uint64_t Rank::sum(std::uint64_t value) const {
  const auto values = exchange(value);
  return std::reduce(values.begin(), values.end());
}

std::vector<std::string> Rank::gather(std::string_view bytes) const {
  const auto sizes = exchange(bytes.size());
  std::vector<std::string> all(leads() ? count : 0);
  std::string mailboxes(all.size() * mailbox_bytes, '\0');
  for (std::uint64_t sent = 0; sent < std::ranges::max(sizes); sent += mailbox_bytes) {
    if (sent < bytes.size()) {
      const auto part = bytes.substr(sent, mailbox_bytes);
      must(fdsm_write(handle(), mailbox_page(count, index) * page_bytes, part.data(), part.size()),
           "fdsm_write");
    }
    barrier();
    if (leads()) {
      must(fdsm_read(handle(), mailbox_page(count, 0) * page_bytes, mailboxes.data(), mailboxes.size()),
           "fdsm_read");
    }
    for (std::uint64_t rank = 0; rank < all.size(); ++rank) {
      all[rank].append(mailboxes, rank * mailbox_bytes,
                       std::min(mailbox_bytes, sizes[rank] - all[rank].size()));
    }
    barrier();
  }
  return all;
}

void Rank::spoil_on_request(std::uint64_t place) const {
  if (!options_.spoil) return;
  barrier();
  if (leads()) fetch_add(place, 1);
  barrier();
}

Rank::Reading Rank::read_meters() const {
  Reading reading{.clock_ns = now_ns(), .cpu_ns = cpu_ns(getpid()), .node_cpu_ns = cpu_ns(node_)};
  if (!machine_nodes_.empty()) reading.cpu_ns += cpu_ns(machine_nodes_) + cpu_ns(getppid());
  // An older node, beside which bench/census runs this program, lacks some.
#define FDSM_READ(name) std::ignore = fdsm_counter(handle(), #name, &reading.work.name);
  FDSM_BENCH_COUNTERS(FDSM_READ)
#undef FDSM_READ
  return reading;
}

void Rank::start_clock() {
  barrier();
  at_start_ = read_meters();
  barrier();
  checkpointed_at_ = at_start_.clock_ns = now_ns();
  deadline_ = at_start_.clock_ns + nanoseconds(options_.seconds);
}

void Rank::stop_clock() {
  barrier();
  at_stop_ = read_meters();
  barrier();
}

bool Rank::end_round() {
  // The round's number, because a slow rank may look only after the leader has decided about the next.
  ++round_;
  if (leads() && now_ns() >= deadline_) write_word(last_round_place, round_);
  barrier();
  return read_word(last_round_place) != round_;
}

bool Rank::end_round_with_checkpoints() {
  if (options_.strict || options_.no_checkpoints) return end_round();
  if (leads() && now_ns() >= checkpointed_at_ + nanoseconds(seconds_a_checkpoint))
    write_word(checkpoint_round_place, round_ + 1);
  const bool more = end_round();
  if (!more || read_word(checkpoint_round_place) == round_) {
    checkpointed_at_ = now_ns();
    must(fdsm_checkpoint(handle(), round_), "fdsm_checkpoint");
  }
  return more;
}

Outcome Rank::collect(const Tally& tally) const {
  Report report{tally, at_start_, at_stop_, first_on_node_, counter("most_hops"), machine_nodes_.size(), {}};
  for (const pid_t node : machine_nodes_) report.memory.merge(memory_of(node));
  Outcome outcome{.workload = workload_, .seconds = ratio(at_stop_.clock_ns - at_start_.clock_ns, 1e9)};
  for (const std::string& bytes : gather({reinterpret_cast<const char*>(&report), sizeof report})) {
    std::memcpy(&report, bytes.data(), sizeof report);
    outcome.total.merge(report.tally);
    outcome.operations.push_back(report.tally.operations);
    outcome.cpu_seconds += ratio(report.stop.cpu_ns - report.start.cpu_ns, 1e9);
    outcome.most_hops = std::max(outcome.most_hops, report.most_hops);
    outcome.nodes += report.nodes;
    outcome.memory.merge(report.memory);
    if (!report.first_on_node) continue;
    outcome.node_cpu.push_back(report.stop.node_cpu_ns - report.start.node_cpu_ns);
    outcome.node_messages.push_back(report.stop.work.messages_sent - report.start.work.messages_sent);
#define FDSM_SUM(name) outcome.work.name += report.stop.work.name - report.start.work.name;
    FDSM_BENCH_COUNTERS(FDSM_SUM)
#undef FDSM_SUM
  }
  return outcome;
}

void Rank::report(const Figures& figures) const {
  if (leads()) figures.print();
}

}  // namespace fdsm::bench
