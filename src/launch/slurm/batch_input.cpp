#include "launch/slurm/batch_input.h"

#include <poll.h>
#include <sys/mman.h>

#include "launch/processes/source.h"
#include "launch/story.h"
#include "system/clock.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr const char* own_input = "/proc/self/fd/0";
constexpr Duration time_for_first_byte = 3s;

bool is_ready(int fd, short events, Duration patience = {}) {
  pollfd wanted{fd, events};
  return ::poll(&wanted, 1, static_cast<int>(patience / 1ms)) > 0;
}

bool pipe_has_room() {
  const Fd inlet{::open(own_input, O_WRONLY | O_NONBLOCK | O_CLOEXEC)};
  return inlet && is_ready(inlet.get(), POLLOUT);
}

// What fits stays in the pipe, since a loop around this command may read its own lines from there.
Result<std::string> bytes_of_stream() {
  for (Time notice_due = boot_time() + time_for_first_byte;
       !is_ready(STDIN_FILENO, 0, 100ms) && pipe_has_room();) {
    if (boot_time() < notice_due) continue;
    say("waiting for the end of standard input, which every host gets. If the job has none, add </dev/null");
    notice_due = never;
  }
  const Fd copy = Source{STDIN_FILENO}.from_start(true);
  return read_all(copy ? copy.get() : STDIN_FILENO, "the pipe on standard input");
}

}  // namespace

Result<> settle_batch_input() {
  std::error_code ignored;
  if (!std::filesystem::is_fifo(own_input, ignored) && !std::filesystem::is_socket(own_input, ignored))
    return {};
  // Slurm gives a batch script no pipe, so there it is the script's own. Elsewhere it may be a login's.
  if (environment_variable("ENVIRONMENT") != "BATCH" &&
      !is_ready(STDIN_FILENO, POLLIN, time_for_first_byte)) {
    say("standard input is silent, and this is no batch script, so the ranks get none");
    return {};
  }
  const Result<std::string> bytes = bytes_of_stream();
  if (!bytes) return fail(bytes.error().message + "; give the input in a file");
  const Fd file{::memfd_create("fdsm-input", MFD_CLOEXEC)};
  if (!file || ::pwrite(file.get(), bytes->data(), bytes->size(), 0) != std::ssize(*bytes) ||
      ::dup2(file.get(), STDIN_FILENO) < 0)
    return fail_errno("cannot keep a copy of standard input");
  return {};
}

const char* batch_input() {
  std::error_code ignored;
  return std::filesystem::is_regular_file(own_input, ignored) ? own_input : "/dev/null";
}

Fd open_batch_input() {
  Fd input{::open(batch_input(), O_RDONLY | O_CLOEXEC)};
  ::lseek(input.get(), ::lseek(STDIN_FILENO, 0, SEEK_CUR), SEEK_SET);
  return input;
}

}  // namespace fdsm::launch
