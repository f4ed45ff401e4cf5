// The last casual messages that took a way which was not known to work. If it turns out to be broken they go
// again at once, where their senders' own timers would each add a wait to the failure's.
#pragma once

#include <vector>

#include "link/weight.h"

namespace fdsm {

class Unconfirmed {
 public:
  void add(const Batch& batch) {
    for (const Message& message : batch.casual) {
      if (entries_.size() == most_entries) return;
      if (std::holds_alternative<msg::Save>(message) && weight(message) > heaviest) continue;
      entries_.push_back({batch.way, batch.number, batch.sent_at, message});
    }
  }
  void take_echoes(const Echoes& echoes) {
    std::erase_if(entries_, [&](const Entry& entry) { return echoes.newest[raw(entry.way)] >= entry.batch; });
  }
  void forget_before(Time time) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.sent_at < time; });
    if (entries_.empty()) entries_.shrink_to_fit();
  }
  /// Moves those whose way is `broken` to the end of `messages`.
  void take_back(auto broken, std::vector<Message>& messages) {
    const auto kept = std::ranges::stable_partition(entries_, broken, &Entry::way).begin();
    for (auto entry = entries_.begin(); entry != kept; ++entry) messages.push_back(std::move(entry->message));
    entries_.erase(entries_.begin(), kept);
  }
  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  static constexpr std::size_t most_entries = 16;
  /// A full link makes each way seem broken in turn, and must not get bulky saves again for that.
  static constexpr std::size_t heaviest = 2 * page_size;

  struct Entry {
    Way way{};
    std::uint64_t batch = 0;
    Time sent_at{};
    Message message;
  };
  std::vector<Entry> entries_;
};

}  // namespace fdsm
