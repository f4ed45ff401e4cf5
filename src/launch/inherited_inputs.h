// The pipes and files that we were given to read beside standard input, such as a shell's <(command). Ranks
// inherit them under the same numbers, and every attempt gets them from their start.
#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "launch/input.h"

namespace fdsm::launch {

/// Their descriptors, pipes first. For before we have opened anything that a child would inherit.
[[nodiscard]] std::vector<int> find_inherited_inputs();

class InheritedInputs {
 public:
  /// `wakeup` is notified when misread() may have changed.
  InheritedInputs(Wakeup& wakeup, const std::vector<int>& numbers);

  /// Those that the cluster is to remember, by their numbers.
  [[nodiscard]] std::map<int, Input*> together_with(Input& standard);
  /// For an attempt, when no rank runs. Our children then inherit what they are to read.
  [[nodiscard]] Result<> open();
  /// A rank has started, and leads that process group.
  void begin(int group);
  /// Why the job must end, if a rank has tried to read one that this host cannot give it.
  [[nodiscard]] std::string misread() const;

 private:
  struct Inherited {
    Inherited(Wakeup& wakeup, int descriptor)
        : number(descriptor), source(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0)), input(wakeup, source.get()) {}

    int number;
    Fd source;
    Input input;
  };

  std::list<Inherited> all_;
};

}  // namespace fdsm::launch
