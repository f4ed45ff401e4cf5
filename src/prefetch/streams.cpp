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
/// Where a fault takes milliseconds, this many copies too many cost less than one more fault.
constexpr std::int64_t far_reading_lead = 64;
/// A run goes on past this many pages that it skips or already has.
constexpr std::int64_t longest_gap = 16;
/// A fault waits about as long as this many more pages would take. So where they are spare, a sweep that
/// leaves such gaps, as over a coast, is better off with every page.
constexpr std::int64_t longest_spare_gap = 32;
constexpr std::int64_t most_arrays = 8;
constexpr std::int64_t unused_penalty = 3;
constexpr std::int64_t length_at_fence = 16;
constexpr std::size_t most_fences = 16384;

}  // namespace

void Streams::measure(Stream& stream, const Fault& fault, std::int64_t steps, bool among_spare) {
  std::vector<Fate> fates;
  for (Stretch passed{stream.last + stream.stride, stream.stride, static_cast<std::uint64_t>(steps - 1)};
       passed.pages > 0;)
    fates.push_back(fault.passed(passed.take()));
  // A process that faults on the first page that has not come is using them all, whatever they show.
  const bool keeps_up = !fates.empty() && fates.back() != Fate::absent && steps <= stream.ahead + 1;
  std::int64_t gap = 0;
  for (const Fate fate : fates) {
    gap = fate == Fate::used ? 0 : gap + 1;
    std::int64_t worth = -unused_penalty;
    if (fate == Fate::used || (keeps_up && fate != Fate::absent)) {
      worth = 1;
    } else if (fate == Fate::spare || (fate == Fate::absent && among_spare)) {
      worth = gap <= longest_spare_gap ? 1 : -1;
    }
    stream.length = std::max<std::int64_t>(stream.length + worth, 0);
  }
}

Streams::Progress Streams::follow(Stream& stream, const Fault& fault) {
  const auto page = static_cast<std::int64_t>(raw(fault.page));
  const std::int64_t steps = (page - stream.last) / stream.stride;
  const bool among_spare = fault.spare(PageId{static_cast<std::uint64_t>(stream.last)});
  measure(stream, fault, steps, among_spare);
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
  std::int64_t lead = fault.local ? 2 * stream.length : stream.length / (reads ? 2 : 3);
  if (among_spare) lead = std::max(lead, stream.length);
  if (fault.far && std::abs(stream.stride) == 1)
    lead = std::max(lead, among_spare ? 4 * stream.length
                          : reads     ? std::min(2 * stream.length, far_reading_lead)
                                      : 0);
  lead = std::min(lead, reads ? longest_reading_lead : longest_lead);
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
      // Arrays of one size that are swept together look like one long stride, and each needs its own stream.
      if (std::abs(stream.stride) > longest_spare_gap && stream.length < most_arrays)
        oldest() = {.last = stream.last, .access = access, .used = faults_};
      return follow(stream, fault);
    }
    if (std::abs(distance) <= longest_stride &&
        (nearest == nullptr || std::abs(distance) < std::abs(at - nearest->last))) {
      nearest = &stream;
    }
  }
  const std::int64_t stride = nearest != nullptr ? at - nearest->last : 0;
  // Three faults that go one way in short and uneven steps are a sweep with gaps.
  if (nearest != nullptr && stride * nearest->stride > 0 &&
      std::max(std::abs(stride), std::abs(nearest->stride)) <= longest_spare_gap &&
      fault.spare(PageId{static_cast<std::uint64_t>(nearest->last)})) {
    nearest->stride = stride > 0 ? 1 : -1;
    nearest->ahead = 0;
    nearest->used = ++faults_;
    return follow(*nearest, fault);
  }
  Stream& fresh = oldest();
  fresh = {at, stride, 0, stride != 0 ? 1 : 0, access, ++faults_};
  return {.stream = static_cast<std::size_t>(&fresh - streams_.data()), .fresh = true};
}

}  // namespace fdsm
