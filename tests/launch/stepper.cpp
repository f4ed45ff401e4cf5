// A job that notices any step that is lost, repeated or half done.
//
//   test-stepper STOP_FILE [no-restore]   steps until the file exists
//   test-stepper STOP_FILE early          the same, but uses every rank's cell before it restores
//   test-stepper STOP_FILE slow           the same, with four steps a second
//   test-stepper peek | poke              from outside a job: prints the step in the block, or tries a write
#include <fdsm.h>
#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <vector>

namespace {

// Each rank's cell has a shard to itself in a block of 16M.
constexpr std::size_t cell_stride = 16 * FDSM_PAGE_SIZE / sizeof(std::uint64_t);
enum Word : std::uint8_t { steps_done, visits, stop, scratch };

void require(bool fine, const char* what) {
  if (fine) return;
  std::fprintf(stderr, "stepper: %s (%s)\n", what, fdsm_last_error());
  std::_Exit(99);
}
#define MUST(call) require((call) == FDSM_OK, #call)

void advance(std::vector<std::uint64_t>& cells) {
  const std::vector<std::uint64_t> before = cells;
  for (std::size_t i = 0; i < cells.size(); ++i) cells[i] += 3 * before[(i + 1) % cells.size()] + i + 1;
}

void run_steps(fdsm_t* dsm, const char* stop_file, std::string_view manner) {
  void* base = nullptr;
  MUST(fdsm_map(dsm, &base));
  auto* const words = static_cast<volatile std::uint64_t*>(base);
  const auto rank = static_cast<std::size_t>(fdsm_rank(dsm));
  std::vector<std::uint64_t> model(static_cast<std::size_t>(fdsm_ranks(dsm)));
  const std::size_t next = (rank + 1) % model.size();

  std::uint64_t step = 0;
  for (std::size_t cell = 0; manner == "early" && cell <= model.size(); ++cell)
    words[cell * cell_stride + scratch] = 1;
  if (manner != "no-restore") MUST(fdsm_restore(dsm, &step));
  for (std::uint64_t done = 0; done < step; ++done) advance(model);
  if (rank == 0) std::printf("begins at step %" PRIu64 "\n", step);
  for (bool stopping = false; !stopping;) {
    const std::uint64_t neighbour = words[(next + 1) * cell_stride];
    require(neighbour == model[next], "a neighbour's cell is wrong");
    require(words[visits] == step * model.size(), "the count of visits is wrong");
    require(words[steps_done] == step, "the step is wrong");
    MUST(fdsm_barrier(dsm));
    volatile std::uint64_t& own = words[(rank + 1) * cell_stride];
    own = own + 3 * neighbour + rank + 1;
    advance(model);
    ++step;
    MUST(fdsm_lock(dsm, 1));
    words[visits] = words[visits] + 1;
    MUST(fdsm_unlock(dsm, 1));
    if (rank == 0) {
      words[steps_done] = step;
      words[stop] = ::access(stop_file, F_OK) == 0 ? 1 : 0;
      ::usleep(manner == "slow" ? 250'000 : 5000);
    }
    MUST(fdsm_checkpoint(dsm, step));
    stopping = words[stop] != 0;
    if (rank == 0) std::printf("%s %" PRIu64 "\n", stopping ? "ends at step" : "passed", step);
  }
}

}  // namespace

int main(int argc, char** argv) {
  require(argc > 1, "arguments are missing");
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  fdsm_t* dsm = nullptr;
  MUST(fdsm_attach(nullptr, &dsm));
  std::uint64_t word = 0;
  if (argv[1] == std::string_view{"peek"}) {
    MUST(fdsm_read(dsm, 0, &word, sizeof word));
    std::printf("%" PRIu64 "\n", word);
  } else if (argv[1] == std::string_view{"poke"}) {
    std::puts(fdsm_write(dsm, fdsm_size(dsm) - sizeof word, &word, sizeof word) == FDSM_OK ? "written"
                                                                                           : "refused");
  } else {
    run_steps(dsm, argv[1], argc > 2 ? argv[2] : "");
  }
  MUST(fdsm_detach(dsm));
}
