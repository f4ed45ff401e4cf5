#include "launch/reports/errands.h"

#include <map>
#include <mutex>
#include <utility>

#include "archive/aside.h"

namespace fdsm::launch {

struct Errands::Queue {
  std::mutex mutex;
  std::map<std::string, std::function<void()>> waiting;
  bool attended = false;

  /// Empty once there is none, and the thread must then end.
  std::function<void()> take() {
    const std::scoped_lock lock{mutex};
    attended = !waiting.empty();
    return attended ? std::move(waiting.extract(waiting.begin()).mapped()) : nullptr;
  }
};

Errands::Errands() : queue_(std::make_shared<Queue>()) {}

void Errands::run(const std::string& subject, std::function<void()> work) {
  std::unique_lock lock{queue_->mutex};
  queue_->waiting[subject] = std::move(work);
  if (std::exchange(queue_->attended, true)) return;
  lock.unlock();
  archive::run_aside([queue = queue_] {
    while (const auto next = queue->take()) next();
  }).wait_for(archive::until_hang_is_told);
}

}  // namespace fdsm::launch
