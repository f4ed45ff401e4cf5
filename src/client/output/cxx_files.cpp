#include "client/output/cxx_files.h"

#include <sys/uio.h>
#include <unistd.h>

#include <ios>
#include <map>
#include <mutex>
#include <ranges>
#include <vector>

#include "client/connection/process.h"
#include "client/guard/program_threads.h"
#include "client/interpose/interposed.h"
#include "client/output/file_bytes.h"
#include "client/output/flushing.h"

namespace fdsm::cxx_files {
namespace {

/// How a basic_filebuf of any letter begins. libstdc++'s ABI fixes this.
struct Head {
  const std::uintptr_t* methods;
  std::array<const char*, 3> input;
  const char* output_begin;
  const char* output_next;
  const char* output_end;
  const void* locale;
  pthread_mutex_t unused;
  FILE* file;  ///< The start of its __basic_file, which uses only the descriptor.
};

struct Writer {
  std::uintptr_t buffer;
  bool holds_parents_output = false;
};

/// Never destroyed, since streams are closed as the process exits.
struct Writers {
  std::recursive_mutex mutex;
  std::map<FILE*, Writer> of_file;
};
Writers& writers() {
  static auto& all = *new Writers;
  return all;
}

/// Nothing if it has moved by a call that passed no gate. Its old place may be unmapped by now.
std::optional<Head> head_of(FILE* file, const Writer& writer) {
  Head head{};
  const iovec to{&head, sizeof head};
  const iovec from{at<void>(writer.buffer), sizeof head};
  if (::process_vm_readv(::gettid(), &to, 1, &from, 1, 0) < 0 && errno != EFAULT)
    head = *at<Head>(writer.buffer);
  return head.file == file ? std::optional{head} : std::nullopt;
}

bool may_have_output(const std::optional<Head>& head) {
  return !head || head->output_next != head->output_begin;
}

[[maybe_unused]] const int sees_forks =
    ::pthread_atfork([] { writers().mutex.lock(); }, [] { writers().mutex.unlock(); }, nullptr);
[[maybe_unused]] const Writers& made_before_any_fork = writers();
[[maybe_unused]] const bool knows_inherited = run_in_children([] {
  new (&writers().mutex) std::recursive_mutex;
  for (auto& [file, writer] : writers().of_file)
    writer.holds_parents_output = may_have_output(head_of(file, writer));
});

Result<> flush(FILE* file, Writer& writer) {
  const auto head = head_of(file, writer);
  if (!may_have_output(head)) return writer.holds_parents_output = false, Result<>{};
  const std::string name = "the C++ stream of " + path_behind(::fileno(file)).string();
  if (!head) return flushing::leave_to_program(name, "do not move it while it is open");
  if (writer.holds_parents_output || other_threads_may_run(0)) {
    const Result<bool> may = flushing::may_flush_unguarded(name);
    if (!may || !*may) return may.map([](bool) {});
  }
  errno = 0;
  auto* const sync = at<int(std::uintptr_t)>(head->methods[flushing::place_of_sync]);
  try {
    return sync(writer.buffer) == 0 ? Result<>{} : flushing::outcome_for(name, errno);
  } catch (const std::exception& error) {
    return fail("cannot flush " + name + ": " + error.what());
  }
}

FILE* file_at(long address) { return *at<FILE*>(static_cast<std::uintptr_t>(address)); }

}  // namespace

long open(std::uintptr_t function, long file, long path, long mode, long permissions) {
  const long opened = at<long(long, long, long, long)>(function)(file, path, mode, permissions);
  if (opened == 0 || (mode & (std::ios::out | std::ios::app)) == 0) return opened;
  const std::lock_guard lock{writers().mutex};
  writers().of_file[file_at(file)] = {static_cast<std::uintptr_t>(file) - offsetof(Head, file)};
  return opened;
}

long close(std::uintptr_t function, long file) {
  if (FILE* const open = file_at(file)) {
    const std::lock_guard lock{writers().mutex};
    writers().of_file.erase(open);
  }
  return at<long(long)>(function)(file);
}

long move(std::uintptr_t function, long buffer, long other) {
  const std::lock_guard lock{writers().mutex};
  const long result = at<long(long, long)>(function)(buffer, other);
  for (const auto one : {static_cast<std::uintptr_t>(buffer), static_cast<std::uintptr_t>(other)}) {
    if (const auto found = writers().of_file.find(at<Head>(one)->file); found != writers().of_file.end())
      found->second.buffer = one;
  }
  return result;
}

Result<> flush_all() {
  const std::lock_guard lock{writers().mutex};
  Result<> result;
  // A sync() of the program's own may close and open files.
  auto& of_file = writers().of_file;
  const auto keys = std::views::keys(of_file);
  for (FILE* const file : std::vector(keys.begin(), keys.end())) {
    const auto found = of_file.find(file);
    if (found == of_file.end()) continue;
    if (Result<> flushed = flush(file, found->second); result) result = std::move(flushed);
  }
  return result;
}

}  // namespace fdsm::cxx_files
