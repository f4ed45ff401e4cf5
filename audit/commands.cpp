#include "commands.h"

#include <charconv>
#include <cstdio>
#include <string_view>

#include "workloads.h"

namespace audit {
namespace {

constexpr const char* usage = R"(usage:
  fdsm-recorder audit load SOCKET ID FILE SECONDS [SEED [THINNING]]
                                                           mixed load; needs a new block of 8M or more
  fdsm-recorder audit sweep SOCKET ID FILE                 reads back all that the load may have written
  fdsm-recorder audit job FOLDER                           a rank for `fdsm run`, until FOLDER/stop exists
  fdsm-recorder audit intrude SOCKET ID FILE STOP          tries to write into that job until STOP exists
  fdsm-recorder audit stencil FOLDER                       like `job`, with halos and threads; needs 16M
  fdsm-recorder audit image DUMP FILE                      compares a dump of the stencil with a serial run
ID is the node's number. Run one load a node. FILE must be new, and takes 2 MB at most.
THINNING makes the load that many times lighter, for many nodes on one machine.
)";
constexpr std::uint32_t load_records = 62'500, sweep_records = 4096, job_records = 1'000'000;

std::uint16_t number(std::string_view text) {
  std::uint16_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value == UINT16_MAX) {
    throw std::invalid_argument("not a number from 0 to 65534: " + std::string(text));
  }
  return value;
}

}  // namespace

int run_command(int count, char** words) {
  const std::string_view mode = count > 1 ? words[1] : "";
  if (mode == "load" && count >= 6 && count <= 8) {
    const auto id = number(words[3]), seconds = number(words[5]), seed = number(count >= 7 ? words[6] : "1");
    const unsigned thinning = std::max<unsigned>(1, number(count == 8 ? words[7] : "1"));
    History history(words[4], load_records, id);
    return load(history, words[2], id, seconds, seed, thinning);
  }
  if (mode == "sweep" && count == 5) {
    History history(words[4], sweep_records, number(words[3]));
    return sweep(history, words[2]);
  }
  if (mode == "intrude" && count == 6) {
    History history(words[4], load_records, number(words[3]));
    return intrude(history, words[2], words[5]);
  }
  if (mode == "image" && count == 4) {
    History history(words[3], 1, 0);
    return check_image(history, words[2]);
  }
  if ((mode == "job" || mode == "stencil") && count == 3) {
    const std::string folder = words[2], name = std::to_string(getpid()) + "-" + std::to_string(now_us());
    History history(folder + "/rank-" + name + ".history", job_records, 0);
    return (mode == "job" ? job : stencil)(history, folder + "/stop");
  }
  std::fputs(usage, stderr);
  return 2;
}

}  // namespace audit
