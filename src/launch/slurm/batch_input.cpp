#include "launch/slurm/batch_input.h"

#include <poll.h>
#include <sys/mman.h>

#include "launch/processes/source.h"
#include "launch/program_digest.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "system/clock.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr const char* own_input = "/proc/self/fd/0";
constexpr Duration time_for_first_byte = 3s;
constexpr int widest_pipe = 1 << 20;
constexpr std::uint64_t most_received = std::uint64_t{64} << 20;
constexpr const char* size_variable = "FDSM_INPUT_BYTES";

bool is_ready(int fd, short events, Duration patience = {}) {
  pollfd wanted{fd, events};
  return ::poll(&wanted, 1, static_cast<int>(patience / 1ms)) > 0;
}

bool pipe_has_room() {
  const Fd inlet{::open(own_input, O_WRONLY | O_NONBLOCK | O_CLOEXEC)};
  return inlet && is_ready(inlet.get(), POLLOUT);
}

// They stay in a pipe, since a loop around this command may read its own lines from there.
Result<std::string> bytes_of_stream() {
  if (::fcntl(STDIN_FILENO, F_GETPIPE_SZ) < 0) return read_all(STDIN_FILENO, "the socket on standard input");
  ::fcntl(STDIN_FILENO, F_SETPIPE_SZ, widest_pipe);
  for (Time notice_due = boot_time() + time_for_first_byte;
       !is_ready(STDIN_FILENO, 0, 100ms) && pipe_has_room();) {
    if (boot_time() < notice_due) continue;
    say("waiting for the end of standard input, which every host gets. If the job has none, add </dev/null");
    notice_due = never;
  }
  const Fd copy = Source{STDIN_FILENO}.from_start(true);
  if (!copy && !is_ready(STDIN_FILENO, 0)) return fail("the pipe on standard input holds over 1 MB");
  return read_all(copy ? copy.get() : STDIN_FILENO, "the pipe on standard input");
}

Result<> put_in_place(const std::string& bytes) {
  const Fd file{::memfd_create("fdsm-input", MFD_CLOEXEC)};
  if (!file || ::pwrite(file.get(), bytes.data(), bytes.size(), 0) != std::ssize(bytes) ||
      ::dup2(file.get(), STDIN_FILENO) < 0)
    return fail_errno("cannot keep a copy of standard input");
  return {};
}

const char* batch_input() {
  std::error_code ignored;
  return std::filesystem::is_regular_file(own_input, ignored) ? own_input : "/dev/null";
}

off_t input_offset() { return std::max<off_t>(::lseek(STDIN_FILENO, 0, SEEK_CUR), 0); }

}  // namespace

Result<> settle_batch_input() {
  std::error_code ignored;
  if (!std::filesystem::is_fifo(own_input, ignored) && !std::filesystem::is_socket(own_input, ignored))
    return {};
  // Slurm gives a batch script no pipe, so there it is the script's own. Elsewhere it may be a login's.
  if (slurm::job_of_script() == 0 && !is_ready(STDIN_FILENO, POLLIN, time_for_first_byte)) {
    say("standard input is silent, and this is no batch script, so the ranks get none");
    return {};
  }
  const Result<std::string> bytes = bytes_of_stream();
  if (!bytes) return fail(bytes.error().message + ". Give the job its input in a file, or </dev/null");
  return put_in_place(*bytes);
}

std::uint64_t digest_of_batch_input() {
  return digest_of_file(batch_input(), static_cast<std::uint64_t>(input_offset()));
}

Fd open_batch_input() {
  Fd input{::open(batch_input(), O_RDONLY | O_CLOEXEC)};
  ::lseek(input.get(), input_offset(), SEEK_SET);
  return input;
}

std::string announce_batch_input() {
  const std::uint64_t size = Source{STDIN_FILENO}.size();
  return fmt::format("{}={}", size_variable, size != 0 && size <= most_received ? std::to_string(size) : "");
}

Result<> receive_batch_input() {
  const std::string size{environment_variable(size_variable)};
  ::unsetenv(size_variable);
  if (size.empty()) return {};
  const Result<std::string> bytes = read_all(STDIN_FILENO, "standard input");
  FDSM_TRY(bytes);
  if (std::to_string(bytes->size()) != size)
    return fail(fmt::format("srun has passed on {} of the {} bytes of standard input", bytes->size(), size));
  return put_in_place(*bytes);
}

}  // namespace fdsm::launch
