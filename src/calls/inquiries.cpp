#include "calls/inquiries.h"

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t most_copyless = 256;

}  // namespace

Inquiries::Inquiries(Context& context, Links& links, Directory& directory, Finder& finder)
    : context_(context), links_(links), directory_(directory), finder_(finder) {
  directory.follow([this](ShardId shard) {
    for (const auto& [call, inquiry] : inquiries_) {
      if (inquiry.unanswered.contains(shard) && directory_.view(shard).opened) ask(inquiry, shard, false);
    }
  });
}

void Inquiries::ask(const Inquiry& inquiry, ShardId shard, bool all_keepers) {
  const View& view = directory_.view(shard);
  const msg::Inquire question{shard, inquiry.rewind,
                              inquiry.kind == Inquiry::Kind::spread ? inquiry.began : Time{}};
  const NodeId first = likely_steward(view);
  for (const Seat& seat : view.seats) {
    if (all_keepers || seat.node == first) links_.post(seat.node, question);
  }
  finder_.seek(shard);
}

void Inquiries::start(CallId call, const call::Restore& restore) {
  // One for each group of keepers, whose shards are then its own unless they have moved.
  const bool large = restore.parts <= 1 && context_.hosts.size() > context_.settings.direct_peers;
  begin(call, restore, large ? static_cast<std::uint32_t>(context_.settings.founders / keeper_count) : 0);
}

void Inquiries::begin(CallId call, const call::Restore& restore, std::uint32_t delegates) {
  std::vector<bool> delegated(delegates);
  for (std::uint32_t part = 0; part < delegates; ++part) {
    const auto node = static_cast<NodeId>(part);
    delegated[part] = !context_.host(node).lost && !links_.silent(links_.peer(node));
    if (delegated[part]) links_.post(node, msg::InquireShare{restore.rewind, part, delegates});
  }
  Inquiry& inquiry = inquiries_[call] = {restore.rewind, Inquiry::Kind::restore, context_.now, context_.now};
  inquiry.delegates = delegates;
  for (std::uint64_t shard = restore.part; shard < context_.layout.shards();
       shard += std::max(restore.parts, 1U)) {
    inquiry.unanswered.insert(inquiry.unanswered.end(), static_cast<ShardId>(shard));
    if (delegates == 0 || !delegated[shard % delegates]) ask(inquiry, static_cast<ShardId>(shard), false);
  }
}

void Inquiries::start(CallId call, const call::Survey& survey) {
  begin(call, {.part = survey.part, .parts = survey.parts}, 0);
  Inquiry& inquiry = inquiries_[call];
  inquiry.surveyed.assign(inquiry.unanswered.begin(), inquiry.unanswered.end());
  inquiry.kind = Inquiry::Kind::survey;
  inquiry.canvasses = survey.canvasses;
  inquiry.leaving = {survey.leaving.begin(), survey.leaving.end()};
  inquiry.limit = context_.now + context_.lease_over(3);
  for (const ShardId shard : inquiry.unanswered) {
    for (const Seat& seat : directory_.view(shard).seats) inquiry.unheard.insert(seat.node);
  }
  // Stewards notice a death only after a while, and the caller may have just caused one.
  for (const NodeId node : inquiry.unheard) links_.ping(node);
}

void Inquiries::start(CallId call, const call::Spread& spread) {
  Inquiry& inquiry = inquiries_[call] = {{}, Inquiry::Kind::spread, context_.now, context_.now};
  inquiry.concerned = spread.shards;
  for (std::size_t index = 0; index < context_.hosts.size(); ++index) {
    if (context_.hosts[index].lost) continue;
    links_.ping(*inquiry.unheard.insert(static_cast<NodeId>(index)).first);
  }
}

bool Inquiries::left_to_delegate(const Inquiry& inquiry, ShardId shard) const {
  return inquiry.delegates != 0 &&
         context_.now - inquiry.began < context_.timing.lease + context_.grace / 4 &&
         links_.answered_since(static_cast<NodeId>(raw(shard) % inquiry.delegates), inquiry.began);
}

void Inquiries::ask_again() {
  for (const auto& [call, inquiry] : inquiries_) {
    for (const ShardId shard : inquiry.unanswered) ask(inquiry, shard, false);
  }
}

void Inquiries::cancel(CallId call) { inquiries_.erase(call); }

void Inquiries::on(Peer /*from*/, const msg::Serving& serving) {
  for (auto& [call, inquiry] : inquiries_) {
    if (inquiry.kind != Inquiry::Kind::restore ||
        (!planted("delegate-answers-for-earlier-restore") && serving.restore < inquiry.rewind.number))
      continue;
    for (const ShardId shard : serving.shards) inquiry.unanswered.erase(shard);
  }
}

void Inquiries::on(Peer from, const msg::Standing& standing) {
  delegated_.take(standing);
  for (auto& [call, inquiry] : inquiries_) {
    if (!inquiry.unanswered.contains(standing.shard) || standing.restore() < inquiry.rewind.number) continue;
    switch (inquiry.kind) {
      case Inquiry::Kind::restore:
        inquiry.unanswered.erase(standing.shard);
        break;
      case Inquiry::Kind::survey:
        take_survey_answer(inquiry, from, standing);
        break;
      case Inquiry::Kind::spread:
        take_witness(inquiry, from, standing);
    }
  }
  directory_.learn(standing.shard, standing.view);
}

void Inquiries::take_survey_answer(Inquiry& inquiry, Peer from, const msg::Standing& standing) {
  inquiry.standings[standing.shard] = standing;
  for (const Seat& seat : standing.view.seats) await_word(inquiry, seat.node);
  if (from != standing.view.steward) return;
  inquiry.unanswered.erase(standing.shard);
  directory_.learn(standing.shard, standing.view);
  // The steward may not have noticed yet that such a host is back.
  for (const Replacement& change : inquiry.spreadings[standing.shard] = directory_.spreadings(standing.shard))
    await_word(inquiry, change.by);
  if (inquiry.leaving.empty()) return;
  std::vector<NodeId>& successors = inquiry.successors[standing.shard];
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const NodeId node = standing.view.seats[seat].node;
    if (leaves(inquiry, node) || std::ranges::count(standing.present, node, &Peer::node) == 0)
      std::ranges::copy(directory_.candidates(standing.shard, seat), std::back_inserter(successors));
  }
  for (const NodeId node : successors) await_word(inquiry, node);
}

bool Inquiries::leaves(const Inquiry& inquiry, NodeId node) const {
  return inquiry.leaving.contains(node) || links_.drained(node);
}

Relief Inquiries::relief(const Inquiry& inquiry, ShardId shard) const {
  const auto successors = inquiry.successors.find(shard);
  if (successors == inquiry.successors.end()) return Relief::under_way;  // Its steward has not answered.
  const msg::Standing& standing = inquiry.standings.at(shard);
  const auto stays = [&](NodeId node) { return !leaves(inquiry, node); };
  const auto works = [&](NodeId node) {
    return links_.answered_since(node, inquiry.began) && links_.can_keep(node);
  };
  const auto serves = [&](NodeId node) { return stays(node) && works(node); };
  if (std::ranges::any_of(successors->second, serves)) return Relief::under_way;
  if (std::cmp_less(std::ranges::count_if(standing.view.seats, stays, &Seat::node), quorum) &&
      std::ranges::none_of(successors->second, stays))
    return Relief::impossible;
  const auto working = std::ranges::count_if(standing.view.seats, works, &Seat::node);
  // A keeper that is away for good holds nothing up, but one that is catching up does.
  const bool copies_are_due = std::ranges::count_if(standing.present, works, &Peer::node) < working ||
                              (!standing.mended && std::cmp_equal(working, keeper_count));
  return copies_are_due || std::cmp_less(std::ranges::count_if(standing.present, serves, &Peer::node), quorum)
             ? Relief::under_way
             : Relief::complete;
}

void Inquiries::await_word(Inquiry& inquiry, NodeId node) {
  if (!links_.answered_since(node, inquiry.began) && inquiry.unheard.insert(node).second) links_.ping(node);
}

void Inquiries::on(Peer /*from*/, const msg::Awaiting& awaiting) {
  for (auto& [call, inquiry] : inquiries_) {
    if (inquiry.unanswered.contains(awaiting.shard))
      inquiry.awaited[awaiting.kind].insert(awaiting.hosts.begin(), awaiting.hosts.end());
  }
}

bool Inquiries::same_list(NodeId node) const {
  return links_.host_list(node) == links_.host_list(context_.self.node);
}

// A node that is cut off from this one may go on writing. Once three keepers of a shard have heard, it cannot
// renew its lease there without hearing too.
void Inquiries::take_witness(Inquiry& inquiry, Peer from, const msg::Standing& standing) const {
  if (standing.spread < inquiry.began) return;
  std::set<NodeId>& witnesses = inquiry.witnesses[{standing.shard, standing.view.generation}];
  witnesses.insert(from.node);
  if (planted("spread-to-a-minority") || witnesses.size() >= quorum) inquiry.unanswered.erase(standing.shard);
  if (inquiry.unanswered.empty()) inquiry.limit = context_.now + context_.lease_with_drift();
}

void Inquiries::tick() {
  delegated_.tick();
  for (auto& [call, inquiry] : inquiries_) {
    for (const ShardId shard : inquiry.surveyed) {
      if ((inquiry.canvasses || finder_.may_be_lost(shard)) && !finder_.canvass(shard))
        inquiry.limit = inquiry.began + 2 * context_.lease_over(3);
    }
    const Duration grace = inquiry.kind == Inquiry::Kind::restore ? context_.grace / 4 : Duration{};
    if (context_.now - inquiry.asked_at <
        repeat_after(context_.lease_over(6), inquiry.unanswered.size()) + grace)
      continue;
    // A spread troubles the shards only if some node has not answered at once.
    if (inquiry.kind == Inquiry::Kind::spread && inquiry.asked_at == inquiry.began) {
      inquiry.unanswered.insert(inquiry.concerned.begin(), inquiry.concerned.end());
      for (std::uint32_t shard = 0; inquiry.concerned.empty() && shard < context_.layout.shards(); ++shard)
        inquiry.unanswered.insert(ShardId{shard});
    }
    inquiry.asked_at = context_.now;
    // Nobody can read such a shard again, or hold a lease on it.
    if (inquiry.kind == Inquiry::Kind::spread || inquiry.rewind.number != 0) {
      const bool passed =
          std::erase_if(inquiry.unanswered, [&](ShardId shard) { return finder_.lost(shard); }) != 0;
      if (passed && inquiry.unanswered.empty() && inquiry.kind == Inquiry::Kind::spread)
        inquiry.limit = context_.now + context_.lease_with_drift();
    }
    for (const ShardId shard : inquiry.unanswered)
      left_to_delegate(inquiry, shard) ? finder_.seek(shard) : ask(inquiry, shard, true);
    for (const NodeId node : inquiry.unheard) {
      links_.ping(node);
      // Pings alone would go on through a dead courier, and a healthy keeper would pass for missing.
      if (!planted("survey-only-pings") && inquiry.kind == Inquiry::Kind::survey) links_.keep_in_touch(node);
    }
  }
}

Health Inquiries::health(const Inquiry& inquiry) const {
  Health health{.shards = static_cast<std::uint32_t>(inquiry.surveyed.size()),
                .host_list = links_.host_list(context_.self.node)};
  const auto heard = [&](NodeId node) { return links_.answered_since(node, inquiry.began); };
  std::set<NodeId> missing;
  for (const auto& [kind, nodes] : inquiry.awaited) {
    if (kind == msg::Awaiting::Kind::silent) missing = nodes;
    if (kind == msg::Awaiting::Kind::diskless) health.diskless.assign(nodes.begin(), nodes.end());
    if (kind == msg::Awaiting::Kind::diverged) health.diverged.assign(nodes.begin(), nodes.end());
  }
  std::set<NodeId> behind;
  for (const ShardId shard : inquiry.surveyed) {
    const auto standing = inquiry.standings.find(shard);
    const bool answered = standing != inquiry.standings.end();
    // A seat may have moved since the answer.
    const Seats& seats = answered ? standing->second.view.seats : directory_.view(shard).seats;
    std::size_t present = 0;
    bool settled = answered && standing->second.mended;
    for (const Seat& seat : seats) {
      const Host host = context_.host(seat.node);
      const bool caught_up =
          answered && std::ranges::count(standing->second.present, links_.peer(seat.node)) != 0;
      const bool works = heard(seat.node) && (planted("failed-disk-is-a-copy") || links_.can_keep(seat.node));
      present += works && caught_up ? 1 : 0;
      if (!works) missing.insert(seat.node);
      if (answered && !caught_up) behind.insert(seat.node);
      settled =
          settled && !host.retired && (planted("damaged-copy-is-a-copy") || !links_.disk_in_doubt(seat.node));
      health.lists_differ = health.lists_differ || (heard(seat.node) && !same_list(seat.node));
      const Crowding beside = crowding(host, directory_.keepers(shard));
      health.most_on_one_machine = std::max<std::uint32_t>(health.most_on_one_machine, beside.on_machines);
      health.most_in_one_domain = std::max<std::uint32_t>(health.most_in_one_domain, beside.in_domains);
    }
    if (present < quorum && finder_.may_be_lost(shard)) {
      const bool certain = finder_.canvass(shard);
      if (certain) health.lost.emplace_back(shard);
      if (!certain) std::ranges::copy(finder_.unanswered(shard), std::inserter(missing, missing.end()));
    }
    if (inquiry.canvasses && present < quorum && health.stranded.empty()) {
      const std::vector<NodeId> silent = finder_.unanswered(shard);
      const auto answers = [&](const Seat& seat) {
        return !context_.host(seat.node).lost && !std::ranges::binary_search(silent, seat.node);
      };
      if (std::cmp_less(std::ranges::count_if(directory_.view(shard).seats, answers), quorum))
        health.stranded = silent;
    }
    if (answered) std::ranges::copy(standing->second.copyless, std::back_inserter(health.copyless));
    health.copyless.resize(std::min(health.copyless.size(), most_copyless));
    const auto spreadings = inquiry.spreadings.find(shard);
    const bool crowded = spreadings != inquiry.spreadings.end() &&
                         std::ranges::any_of(spreadings->second, [&](const Replacement& change) {
                           return heard(change.by) && links_.takes_seats(change.by);
                         });
    health.serving += present >= quorum ? 1 : 0;
    health.crowded += crowded ? 1 : 0;
    if (!inquiry.leaving.empty()) health.relief = std::max(health.relief, relief(inquiry, shard));
    health.whole += present == keeper_count && settled && !crowded ? 1 : 0;
  }
  health.missing.assign(missing.begin(), missing.end());
  std::ranges::set_difference(behind, missing, std::back_inserter(health.missing));
  const auto busy = [&](NodeId node) { return links_.busy_since(node, inquiry.began); };
  std::ranges::copy_if(health.missing, std::back_inserter(health.busy), busy);
  std::erase_if(health.missing, busy);
  return health;
}

bool Inquiries::finished(Inquiry& inquiry) const {
  // A node's deputy is asked only as the node comes to count as silent.
  const auto unexplained = [&](NodeId node) {
    return !links_.answered_since(node, inquiry.began) && !links_.busy_since(node, inquiry.began) &&
           links_.away_for(node) < context_.timing.reply;
  };
  if (inquiry.kind == Inquiry::Kind::survey && context_.now >= inquiry.limit &&
      !planted("busy-keeper-is-missing") && std::ranges::any_of(inquiry.unheard, unexplained))
    inquiry.limit = inquiry.began + context_.timing.silence + context_.timing.reply;
  if (context_.now >= inquiry.limit) return true;
  if (!inquiry.unanswered.empty() && inquiry.kind != Inquiry::Kind::spread) return false;
  // A node with another list may be serving hosts that this one has not asked.
  std::erase_if(inquiry.unheard, [&](NodeId node) {
    return links_.answered_since(node, inquiry.began) &&
           (inquiry.kind != Inquiry::Kind::spread || same_list(node));
  });
  return inquiry.unheard.empty();
}

std::vector<std::pair<CallId, Answer>> Inquiries::take_finished() {
  std::vector<std::pair<CallId, Answer>> answers;
  for (auto entry = inquiries_.begin(); entry != inquiries_.end();) {
    auto& [call, inquiry] = *entry;
    if (!finished(inquiry)) {
      context_.wake_at(inquiry.limit);
      ++entry;
      continue;
    }
    answers.emplace_back(call, Answer{});
    if (inquiry.kind == Inquiry::Kind::survey) answers.back().second.report = health(inquiry);
    entry = inquiries_.erase(entry);
  }
  return answers;
}

}  // namespace fdsm
