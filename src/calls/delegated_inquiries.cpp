#include "calls/delegated_inquiries.h"

namespace fdsm {

DelegatedInquiries::DelegatedInquiries(Context& context, Links& links, Directory& directory)
    : context_(context), links_(links), directory_(directory) {
  directory.follow([this](ShardId shard) {
    for (const auto& [asker, share] : shares_) {
      if (share.unanswered.contains(shard) && directory_.view(shard).opened) ask(shard, share);
    }
  });
}

void DelegatedInquiries::ask(ShardId shard, const Share& share) {
  links_.post(likely_steward(directory_.view(shard)), msg::Inquire{shard, share.rewind});
}

void DelegatedInquiries::begin(NodeId asker, const msg::InquireShare& share) {
  Share& begun = shares_[asker] = {share.rewind, context_.now, context_.now};
  for (std::uint64_t shard = share.part; shard < context_.layout.shards(); shard += std::max(share.parts, 1U))
    ask(*begun.unanswered.insert(static_cast<ShardId>(shard)).first, begun);
}

void DelegatedInquiries::take(const msg::Standing& standing) {
  for (auto& [asker, share] : shares_) {
    if (standing.restore() < share.rewind.number || share.unanswered.erase(standing.shard) == 0) continue;
    share.unreported.push_back(standing.shard);
    if (share.unanswered.empty()) report(asker, share);
  }
}

void DelegatedInquiries::report(NodeId asker, Share& share) {
  if (!share.unreported.empty())
    links_.post(asker, msg::Serving{share.rewind.number, std::exchange(share.unreported, {})});
}

void DelegatedInquiries::tick() {
  for (auto& [asker, share] : shares_) {
    report(asker, share);
    if (context_.now - share.asked_at < context_.timing.resend + context_.grace / 4) continue;
    share.asked_at = context_.now;
    for (const ShardId shard : share.unanswered) {
      for (const Seat& seat : directory_.view(shard).seats)
        links_.post(seat.node, msg::Inquire{shard, share.rewind});
    }
  }
  std::erase_if(shares_, [&](const auto& entry) {
    return context_.now - entry.second.began > context_.timing.lease + context_.grace;
  });
}

}  // namespace fdsm
