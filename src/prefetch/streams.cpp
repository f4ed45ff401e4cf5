#include "prefetch/streams.h"

#include <algorithm>
#include <cstdlib>

namespace fdsm {
namespace {

constexpr std::int64_t longest_stride = 4096;
/// Running past the end of an array takes pages from whoever has the next one, so the lead stays in
/// proportion to the stream's length, and below this.
constexpr std::int64_t longest_lead = 256;
/// A reader takes nothing away. Ranks that sweep the block in step must reach several owners at once.
constexpr std::int64_t longest_reading_lead = 1024;
/// A run goes on past this many pages that it skips or already has.
constexpr std::int64_t longest_gap = 16;

}  // namespace

std::optional<Stretch> Streams::follow(Stream& stream, std::int64_t page) {
  const std::int64_t steps = (page - stream.last) / stream.stride;
  stream.last = page;
  stream.length += steps;
  stream.ahead = std::max<std::int64_t>(stream.ahead - steps, 0);
  // Scattered faults line up by chance more often at a long stride.
  if (stream.length < (std::abs(stream.stride) == 1 ? 2 : 3)) return std::nullopt;
  const std::int64_t lead =
      std::min(2 * stream.length, stream.access == Access::read ? longest_reading_lead : longest_lead);
  if (stream.ahead > lead / 2) return std::nullopt;
  const Stretch stretch{page + (stream.ahead + 1) * stream.stride, stream.stride,
                        static_cast<std::uint64_t>(lead - stream.ahead), stream.access};
  stream.ahead = lead;
  return stretch;
}

std::optional<Stretch> Streams::fault(PageId page, Access access, bool foreseen) {
  const auto at = static_cast<std::int64_t>(raw(page));
  Stream* nearest = nullptr;
  for (Stream& stream : streams_) {
    const std::int64_t distance = at - stream.last;
    if (stream.access != access || distance == 0) continue;
    const std::int64_t steps =
        stream.stride != 0 && distance % stream.stride == 0 ? distance / stream.stride : 0;
    if (steps >= 1 &&
        steps <= stream.ahead + 1 + (std::abs(stream.stride) == 1 && stream.length > 1 ? longest_gap : 0)) {
      stream.used = ++faults_;
      if (!foreseen) stream.ahead = 0;
      return follow(stream, at);
    }
    if (std::abs(distance) <= longest_stride &&
        (nearest == nullptr || std::abs(distance) < std::abs(at - nearest->last))) {
      nearest = &stream;
    }
  }
  const std::int64_t stride = nearest != nullptr ? at - nearest->last : 0;
  *std::ranges::min_element(streams_, {}, &Stream::used) = {at,     stride,   0, stride != 0 ? 1 : 0,
                                                            access, ++faults_};
  return std::nullopt;
}

}  // namespace fdsm
