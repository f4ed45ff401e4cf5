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

/// Of a basic_filebuf of any letter, in words. Each library's ABI fixes these.
struct Layout {
  std::string_view type;  ///< How its mangled name begins.
  std::size_t output_begin;
  std::size_t file;
};
constexpr Layout gnu{"St13basic_filebuf", 4, 13};  // The file is the start of its __basic_file.
constexpr Layout llvm{"NSt3__113basic_filebuf", 5, 15};
using Head = std::array<std::uintptr_t, llvm.file + 1>;

struct Writer {
  std::uintptr_t buffer;
  const Layout* layout = &gnu;
  bool has_gates = true;  ///< Otherwise it is forgotten once it has closed its file or handed it on.
  bool holds_parents_output = false;
};

/// Never destroyed, since streams are closed as the process exits.
struct Writers {
  std::recursive_mutex mutex;
  std::map<FILE*, Writer> of_file;
  std::map<FILE*, Registers> openers;  ///< Since the last flush.
};
Writers& writers() {
  static auto& all = *new Writers;
  return all;
}

/// Zeros where nothing is mapped. If the system forbids that look, it is a plain one only if `is_trusted`.
template <class Value>
Value peek(std::uintptr_t address, bool is_trusted = false) {
  Value value{};
  const iovec to{&value, sizeof value};
  const iovec from{at<void>(address), sizeof value};
  if (::process_vm_readv(::gettid(), &to, 1, &from, 1, 0) < 0 && errno != EFAULT && is_trusted)
    value = *at<Value>(address);
  return value;
}

/// Nothing if it has moved by a call that passed no gate. Its old place may be unmapped by now.
std::optional<Head> head_of(FILE* file, const Writer& writer) {
  const auto head = peek<Head>(writer.buffer, writer.has_gates);
  if (head[writer.layout->file] != word(file)) return std::nullopt;
  if (writer.has_gates) return head;
  const auto type = peek<std::uintptr_t>(head.front() - sizeof(void*));
  const auto name = peek<std::array<char, 32>>(peek<std::uintptr_t>(type + sizeof(void*)));
  const bool is_buffer = std::string_view{name.data(), name.size()}.starts_with(writer.layout->type);
  return is_buffer ? std::optional{head} : std::nullopt;
}

bool may_have_output(const std::optional<Head>& head, const Writer& writer) {
  const std::size_t begin = writer.layout->output_begin;
  return head ? (*head)[begin] != (*head)[begin + 1] : writer.has_gates;
}

/// The address is that of a __basic_file, or of libc++'s buffer, or of a stream that has one after a word or
/// two.
std::optional<Writer> buffer_among(FILE* file, const Registers& registers) {
  constexpr auto places = std::to_array<std::pair<const Layout*, std::uintptr_t>>(
      {{&gnu, -gnu.file}, {&llvm, 0}, {&llvm, 1}, {&llvm, 2}});
  for (const std::uintptr_t address : registers) {
    for (const auto& [layout, words] : places) {
      if (const Writer writer{address + words * sizeof(void*), layout, false}; head_of(file, writer))
        return writer;
    }
  }
  return std::nullopt;
}

void find_ungated() {
  auto& of_file = writers().of_file;
  std::erase_if(of_file,
                [](const auto& one) { return !one.second.has_gates && !head_of(one.first, one.second); });
  for (const auto& [file, registers] : std::exchange(writers().openers, {})) {
    if (const auto writer = of_file.contains(file) ? std::nullopt : buffer_among(file, registers))
      of_file.emplace(file, *writer);
  }
}

[[maybe_unused]] const int sees_forks =
    ::pthread_atfork([] { writers().mutex.lock(); }, [] { writers().mutex.unlock(); }, nullptr);
[[maybe_unused]] const Writers& made_before_any_fork = writers();
[[maybe_unused]] const bool knows_inherited = run_in_children([] {
  new (&writers().mutex) std::recursive_mutex;
  writers().openers.clear();
  for (auto& [file, writer] : writers().of_file)
    writer.holds_parents_output = may_have_output(head_of(file, writer), writer);
});

Result<> flush(FILE* file, Writer& writer) {
  const auto head = head_of(file, writer);
  if (!may_have_output(head, writer)) return writer.holds_parents_output = false, Result<>{};
  const std::string name = "the C++ stream of " + path_behind(::fileno(file)).string();
  if (!head) return flushing::leave_to_program(name, "do not move it while it is open");
  if (writer.holds_parents_output || other_threads_may_run(0)) {
    const Result<bool> may = flushing::may_flush_unguarded(name);
    if (!may || !*may) return may.map([](bool) {});
  }
  errno = 0;
  auto* const sync = at<int(std::uintptr_t)>(at<std::uintptr_t>(head->front())[flushing::place_of_sync]);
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
  writers().of_file[file_at(file)] = {static_cast<std::uintptr_t>(file) - gnu.file * sizeof(void*)};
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
    if (const auto found = writers().of_file.find(at<FILE*>(one)[gnu.file]); found != writers().of_file.end())
      found->second.buffer = one;
  }
  return result;
}

[[gnu::no_sanitize_address]] Registers callers_registers(const void* frame) {
  Registers registers;
  const auto* const saved = static_cast<const volatile std::uintptr_t*>(frame) - 1 - registers.size();
  for (std::size_t index = 0; index < registers.size(); ++index) registers[index] = saved[index];
  return registers;
}

void note_opener(FILE* file, const Registers& registers) {
  const std::lock_guard lock{writers().mutex};
  writers().openers[file] = registers;
}

Result<> flush_all() {
  const std::lock_guard lock{writers().mutex};
  find_ungated();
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
