#include "channel/stake.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <filesystem>

#include "system/files.h"

namespace fdsm::stake {
namespace {

constexpr std::string_view link_folder = "/dev/shm/";
constexpr rlim_t family_bits = 0xff'ffff;

/// Children inherit the limit, so it holds the pid. Under a hard limit there is room for only a part of that,
/// so now and then a spawned program is fenced for nothing.
constexpr rlim_t limit_for(int pid, std::uint64_t family, rlim_t hard) {
  const auto own = static_cast<rlim_t>(pid);
  if (hard == RLIM_INFINITY) return rlim_t{0x7fd5} << 48 | own << 24 | (family & family_bits);
  return hard == 0 ? RLIM_INFINITY : own % hard;
}

constexpr time_t least_interval = 0x7f00'0000;

std::optional<std::uint64_t> family_in_timer() {
  itimerval timer{};
  ::getitimer(ITIMER_VIRTUAL, &timer);
  const auto family = static_cast<std::uint64_t>(timer.it_interval.tv_sec - least_interval);
  return family <= family_bits ? std::optional{family} : std::nullopt;
}

/// An exec keeps the interval, and no child inherits it. A timer that runs is the program's.
void set_interval(time_t seconds) {
  itimerval timer{};
  if (::getitimer(ITIMER_VIRTUAL, &timer) != 0 || timerisset(&timer.it_value)) return;
  timer.it_interval = {.tv_sec = seconds};
  ::setitimer(ITIMER_VIRTUAL, &timer, nullptr);
}

std::string link_prefix(std::uint64_t pid_namespace) {
  return std::string{link_folder} + "fdsm-stake-" + std::to_string(pid_namespace) + "-";
}

std::string link_of(const Holder& holder) {
  return link_prefix(holder.pid_namespace) + std::to_string(holder.pid) + "-" + std::to_string(holder.start);
}

/// Empty if there is no link. Anybody can make one, but only a node or process of ours has the word. We may
/// have been root when it was made.
std::string family_named_by(const std::string& link) {
  struct stat status{};
  if (::lstat(link.c_str(), &status) != 0) return "";
  if (status.st_uid != ::geteuid() && status.st_uid != ::getuid() && status.st_uid != 0) return "";
  std::error_code absent;
  return std::filesystem::read_symlink(link, absent);
}

template <class Number>
Number leading_number(std::string_view text) {
  Number number = 0;
  std::from_chars(text.begin(), text.end(), number);
  return number;
}

}  // namespace

Holder Holder::self() {
  constexpr int fields_before_start = 20;
  const std::string status = read_file("/proc/self/stat").value_or("");
  struct stat space{};
  if (status.empty() || ::stat("/proc/self/ns/pid", &space) != 0) return {.pid = ::getpid()};
  std::size_t at = status.rfind(')');
  for (int field = 0; field < fields_before_start; ++field) at = status.find(' ', at) + 1;
  return {space.st_ino, leading_number<std::uint64_t>(std::string_view{status}.substr(at)), ::getpid()};
}

void carry(std::uint64_t family) { set_interval(least_interval + static_cast<time_t>(family & family_bits)); }

void put(int process, const Holder& holder, std::uint64_t family) {
  if (process == ::getpid()) carry(family);
  if (rlimit limit{}; process != 0 && ::prlimit(process, RLIMIT_LOCKS, nullptr, &limit) == 0) {
    limit.rlim_cur = limit_for(holder.pid, family, limit.rlim_max);
    ::prlimit(process, RLIMIT_LOCKS, &limit, nullptr);
  }
  if (holder.pid_namespace == 0) return;
  const std::string link = link_of(holder);
  const std::string name = std::to_string(family);
  if (family_named_by(link) == name) return;
  clear(holder);
  std::error_code ignored;
  std::filesystem::create_symlink(name, link, ignored);
}

void withdraw(const Holder& self) {
  if (rlimit limit{}; ::getrlimit(RLIMIT_LOCKS, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_LOCKS, &limit);
  }
  if (family_in_timer()) set_interval(0);
  clear(self);
}

bool held(const Holder& self, std::optional<std::uint64_t> family) {
  const std::string name = family_named_by(link_of(self));
  if (!name.empty() && (!family || name == std::to_string(*family))) return true;
  if (const auto carried = family_in_timer(); carried && (!family || carried == (*family & family_bits)))
    return true;
  return is_in_limit(self, family);
}

bool is_in_limit(const Holder& self, std::optional<std::uint64_t> family) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_LOCKS, &limit) == 0 &&
         limit.rlim_cur == limit_for(self.pid, family.value_or(limit.rlim_cur), limit.rlim_max);
}

void clear(const Holder& holder) { ::unlink(link_of(holder).c_str()); }

void sweep() {
  const std::string prefix = link_prefix(Holder::self().pid_namespace);
  std::error_code error;
  for (std::filesystem::directory_iterator next{link_folder, error}, end; !error && next != end;
       next.increment(error)) {
    const std::string_view link = next->path().native();
    if (!link.starts_with(prefix)) continue;
    const int pid = leading_number<int>(link.substr(prefix.size()));
    if (pid > 0 && ::kill(pid, 0) != 0 && errno == ESRCH) ::unlink(next->path().c_str());
  }
}

}  // namespace fdsm::stake
