#include "launch/input_watch.h"

#include <sys/stat.h>

#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

// The longer it is, the more likely that somebody else reads a file.
constexpr Duration longest_start = 60s;
constexpr Duration pause_at_start = 20ms;
constexpr Duration pause_later = 100ms;

}  // namespace

InputWatch::InputWatch(const job::JobRecord& record, const Order& order, InputsRead stored,
                       std::map<int, Input*> inputs, std::filesystem::path socket, JobWrites::Ranks ranks,
                       Timeout call_timeout)
    : order_(order),
      inputs_(std::move(inputs)),
      socket_(std::move(socket)),
      call_timeout_(call_timeout),
      checkpoint_(record.checkpoint),
      step_(record.step),
      start_ends_(boot_time() + longest_start),
      stored_(std::move(stored)),
      now_(stored_),
      writes_(std::move(ranks)) {
  if (!record.has_checkpoint) now_.files.clear();
  if (now_.attempt == 0) now_.attempt = record.attempt;
  for (const auto& [number, input] : inputs_) input->expect(now_.descriptors[number]);
  folders_.emplace(order.command);  // Only now, or it would take our reading of those for the job's.
  work_ =
      std::async(std::launch::async, [this, dismissed = dismissal_.get_future()] { keep_watch(dismissed); });
}

InputWatch::~InputWatch() {
  dismissal_.set_value();
  work_.wait();
}

void InputWatch::keep_watch(const std::future<void>& dismissed) {
  for (const auto& [path, read] : std::exchange(now_.files, {})) carry_over(path, read);
  for (const std::filesystem::path& module : order_.compiled_modules) take_in(module);
  for (bool last = false; !last;) {
    store();
    last = dismissed.wait_for(folders_ ? pause_at_start : pause_later) == std::future_status::ready;
    const bool start_is_over = folders_ && !still_starts();
    const bool starts = folders_ && !last && !start_is_over;
    if (folders_) {
      for (const auto& [path, written] : starts ? folders_->take_events() : folders_->take_last_events()) {
        written ? void(judged_.insert(path)) : take_in(path);
        if (const auto file = watched_.find(path); written && file != watched_.end() && !file->second.carried)
          watched_.erase(file);
      }
      // What the ranks wrote at their start must not be dated later.
      if (!starts) writes_.look();
    }
    judge_changes(last);
    if (!starts) folders_.reset();
    // A pipe also ends when its writer is stopped with the job, so its end counts only if the job went on.
    note_descriptors(start_is_over);
  }
  store();
}

bool InputWatch::still_starts() {
  if (boot_time() >= start_ends_) return false;
  Connection* const node = connection();
  if (node == nullptr || node->era().value_or(Era{}).checkpoint <= checkpoint_) return true;
  // A first restore takes a checkpoint too, which holds no step.
  const auto record = job::read_record(*node, call_timeout_);
  if (record) checkpoint_ = record->checkpoint;
  return !record || record->step == step_;
}

void InputWatch::note_descriptors(bool with_ends) {
  for (const auto& [number, input] : inputs_) {
    const InputStart read = input->start_read(with_ends);
    InputStart& known = now_.descriptors[number];
    if (read.length > known.length || (read.length == known.length && read.size && !known.size)) known = read;
  }
}

void InputWatch::take_in(const std::string& path) {
  if (!judged_.insert(path).second || !has_room_for(path)) return;
  // Others may read the launcher's output or its host file, and both change between runs. Its input has
  // rules of its own.
  std::error_code ignored;
  for (const char* own :
       {"/proc/self/fd/0", "/proc/self/fd/1", "/proc/self/fd/2", order_.host_file.c_str()}) {
    if (std::filesystem::equivalent(path, own, ignored)) return;
  }
  Watched file = begin_watching(path);
  // A store through a mapping gives no event, and only the first gives the file a new time.
  const auto written = std::filesystem::last_write_time(path, ignored);
  if (written > began_ && written <= std::filesystem::file_time_type::clock::now()) return;
  if (const auto read = InputFile::at(path); read && read->size != 0) {
    now_.files[path] = file.read = *read;
    watched_[path] = file;
  }
}

bool InputWatch::has_room_for(const std::string& path) const {
  InputsRead all{.descriptors = now_.descriptors};
  for (const auto& [name, file] : watched_) all.files[name] = file.read;
  return all.has_room_for(path);
}

void InputWatch::carry_over(const std::string& path, const InputFile& read) {
  judged_.insert(path);
  Watched file = begin_watching(path);
  const auto now = InputFile::at(path);
  const bool same = now && now->digest == read.digest;
  if (!same && (!now || read.has_grown(path))) return;
  // It was compared before this attempt began, so the change is a new one.
  if (!same) file.stamp = {};
  file.carried = true;
  now_.files[path] = file.read = same ? *now : read;
  watched_[path] = file;
}

InputWatch::Watched InputWatch::begin_watching(const std::string& path) {
  const bool counted = JobWrites::prepare(path);
  const auto now = JobWrites::FileTime::clock::now();
  return {.stamp = stamp_of(path), .stamped = now, .counted = counted};
}

void InputWatch::judge_changes(bool last) {
  if (!watched_.empty()) writes_.look_if_due();
  now_.files.clear();
  for (auto entry = watched_.begin(); entry != watched_.end();) {
    auto& [path, file] = *entry;
    if (is_output(path, file, last)) {
      entry = watched_.erase(entry);
      continue;
    }
    // Removing or emptying a file dirties no page, so the job may have done that.
    if (std::get<1>(file.stamp) != 0 || file.suspect)
      now_.files[path] = {file.read.digest, file.edited ? 0 : file.read.size};
    ++entry;
  }
}

bool InputWatch::is_output(const std::string& path, Watched& file, bool last) {
  const auto now = JobWrites::FileTime::clock::now();
  const Stamp stamp = stamp_of(path);
  if (stamp == file.stamp && !file.suspect) {
    file.stamped = now;
    return false;
  }
  // A file that is renamed into place was written earlier.
  std::error_code missing;
  const auto written = std::filesystem::last_write_time(path, missing);
  if (!file.counted || writes_.possible_since(missing ? file.stamped : std::min(written, file.stamped)))
    return true;
  file.suspect = !file.suspect && !last;
  if (file.suspect) return false;
  // What grows again and again is a log, such as the one in which tee or Slurm keeps the job's output.
  if (std::exchange(file.edited, true) && file.read.has_grown(path)) return true;
  file.stamp = stamp;
  file.stamped = now;
  file.counted = missing || JobWrites::prepare(path);
  return false;
}

void InputWatch::store() {
  const auto is_empty = [](const InputsRead& inputs) {
    return inputs.files.empty() && std::ranges::all_of(inputs.descriptors, [](const auto& one) {
             return one.second == InputStart{};
           });
  };
  if (!in_doubt_ && (now_ == stored_ || (is_empty(now_) && is_empty(stored_)))) return;
  Connection* const node = connection();
  in_doubt_ = node == nullptr || !now_.store(*node, call_timeout_);
  if (!in_doubt_) stored_ = now_;
}

Connection* InputWatch::connection() {
  if (!connection_ || !connection_->usable())
    connection_ = Connection::attach(socket_.c_str(), nullptr, call_timeout_);
  return connection_.get();
}

InputWatch::Stamp InputWatch::stamp_of(const std::string& path) {
  struct stat status{};
  ::stat(path.c_str(), &status);
  return {status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

}  // namespace fdsm::launch
