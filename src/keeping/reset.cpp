#include "keeping/reset.h"

#include <fmt/format.h>

#include <bit>

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {

Reset::Reset(Context& context, Links& links, Directory& directory, Finder& finder, ShardId shard,
             Generation generation, std::optional<Replacement> replacement, bool gathers, Duration rush,
             Setbacks& setbacks)
    : context_(context),
      links_(links),
      directory_(directory),
      finder_(finder),
      shard_(shard),
      base_(directory.view(shard)),
      view_{.generation = generation,
            .steward = context.self,
            .seats = base_.seats,
            .writer = planted("writer-forgotten") ? no_writer : base_.writer,
            .unaware = base_.unaware},
      replacement_(replacement),
      gathers_(gathers),
      rush_(rush),
      setbacks_(setbacks),
      wanted_(base_.rewind) {
  for (const Seat& seat : base_.seats) members_.push_back({.peer = {seat.node}});
  if (replacement) members_.push_back({.peer = {replacement->by}});
  enter(Phase::recalling);
}

Reset::Member* Reset::member(NodeId node) {
  const auto found = std::ranges::find(members_, node, [](const Member& member) { return member.peer.node; });
  return found == members_.end() ? nullptr : &*found;
}

void Reset::enter(Phase phase) {
  if (phase > phase_)
    spent_ms_.at(raw(phase_)) = (context_.now - phase_began_) / std::chrono::milliseconds{1};
  phase_ = phase;
  phase_began_ = context_.now;
  quorum_at_ = never;
  remind();
}

// The record of that start has the era of every keeper that was current then.
msg::Seal Reset::seal_for(const Member& member) const {
  const auto ahead = std::ranges::count_if(
      members_, [&](const Member& other) { return other.recalled.unanimous > member.recalled.unanimous; });
  return {shard_,
          view_.generation,
          member.peer.incarnation,
          static_cast<std::size_t>(ahead) >= quorum || out_of_line(member),
          cold_,
          movers()};
}

std::vector<NodeId> Reset::movers() const {
  if (!outgoing_) return {};
  std::vector nodes{*outgoing_};
  for (const Seat& seat : view_.seats) nodes.push_back(seat.node);
  return nodes;
}

void Reset::remind() {
  const bool first = phase_began_ == context_.now;
  // Large messages are repeated less often; the recall shows the others that this steward is at work.
  const bool long_wait = (context_.now - phase_began_) / context_.lease_over(2) !=
                         (reminded_at_ - phase_began_) / context_.lease_over(2);
  reminded_at_ = context_.now;
  // The outgoing keeper would take silence for this steward's death, and start a rival reset.
  if (outgoing_ && phase_ != Phase::open && !first) links_.post(*outgoing_, recall());
  // Its disk may be the third that works.
  const bool voting = phase_ == Phase::sealing || phase_ == Phase::accepting;
  if (outgoing_ && voting && !first && long_wait && left_.counts && !left_.sealed) {
    links_.post(*outgoing_, seal_for(left_));
    slow_to_seal_ = slow_to_seal_ || phase_ == Phase::sealing;
  }
  if (const auto seat = newcomer()) links_.post(members_[*seat].recalled.seats_before[*seat].node, recall());
  for (const Member& member : members_) {
    const NodeId node = member.peer.node;
    if (phase_ == Phase::open) {
      // The steward's own keeper is told however late its disk is, since no later reminder may come.
      if (member.caught_up != Incarnation{} || (node != context_.self.node && !links_.can_keep(node)))
        continue;
      const bool has_record = record_.view.generation == view_.generation;
      if (!member.accepted && !first && long_wait && has_record) links_.post(node, record_);
      links_.post(node, opening());
      continue;
    }
    if (phase_ == Phase::recalling || !first) links_.post(node, recall());
    if (!first && !long_wait) continue;
    if (phase_ == Phase::sealing && member.answered() && !member.sealed) {
      links_.post(node, seal_for(member));
    }
    if (phase_ == Phase::accepting && !member.accepted) links_.post(node, record_);
  }
}

void Reset::on(Peer from, const msg::Recalled& recalled) {
  if (recalled.generation != view_.generation || phase_ >= Phase::open) return;
  if (const auto seat = newcomer()) {
    const Seat& before = members_[*seat].recalled.seats_before[*seat];
    if (from.node == before.node && recalled.refused) phase_ = Phase::abandoned;
    if (from.node == before.node && recalled.admitted != Generation{} && recalled.admitted >= before.since)
      vouched_ = members_[*seat].peer;
  }
  Member* member = this->member(from.node);
  if (member == nullptr) return;
  if (recalled.refused) {
    // A keeper that restarted after it sealed refuses this very generation; the rest may still suffice.
    if (phase_ == Phase::recalling || recalled.promised > view_.generation) phase_ = Phase::abandoned;
    return;
  }
  const bool overtaken =
      member->peer == from ? member->recalled.drained && !recalled.drained : links_.superseded(from);
  const auto seat = static_cast<std::size_t>(member - members_.data());
  const bool counts = seat < keeper_count && recalled.admitted != Generation{} &&
                      recalled.admitted >= base_.seats[seat].since;
  // One that counts has forgotten nothing, so it may join late, and the reset need not wait for a slow disk.
  const bool late = phase_ != Phase::recalling;
  if (overtaken || (late && (planted("late-keeper-left-out") || member->answered() || !counts))) return;
  member->peer = from;
  member->recalled = recalled;
  // Its disk was blank when it was offered a later seat, so it has lost all that it kept in this one.
  if (seat < keeper_count && view_.seats[seat].since < recalled.blank_until) member->recalled.intact = false;
  member->counts = counts;
  if (late) {
    member->joined = member->late = true;
    if (phase_ == Phase::sealing) links_.post(from.node, seal_for(*member));
    return;
  }
  if (planted("restarted-keeper-counts") && seat < keeper_count && base_.generation != Generation{})
    member->counts = true;
  if (recalled.wanted.number > wanted_.number) wanted_ = recalled.wanted;
}

void Reset::on(Peer from, msg::Sealed sealed) {
  Member* member = outgoing_ == from.node ? &left_ : this->member(from.node);
  if (member == nullptr || (!planted("seal-from-later-incarnation") && member->peer != from) ||
      sealed.generation != view_.generation)
    return;
  if (phase_ == Phase::sealing || member == &left_) member->sealed = std::move(sealed);
}

void Reset::on(Peer from, const msg::Accepted& accepted) {
  if (accepted.generation != view_.generation) return;
  if (outgoing_ == from.node) outgoing_.reset();
  Member* member = this->member(from.node);
  if (member == nullptr) return;
  member->accepted = planted("seal-from-later-incarnation") || member->accepted || member->peer == from ||
                     phase_ == Phase::open;
  if (accepted.counts) member->serves = from.incarnation;
  if (accepted.counts && !accepted.syncs_opening) member->caught_up = from.incarnation;
}

template <class Done>
bool Reset::enough(Done done) const {
  const auto seated = std::span(members_).first(keeper_count);
  if (!cold_) {
    const auto votes = std::ranges::count_if(seated, [&](const Member& m) { return m.counts && done(m); });
    return static_cast<std::size_t>(votes) >= (planted("reset-by-two") ? 2 : quorum);
  }
  // Any two disks may have gone back in time, so only all five together are sure to know every save.
  if (planted("cold-reset-by-four") && std::ranges::count_if(seated, done) >= 4) return true;
  const auto intact =
      std::ranges::count_if(seated, [&](const Member& m) { return m.recalled.intact && done(m); });
  if (planted("cold-reset-by-four-disks") && intact >= 4) return true;
  return static_cast<std::size_t>(intact) >= quorum && std::ranges::all_of(seated, [&](const Member& m) {
           return done(m) || context_.host(m.peer.node).lost;
         });
}

bool Reset::waited_for_stragglers(Duration at_least) {
  quorum_at_ = std::min(quorum_at_, context_.now);
  const Time until = quorum_at_ + std::max(context_.timing.ordinary_delay, at_least);
  if (context_.now < until) context_.wake_at(until);
  return context_.now >= until;
}

// Two keepers have died or restarted in the middle of a replacement. The other two make a quorum of the new
// set with the newcomer, and one of the old set with the keeper that it replaced, so it does not matter which
// is in force.
std::optional<std::size_t> Reset::newcomer() const {
  if (phase_ != Phase::recalling) return std::nullopt;
  std::optional<std::size_t> found;
  std::size_t counting = 0;
  bool awaits_the_absent = false;
  bool all_answered = true;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const Member& member = members_[seat];
    if (!links_.can_keep(member.peer.node)) {
      awaits_the_absent = awaits_the_absent || !context_.host(member.peer.node).lost;
    } else if (!member.answered()) {
      all_answered = false;
    } else if (member.counts) {
      ++counting;
    } else if (member.recalled.seated_by != Generation{} &&
               member.recalled.seated_by == base_.seats[seat].since) {
      found = seat;
    }
  }
  // With all five at hand, a cold start can find what such a quorum has missed. But it ends the job's
  // attempt.
  const bool spares_cold_start =
      all_answered && (planted("newcomer-tried-for-ever") || setbacks_.incomplete != base_.seats);
  return counting == quorum - 1 && (awaits_the_absent || spares_cold_start) ? found : std::nullopt;
}

bool Reset::awaits_voucher() const {
  return newcomer() && context_.now - phase_began_ < context_.lease_over(2);
}

// A keeper that has left may lose its disk or get an old one back at any time, and is not one of the shard's
// two losses. So five that have restarted can never show by themselves that the shard is still theirs.
bool Reset::still_its_keepers() {
  const auto is_new = [](const Member& member) { return member.recalled.first_start; };
  const auto has_told = [&](const Member& member) {
    return !member.answered() || context_.host(member.peer.node).lost ||
           finder_.has_answered(shard_, member.peer.node);
  };
  const auto seated = std::span(members_).first(keeper_count);
  if (planted("former-keepers-ask-nobody") || std::ranges::all_of(seated, is_new) ||
      (finder_.canvass(shard_) && std::ranges::all_of(seated, has_told)))
    return true;
  obstacle_ = {shard_, finder_.unanswered(shard_)};
  return false;
}

void Reset::look_for_lost_disks() {
  msg::Awaiting lost{.shard = shard_, .kind = msg::Awaiting::Kind::diskless};
  for (const Member& member : std::span(members_).first(keeper_count)) {
    if (!member.answered() && !context_.host(member.peer.node).lost) return;
    if (!member.recalled.intact) lost.hosts.push_back(member.peer.node);
  }
  if (lost.hosts.size() > keeper_count - quorum && still_its_keepers()) obstacle_ = std::move(lost);
}

// Every start of a cluster, or of a copy of it, is a reset that all five seal for, and each later record
// names it. Two copies number their resets alike, so which start has the higher generation says nothing.
bool Reset::out_of_line(const Member& member) const {
  const msg::Recalled& has = member.recalled;
  const auto seat = seat_of(base_.seats, member.peer.node);
  if (!has.intact || !seat) return false;
  const bool unaware = base_.seats[*seat].since <= base_.unanimous && !has.knows_start;
  const bool passed_by = has.unanimous != base_.unanimous && base_.unanimous <= has.recorded &&
                         has.recorded < base_.generation && has.recorded != Generation{};
  return unaware || passed_by;
}

// Three are more than can have gone back in time. A newcomer may have missed the reset that seated it, but
// four keepers of any true view know its start, and two of those still have their disks.
bool Reset::diverges() const {
  std::size_t against = 0;
  std::size_t never_seated = 0;
  std::size_t blank = 0;
  for (const Member& member : members_) {
    if (!seat_of(base_.seats, member.peer.node)) continue;
    if (out_of_line(member)) {
      ++against;
    } else if (member.recalled.intact) {
      never_seated += member.recalled.knows_start ? 0 : 1;
    } else if (member.answered() || context_.host(member.peer.node).lost) {
      ++blank;
    }
  }
  return against >= quorum || (blank < quorum && against + never_seated + blank > quorum);
}

void Reset::refuse_divergence() {
  obstacle_ = {.shard = shard_, .kind = msg::Awaiting::Kind::diverged};
  for (const Member& member : members_) {
    if (member.recalled.recorded == base_.generation) obstacle_->hosts.push_back(member.peer.node);
  }
}

void Reset::try_sealing() {
  obstacle_.reset();
  if (diverges()) return refuse_divergence();
  const auto drained = [](const Member& member) { return member.recalled.drained; };
  // One that answered and then went away will never be drained.
  const auto usable = [&](const Member& member) {
    return member.counts && (drained(member) || links_.can_keep(member.peer.node));
  };
  if (const auto seat = newcomer();
      seat && (planted("newcomer-counts-alone") || members_[*seat].peer == vouched_))
    members_[*seat].counts = joint_ = true;
  cold_ = static_cast<std::size_t>(std::ranges::count_if(members_, usable)) < quorum;
  if (cold_) look_for_lost_disks();
  if (!enough(drained)) return;
  if (cold_ && (!still_its_keepers() || awaits_voucher())) return;
  const bool all_heard = std::ranges::all_of(members_, [&](const Member& member) {
    return member.answered() || !links_.can_keep(member.peer.node);
  });
  if (!all_heard && !waited_for_stragglers()) return;

  end_lost_attempts();
  if (!planted("reset-passes-a-reader") && !absentees_.settle()) return;
  if (replacement_ && !cold_ && !joint_ && members_.back().answered()) {
    // The four keepers that stay are in both sets, and three of them are a majority of each.
    std::swap(members_[replacement_->seat], members_.back());
    if (enough(drained)) {
      outgoing_ = members_.back().peer.node;
      left_ = members_.back();
      view_.seats[replacement_->seat] = {replacement_->by, view_.generation};
      if (replacement_->reason == Replacement::Reason::writer) view_.writer = replacement_->by;
    } else if (waited_for_stragglers()) {
      std::swap(members_[replacement_->seat], members_.back());
    } else {
      return std::swap(members_[replacement_->seat], members_.back());
    }
  }
  members_.resize(keeper_count);
  for (Member& member : members_) member.joined = member.answered();
  enter(Phase::sealing);
}

// A rank's unsaved stores are gone. A neighbour that is past a barrier would load bytes from before it.
void Reset::end_lost_attempts() {
  if (planted("attempt-outlives-lost-rank")) return;
  Era era;
  lapsed_.clear();
  const auto has_released = [&](const Tenant& missed) {
    return std::ranges::any_of(members_, [&](const Member& other) {
      return std::ranges::any_of(other.recalled.released, [&](const Tenant& tenant) {
        return tenant.peer == missed.peer && tenant.number >= missed.number;
      });
    });
  };
  for (const Member& member : members_) {
    for (const auto& [tenant, attempt] : member.recalled.passed_over) {
      if (tenant.number == 0 || !has_released(tenant)) absentees_.add(tenant.peer, attempt);
    }
    for (const msg::Recalled::Loss& loss : member.recalled.lost) {
      if (has_released(loss.tenant) && !planted("lock-freed-on-a-minority-lapse")) continue;
      era.ended = std::max(era.ended, loss.attempt);
      if (!cold_ && member.recalled.served == base_.generation)
        lapsed_.push_back(loss.tenant.peer.incarnation);
    }
  }
  context_.learn(era);
}

// Too few keepers remember who was writing, but three have stored its attempt, and their reports bring it.
void Reset::end_forgotten_attempts() {
  Era era;
  if (!planted("cold-reset-ends-nothing") && cold_ && base_.generation != Generation{})
    era.ended = std::max(era.ended, context_.era.started);
  context_.learn(era);
}

// Only the replacement's record shows the saves that went to the keeper that left and the two that are gone.
bool Reset::complete(std::span<const msg::Sealed* const> reports, const std::vector<Chosen>& versions) const {
  const Generation replaced = std::ranges::max(base_.seats, {}, &Seat::since).since;
  return std::ranges::count(versions, 0, &Chosen::holders) == 0 &&
         std::ranges::any_of(reports, [&](const msg::Sealed* report) {
           return report != nullptr && report->recorded.generation >= replaced;
         });
}

// Choosing a damaged version that was never acknowledged would cost the page its last good one.
bool Reset::awaits_absent_copies(const std::vector<Chosen>& versions) const {
  const auto doubtful = [](const Chosen& chosen) {
    return chosen.holders == 0 && !chosen.confirmed &&
           static_cast<std::size_t>(std::popcount(chosen.listers)) < quorum;
  };
  const auto absent = [&](const Member& member) {
    return !member.reported && !context_.host(member.peer.node).lost;
  };
  return std::ranges::any_of(members_, absent) && std::ranges::any_of(versions, doubtful);
}

// A view spreads before its record is chosen. If no survivor has that record, it never was, and the
// newcomer's empty shelf must not stand in for the keeper that it was to replace.
bool Reset::return_to_recorded_seats() {
  View recorded;
  for (const Member& member : members_) {
    if (member.sealed && member.sealed->recorded.generation > recorded.generation)
      recorded = member.sealed->recorded;
  }
  const bool same = std::ranges::equal(recorded.seats, view_.seats, {}, &Seat::node, &Seat::node);
  if (recorded.generation == Generation{} || same) return false;

  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const NodeId node = recorded.seats[seat].node;
    if (members_[seat].peer.node != node) members_[seat] = {.peer = {node}};
  }
  view_.seats = recorded.seats;
  view_.writer = recorded.writer;
  view_.unaware = recorded.unaware;
  replacement_.reset();
  enter(Phase::recalling);
  return true;
}

// A start that passes over two hosts must hear of this move from a third. Without its seal, a blank newcomer
// would also pass for a lost disk.
bool Reset::lacks_seal_of(const Member& member) const {
  if (!outgoing_ || member.sealed ||
      (planted("newcomer-seated-unsealed") && member.peer.node == replacement_->by) ||
      context_.host(member.peer.node).lost)
    return false;
  if (member.peer.node == replacement_->by)
    return !member.recalled.prepared || planted("called-off-seal-forgotten");
  return seat_of(base_.seats, member.peer.node) == base_.unaware &&
         !planted("second-move-passes-unaware-keeper") && !member.recalled.knows_seats;
}

bool Reset::only_old_set_has_sealed() const {
  const auto votes = std::ranges::count_if(members_, [](const Member& m) { return m.counts && m.sealed; });
  return outgoing_ && left_.sealed && std::cmp_equal(votes, quorum - 1);
}

void Reset::try_choosing() {
  if (!planted("replacement-awaits-hung-disks") && only_old_set_has_sealed()) return call_off_replacement();
  if (!enough([](const Member& member) { return member.sealed.has_value(); })) return;
  const bool all_heard = std::ranges::all_of(members_, [&](const Member& member) {
    return member.sealed || !member.answered() || !links_.can_keep(member.peer.node);
  });
  const bool needed = std::ranges::any_of(members_, [&](const Member& member) {
    return lacks_seal_of(member) && links_.can_keep(member.peer.node);
  });
  // Those that have held up a replacement until it was called off have had their time.
  const bool overdue = slow_to_seal_ && !outgoing_;
  if (!all_heard && !overdue && !waited_for_stragglers(needed ? context_.lease_over(2) : Duration{})) return;

  if (!planted("empty-newcomer-completes-a-cold-start") && cold_ && return_to_recorded_seats()) return;
  end_forgotten_attempts();

  std::array<const msg::Sealed*, keeper_count> reports{};
  Memories memories;
  View highest;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    Member& member = members_[seat];
    member.reported = member.sealed.has_value();
    if (!member.sealed) continue;
    reports[seat] = &*member.sealed;
    if (member.counts || member.recalled.intact) memories[seat] = view_.seats[seat].since;
    if (member.sealed->recorded.generation > highest.generation) highest = member.sealed->recorded;
  }
  if (context_.era.skipped.number > wanted_.number) wanted_ = context_.era.skipped;
  view_.unanimous = cold_ ? view_.generation : highest.unanimous;
  const std::vector<Chosen> versions =
      choose_versions(context_.layout, context_.era, reports, wanted_, view_.rewind, memories);
  if (joint_ && !cold_ && !complete(reports, versions)) {
    setbacks_.incomplete = base_.seats;
    phase_ = Phase::abandoned;
    return;
  }
  if (std::ranges::any_of(members_, [&](const Member& member) { return lacks_seal_of(member); }))
    return call_off_replacement();
  // The outgoing keeper may have the last copy, and once unseated it would never be asked.
  if (outgoing_ && !context_.host(*outgoing_).lost &&
      std::ranges::count(versions, 0, &Chosen::holders) != 0) {
    call_off_replacement();
    return;
  }
  if (awaits_absent_copies(versions)) {
    phase_ = Phase::abandoned;
    return;
  }
  const bool leaver_works = outgoing_ && (left_.answered() || links_.can_keep(*outgoing_));
  // A version that may never have reached three keepers must do so before anyone reads it. Those that lack a
  // copy because a keeper has failed can wait until the shard is open. A keeper that works has not failed, so
  // its leaving must not cost a copy even for a moment. Nor may a keeper that the quorum needs count before
  // the copies are made.
  mending_.emplace(context_, links_, view_.generation, view_.seats, Mending::Pace::urgent);
  // The record has keepers drop the versions before it, and may then be withdrawn.
  if (!planted("withdrawn-record-rests-on-newcomer") && outgoing_ && left_.counts)
    mending_->discount(replacement_->seat);
  for (const Chosen& chosen : versions) {
    INVARIANT(chosen.version.generation < view_.generation,
              "a reset chose a version that is not older than itself");
    append(record_.versions, chosen.page, chosen.version);
    if (mending_->needless(chosen)) continue;
    if (chosen.holders == 0 ||
        (chosen.confirmed && !(leaver_works || (cold_ && !planted("cold-reset-before-copies")) || joint_))) {
      thin_.push_back(chosen);
    } else {
      mending_->add(chosen);
    }
  }
  const auto misses_move = [&](const Member& member) {
    if (outgoing_) return !member.sealed && member.peer.node != replacement_->by;
    return seat_of(view_.seats, member.peer.node) == view_.unaware && !member.recalled.knows_seats;
  };
  view_.unaware = static_cast<std::uint8_t>(std::ranges::find_if(members_, misses_move) - members_.begin());
  for (Member& member : members_) member.sealed.reset();
  record_.movers = movers();
  record_.shard = shard_;
  record_.view = view_;
  record_.era = context_.era;
  enter(Phase::mending);
}

// No record names the new set yet, and the seals of those that stay count for the old one too.
void Reset::call_off_replacement() {
  if (!members_[replacement_->seat].sealed) slow_newcomer_ = replacement_->by;
  view_.seats = base_.seats;
  view_.writer = base_.writer;
  Member& back = members_[replacement_->seat] = std::exchange(left_, {});
  back.joined = back.answered();
  outgoing_.reset();
  if (back.answered()) links_.post(back.peer.node, seal_for(back));
  quorum_at_ = never;
  try_choosing();
}

// Disks that have sealed again since a withdrawal were only slow, and a second one might be followed by any
// number.
bool Reset::only_old_set_can_accept() {
  if ((!planted("withdrawn-for-an-old-seal") && slow_to_seal_) ||
      (!planted("withdrawn-for-ever") && setbacks_.withdrawn == base_.seats))
    return false;
  const auto votes = std::ranges::count_if(members_, [](const Member& m) { return m.counts && m.accepted; });
  return outgoing_ && std::cmp_equal(votes, quorum - 1) && waited_for_stragglers(context_.lease_over(2)) &&
         left_.sealed && links_.can_keep(*outgoing_) && !links_.superseded(left_.peer);
}

// Only this steward could have opened it, so the old set has missed no save. Any reset that has built on the
// record has a higher generation than this view, and so prevails.
void Reset::withdraw_record() {
  View old_set = base_;
  old_set.generation = Generation{raw(view_.generation) + 1};
  old_set.steward = context_.self;
  old_set.rewind = view_.rewind;
  old_set.opened = false;
  setbacks_.withdrawn = base_.seats;
  phase_ = Phase::abandoned;
  directory_.learn(shard_, old_set);
}

// At most two keepers that count may lack a version, so that any three of them have it.
msg::Open Reset::opening() const {
  msg::Open open{.shard = shard_, .view = view_, .mended = mended(), .lapsed = lapsed_};
  for (const Member& member : members_) {
    if (member.joined)
      (planted("empty-keeper-counts") || member.counts || refilled_ ? open.admitted : open.refilling)
          .push_back(member.peer.incarnation);
  }
  return open;
}

void Reset::open() {
  INVARIANT(view_.generation > base_.generation && view_.rewind.number >= base_.rewind.number,
            "a reset went back behind the view that it built on");
  for (const Seat& seat : view_.seats)
    INVARIANT(std::ranges::count(view_.seats, seat.node, &Seat::node) == 1,
              "a node was given two seats of one shard");
  view_.opened = true;
  mending_.emplace(context_, links_, view_.generation, view_.seats, Mending::Pace::background);
  for (const Chosen& chosen : std::exchange(thin_, {})) mending_->add(chosen);
  refilled_ = mending_->only_seeks();
  enter(Phase::open);

  ++context_.counters.resets;
  const bool first = base_.generation == Generation{};
  if (cold_ && !first) ++context_.counters.cold_resets;
  if (joint_) ++context_.counters.joint_resets;
  std::string what =
      fmt::format("shard {} serves again after {} ms to recall, {} to seal, {} to mend and {} to accept",
                  raw(shard_), spent_ms_[0], spent_ms_[1], spent_ms_[2], spent_ms_[3]);
  if (outgoing_) {
    ++context_.counters.replacements;
    using enum Replacement::Reason;
    if (replacement_->reason == writer) ++context_.counters.writers_seated;
    if (replacement_->reason == home) ++context_.counters.keepers_homed;
    // The next move may end this reset before it has told the leaver, who would start a rival.
    if (replacement_->reason != need) links_.post(*outgoing_, msg::Opened{shard_, view_});
    what +=
        fmt::format(", with node {} as keeper in place of node {}", raw(replacement_->by), raw(*outgoing_));
  }
  if (!first) context_.ports.programs.note(outgoing_ ? Severity::notice : Severity::detail, std::move(what));
}

void Reset::finish_in_background(std::size_t shares) {
  if (shares > 0 && mending_ && context_.now - phase_began_ >= rush_)
    mending_->advance(seats_where(&Member::accepted), shares);
  if (mending_ && mending_->only_seeks() && !std::exchange(refilled_, true)) remind();
  if (mending_ && mending_->done()) mending_.reset();

  // A keeper that is later than this asks for a reset of its own.
  const bool settled =
      caught_up().size() == keeper_count || context_.now - phase_began_ > 2 * context_.settings.lease;
  if (settled) record_ = {};
  if (context_.now - reminded_at_ < (settled ? context_.timing.lease : context_.timing.reply)) return;
  // One that took the record late, as after a pause, has nothing to ask for, and must still be counted.
  remind();
  if (settled && outgoing_ && mended()) links_.post(*outgoing_, opening());
}

std::uint8_t Reset::seats_where(bool Member::* flag) const {
  std::uint8_t seats = 0;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    if (members_[seat].*flag) seats |= static_cast<std::uint8_t>(1U << seat);
  }
  return seats;
}

// Its recalls would keep the keepers from a steward that hears more of them.
bool Reset::stranded() const {
  if (phase_ != Phase::recalling || newcomer()) return false;
  const auto seated = std::span(members_).first(keeper_count);
  const auto at_hand = [&](const Member& member) {
    return member.recalled.drained || links_.can_keep(member.peer.node);
  };
  const auto may_count = [&](const Member& member) {
    return at_hand(member) && (member.counts || !member.answered());
  };
  return static_cast<std::size_t>(std::ranges::count_if(seated, may_count)) < quorum &&
         !std::ranges::all_of(
             seated,
             [&](const Member& member) { return at_hand(member) || context_.host(member.peer.node).lost; });
}

bool Reset::hopeless() const {
  if (planted("seal-from-later-incarnation")) return false;
  const auto able = [&](const Member& member) { return links_.can_keep(member.peer.node); };
  if (phase_ == Phase::recalling)
    return static_cast<std::size_t>(std::ranges::count_if(members_, able)) < quorum;
  const auto still_here = [&](const Member& member) {
    return able(member) && !links_.superseded(member.peer);
  };
  const auto took_bytes_away = [&](const Member& member) { return member.reported && !still_here(member); };
  return !enough(still_here) ||
         (phase_ == Phase::mending &&
          (std::ranges::any_of(members_, took_bytes_away) || mending_->lost_a_source()));
}

void Reset::advance(const Shelf& shelf, std::size_t shares) {
  const Generation newest = directory_.view(shard_).generation;
  if (newest > base_.generation && newest != view_.generation) phase_ = Phase::abandoned;
  if (phase_ == Phase::abandoned) return;
  if (phase_ == Phase::open) return finish_in_background(shares);

  // A newcomer that has found itself unseated falls silent, so that a keeper takes over.
  if (member(context_.self.node) == nullptr) return;

  if (phase_ == Phase::recalling) try_sealing();
  if (phase_ == Phase::sealing) try_choosing();
  if (phase_ == Phase::mending) {
    mending_->advance(seats_where(&Member::reported) | seats_where(&Member::late), 1);
    if (mending_->done()) enter(Phase::accepting);
  }
  // The steward serves first versions from its own shelf, so that must have the record. Its disk may be slow.
  if (phase_ == Phase::accepting && shelf.recorded().generation == view_.generation &&
      enough([](const Member& member) { return member.accepted; })) {
    return open();
  }
  if (!planted("record-awaits-hung-disks") && phase_ == Phase::accepting && only_old_set_can_accept())
    return withdraw_record();

  if (hopeless()) {
    phase_ = Phase::abandoned;
  } else if (context_.now - reminded_at_ >= context_.timing.reply) {
    if (!stranded()) return remind();
    // A keeper that is back with an empty disk may not know of its seat, and so calls nobody.
    for (const Member& member : members_) links_.keep_in_touch(member.peer.node);
  }
}

std::vector<PageId> Reset::copyless() const {
  return phase_ == Phase::open && mending_ ? mending_->copyless() : std::vector<PageId>{};
}

std::vector<Peer> Reset::serving() const {
  std::vector<Peer> peers;
  for (const Member& member : members_) {
    if (member.serves != Incarnation{}) peers.push_back({member.peer.node, member.serves});
  }
  return peers;
}

std::vector<Peer> Reset::caught_up() const {
  std::vector<Peer> peers;
  for (const Member& member : members_) {
    if (member.caught_up != Incarnation{}) peers.push_back({member.peer.node, member.caught_up});
  }
  return peers;
}

}  // namespace fdsm
