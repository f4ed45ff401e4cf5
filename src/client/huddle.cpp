#include "client/huddle.h"

#include <immintrin.h>
#include <sched.h>

namespace fdsm {
namespace {

using namespace std::chrono_literals;

/// Others may need the core: its node, or more ranks than there are cores.
constexpr Duration board_spin = 2us;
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
  ranks_ = ranks;
  const bool for_node = direct && direct->arrive(call.site);
  const auto [number, quiet] =
      pass_.enter(call.purpose, call.site, link_.channel().stirs, direct && direct->connected());
  if (number) {
    // A node that has stalled cannot say that the attempt has ended.
    const bool comes = quiet && !for_node && boot_time() < link_.channel().deadline.load();
    comes ? board().arrive(*number, rank, call.purpose, call.values) : board().bar(*number, rank);
    if (passes(*number, call.purpose, direct)) {
      ++link_.channel().board_meetings;
      const auto result = board().combine(*number, call.purpose, room_);
      call.values.assign(result.begin(), result.end());
      if (direct) direct->log(call.site), direct->leave();
      return {.report = Combined{std::move(call.values)}};
    }
  }
  if (rank == 0 && quiet && !std::exchange(tried_to_create_, true)) create();
  if (direct) direct->pump();
  Answer answer = ask_node(std::move(call));
  if (direct && answer.outcome == Outcome::ok) direct->leave();
  return answer;
}

bool Huddle::passes(Board::Number number, const Purpose& purpose, const Direct::Turn& direct) {
  Board::Verdict verdict = board().look(number, purpose);
  if (verdict == Board::Verdict::waits) {
    verdict = wait(number, purpose, direct);
  } else {
    wake_sleepers();
  }
  return verdict == Board::Verdict::passed;
}

Board::Verdict Huddle::wait(Board::Number number, const Purpose& purpose, const Direct::Turn& direct) {
  Board board = this->board();
  const Time began = boot_time();
  for (Duration waited{};; waited = boot_time() - began) {
    if (const auto verdict = board.look(number, purpose); verdict != Board::Verdict::waits) {
      link_.channel().note_wait(waited);
      return verdict;
    }
    if (direct && direct->busy()) direct->pump();
    if (waited < board_spin) {
      _mm_pause();
    } else if (waited < board_poll) {
      ::sched_yield();
    } else if (waited < board_patience && Caller{link_, {}}.can_spare(board_patience)) {
      // The last to come stamps its place and then looks for sleepers, who count themselves and then look.
      const std::uint32_t rings = header().bell;
      ++header().sleepers;
      if (board.look(number, purpose) == Board::Verdict::waits) futex_wait(header().bell, rings, board_nap);
      --header().sleepers;
    } else {
      pass_.waited_in_vain();
      board.bar_the_absent(number);
      wake_sleepers();
    }
  }
}

void Huddle::wake_sleepers() {
  if (header().sleepers == 0) return;
  ++header().bell;
  futex_wake(header().bell);
}

Answer Huddle::ask_node(call::Barrier call) {
  pass_.hand_in();
  if (offer_.board != 0) ++offer_.serial;
  call.ticket = offer_;
  Answer answer = link_.call(std::move(call));
  const auto* combined = std::get_if<Combined>(&answer.report);
  if (combined != nullptr && combined->ticket.serial != 0 && attach(combined->ticket.board))
    pass_.renew(combined->ticket);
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
