// A load by a process that does not borrow holds its page up for a save, and with it every rank that needs
// the page. So such a process waits before it gets the same page again, however often it tries.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "core/context.h"

namespace fdsm {

class Onlookers {
 public:
  struct Fault {
    Time due{};
    PageId page{};
    ProcessId process{};
    auto operator<=>(const Fault&) const = default;
  };

  explicit Onlookers(Context& context) : context_(context) {}

  void served(PageId page, Duration waited) {
    if (resting_.size() >= most_resting) resting_.clear();
    resting_[page] = context_.now + std::min(pause_ratio * waited, context_.lease_over(4));
  }

  /// If so, the fault comes back from take_due().
  [[nodiscard]] bool puts_off(ProcessId process, PageId page) {
    const auto rest = resting_.find(page);
    if (rest == resting_.end() || rest->second <= context_.now) return false;
    put_off_.insert({rest->second, page, process});
    return true;
  }

  [[nodiscard]] std::vector<Fault> take_due() {
    std::vector<Fault> due;
    while (!put_off_.empty() && put_off_.begin()->due <= context_.now)
      due.push_back(put_off_.extract(put_off_.begin()).value());
    if (!put_off_.empty()) context_.wake_at(put_off_.begin()->due);
    return due;
  }

 private:
  /// The page is then held up for a seventeenth of the time at most.
  static constexpr int pause_ratio = 16;
  /// A process that goes through more pages than this is long in coming back to one.
  static constexpr std::size_t most_resting = 4096;

  Context& context_;
  boost::unordered_flat_map<PageId, Time> resting_;
  std::set<Fault> put_off_;
};

}  // namespace fdsm
