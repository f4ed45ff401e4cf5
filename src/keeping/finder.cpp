#include "keeping/finder.h"

#include "core/planted.h"
#include "keeping/keeper.h"

namespace fdsm {
namespace {

constexpr std::size_t spare_keepers = keeper_count - quorum;
constexpr std::size_t few_hosts = 4;
/// Only its keepers answer for each shard of a longer question, or hundreds of hosts would each list them
/// all.
constexpr std::size_t longest_open_question = 64;

Generation seating_of(const View& view) { return std::ranges::max(view.seats, {}, &Seat::since).since; }

}  // namespace

Finder::Finder(Context& context, Links& links, Directory& directory, const Keeper& keeper)
    : context_(context), links_(links), directory_(directory), keeper_(keeper) {
  directory.follow([this](ShardId shard) {
    const auto search = searches_.find(shard);
    const View& view = directory_.view(shard);
    if (search != searches_.end() && (view.opened || search->second.seating != seating_of(view)))
      searches_.erase(search);
  });
}

void Finder::Search::take(const Moves& moves) {
  if (!planted("settled-move-holds-up-start")) opened = std::max(opened, moves.opened);
  for (const NodeId node : moves.movers) movers[node] = std::max(movers[node], moves.last);
}

Finder::Search& Finder::search(ShardId shard, Reach reach) {
  const Search fresh{.began = context_.now, .seating = seating_of(directory_.view(shard))};
  Search& search = searches_.try_emplace(shard, fresh).first->second;
  search.wanted_at = context_.now;
  search.reach = std::max(search.reach, reach);
  return search;
}

bool Finder::deserted(const View& view) const {
  const auto gone = [&](const Seat& seat) {
    return context_.host(seat.node).retired || context_.host(seat.node).lost;
  };
  return static_cast<std::size_t>(std::ranges::count_if(view.seats, gone)) > spare_keepers;
}

void Finder::seek(ShardId shard, bool forgetful) {
  const View& view = directory_.view(shard);
  const auto silent = [&](const Seat& seat) { return links_.silent(links_.peer(seat.node)); };
  const bool unreachable =
      static_cast<std::size_t>(std::ranges::count_if(view.seats, silent)) > spare_keepers;
  if (view.opened && !unreachable) return;
  if (deserted(view)) {
    if (std::exchange(search(shard, Reach::one).reach, Reach::all) != Reach::all) seek_deserted_ = true;
    return;
  }
  Search& found = search(shard, unreachable ? Reach::few : Reach::one);
  if (forgetful && context_.now - found.began > context_.timing.silence) search(shard, Reach::few);
}

bool Finder::canvass(ShardId shard) {
  search(shard, Reach::all).take(keeper_.moves(shard));
  return canvassed(shard);
}

bool Finder::moving(ShardId shard, NodeId node) const {
  const auto search = searches_.find(shard);
  return search != searches_.end() && search->second.movers.contains(node) &&
         search->second.movers.at(node) > search->second.opened;
}

bool Finder::has_left(ShardId shard, NodeId node) const {
  if (!context_.host(node).retired) return false;
  const auto search = searches_.find(shard);
  return (search != searches_.end() && search->second.handovers.contains(node)) ||
         (keeper_.remembers(shard) && std::ranges::binary_search(keeper_.handovers(), node));
}

// Version 0.3.0 gave a machine any number of seats, and stored no openings.
std::size_t Finder::most_seats_of(ShardId shard, std::span<const NodeId> nodes) const {
  const auto search = searches_.find(shard);
  const bool bounded = search != searches_.end() &&
                       (planted("bound-trusted-in-older-folders") || search->second.opened != Generation{});
  return bounded ? directory_.most_seats_of(shard, nodes) : nodes.size();
}

bool Finder::canvassed(ShardId shard) const {
  const std::vector<NodeId> silent = unanswered(shard);
  if (!planted("start-passes-over-movers") &&
      std::ranges::any_of(silent, [&](NodeId node) { return moving(shard, node); }))
    return false;
  return most_seats_of(shard, silent) <= (planted("three-silent-hosts-passed-over") ? 3 : spare_keepers);
}

bool Finder::may_be_lost(ShardId shard) const {
  const auto gone = std::ranges::count(directory_.view(shard).seats, true,
                                       [&](const Seat& seat) { return context_.host(seat.node).lost; });
  return static_cast<std::size_t>(gone) > spare_keepers;
}

bool Finder::answered_since(NodeId node, Time time) const {
  const auto answer = answered_.find(node);
  return node == context_.self.node || (answer != answered_.end() && answer->second >= time);
}

bool Finder::has_answered(ShardId shard, NodeId node) const {
  const auto search = searches_.find(shard);
  return answered_since(node, search == searches_.end() ? never : search->second.canvassed_since);
}

std::vector<NodeId> Finder::unanswered(ShardId shard) const {
  std::vector<NodeId> nodes;
  for (std::size_t index = 0; index < context_.hosts.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (context_.host(node).lost || has_answered(shard, node)) continue;
    if (!has_left(shard, node) || moving(shard, node)) nodes.push_back(node);
  }
  return nodes;
}

void Finder::tick() {
  const Time now = context_.now;
  std::erase_if(searches_, [&](const auto& entry) {
    return now - entry.second.wanted_at > 2 * context_.settings.lease + context_.grace;
  });
  // One question to every host finds them all.
  if (std::exchange(seek_deserted_, false)) {
    for (std::uint32_t index = 0; index < context_.layout.shards(); ++index) {
      const View& view = directory_.view(ShardId{index});
      if (!view.opened && deserted(view)) search(ShardId{index}, Reach::all);
    }
  }

  msg::Seek question{now};
  bool hurry = false;
  Time newest_canvass{};
  for (auto& [shard, search] : searches_) {
    // Keepers that have just started take a moment to open their shards.
    if (search.reach == Reach::one && now - search.began < context_.settings.lease + context_.grace) continue;
    question.shards.push_back({shard, search.seating});
    hurry = hurry || search.reach != Reach::one;
    if (search.reach != Reach::all) continue;
    search.canvassed_since = std::min(search.canvassed_since, now);
    newest_canvass = std::max(newest_canvass, search.canvassed_since);
    if (search.wanted_at > search.ended_at + context_.timing.resend && may_be_lost(shard) &&
        canvassed(shard)) {
      search.ended_at = now;
      ended_.insert(shard);
    }
  }
  if (question.shards.empty()) return;

  if (newest_canvass == now ||
      (newest_canvass != Time{} && now - canvassed_at_ >= context_.timing.resend + context_.grace)) {
    canvassed_at_ = now;
    for (std::size_t index = 0; index < context_.hosts.size(); ++index) {
      const auto node = static_cast<NodeId>(index);
      if (!context_.host(node).lost && !answered_since(node, newest_canvass)) links_.post(node, question);
    }
  }
  if (now - sampled_at_ < (hurry ? context_.timing.reply : context_.settings.lease) + context_.grace) return;
  sampled_at_ = now;
  for (std::size_t count = 0; count < (hurry ? few_hosts : 1); ++count)
    links_.post(static_cast<NodeId>(context_.random() % context_.hosts.size()), question);
}

void Finder::on(Peer /*from*/, const msg::Ended& ended) {
  if (directory_.view(ended.shard).generation <= ended.generation) ended_.insert(ended.shard);
}

void Finder::on(Peer from, const msg::Seek& seek) {
  if (keeper_.ignorant()) return;
  msg::Found found{.asked_at = seek.asked_at, .handovers = keeper_.handovers()};
  for (const auto& [shard, seating] : seek.shards) {
    if (raw(shard) >= context_.layout.shards()) continue;
    const View& view = directory_.view(shard);
    // The seats that it asks about may be those of a move that was never chosen.
    if ((planted("leaver-hides-later-view") ? seating_of(view) > seating : seating_of(view) != seating) &&
        view.generation > seating &&
        (seek.shards.size() <= longest_open_question || seat_of(view.seats, context_.self.node) ||
         keeper_.remembers(shard)))
      found.views.push_back({shard, view});
    if (Moves moves = keeper_.moves(shard); moves != Moves{}) found.kept.push_back({shard, std::move(moves)});
    if (!found.handovers.empty() && keeper_.remembers(shard)) found.handed_over.push_back(shard);
  }
  links_.post(from.node, std::move(found));
}

void Finder::on(Peer from, const msg::Found& found) {
  if (found.asked_at <= context_.now) answered_[from.node] = std::max(answered_[from.node], found.asked_at);
  for (const auto& [shard, view] : found.views) {
    if (raw(shard) < context_.layout.shards()) directory_.learn(shard, view);
  }
  for (const auto& [shard, moves] : found.kept) {
    if (const auto search = searches_.find(shard); search != searches_.end()) search->second.take(moves);
  }
  for (const ShardId shard : found.handed_over) {
    if (const auto search = searches_.find(shard); search != searches_.end())
      search->second.handovers.insert(found.handovers.begin(), found.handovers.end());
  }
}

}  // namespace fdsm
