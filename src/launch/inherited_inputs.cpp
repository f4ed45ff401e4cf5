#include "launch/inherited_inputs.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

namespace fdsm::launch {
namespace {

// They share a page with the list of input files.
constexpr std::size_t most_remembered = 16;

}  // namespace

std::vector<int> find_inherited_inputs() {
  using Identity = std::pair<dev_t, ino_t>;
  std::map<int, Identity> pipes;
  std::set<Identity> written;
  std::vector<int> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd", error}) {
    const int number = std::stoi(entry.path().filename());
    const int flags = ::fcntl(number, F_GETFL);
    struct stat status{};
    if (::fcntl(number, F_GETFD) != 0 || (flags & O_PATH) != 0 || ::fstat(number, &status) != 0) continue;
    if ((flags & O_ACCMODE) != O_RDONLY) {
      written.emplace(status.st_dev, status.st_ino);
    } else if (number > STDERR_FILENO && S_ISFIFO(status.st_mode)) {
      pipes[number] = {status.st_dev, status.st_ino};
    } else if (number > STDERR_FILENO && S_ISREG(status.st_mode)) {
      files.push_back(number);
    }
  }
  std::vector<int> found;
  // One that ranks can also write, like make's job server, is no input.
  for (const auto& [number, pipe] : pipes) {
    if (!written.contains(pipe)) found.push_back(number);
  }
  found.insert(found.end(), files.begin(), files.end());
  return found;
}

InheritedInputs::InheritedInputs(Wakeup& wakeup, const std::vector<int>& numbers) {
  for (const int number : numbers) all_.emplace_back(wakeup, number);
}

std::map<int, Input*> InheritedInputs::together_with(Input& standard) {
  std::map<int, Input*> inputs{{STDIN_FILENO, &standard}};
  for (Inherited& one : all_) {
    if (inputs.size() <= most_remembered) inputs[one.number] = &one.input;
  }
  return inputs;
}

Result<> InheritedInputs::open() {
  for (Inherited& one : all_) {
    if (!one.source) return fail(fmt::format("cannot keep descriptor {} for the ranks", one.number));
    const Result<int> given = one.input.open(0);
    FDSM_TRY(given);
    if (::dup2(*given, one.number) < 0) return fail_errno("cannot pass an input on to the ranks");
    if (*given != one.source.get()) ::fcntl(*given, F_SETFL, ::fcntl(one.source.get(), F_GETFL) & O_NONBLOCK);
  }
  return {};
}

void InheritedInputs::begin(int group) {
  for (Inherited& one : all_) {
    one.input.begin(group);
    if (one.input.held()) one.input.release();
  }
}

std::string InheritedInputs::misread() const {
  for (const Inherited& one : all_) {
    if (!one.input.misread()) continue;
    return fmt::format(
        "a rank reads /dev/fd/{}, but this host cannot give it the input that the job began with. Give "
        "the same command the same input to go on with that, or add --resume to go on with another",
        one.number);
  }
  return "";
}

}  // namespace fdsm::launch
