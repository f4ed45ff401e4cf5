#include "prefetch/streams.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace fdsm {
namespace {

constexpr std::int64_t longest_stride = 4096;
/// Running past the end of an array takes pages from whoever has the next one, and his stream then takes them
/// back and runs past the end of his. So the lead is well under the stream's length, which makes that die
/// out.
constexpr std::int64_t longest_lead = 256;
/// A reader takes nothing away. Ranks that sweep the block in step must reach several owners at once.
constexpr std::int64_t longest_reading_lead = 1024;
/// A run goes on past this many pages that it skips or already has.
constexpr std::int64_t longest_gap = 16;
constexpr std::int64_t unused_penalty = 3;
constexpr std::int64_t length_at_fence = 16;
constexpr std::size_t most_fences = 16384;

}  // namespace

Streams::Progress Streams::follow(Stream& stream, const Fault& fault) {
  const auto page = static_cast<std::int64_t>(raw(fault.page));
  const std::int64_t steps = (page - stream.last) / stream.stride;
  // A store of the bytes that a page already has leaves no trace. So a fault just where the lead ends counts
  // for more than unchanged pages before it.
  const std::int64_t penalty =
      stream.access == Access::write && steps == stream.ahead + 1 ? 0 : unused_penalty;
  for (Stretch passed{stream.last + stream.stride, stream.stride, static_cast<std::uint64_t>(steps - 1)};
       passed.pages > 0;)
    stream.length = std::max<std::int64_t>(stream.length + (fault.passed(passed.take()) ? 1 : -penalty), 0);
  ++stream.length;
  stream.last = page;
  stream.ahead = fault.foreseen ? std::max<std::int64_t>(stream.ahead - steps, 0) : 0;
  // Scattered faults line up by chance more often at a long stride.
  const std::int64_t shortest = std::abs(stream.stride) == 1 ? 2 : 3;
  // The array goes on past the fence, but perhaps not far.
  if (fences_.erase(fault.page) > 0) {
    stream.length = std::min(stream.length, length_at_fence);
    stream.ahead = 0;
  }
  const bool reads = stream.access == Access::read;
  const std::int64_t lead = std::min(fault.local ? 2 * stream.length : stream.length / (reads ? 2 : 3),
                                     reads ? longest_reading_lead : longest_lead);
  Progress progress{.stream = static_cast<std::size_t>(&stream - streams_.data())};
  if (stream.length < shortest || 4 * stream.ahead > 3 * lead) return progress;
  progress.ahead = {page + (stream.ahead + 1) * stream.stride, stream.stride,
                    static_cast<std::uint64_t>(lead - stream.ahead), stream.access};
  stream.ahead = lead;
  return progress;
}

void Streams::upgrade(PageId page) {
  for (Stream& stream : streams_) {
    if (stream.access != Access::read || std::cmp_not_equal(stream.last, raw(page))) continue;
    stream.access = Access::write;
    stream.ahead = 0;
  }
}

void Streams::end() {
  if (std::exchange(faults_, 0) == 0) return;
  if (fences_.size() > most_fences) fences_.clear();
  for (const Stream& stream : std::exchange(streams_, {})) {
    if (stream.ahead > 0) fences_.insert(PageId{static_cast<std::uint64_t>(stream.last + stream.stride)});
  }
}

Streams::Progress Streams::fault(const Fault& fault) {
  const auto at = static_cast<std::int64_t>(raw(fault.page));
  const Access access = fault.access;
  Stream* nearest = nullptr;
  for (Stream& stream : streams_) {
    const std::int64_t distance = at - stream.last;
    if (stream.access != access || distance == 0) continue;
    const std::int64_t steps =
        stream.stride != 0 && distance % stream.stride == 0 ? distance / stream.stride : 0;
    if (steps >= 1 &&
        steps <= stream.ahead + 1 + (std::abs(stream.stride) == 1 && stream.length > 1 ? longest_gap : 0)) {
      stream.used = ++faults_;
      return follow(stream, fault);
    }
    if (std::abs(distance) <= longest_stride &&
        (nearest == nullptr || std::abs(distance) < std::abs(at - nearest->last))) {
      nearest = &stream;
    }
  }
  const std::int64_t stride = nearest != nullptr ? at - nearest->last : 0;
  auto* oldest = std::ranges::min_element(streams_, {}, &Stream::used);
  *oldest = {at, stride, 0, stride != 0 ? 1 : 0, access, ++faults_};
  return {.stream = static_cast<std::size_t>(oldest - streams_.data()), .fresh = true};
}

}  // namespace fdsm
