#include "client/lanes/huddle.h"

#include "client/lanes/lull.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr Duration board_poll = 300us;
/// After this the nodes take over. They know of ranks that have exited or called something else.
constexpr Duration board_patience = 20ms;
constexpr Duration board_nap = 1ms;

}  // namespace

struct alignas(Board::Place) Huddle::Header {
  std::atomic<std::uint32_t> sleepers;
  std::atomic<std::uint32_t> bell;

  static std::size_t bytes_for(std::uint32_t ranks) {
    return sizeof(Header) + ranks * Board::places_a_rank * sizeof(Board::Place);
  }
};

Huddle::Huddle(NodeLink& link, RankLanes& lanes)
    : link_(link),
      lanes_(lanes),
      afar_(link.channel().desk,
            {.address = [this] { return has_lanes_ && lanes_.start() ? lanes_.address() : LaneAddress{}; },
             .expect = [this](const LaneAddress& from) { std::ignore = lanes_.open(from); },
             .send = [this](const LaneAddress& to,
                            const LaneNote& note) { has_lanes_ ? lanes_.send(to, note) : void(); },
             .announce = [this](const LaneAddress& to) { lanes_.hold(lanes_.open(to)); },
             .round_trip = [this] { return has_lanes_ ? lanes_.round_trip() : Duration{}; }}) {}

Board Huddle::board() const {
  return Board{{reinterpret_cast<Board::Place*>(&header() + 1), ranks_ * Board::places_a_rank}};
}

Answer Huddle::meet(call::Barrier call, const Direct::Turn& direct, std::uint32_t rank, std::uint32_t ranks) {
  if (!link_.usable() || !link_.is_rank()) return link_.call(std::move(call));
  const std::unique_lock alone{one_thread_, std::try_to_lock};
  if (!alone) {
    fail(Outcome::invalid,
         "another thread of rank " + std::to_string(rank) + " is already waiting in a collective call");
    return {Outcome::invalid};
  }
  rank_ = rank;
  ranks_ = ranks;
  has_lanes_ = direct.has_lanes();
  if (on_lanes_ && has_lanes_) lanes_.hold_packets();
  const bool for_node = direct && direct->arrive(call.site);
  // A few pages that move at the nodes are no reason for all to meet there.
  const auto [number, quiet] =
      pass_.enter(call.purpose, call.site, link_.channel().stirs, direct && direct->connected(),
                  {direct && direct->busy() ? Channel::much_work - 1 : 0, link_.channel().roster.grants});
  afar_.enter(call, quiet && !for_node);
  if (number) {
    // A node that has stalled cannot say that the attempt has ended.
    const bool comes = quiet && !for_node && boot_time() < link_.channel().deadline.load();
    if (passes(*number, comes, call, direct)) {
      ++link_.channel().board_meetings;
      if (direct) direct->log(call.site), direct->leave();
      return {.report = Combined{std::move(call.values)}};
    }
  }
  if (rank == 0 && quiet && !std::exchange(tried_to_create_, true)) create();
  if (direct) direct->before_node();
  Answer answer = ask_node(std::move(call));
  if (direct && answer.outcome == Outcome::ok) direct->leave();
  return answer;
}

bool Huddle::passes(Board::Number number, bool comes, call::Barrier& call, const Direct::Turn& direct) {
  const Purpose& purpose = call.purpose;
  if (on_lanes_) {
    comes&& has_lanes_ ? afar_.arrive(number, call, boot_time()) : afar_.stay_away(number);
    if (!has_lanes_) return false;
  } else {
    comes ? board().arrive(number, rank_, purpose, call.values) : board().bar(number, rank_);
  }
  const AtExit no_more_notes{[&] { on_lanes_ ? lanes_.hold_none() : void(); }};
  Board::Verdict verdict = look(number, purpose);
  if (verdict == Board::Verdict::waits) {
    verdict = wait(number, purpose, direct);
  } else {
    wake_sleepers();
  }
  if (verdict != Board::Verdict::passed) return false;
  if (on_lanes_) {
    call.values = afar_.take_values();
  } else {
    const auto result = board().combine(number, purpose, room_);
    call.values.assign(result.begin(), result.end());
  }
  return true;
}

Board::Verdict Huddle::look(Board::Number number, const Purpose& purpose) {
  return on_lanes_ ? look_at_lanes() : board().look(number, purpose);
}

Board::Verdict Huddle::look_at_lanes() {
  for (LaneNote& note : lanes_.notes()) afar_.hear(std::move(note));
  lanes_.notes().clear();
  const Board::Verdict verdict = afar_.look();
  lanes_.release_packets();
  return verdict;
}

Board::Verdict Huddle::wait(Board::Number number, const Purpose& purpose, const Direct::Turn& direct) {
  const Time began = boot_time();
  // Others wait for its next round, and not for it to map the pages that came with the last.
  if (on_lanes_) lanes_.on_notes = [this] { std::ignore = look_at_lanes(); };
  const AtExit no_more{[&] { on_lanes_ ? void(lanes_.on_notes = nullptr) : void(); }};
  for (Duration waited{};; waited = boot_time() - began) {
    if (direct && direct->busy()) {
      direct->pump();
    } else if (on_lanes_) {
      lanes_.receive_notes();
    }
    if (const auto verdict = look(number, purpose); verdict != Board::Verdict::waits) {
      link_.channel().note_wait(waited);
      return verdict;
    }
    // No node needs the core of a rank that passes strips itself, or has them from its own node.
    const bool polls_on = direct && (direct->busy() || link_.shares_node()) &&
                          (waited < board_poll || Caller{link_, {}}.can_spare(board_patience));
    const Duration nearby = polls_on ? direct->longest_poll() : board_poll;
    const Duration poll = on_lanes_ ? lanes_.longest_poll(nearby) : nearby;
    if (lull(waited, poll, !link_.table().node_asleep())) continue;
    if (waited < lanes_.patience(board_patience) && Caller{link_, {}}.can_spare(board_patience)) {
      nap(number, purpose);
    } else {
      pass_.waited_in_vain();
      on_lanes_ ? afar_.give_up() : board().bar_the_absent(number);
      wake_sleepers();
    }
  }
}

// The last to come stamps its place and then looks for sleepers, who count themselves and then look.
void Huddle::nap(Board::Number number, const Purpose& purpose) {
  if (on_lanes_) return lanes_.sleep(lanes_.nap(board_nap));
  const std::uint32_t rings = header().bell;
  ++header().sleepers;
  if (board().look(number, purpose) == Board::Verdict::waits) futex_wait(header().bell, rings, board_nap);
  --header().sleepers;
}

void Huddle::wake_sleepers() {
  if (on_lanes_ || header().sleepers == 0) return;
  ++header().bell;
  futex_wake(header().bell);
}

Answer Huddle::ask_node(call::Barrier call) {
  pass_.hand_in();
  if (offer_.board != 0) ++offer_.serial;
  call.ticket = offer_;
  on_lanes_ = false;
  afar_.hand_in(call, rank_);
  Answer answer = link_.call(std::move(call));
  if (answer.outcome == Outcome::unavailable && afar_.in_doubt())
    fail(answer.outcome = Outcome::unknown, std::string{last_error()} + "; the call may still take effect");
  const auto* combined = std::get_if<Combined>(&answer.report);
  if (combined != nullptr && combined->ticket.serial != 0 && attach(combined->ticket.board))
    pass_.renew(combined->ticket);
  if (const std::uint64_t serial = combined != nullptr ? afar_.renew(*combined) : 0; serial != 0) {
    on_lanes_ = true;
    pass_.renew({.serial = serial});
  }
  return answer;
}

void Huddle::create() {
  segment_ = Segment::create(Header::bytes_for(ranks_));
  if (segment_) offer_.board = name_ = segment_.name();
}

bool Huddle::attach(std::uint64_t name) {
  if (std::exchange(name_, name) != name) segment_ = Segment::attach(name, Header::bytes_for(ranks_));
  return static_cast<bool>(segment_);
}

}  // namespace fdsm
