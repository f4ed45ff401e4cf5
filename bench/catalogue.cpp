#include "catalogue.h"

#include "patterns/patterns.h"
#include "tidewater/plan.h"
#include "tidewater/tidewater.h"
#include "workloads/workloads.h"

namespace fdsm::bench {
namespace {

constexpr std::uint64_t mebibyte = 1 << 20;

std::uint64_t one_page(const Options& /*options*/) { return 1; }
std::uint64_t pages_in_all(const Options& options) { return options.pages; }
std::uint64_t two_matrices(const Options& options) { return 2 * options.pages; }
std::uint64_t a_page_a_rank(const Options& options) { return options.ranks; }
std::uint64_t pages_a_rank(const Options& options) { return options.pages * options.ranks; }
std::uint64_t pages_a_thread(const Options& options) { return pages_a_rank(options) * options.threads; }
std::uint64_t ten_limits_a_rank(const Options& options) {
  return 10 * options.memory_limit / page_bytes * options.ranks;
}

constexpr unsigned job = takes_seconds | takes_strict;
constexpr unsigned threaded = takes_seconds | takes_threads;
constexpr unsigned tidewater_options = threaded | takes_hints | takes_mix;

template <void (*Run)(Rank&, const Options&), auto Pages = patterns::pages_needed>
Workload pattern(const char* name, const char* summary, std::uint64_t rows = 0, std::uint64_t columns = 0) {
  const auto mapped = [](Rank& rank, const Options& options) {
    rank.map();
    Run(rank, options);
  };
  const Options defaults{.ranks = 4, .seconds = 2, .rows = rows, .columns = columns};
  return {name, summary, mapped, Pages, defaults, 1, rows != 0 ? job | takes_shape : job};
}

}  // namespace

const std::vector<Workload>& catalogue() {
  // clang-format off
  static const std::vector<Workload> workloads{
      {"tidewater", "Halos, hot pages, boundary pages and Zipf pages through the mapping, on a full block",
       tidewater::run_in_step, tidewater::Plan::pages_needed, {.ranks = 64, .seconds = 10, .threads = 16},
       2, tidewater_options | takes_client | takes_strict},
      {"failover", "Tidewater's clients while one node is killed: how long the others wait",
       nullptr, tidewater::Plan::pages_needed, {.ranks = 16, .seconds = 12, .threads = 16},
       2, tidewater_options},
      {"read-fault", "One load at a time from pages that another node has written",
       read_fault, pages_in_all, {.ranks = 2, .pages = 16384}, 2, takes_seconds, "Pages to choose from"},
      {"cached-read", "fdsm_read of 8 bytes that the node already has",
       cached_read, pages_in_all, {.seconds = 2, .pages = 64}, 1, takes_seconds, "Pages to read from"},
      {"mapped-hit", "Loads from mapped pages that the node already has, beside loads from private memory",
       mapped_hit, pages_in_all, {.seconds = 1, .pages = 64}, 1, takes_seconds, "Pages to read from"},
      {"write", "Saved writes of 4 KB, by one client",
       saved_writes, pages_a_thread, {.pages = 64}, 1, threaded, "Pages that each thread writes"},
      {"write-saturated", "Saved writes of 4 KB, by as many clients as it takes to fill the machine",
       saved_writes, pages_a_thread, {.ranks = 16, .threads = 64, .pages = 16}, 1, threaded,
       "Pages that each thread writes"},
      {"zipf", "Whole-page calls on Zipf(0.99) pages, 70% of them reads",
       zipf_calls, pages_in_all, {.ranks = 64, .threads = 4, .pages = 65536}, 1, threaded, "Pages to choose from"},
      {"fetch-add", "Writers on one word, by fdsm_fetch_add",
       contended_adds, one_page, {.ranks = 150}},
      {"stores", "Writers on one page, by plain stores; an operation is a handoff after which a store landed",
       contended_stores, one_page, {.ranks = 150}, 2, job},
      {"locks", "Writers on one page, under one lock",
       locked_updates, pages_in_all, {.ranks = 150, .pages = 1}, 1, job},
      {"lock-updates", "Updates of random pages, each under its own lock",
       locked_updates, pages_in_all, {.ranks = 16, .pages = 1024}, 1, job, "Pages, and locks"},
      {"fan-out-write", "A write to a page that all the other nodes hold",
       fan_out_write, one_page, {.ranks = 351}, 2},
      {"fan-out-read", "All the other nodes reread pages that one rewrote; a wait is one node's whole reread",
       fan_out_read, pages_in_all, {.ranks = 351, .pages = 2000}, 2, takes_seconds | takes_hints,
       "Pages to rewrite"},
      {"barrier", "Barriers, one after another",
       barriers, one_page, {.ranks = 400}, 1, job},
      {"allreduce", "Sums over all ranks, one after another",
       allreduces, one_page, {.ranks = 16}, 1, job, "Pages of doubles to add up; by default, one double"},
      {"broadcast", "Broadcasts, from each rank in turn",
       broadcasts, one_page, {.ranks = 16}, 1, job, "Pages to send; by default, one word"},
      {"chains", "How many hops requests take while pages keep moving",
       chains, pages_a_rank, {.ranks = 64, .threads = 4, .pages = 64, .migrations = 10'000'000},
       2, takes_threads | takes_migrations, "Pages a rank"},
      {"stencil", "Sweeps from one grid to another, whose rows straddle pages; an operation is one sweep",
       stencil, two_matrices, {.ranks = 16, .pages = 2048}, 1, job, "Pages in the grid"},
      {"red-black", "The same in place, so that ranks read pages which their neighbours are writing",
       red_black, pages_in_all, {.ranks = 16, .pages = 2048}, 1, job, "Pages in the grid"},
      {"transpose", "Transposing a matrix whose rows are shared out; an operation is one transposition",
       transpose, two_matrices, {.ranks = 16, .pages = 32768}, 1, job, "Pages in the matrix"},
      {"pointer-chase", "Following a list through every rank's pages, relinked each round",
       pointer_chase, pages_a_rank, {.ranks = 16, .pages = 1024}, 1, job, "Pages a rank"},
      pattern<patterns::split_rows>("split-rows", "A grid that is cut along its fast index, so that ranks share every page", 400, 804),
      pattern<patterns::row_halo>("row-halo", "Four fields cut into bands of rows, updated in place, with halos of two rows", 400, 804),
      pattern<patterns::column_halo>("column-halo", "A tile a rank, of which a neighbour reads one column", 1024, 256),
      pattern<patterns::tiles>("tiles", "Sweeps from one grid to another, both cut in two directions", 500, 1500),
      pattern<patterns::pipeline>("pipeline", "A wavefront along rows, with ranks spinning on their neighbours' flags", 1024, 2000),
      pattern<patterns::elimination>("elimination", "Rows dealt out in turn; all read one, and update those below it", 200, 700),
      pattern<patterns::allgather>("allgather", "Each rank rewrites its slice of a vector, and reads all of it out of order", 1, 14000),
      pattern<patterns::slot_sum>("slot-sum", "A sum over all ranks by hand, with a page a rank"),
      pattern<patterns::butterfly>("butterfly", "Pairs of rows at a distance that doubles each round", 256, 1000),
      pattern<patterns::scatter>("scatter", "Single stores all over one array, as in a counting sort", 1024, 32),
      pattern<patterns::histogram>("histogram", "The processor's atomic adds, at random places in one array", 1, 20000),
      pattern<patterns::mailboxes, patterns::pages_for_messages>("mailboxes", "Messages of several sizes through the same strips, with waits for neighbours", 20, 800),
      pattern<patterns::puts, patterns::pages_for_messages>("puts", "Stores into a neighbour's buffer, with ranks spinning on flags", 100, 1000),
      pattern<patterns::shifting, patterns::pages_for_messages>("shifting", "Messages whose sizes and readers change at random each round", 16, 1000),
      {"sweep", "Writing and reading back a block ten times the memory limit",
       sweep, ten_limits_a_rank, {.memory_limit = 64 * mebibyte}},
      {"idle", "The memory and processor time of nodes that have a large block and nothing to do",
       idle, a_page_a_rank, {.seconds = 3, .block_bytes = 64 * 1024 * mebibyte}},
  };
  // clang-format on
  return workloads;
}

}  // namespace fdsm::bench
