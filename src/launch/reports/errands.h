// Changes to files that only inform. Their disk may hang, and the job must not.
#pragma once

#include <functional>
#include <memory>
#include <string>

namespace fdsm::launch {

/// Runs them on a thread that nobody need wait for. For one thread at a time.
class Errands {
 public:
  Errands();

  /// `work` must own all that it uses, and replaces any on that subject that has yet to begin. Waits for it a
  /// short while, unless earlier work has outlasted such a wait and is still not done.
  void run(const std::string& subject, std::function<void()> work);

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;
};

}  // namespace fdsm::launch
