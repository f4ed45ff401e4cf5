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
                       RankInputs& inputs, std::filesystem::path socket, Timeout call_timeout)
    : order_(order),
      inputs_(inputs),
      socket_(std::move(socket)),
      call_timeout_(call_timeout),
      checkpoint_(record.checkpoint),
      step_(record.step),
      start_ends_(boot_time() + longest_start),
      stored_(std::move(stored)),
      now_(stored_),
      displaced_(inputs.displaced()),
      folders_(std::in_place, order.command, inputs.files()) {
  if (now_.attempt == 0) now_.attempt = record.attempt;
  for (const auto& [fd, glance] : inputs.take_glances()) {
    if (now_.glances.size() < InputsRead::most_streams && now_.has_room_for(path_of_descriptor(fd)))
      now_.glances[fd] = glance;
  }
  for (const auto& [fd, glance] : now_.glances) {
    if (!inputs.is_other(fd)) glance_stamps_[fd] = stamp_of(path_of_descriptor(fd));
  }
  work_ =
      std::async(std::launch::async, [this, dismissed = dismissal_.get_future()] { keep_watch(dismissed); });
}

InputWatch::~InputWatch() {
  dismissal_.set_value();
  work_.wait();
}

void InputWatch::keep_watch(const std::future<void>& dismissed) {
  note_streams();
  for (const auto& [path, digest] : std::exchange(now_.files, {})) {
    take_in(path);
    if (now_.files[path] != digest) drop(path);
  }
  for (const std::filesystem::path& module : order_.compiled_modules) take_in(module);
  for (bool last = false; !last;) {
    store();
    last = dismissed.wait_for(folders_ ? pause_at_start : pause_later) == std::future_status::ready;
    const bool starts = folders_ && !last && still_starts();
    if (folders_) {
      for (const auto& [path, written, opened] :
           starts ? folders_->take_events() : folders_->take_last_events()) {
        // Standard input has rules of its own, and we read it too.
        if (std::error_code ignored;
            !written && !opened &&
            std::filesystem::equivalent(path, path_of_descriptor(STDIN_FILENO), ignored))
          continue;
        written ? void(judged_.insert(path)) : take_in(path);
        if (written) drop(path);
      }
      if (!starts) folders_.reset();
    }
    drop_changed();
    note_streams();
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

void InputWatch::take_in(const std::string& path) {
  if (!judged_.insert(path).second || !now_.has_room_for(path)) return;
  // Others may read the launcher's output or its host file, and both change between runs.
  std::error_code ignored;
  for (const char* own : {"/proc/self/fd/1", "/proc/self/fd/2", order_.host_file.c_str()}) {
    if (std::filesystem::equivalent(path, own, ignored)) return;
  }
  const Stamp stamp = stamp_of(path);
  // A store through a mapping gives no event, and only the first gives the file a new time.
  const auto written = std::filesystem::last_write_time(behind(path), ignored);
  if (written > began_ && written <= std::filesystem::file_time_type::clock::now()) return;
  if (const auto digest = digest_of_input(behind(path)); digest && std::get<1>(stamp) != 0) {
    now_.files[path] = *digest;
    stamps_[path] = stamp;
  }
}

void InputWatch::drop(const std::string& path) {
  if (now_.files.erase(path) != 0) now_.shrunk = true;
}

void InputWatch::drop_changed() {
  for (const auto& [path, stamp] : stamps_) {
    if (now_.files.contains(path) && stamp_of(path) != stamp) drop(path);
  }
  for (const auto& [fd, stamp] : glance_stamps_) {
    if (stamp_of(path_of_descriptor(fd)) != stamp) now_.glances.erase(fd);
  }
}

void InputWatch::note_streams() {
  for (const auto& [fd, known] : inputs_.known()) {
    InputStart& listed = now_.streams[fd];
    if (std::pair{known.length, known.size.has_value()} > std::pair{listed.length, listed.size.has_value()})
      listed = known;
  }
}

void InputWatch::store() {
  if (!in_doubt_ && now_ == stored_) return;
  Connection* const node = connection();
  in_doubt_ = node == nullptr || !now_.store(*node, call_timeout_);
  if (!in_doubt_) stored_ = now_;
}

Connection* InputWatch::connection() {
  if (!connection_ || !connection_->usable())
    connection_ = Connection::attach(socket_.c_str(), nullptr, call_timeout_);
  return connection_.get();
}

std::string InputWatch::behind(const std::string& path) const {
  return displaced_.contains(path) ? displaced_.at(path) : path;
}

InputWatch::Stamp InputWatch::stamp_of(const std::string& path) const {
  struct stat status{};
  ::stat(behind(path).c_str(), &status);
  return {status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

}  // namespace fdsm::launch
