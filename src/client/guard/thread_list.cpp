#include "client/guard/thread_list.h"

#include <dirent.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdio>
#include <string_view>

#include "system/fd.h"

namespace fdsm {
namespace {

/// Zero if the text does not start with one.
template <class Number>
Number number_in(std::string_view text, int base) {
  Number number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

/// A file of one thread, or of the caller for the name zero. Empty if it cannot be read.
class ThreadFile {
 public:
  // NOLINTNEXTLINE(*-member-init): filled next.
  ThreadFile(int name, const char* file, const char* folder = "/proc/self/task") {
    std::ignore = name == 0 ? std::snprintf(room_.data(), room_.size(), "/proc/thread-self/%s", file)
                            : std::snprintf(room_.data(), room_.size(), "%s/%d/%s", folder, name, file);
    const Fd opened{::open(room_.data(), O_RDONLY | O_CLOEXEC)};
    length_ =
        static_cast<std::size_t>(std::max<ssize_t>(::read(opened.get(), room_.data(), room_.size()), 0));
  }

  [[nodiscard]] std::string_view text() const { return {room_.data(), length_}; }

  /// The rest of the line.
  [[nodiscard]] std::string_view after(std::string_view label) const {
    const std::size_t place = text().find(label);
    const std::string_view rest = place == std::string_view::npos ? "" : text().substr(place + label.size());
    return rest.substr(0, rest.find('\n'));
  }

 private:
  std::array<char, 16384> room_;  // A user's groups come before the fields that matter.
  std::size_t length_ = 0;
};

// One id for each namespace, from that of /proc inwards.
constexpr std::string_view ids_label = "\nNSpid:\t";

int id_of(int name) {
  const ThreadFile status{name, "status"};
  const std::string_view ids = status.after(ids_label);
  return number_in<int>(ids.substr(ids.rfind('\t') + 1), 10);
}

/// Calls `visit(folder, name)`.
template <class Visit>
void for_each_entry(const char* path, Visit visit) {
  const Fd folder{::open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC)};
  alignas(dirent64) std::array<char, 4096> entries{};
  for (ssize_t length = 0; (length = ::getdents64(folder.get(), entries.data(), entries.size())) > 0;) {
    for (ssize_t at = 0; at < length;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(entries.data() + at);
      at += entry.d_reclen;
      visit(folder.get(), static_cast<const char*>(entry.d_name));
    }
  }
}

/// The ring lists each on a line such as "    0: 0x7f0000000000/4096".
bool any_buffer_of(const char* ring, bool (*matches)(std::uintptr_t, std::size_t)) {
  std::array<char, 4096> room{};
  std::ignore = std::snprintf(room.data(), room.size(), "/proc/self/fdinfo/%s", ring);
  const Fd file{::open(room.data(), O_RDONLY | O_CLOEXEC)};
  for (off_t place = 0;;) {
    const ssize_t length = ::pread(file.get(), room.data(), room.size(), place);
    std::string_view lines{room.data(), static_cast<std::size_t>(std::max<ssize_t>(length, 0))};
    lines = lines.substr(0, lines.rfind('\n') + 1);
    if (lines.empty()) return false;
    place += static_cast<off_t>(lines.size());
    constexpr std::string_view before = ": 0x";
    for (std::size_t at = 0; (at = lines.find(before, at)) != std::string_view::npos;) {
      const std::string_view rest = lines.substr(at += before.size());
      if (matches(number_in<std::uintptr_t>(rest, 16),
                  number_in<std::size_t>(rest.substr(rest.find('/') + 1), 10)))
        return true;
    }
  }
}

}  // namespace

bool for_each_other_thread(const std::function<void(ListedThread)>& visit) {
  const bool outer = ThreadFile{0, "status"}.after(ids_label).find('\t') != std::string_view::npos;
  const int self = ::gettid();
  bool saw_self = false;
  for_each_entry("/proc/self/task", [&](int, const char* entry) {
    const int name = number_in<int>(entry, 10);
    const int id = outer && name != 0 ? id_of(name) : name;
    saw_self = saw_self || id == self;
    if (id != 0 && id != self) visit({id, name});
  });
  return saw_self;
}

void for_each_descriptor(const std::function<void(int)>& visit) {
  for_each_entry("/proc/thread-self/fd", [&](int folder, const char* entry) {
    if (const int number = number_in<int>(entry, 10); *entry != '.' && number != folder) visit(number);
  });
}

bool has_forked_without_exec() {
  constexpr unsigned forked_without_exec = 0x40;
  const ThreadFile stat{0, "../../stat"};  // A thread has that flag in any case.
  std::string_view rest = stat.text().substr(stat.text().rfind(')') + 1);
  for (int field = 2; field < 9; ++field) rest.remove_prefix(rest.find(' ') + 1);
  return (number_in<unsigned>(rest, 10) & forked_without_exec) != 0;
}

bool any_buffer_of_a_ring(bool (*matches)(std::uintptr_t, std::size_t)) {
  bool found = false;
  for_each_entry("/proc/self/fd", [&](int folder, const char* entry) {
    std::array<char, 32> target{};
    if (::readlinkat(folder, entry, target.data(), target.size() - 1) < 0 ||
        std::string_view{target.data()} != "anon_inode:[io_uring]")
      return;
    found = found || any_buffer_of(entry, matches);
  });
  return found;
}

std::optional<ThreadStatus> status_of(ListedThread thread) {
  const ThreadFile status{thread.name, "status"};
  const std::string_view state = status.after("\nState:\t");
  // The kernel's workers for io_uring block every signal.
  if (state.empty() || state.starts_with('Z') || status.text().starts_with("Name:\tiou-"))
    return std::nullopt;
  return ThreadStatus{.asleep = state.starts_with('S'),
                      .blocked = number_in<std::uint64_t>(status.after("\nSigBlk:\t"), 16),
                      .pending = number_in<std::uint64_t>(status.after("\nSigPnd:\t"), 16)};
}

int most_descriptors_and_threads() {
  constexpr int usual_limit = 1024;
  const ThreadFile status{0, "status"};
  const int descriptors = number_in<int>(status.after("\nFDSize:\t"), 10);
  return descriptors == 0 ? usual_limit : descriptors + number_in<int>(status.after("\nThreads:\t"), 10);
}

SignalActions signal_actions_of(int pid) {
  const ThreadFile status{pid, "status", "/proc"};
  return {.ignored = number_in<std::uint64_t>(status.after("\nSigIgn:\t"), 16),
          .caught = number_in<std::uint64_t>(status.after("\nSigCgt:\t"), 16)};
}

void for_each_process(const std::function<void(int)>& visit) {
  for_each_entry("/proc", [&](int, const char* entry) {
    if (const int pid = number_in<int>(entry, 10); pid != 0) visit(pid);
  });
}

bool timers_are_scarce() {
  const ThreadFile status{0, "status"};
  const std::string_view queue = status.after("\nSigQ:\t");
  const auto limit = number_in<std::uint64_t>(queue.substr(queue.find('/') + 1), 10);
  return number_in<std::uint64_t>(queue, 10) > limit - limit / 4;
}

bool waits_in_read(int id) {
  static_assert(SYS_read == 0);
  bool waits = false;
  for_each_other_thread([&waits, id](ListedThread thread) {
    if (thread.id != id || !status_of(thread).value_or(ThreadStatus{}).asleep) return;
    waits = ThreadFile{thread.name, "syscall"}.text().starts_with("0 ");
  });
  return waits;
}

std::optional<FutexWait> futex_wait_of(ListedThread thread) {
  // The call's number, and then its arguments.
  const ThreadFile call{thread.name, "syscall"};
  if (number_in<long>(call.text(), 10) != SYS_futex) return std::nullopt;
  constexpr std::string_view gap = " 0x";
  const std::string_view arguments = call.after(gap);
  const auto operation = number_in<unsigned>(arguments.substr(arguments.find(gap) + gap.size()), 16);
  const auto command = static_cast<int>(operation) & FUTEX_CMD_MASK;
  if (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) return std::nullopt;
  return FutexWait{number_in<std::uintptr_t>(arguments, 16), (operation & FUTEX_PRIVATE_FLAG) != 0};
}

}  // namespace fdsm
