#include "link/numbered_channel.h"

#include <utility>

#include "core/planted.h"

namespace fdsm {
namespace {
constexpr std::size_t most_early_batches = 16;
}

Message* NumberedChannel::never_sent() {
  return !empty() && (unacknowledged_.back().sent_at == never ||
                      (planted("run-grows-after-sending") && unsent() > 0))
             ? &unacknowledged_.back().message
             : nullptr;
}

void NumberedChannel::rewind() {
  sent_ = expected_ = 0;
  early_.clear();
}

void NumberedChannel::discard() {
  oldest_ += unacknowledged_.size();
  unacknowledged_.clear();
  sent_ = 0;
}

void NumberedChannel::stamp(Batch& batch) const {
  batch.acknowledged = expected_;
  batch.oldest = oldest_;
  batch.first = oldest_ + sent_;
}

void NumberedChannel::load(Batch& batch, std::size_t count) {
  batch.numbered.reserve(count);
  for (; count > 0; --count) {
    Entry& entry = unacknowledged_[sent_++];
    entry.sent_at = batch.sent_at;
    entry.batch = batch.number;
    entry.way = batch.way;
    batch.numbered.push_back(entry.message);
  }
}

std::size_t NumberedChannel::take_acknowledgement(const Batch& batch) {
  while (!unacknowledged_.empty() && oldest_ < batch.acknowledged) {
    unacknowledged_.pop_front();
    ++oldest_;
    if (sent_ > 0) --sent_;
  }
  if (sent_ == 0) return 0;
  // A way keeps its batches in order, so if this one or a later one has come, the message was lost.
  const Entry& first = unacknowledged_.front();
  return batch.echoes.newest[raw(first.way)] >= first.batch ? resend() : 0;
}

std::optional<std::span<Message>> NumberedChannel::take_messages(Batch& batch) {
  expected_ = std::max(expected_, batch.oldest);
  if (batch.first > expected_) {
    if (!batch.numbered.empty() && early_.size() < most_early_batches) {
      const auto place =
          std::ranges::upper_bound(early_, batch.first, {}, [](auto& early) { return early.first; });
      early_.emplace(place, batch.first, std::move(batch.numbered));
    }
    return std::nullopt;
  }
  const std::size_t repeated = std::min<std::uint64_t>(expected_ - batch.first, batch.numbered.size());
  expected_ += batch.numbered.size() - repeated;
  for (; !early_.empty() && early_.front().first <= expected_; early_.erase(early_.begin())) {
    auto& [first, messages] = early_.front();
    for (; expected_ < first + messages.size(); ++expected_)
      batch.numbered.push_back(std::move(messages[expected_ - first]));
  }
  return std::span{batch.numbered}.subspan(repeated);
}

}  // namespace fdsm
