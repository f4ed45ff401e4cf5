// A board is a System V segment, since that has a name that fits in a message, and yet goes with its last
// user. The name is the segment's id and a random word, which tells it from one of another namespace.
#include "client/huddle.h"

#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/shm.h>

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
  std::uint64_t name;
  std::atomic<std::uint32_t> sleepers;
  std::atomic<std::uint32_t> bell;

  static std::size_t bytes_for(std::uint32_t ranks) {
    return sizeof(Header) + ranks * Board::places_a_rank * sizeof(Board::Place);
  }

  static Header* map(int segment, std::uint32_t ranks) {
    void* const start = ::shmat(segment, nullptr, 0);
    if (reinterpret_cast<std::intptr_t>(start) == -1) return nullptr;
    // A child may become another user's, or outlive the job.
    if (::madvise(start, bytes_for(ranks), MADV_DONTFORK) == 0) return static_cast<Header*>(start);
    ::shmdt(start);
    return nullptr;
  }
};

Board Huddle::board() const {
  return Board{{reinterpret_cast<Board::Place*>(header_ + 1), ranks_ * Board::places_a_rank}};
}

Answer Huddle::meet(call::Barrier call, std::uint32_t rank, std::uint32_t ranks) {
  if (!link_.usable() || !link_.is_rank()) return link_.call(std::move(call));
  const std::unique_lock alone{one_thread_, std::try_to_lock};
  if (!alone) {
    fail(Outcome::invalid,
         "another thread of rank " + std::to_string(rank) + " is already waiting in a collective call");
    return {Outcome::invalid};
  }
  ranks_ = ranks;
  const auto [number, quiet] = pass_.enter(call.purpose, call.site, link_.channel().stirs);
  if (number) {
    // A node that has stalled cannot say that the attempt has ended.
    const bool comes = quiet && boot_time() < link_.channel().deadline.load();
    comes ? board().arrive(*number, rank, call.purpose, call.values) : board().bar(*number, rank);
    if (passes(*number, call.purpose)) {
      ++link_.channel().board_meetings;
      const auto result = board().combine(*number, call.purpose, room_);
      call.values.assign(result.begin(), result.end());
      return {.report = Combined{std::move(call.values)}};
    }
  }
  if (rank == 0 && quiet && !std::exchange(tried_to_create_, true)) create();
  return ask_node(std::move(call));
}

bool Huddle::passes(Board::Number number, const Purpose& purpose) {
  Board::Verdict verdict = board().look(number, purpose);
  if (verdict == Board::Verdict::waits) {
    verdict = wait(number, purpose);
  } else {
    wake_sleepers();
  }
  return verdict == Board::Verdict::passed;
}

Board::Verdict Huddle::wait(Board::Number number, const Purpose& purpose) {
  Board board = this->board();
  const Time began = boot_time();
  for (Duration waited{};; waited = boot_time() - began) {
    if (const auto verdict = board.look(number, purpose); verdict != Board::Verdict::waits) {
      std::atomic<Duration>& total = link_.channel().waited_on_board;
      total.store(total.load(std::memory_order_relaxed) + waited, std::memory_order_relaxed);
      return verdict;
    }
    if (waited < board_spin) {
      _mm_pause();
    } else if (waited < board_poll) {
      ::sched_yield();
    } else if (waited < board_patience && Caller{link_, {}}.can_spare(board_patience)) {
      // The last to come stamps its place and then looks for sleepers, who count themselves and then look.
      const std::uint32_t rings = header_->bell;
      ++header_->sleepers;
      if (board.look(number, purpose) == Board::Verdict::waits) futex_wait(header_->bell, rings, board_nap);
      --header_->sleepers;
    } else {
      pass_.waited_in_vain();
      board.bar_the_absent(number);
      wake_sleepers();
    }
  }
}

void Huddle::wake_sleepers() {
  if (header_->sleepers == 0) return;
  ++header_->bell;
  futex_wake(header_->bell);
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
  const int segment = ::shmget(IPC_PRIVATE, Header::bytes_for(ranks_), 0600);
  if (segment < 0) return;
  detach();
  header_ = Header::map(segment, ranks_);
  ::shmctl(segment, IPC_RMID, nullptr);
  if (header_ != nullptr)
    offer_.board = name_ = header_->name = (random_name() | 1) << 32 | static_cast<std::uint32_t>(segment);
}

bool Huddle::attach(std::uint64_t name) {
  if (std::exchange(name_, name) == name) return header_ != nullptr;
  detach();
  const auto segment = static_cast<int>(name & UINT32_MAX);
  if (shmid_ds found{};
      ::shmctl(segment, IPC_STAT, &found) == 0 && found.shm_segsz == Header::bytes_for(ranks_))
    header_ = Header::map(segment, ranks_);
  if (header_ != nullptr && header_->name != name) detach();
  return header_ != nullptr;
}

void Huddle::detach() {
  if (header_ != nullptr) ::shmdt(std::exchange(header_, nullptr));
}

}  // namespace fdsm
