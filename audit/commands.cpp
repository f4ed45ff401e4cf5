#include "commands.h"

#include <charconv>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string_view>
#include <vector>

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
  fdsm-recorder audit tiles FOLDER                         like `job`, with tiled arrays and reductions
  fdsm-recorder audit arrays FOLDER                        like `job`, with calls that are repeated; needs 64M
  fdsm-recorder audit peek SOCKET ID FILE STOP             gets that job's cells until STOP exists
  fdsm-recorder audit rewind FOLDER                        like `job`, with restores of its own; needs 256M
  fdsm-recorder audit steps FOLDER                         like `job`, with fdsm_step, private state and logs
  fdsm-recorder audit glance SOCKET ID FILE STOP           reads that job's strips until STOP exists
  fdsm-recorder audit copy BLOCK STEP                      checks a file with that job's block at that step
  fdsm-recorder audit race FOLDER                          like `job`, on five ranks that do not wait
  fdsm-recorder audit rumour FOLDER                        like `race`, with many cells that stay unsaved
  fdsm-recorder audit onlook SOCKET ID FILE JOB STOP       reads a race's or rumour's cells until STOP exists
  fdsm-recorder audit inspect SOCKET ID FILE JOB           reads them once
  fdsm-recorder audit meddle SOCKET ID FILE                tries a checkpoint after the job has failed
  fdsm-recorder audit stray SOCKET ID FILE OTHER           maps the block, and tries another node's socket
  fdsm-recorder audit image JOB DUMP FILE BEGUN            checks a dump that began at that Unix microsecond
ID is the node's number. Run one load a node. FILE must be new. A load's takes 2 MB at most.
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

// A rank's records name its attempt, counted from 1, and its node, whose socket is DIR/node-I/socket.
History history_of_rank(const std::string& folder) {
  const char *socket = std::getenv("FDSM_SOCKET"), *attempt = std::getenv("FDSM_ATTEMPT");
  if (attempt == nullptr) attempt = std::getenv("FDSM_AUDIT_ATTEMPT");  // It runs outside a job.
  if (socket == nullptr || attempt == nullptr) throw std::invalid_argument("start it with `fdsm run`");
  const char* earlier = std::getenv("FDSM_AUDIT_EARLIER");  // Attempts on clusters that are gone.
  const std::string home = std::filesystem::path(socket).parent_path();
  const std::string name = std::to_string(getpid()) + "-" + std::to_string(now_us());
  return {folder + "/rank-" + name + ".history", job_records, number(home.substr(home.rfind('-') + 1)),
          static_cast<std::uint16_t>(number(attempt) + 1 + (earlier != nullptr ? number(earlier) : 0))};
}

const Cells& cells_of(std::string_view job) {
  if (job != "race" && job != "rumour") throw std::invalid_argument("JOB must be race or rumour");
  return job == "race" ? race_cells : rumour_cells;
}

std::vector<std::uint64_t> words_in(const std::string& path) {
  std::vector<std::uint64_t> words(std::filesystem::file_size(path) / 8);
  std::ifstream file(path, std::ios::binary);
  file.read(reinterpret_cast<char*>(words.data()), static_cast<std::streamsize>(words.size() * 8));
  return words;
}

Finding check_dump(std::string_view workload, const std::string& path) {
  constexpr std::size_t trailer_words = 6;  // The block's size comes first, and then the step.
  std::vector<std::uint64_t> words = words_in(path);
  if (workload == "tiles") return check_torus(words);
  if (workload == "arrays") return check_cube(words);
  const std::uint64_t size = words.at(words.size() - trailer_words),
                      step = words[words.size() - trailer_words + 1];
  if (step > UINT32_MAX) return {.step = 0, .wrong = garbage};
  if (workload == "steps") return {.step = step, .wrong = wrong_in_steps(words, step)};
  if (workload == "race") return {.step = step, .wrong = wrong_in_race(words.data(), step)};
  if (workload == "rumour") return {.step = step, .wrong = wrong_in_rumour(words.data(), step)};
  return {.step = step, .wrong = wrong_in_stencil({words.data(), size / 8}, step)};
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
  if ((mode == "sweep" || mode == "meddle") && count == 5) {
    History history(words[4], sweep_records, number(words[3]));
    return (mode == "sweep" ? sweep : meddle)(history, words[2]);
  }
  if ((mode == "inspect" || mode == "stray") && count == 6) {
    History history(words[4], sweep_records, number(words[3]));
    return mode == "stray" ? stray(history, words[2], words[5])
                           : inspect(history, cells_of(words[5]), words[2]);
  }
  if (mode == "onlook" && count == 7) {
    History history(words[4], job_records, number(words[3]));
    return onlook(history, cells_of(words[5]), words[2], words[6]);
  }
  if ((mode == "intrude" || mode == "peek" || mode == "glance") && count == 6) {
    History history(words[4], job_records, number(words[3]));
    if (mode == "glance") return glance(history, words[2], words[5]);
    return (mode == "intrude" ? intrude : peek)(history, words[2], words[5]);
  }
  if (mode == "copy" && count == 4)
    return wrong_in_steps(words_in(words[2]), std::stoull(words[3])) == 0 ? 0 : 1;
  if (mode == "image" && count == 6) {
    History history(words[4], 1, 0);
    const auto [step, wrong] = check_dump(words[2], words[3]);
    Record& record = history.begin(Kind::image, 0, wrong, static_cast<std::uint32_t>(step));
    record.start_us = std::stoull(words[5]);
    return History::end(record, FDSM_OK);
  }
  if ((mode == "job" || mode == "stencil" || mode == "tiles" || mode == "race" || mode == "rewind" ||
       mode == "rumour" || mode == "arrays" || mode == "steps") &&
      count == 3) {
    const std::string folder = words[2];
    History history = history_of_rank(folder);
    if (mode == "steps") return steps(history, folder);
    if (mode == "race") return race(history, folder);
    if (mode == "rumour") return rumour(history, folder);
    if (mode == "arrays") return arrays(history, folder);
    if (mode == "rewind") return rewinder(history, folder);
    return (mode == "job" ? job : mode == "tiles" ? tiles : stencil)(history, folder + "/stop");
  }
  std::fputs(usage, stderr);
  return 2;
}

}  // namespace audit
