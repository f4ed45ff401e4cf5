#include "launch/rank_inputs.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "job/refused_inputs.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

// How shells name <(...). Users choose lower numbers, and may give one pipe to several commands.
constexpr int least_of_bash = 32;  // From /dev/fd/63 down.
constexpr int least_of_zsh = 11;   // From /proc/self/fd/11 up.

bool is_named(int fd, const std::vector<std::string>& command, std::string_view folder = "/fd") {
  const std::string name = fmt::format("{}/{}", folder, fd);
  return std::ranges::any_of(command, [&](const std::string& word) {
    const std::size_t at = word.rfind(name);
    return at != std::string::npos && std::isdigit(static_cast<unsigned char>(word[at + name.size()])) == 0;
  });
}

bool is_own(int fd, const std::vector<std::string>& command) {
  const Source::Kind kind = Source{fd}.kind();
  const bool substituted =
      kind == Source::Kind::stream && !is_named_pipe(fd) &&
      (fd >= least_of_bash || (fd >= least_of_zsh && is_named(fd, command, "/proc/self/fd")));
  return (substituted || kind == Source::Kind::none) && is_named(fd, command);
}

std::string describe_other(int fd) {
  return fmt::format(
      "a rank reads {}, but cannot be given the input that the job began with. Give the command again with "
      "that, or add --resume to go on with another",
      path_of_descriptor(fd));
}

Result<> put_in_place(int fd, int replacement) {
  return ::dup2(replacement, fd) < 0 ? fail_errno("cannot prepare the ranks' input") : Result<>{};
}

}  // namespace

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

// mpirun closes its ranks' input a second or more before it passes a signal on.
RankInputs::RankInputs(const Order& order, Wakeup& wakeup, bool under_mpi)
    : time_for_signal_(under_mpi ? 3s : 50ms), standard_(STDIN_FILENO, wakeup, time_for_signal_) {
  for (const int fd : order.inherited) {
    if (is_own(fd, order.command) && own_.size() < InputsRead::most_streams - 1) {
      own_.try_emplace(fd, fd, wakeup, time_for_signal_);
    } else if (const Source source{fd}; source.kind() == Source::Kind::file) {
      std::optional<int> twin = are_twins(fd, STDIN_FILENO) ? std::optional{STDIN_FILENO} : std::nullopt;
      for (const auto& [earlier, shared] : shared_) {
        if (are_twins(fd, earlier)) twin = earlier;
      }
      shared_[fd].start = source.start();
      shared_[fd].twin = twin;
    } else if (source.kind() == Source::Kind::none) {
      shared_[fd].start = 0;
    } else if (source.kind() == Source::Kind::stream) {
      shared_.try_emplace(fd);
    }
  }
}

std::vector<std::string> RankInputs::files() const {
  std::vector<std::string> paths;
  for (const auto& [fd, shared] : shared_) {
    if (!shared.trap && Source{fd}.kind() == Source::Kind::file) paths.push_back(path_of_descriptor(fd));
  }
  return paths;
}

std::map<std::string, std::string> RankInputs::displaced() const {
  std::map<std::string, std::string> paths;
  for (const auto& [fd, shared] : shared_) {
    if (shared.trap) paths[path_of_descriptor(fd)] = path_of_descriptor(shared.displaced.get());
  }
  return paths;
}

Result<RankInput> RankInputs::open(const job::JobRecord& record, const InputsRead* read) {
  RankInput given{.standard = null_device()};
  std::vector<std::string> refused;
  // A rank may have closed its own descriptor, or be unable to see ours.
  const auto note = [&](int fd, const Input::Opened& opened) {
    given.wires.push_back(opened.wire);
    if (opened.may_be_trap)
      refused.push_back(fmt::format("{}:/proc/{}/fd/{}", path_of_descriptor(fd), ::getpid(), opened.fd));
  };
  // Each host may have its own, so they are compared only until a job that resumes has confirmed the list or
  // made a checkpoint. Neither vouches for one that was found to differ.
  const bool resumes = read != nullptr && read->attempt + record.attempts <= record.attempt &&
                       record.stalls + 1 >= record.attempts;
  const bool first = !std::exchange(opened_, true);
  if (read != nullptr && record.attempts == 1) {
    compare_glances(*read);
  } else if (first && record.has_checkpoint) {
    // Rank zero may come here when other ranks have read them.
    for (const auto& [fd, shared] : shared_) first_glances_[fd] = glance_at(fd, {});
  }
  for (const auto& [fd, glance] : first_glances_) {
    const bool compared = resumes || (read != nullptr && read->unconfirmed.contains(fd));
    if (compared && read->glances.contains(fd) && read->glances.at(fd) != glance) others_.insert(fd);
  }
  if (read != nullptr) {
    const auto opened = standard_.open(read->stream(STDIN_FILENO),
                                       record.unlaunched ? std::nullopt : std::optional{record.input},
                                       others_.contains(STDIN_FILENO), !first);
    FDSM_TRY(opened);
    given.standard = opened->fd;
    note(STDIN_FILENO, *opened);
  }
  for (auto& [fd, own] : own_) {
    if (read != nullptr && !own.listed && (resumes || read->stream(fd).says_nothing())) {
      own.expected = read->stream(fd);
      own.listed = true;
    }
    if (read != nullptr) own.in_list = read->stream(fd);
    const auto opened = own.input.open(own.expected, std::nullopt, others_.contains(fd), !first);
    FDSM_TRY(opened);
    FDSM_TRY(put_in_place(fd, opened->fd));
    note(fd, *opened);
  }
  for (auto& [fd, shared] : shared_) {
    FDSM_TRY(renew(fd, shared));
    if (shared.trap) note(fd, {shared.trap->bait(), shared.trap->wire(), true});
  }
  if (!refused.empty())
    given.environment = {fmt::format("{}={}", job::refused_inputs_variable, fmt::join(refused, ":"))};
  return given;
}

void RankInputs::compare_glances(const InputsRead& read) {
  const auto look = [&](int fd) {
    if (const auto listed = read.glances.find(fd); listed != read.glances.end()) {
      if (glance_at(fd, Source::time_to_repeat) != listed->second) others_.insert(fd);
    } else if (const std::uint64_t glance = glance_at(fd, {}); glance != 0 || fd == STDIN_FILENO) {
      glances_[fd] = glance;
    }
  };
  look(STDIN_FILENO);
  for (const auto& [fd, shared] : shared_) look(fd);
  for (const auto& [fd, own] : own_) {
    if (read.glances.contains(fd)) look(fd);
  }
}

Result<> RankInputs::renew(int fd, Shared& shared) const {
  const bool same = !others_.contains(fd);
  if (same && !std::exchange(shared.given, true)) {
    if (shared.start) shared.start = offset_of(fd);
    if (!shared.start) shared.reads = watch_for_reads(fd);
    return {};
  }
  if (shared.trap) return {};
  if (same && shared.twin && offset_of(*shared.twin) == shared.start &&
      (*shared.twin == STDIN_FILENO || !shared_.at(*shared.twin).trap))
    return put_in_place(fd, *shared.twin);
  if (same && (shared.start ? shared.callers_offset.rewind(fd, *shared.start)
                            : shared.reads && bytes_waiting(shared.reads.get()) == 0))
    return {};
  shared.displaced.reset(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
  struct stat status{};
  ::fstat(fd, &status);
  Result<Trap> trap = shared.start && status.st_size != 0
                          ? Trap::like_file(static_cast<std::uint64_t>(status.st_size))
                          : Trap::like_pipe();
  FDSM_TRY(trap);
  return put_in_place(fd, shared.trap.emplace(std::move(*trap)).bait());
}

void RankInputs::begin() {
  standard_.begin();
  for (auto& [fd, own] : own_) own.input.begin();
}

void RankInputs::note_stop() {
  standard_.note_stop();
  for (auto& [fd, own] : own_) own.input.note_stop();
}

std::map<int, InputStart> RankInputs::known() {
  std::map<int, InputStart> all{{STDIN_FILENO, standard_.known()}};
  for (auto& [fd, own] : own_) {
    if (!own.listed && own.in_list && own.input.known().length >= own.in_list->length)
      own.listed = own.input.has_begun_as(*std::exchange(own.in_list, std::nullopt));
    if (own.listed) all[fd] = own.input.known();
  }
  return all;
}

std::string RankInputs::misread() const {
  if (standard_.misread()) {
    return "rank 0 reads its standard input, but this host cannot give it the one that the job began with. "
           "Give every host the same file to go on with that, or add --resume to go on with another";
  }
  for (const auto& [fd, own] : own_) {
    if (own.input.misread()) return describe_other(fd);
  }
  for (const auto& [fd, shared] : shared_) {
    if (!shared.trap || !shared.trap->touched()) continue;
    if (others_.contains(fd)) return describe_other(fd);
    return fmt::format(
        "a rank reads descriptor {}, which was used up before the restart. The same command resumes", fd);
  }
  return "";
}

}  // namespace fdsm::launch
