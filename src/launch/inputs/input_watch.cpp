#include "launch/inputs/input_watch.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>
#include <unordered_set>

#include "job/opened_files.h"
#include "launch/program_digest.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;
using job::FileUse;

constexpr int room_for_reports = 1 << 20;
constexpr std::chrono::milliseconds between_saves{100};
constexpr std::chrono::seconds time_for_last_digests{2};

/// Hosts differ in the system's files, and any program may change a cache or a setting.
bool may_be_input(const std::string& path, const std::string& here) {
  constexpr auto systems =
      std::to_array<std::string_view>({"/proc/", "/sys/", "/dev/", "/etc/", "/run/", "/usr/", "/lib/",
                                       "/lib64/", "/var/cache/", "/var/lib/", "/var/run/", "/var/spool/"});
  const bool is_near = here != "/" && path.starts_with(here + "/");
  const auto has = [&](const char* part) {
    return path.find(part, is_near ? here.size() : 0) != std::string::npos;
  };
  if (has("/.") || has("/__pycache__/") || has(".fdsm")) return false;
  if (is_near) return true;
  struct stat status{};
  return std::ranges::none_of(systems, [&](std::string_view start) { return path.starts_with(start); }) &&
         ::stat(path.c_str(), &status) == 0 && status.st_uid == ::geteuid();
}

std::string without_dots(const fs::path& path) {
  std::error_code ignored;
  // It may go up from where a link has led.
  if (std::ranges::count(path, fs::path{".."}) != 0)
    return fs::weakly_canonical(path.parent_path(), ignored) / path.filename();
  return path.lexically_normal();
}

}  // namespace

/// Nobody waits for its thread, since a file may be huge or its server down.
class InputWatch::Collector {
 public:
  Collector(fs::path file, Fd outlet, Fd inlet)
      : file_(std::move(file)), outlet_(std::move(outlet)), inlet_(std::move(inlet)) {}

  [[nodiscard]] int inlet() const { return inlet_.get(); }

  void begin(InputNote note) {
    const std::scoped_lock lock{mutex_};
    note_ = std::move(note);
    read_.clear();
    for (auto& [path, file] : note_.files) restamp(path, file);
    unsaved_ = true;
    save();
    wake();
  }

  void catch_up() {
    const std::scoped_lock lock{mutex_};
    take_reports();
    save();
    wake();
  }

  void end() {
    std::unique_lock lock{mutex_};
    take_reports();
    ended_ = true;
    wake();
    idle_.wait_for(lock, time_for_last_digests, [this] { return unread_.empty(); });
    save();
    file_.clear();
  }

  void run() {
    for (std::unique_lock lock{mutex_}; !ended_ || !unread_.empty();) {
      lock.unlock();
      pollfd event{outlet_.get(), POLLIN};
      ::poll(&event, 1, -1);
      lock.lock();
      take_reports();
      for (auto saved_at = std::chrono::steady_clock::now(); !unread_.empty();) {
        read_next(lock);
        if (std::chrono::steady_clock::now() - saved_at < between_saves) continue;
        save();
        saved_at = std::chrono::steady_clock::now();
      }
      save();
      idle_.notify_all();
    }
  }

 private:
  void wake() const { [[maybe_unused]] const ssize_t count = ::write(inlet_.get(), "", 1); }

  void save() {
    if (std::exchange(unsaved_, false) && !file_.empty()) (void)write_private_file(file_, note_.text());
  }

  void take_reports() {
    std::string reports;
    std::array<char, 1 << 14> chunk{};
    for (ssize_t count = 0; (count = ::read(outlet_.get(), chunk.data(), chunk.size())) > 0;)
      reports.append(chunk.data(), static_cast<std::size_t>(count));
    std::set<std::string_view> seen;
    for (std::size_t at = 0; at < reports.size();) {
      const std::string_view report{&reports[at]};
      at += report.size() + 1;
      if (report.empty()) continue;
      const FileUse use{report.front()};
      const std::string path = without_dots(report.substr(1));
      if (use == FileUse::unseen) {
        runs_commands_ = true;
        for (auto& [name, file] : note_.files) set_aside(file);
      } else if (use == FileUse::linked) {
        own_links_.insert(path);
        if (note_.files.contains(path)) set_aside(note_.files[path]);
      } else if (use == FileUse::either || use == FileUse::left_as_found) {
        note_either(path, use == FileUse::either);
      } else if (seen.insert(report).second) {
        use == FileUse::read ? note_read(path) : note_written(path);
      }
    }
  }

  static std::array<std::size_t, 2> names_of(const std::string& path) {
    std::error_code ignored;
    const std::hash<std::string> hash;
    return {hash(path), hash(fs::weakly_canonical(path, ignored))};
  }

  void note_read(const std::string& given) {
    const std::string path =
        own_links_.contains(given) ? fs::weakly_canonical(given, ignored_).string() : given;
    if (!may_be_input(path, here_) && !may_be_input(path, working_folder())) return;
    if (!stamp_of(path)) return;
    InputFile& file = note_.files[path];
    const auto names = names_of(path);
    if (read_[names.front()].contains(path) && stamp_of(path) != file.stamp) written_.insert(names.front());
    if (was_written(names)) set_aside(file);
    for (const std::size_t name : names) read_[name].insert(path);
    restamp(path, file);
  }

  [[nodiscard]] bool was_written(const std::array<std::size_t, 2>& names) const {
    return runs_commands_ || written_.contains(names.front()) || written_.contains(names.back());
  }

  void note_either(const std::string& path, bool opens) {
    if (opens) note_read(path);
    const std::size_t name = names_of(path).back();
    const int holders = open_for_either_[name] += opens ? 1 : -1;
    for (const std::string& alias : read_[name]) {
      const bool varies = holders != 0 || was_written(names_of(alias));
      unsaved_ = std::exchange(note_.files[alias].varies, varies) != varies || unsaved_;
      restamp(alias, note_.files[alias]);
    }
  }

  void note_written(const std::string& path) {
    if (const auto found = note_.files.find(path); found != note_.files.end()) set_aside(found->second);
    for (const std::size_t name : names_of(path)) {
      written_.insert(name);
      if (!read_.contains(name)) continue;
      for (const std::string& alias : read_.at(name)) set_aside(note_.files[alias]);
    }
  }

  void set_aside(InputFile& file) { unsaved_ = !std::exchange(file.varies, true) || unsaved_; }

  void restamp(const std::string& path, InputFile& file) {
    const std::uint64_t stamp = stamp_of(path).value_or(file.stamp);
    if (file.varies || (stamp == file.stamp && file.digest != 0)) return;
    file = {stamp};
    unread_.emplace(fs::file_size(path, ignored_), path);
    unsaved_ = true;
  }

  void read_next(std::unique_lock<std::mutex>& lock) {
    constexpr int chunks_between_looks = 64;
    const std::string path = unread_.begin()->second;
    const std::optional<std::uint64_t> stamp = stamp_of(path);
    lock.unlock();
    const std::uint64_t digest = digest_of_file(path, 1, [this, chunks = 0]() mutable {
      if (++chunks % chunks_between_looks == 0) catch_up();
    });
    lock.lock();
    std::erase_if(unread_, [&](const auto& entry) { return entry.second == path; });
    const auto found = note_.files.find(path);
    if (found != note_.files.end() && found->second.stamp == stamp && stamp_of(path) == stamp)
      found->second.digest = digest;
    unsaved_ = true;
    take_reports();
  }

  fs::path file_;
  const Fd outlet_;
  const Fd inlet_;
  std::error_code ignored_;
  const std::string here_ = fs::current_path(ignored_);
  std::mutex mutex_;
  std::condition_variable idle_;
  InputNote note_;
  /// These three go by names_of().
  std::map<std::size_t, int> open_for_either_;
  std::map<std::size_t, std::set<std::string>> read_;
  std::unordered_set<std::size_t> written_;
  std::set<std::string> own_links_;
  std::set<std::pair<std::uintmax_t, std::string>> unread_;  ///< The smallest first.
  bool runs_commands_ = false;
  bool unsaved_ = false;
  bool ended_ = false;
};

InputWatch::~InputWatch() {
  if (collector_) collector_->end();
}

std::string InputWatch::changed_file(std::uint64_t job_id, std::span<const std::string> may_change) {
  if (collector_) collector_->catch_up();
  const InputNote note = InputNote::from(note_);
  return note.job_id == job_id ? note.changed_file(may_change) : "";
}

std::vector<std::string> InputWatch::follow(std::uint64_t job_id) {
  if (!collector_) {
    std::array<int, 2> ends{};
    if (note_.empty() || ::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return {};
    ::fcntl(ends[0], F_SETPIPE_SZ, room_for_reports);
    ::fchmod(ends[0], job::opened_files_mode);
    collector_ = std::make_shared<Collector>(note_, Fd{ends[0]}, Fd{ends[1]});
    std::thread{&Collector::run, collector_}.detach();
  }
  collector_->catch_up();
  InputNote note = InputNote::from(note_);
  if (note.job_id != job_id) note = {job_id};
  collector_->begin(std::move(note));
  return {fmt::format("{}=/proc/{}/fd/{}", job::opened_files_variable, ::getpid(), collector_->inlet())};
}

}  // namespace fdsm::launch
