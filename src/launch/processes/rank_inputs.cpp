#include "launch/processes/rank_inputs.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "job/refused_inputs.h"
#include "launch/processes/descriptors.h"

namespace fdsm::launch {

std::vector<int> inherited_inputs() {
  std::map<int, ino_t> inputs;
  std::set<ino_t> written_pipes;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd", ignored}) {
    const int fd = std::stoi(entry.path().filename());
    struct stat status{};
    if (fd <= STDERR_FILENO || ::fcntl(fd, F_GETFD) != 0 || ::fstat(fd, &status) != 0) continue;
    const bool reads = (::fcntl(fd, F_GETFL) & (O_ACCMODE | O_PATH)) == O_RDONLY;
    if (reads && !S_ISDIR(status.st_mode) && ::isatty(fd) == 0) inputs[fd] = status.st_ino;
    if (!reads && S_ISFIFO(status.st_mode)) written_pipes.insert(status.st_ino);
  }
  // With both ends it is a channel, such as make's for its tokens.
  std::vector<int> found;
  for (const auto& [fd, inode] : inputs) {
    if (!written_pipes.contains(inode)) found.push_back(fd);
  }
  return found;
}

std::map<int, RankInputs::Input>& RankInputs::inputs() {
  if (!inputs_.empty()) return inputs_;
  inputs_.emplace(STDIN_FILENO, Input{Source{STDIN_FILENO}});
  for (const int fd : inherited_) inputs_.emplace(fd, Input{Source{fd}});
  return inputs_;
}

InputMark RankInputs::mark_of_standard() { return inputs().at(STDIN_FILENO).source.mark(); }

Result<RankInput> RankInputs::open(const Share& share) {
  RankInput given{.standard = null_device()};
  std::vector<std::string> refused;
  for (auto& [fd, input] : inputs()) {
    input.trap.reset();
    auto& [first_fd, first] = *std::ranges::find_if(inputs_, [&input](const auto& other) {
      return &other.second == &input || other.second.source.is_twin_of(input.source);
    });
    input.offered = first_fd == fd ? input.source.from_start(input.used)
                                   : Fd{::fcntl(first.offered.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1)};
    const bool standard = fd == STDIN_FILENO;
    if (!(standard ? share.has_rank_zero : share.has_ranks)) continue;
    input.used = first.used = true;

    int readable = input.offered.get();
    const InputMark* had = standard && share.had ? &*share.had : nullptr;
    if (!input.offered || (had != nullptr && !can_stand_for(input.source.mark(), *had))) {
      // It is of the kind that the program has had, since some read only a file, and some only a pipe.
      const std::uint64_t size = input.source.size();
      Result<Trap> trap = (had != nullptr ? is_of_file(*had) : size != 0)
                              ? Trap::like_file(std::max(size, page_size))
                              : Trap::like_pipe();
      FDSM_TRY(trap);
      readable = input.trap.emplace(std::move(*trap)).bait();
      given.wires.push_back(input.trap->wire());
      // A rank may have closed its own descriptor, or be unable to see ours.
      refused.push_back(fmt::format("{}:/proc/{}/fd/{}", path_of_descriptor(fd), ::getpid(), readable));
    }
    if (standard) given.standard = readable;
    if (!standard && ::dup2(readable, fd) < 0) return fail_errno("cannot prepare the ranks' input");
  }
  if (!refused.empty())
    given.environment = {fmt::format("{}={}", job::refused_inputs_variable, fmt::join(refused, ":"))};
  return given;
}

bool RankInputs::consumed() const {
  return std::ranges::any_of(inputs_, [](const auto& entry) { return entry.second.source.consumed(); });
}

std::string RankInputs::misread() const {
  for (const auto& [fd, input] : inputs_) {
    if (!input.trap || !input.trap->touched()) continue;
    return fmt::format(
        "{}, which this host cannot give it again after the restart. Give the command anew with --continue. "
        "A job restarts by itself if every host has that input in a file",
        fd == STDIN_FILENO ? "rank 0 reads its standard input"
                           : fmt::format("a rank reads descriptor {}", fd));
  }
  return "";
}

}  // namespace fdsm::launch
