// Messages that arrive once and in order between two incarnations, over batches that may be lost, repeated
// or overtaken.
#pragma once

#include <boost/container/deque.hpp>
#include <ranges>
#include <span>
#include <utility>

#include "core/messages.h"

namespace fdsm {

class NumberedChannel {
 public:
  struct Entry {
    Message message;
    Time sent_at = never;
    std::uint64_t batch = 0;
    Way way{};
  };

  void push(Message message) { unacknowledged_.push_back({std::move(message)}); }
  /// The last message, if it may still be changed. One that is unsent again may have arrived all the same.
  [[nodiscard]] Message* never_sent();
  /// The other end has a new incarnation, which must get nothing that was meant for the last.
  void discard();
  /// Starts again from the oldest message, and takes whatever number the other end starts with.
  void rewind();

  /// What is under way is unsent again. Returns how many that is.
  std::size_t resend() { return std::exchange(sent_, 0); }

  /// Fills in the batch's three numbers.
  void stamp(Batch& batch) const;
  /// Adds the next `count` unsent messages to a stamped batch.
  void load(Batch& batch, std::size_t count);
  /// Returns how many messages the batch shows to be lost. They are unsent again.
  std::size_t take_acknowledgement(const Batch& batch);
  /// The batch's messages that are new, or nothing if some before them are missing. Those that came
  /// too early follow when the gap is filled.
  [[nodiscard]] std::optional<std::span<Message>> take_messages(Batch& batch);

  [[nodiscard]] bool empty() const { return unacknowledged_.empty(); }
  [[nodiscard]] std::size_t unsent() const { return unacknowledged_.size() - sent_; }
  [[nodiscard]] auto under_way() const { return unacknowledged_ | std::views::take(sent_); }
  [[nodiscard]] auto waiting() const {
    return unacknowledged_ | std::views::drop(sent_) | std::views::transform(&Entry::message);
  }
  [[nodiscard]] std::uint64_t expected() const { return expected_; }

 private:
  boost::container::deque<Entry, void, boost::container::deque_options_t<boost::container::block_size<4>>>
      unacknowledged_;
  std::uint64_t oldest_ = 0;  ///< The number of the first of those.
  std::size_t sent_ = 0;      ///< How many of them are on their way.
  std::uint64_t expected_ = 0;
  std::vector<std::pair<std::uint64_t, std::vector<Message>>> early_;  ///< By their first numbers.
};

}  // namespace fdsm
