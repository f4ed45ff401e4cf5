#include "link/bulk_window.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// A pause this much longer than a few round trips means that the programs compute, or wait for the bulk.
constexpr Duration lull = std::chrono::milliseconds{3};

}  // namespace

std::size_t BulkWindow::room() {
  // A dead or stalled receiver must not keep the window from the others.
  const Duration life = context_.lease_over(30) + 4 * context_.round_trip;
  for (; !parcels_.empty() && context_.now >= parcels_.front().sent_at + life; parcels_.pop_front())
    bytes_ -= parcels_.front().bytes;

  const Time widens_at = urgent_at_ + lull + 4 * context_.round_trip;
  const bool waits = planted("bulk-waits-for-ever") || context_.now < context_.bulk_waits_until;
  if (waits && context_.now < widens_at) {
    ++context_.counters.bulk_waits;
    context_.wake_at(std::min(widens_at, context_.bulk_waits_until));
    return 0;
  }
  const std::size_t limit = context_.now < widens_at ? narrow : waits ? modest : wide;
  if (bytes_ < limit) return limit - bytes_;
  context_.wake_at(std::min(parcels_.front().sent_at + life, limit == narrow ? widens_at : never));
  return 0;
}

void BulkWindow::add(NodeId to, std::size_t bytes) {
  if (parcels_.empty() || parcels_.back().to != to || parcels_.back().sent_at != context_.now)
    parcels_.push_back({to, context_.now});
  parcels_.back().bytes += bytes;
  bytes_ += bytes;
}

void BulkWindow::take_echo(NodeId from, Time sent_at) {
  std::erase_if(parcels_, [&](const Parcel& parcel) {
    const bool read = parcel.to == from && parcel.sent_at <= sent_at;
    if (read) bytes_ -= parcel.bytes;
    return read;
  });
}

}  // namespace fdsm
