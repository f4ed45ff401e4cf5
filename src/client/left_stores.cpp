#include "client/left_stores.h"

#include "client/caller.h"

namespace fdsm {
namespace {

constexpr Timeout patience{200};

}  // namespace

LeftStores::LeftStores(const NodeLink& mapping)
    : socket_(mapping.socket_path()),
      node_(mapping.node()),
      safe_since_(mapping.channel().stores_safe_since) {
  Outcome ignored{};
  auto link = NodeLink::open(socket_.c_str(), ignored, patience);
  // The node learns from the first request whose link it is.
  if (!link || !link->era()) return;
  link->wait_for_stalls();
  heir_ = link.release();
}

LeftStores::~LeftStores() {
  if (const NodeLink* const heir = heir_; heir != nullptr && heir->has_its_files()) delete heir;
}

tl::expected<Era, Outcome> LeftStores::save(NodeLink& asker) const {
  for (Outcome outcome{};;) {
    if (NodeLink* const heir = heir_) return save_through(*heir);
    const Time begun = boot_time();
    if (auto link = NodeLink::open(socket_.c_str(), outcome, patience)) {
      link->wait_for_stalls();
      if (NodeLink* none = nullptr; heir_.compare_exchange_strong(none, link.get()))
        std::ignore = link.release();
      continue;
    }
    // Only a node that does not answer uses up the patience. After setuid, a live one can be out of reach
    // too.
    if (boot_time() - begun < patience / 2)
      return asker.node() == node_ ? save_through(asker) : tl::unexpected{Outcome::fenced};
    if (outcome = Caller{asker, {}}.standing(); outcome != Outcome::ok) return tl::unexpected{outcome};
  }
}

tl::expected<Era, Outcome> LeftStores::save_through(NodeLink& link) const {
  // The node no longer knows that this process has mapped the block.
  const Answer answer = link.call(call::Sync{.whole_node = true});
  const std::optional<Era> era = answer.outcome == Outcome::ok ? link.era() : std::nullopt;
  if (!link.usable() || Time{link.channel().stores_safe_since} != safe_since_)
    return tl::unexpected{Outcome::fenced};
  if (!era) return tl::unexpected{Outcome::unavailable};
  return *era;
}

}  // namespace fdsm
