#include "client/lanes/direct.h"

#include <thread>

#include "client/connection/caller.h"
#include "client/lanes/lull.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

/// Waking takes a virtual processor 100 to 300 µs, and every rank then waits for that one.
constexpr Duration lane_poll = 15ms;
/// After so long it looks for news from its node as it polls.
constexpr Duration long_wait = 1ms;
/// Nothing wakes it for news from its node, or for the store of another rank there.
constexpr Duration lane_nap = 200us;
/// After this its node takes over, which ends the import.
constexpr Duration patience_for_a_word = 20ms;
constexpr Duration patience_for_strips = 2ms;
constexpr Duration patience_for_each_page = 10us;

void run_through(const Task& task) { task.handle().resume(); }

}  // namespace

void Direct::connect(RankLanes& lanes) {
  if (tried_to_connect_ || !link_.channel().roster.invited) return;
  tried_to_connect_ = true;
  if (link_.channel().unmaps.wanted && pages_.open() && lanes.start()) lanes_ = &lanes;
  if (lanes_) executor_.connect(*lanes_);
}

// Reading the sockets would keep its neighbours waiting.
void Direct::send_first() { run_through(executor_.give(RankExecutor::Receives::nothing)); }

void Direct::pump() {
  if (!lanes_) return;
  run_through(executor_.give());
  run_through(executor_.take());
}

// A rank that has had to wait for a page may be the last, and can open its strips once the others have left.
void Direct::before_node() { link_.channel().stirs != stirs_ ? send_first() : pump(); }

bool Direct::arrive(std::uint32_t site) {
  if (!std::exchange(at_barrier_, true)) executor_.barrier(site);
  if (busy()) link_.let_node_finish();
  unmap_old_copies();
  // Its node may be keeping a page for it, which other ranks wait for.
  if (busy() && link_.channel().roster.keeps_page) std::ignore = Caller{link_, {}}.make(call::Beats{});
  if (busy()) send_first();
  node_has_work_ = executor_.calls_node({.wait = {.site = site}});
  return executor_.meets_at_node() || (node_has_work_ && !busy());
}

// A node that has read its log late asks for that a beat late. By then the pages may be imported, and
// unmapping them after they have come would end the import.
void Direct::unmap_old_copies() {
  if (!executor_.has_imports()) return;
  link_.about_to_meet();
  link_.finish_unmapping();
}

void Direct::call_node() {
  link_.about_to_meet();
  std::ignore = Caller{link_, {}}.make(call::Beats{});
  link_.finish_unmapping();
}

void Direct::log(const Roster::Beat& beat) {
  if (executor_.log(beat) || node_has_work_) call_node();
}

Duration Direct::longest_poll() const { return lanes_ ? lanes_->longest_poll(lane_poll) : lane_poll; }

template <class Done>
bool Direct::pump_until(Duration patience, Duration nap, Done done) {
  pump();
  if (done()) return true;
  const Time began = boot_time();
  const Duration poll = longest_poll();
  Duration waited{};
  bool over = false;
  for (; !over && waited < patience; waited = boot_time() - began) {
    if (!lull(waited, poll, !link_.table().node_asleep())) {
      if (!Caller{link_, {}}.can_spare({})) break;
      const Duration rest = std::min(nap, patience - waited);
      lanes_ ? lanes_->sleep(rest) : std::this_thread::sleep_for(rest);
    } else if (waited > long_wait && !Caller{link_, {}}.can_spare({})) {
      break;
    }
    pump();
    over = done();
  }
  link_.channel().note_wait(waited);
  return over;
}

void Direct::leave() {
  at_barrier_ = false;
  if (!lanes_) return;
  stirs_ = link_.channel().stirs;
  const Duration patience = lanes_->patience(patience_for_strips) +
                            patience_for_each_page * static_cast<int>(executor_.pages_due());
  if (!pump_until(patience, lanes_->nap(lane_nap),
                  [&] { return executor_.pages_due() == 0 && !lanes_->sending(); }))
    executor_.go_on();
  link_.let_node_finish();
}

bool Direct::wait(call::Wait wait) {
  const bool first = executor_.begins_round(wait.value);
  executor_.wait(wait);
  const auto is_written_here = [&] {
    const PageState::Value state = link_.table().state(wait.page);
    return state == PageState::gated || PageState::access(state) == Access::write;
  };
  // The store of another rank of this node needs no help to get here.
  if (!busy() && !(link_.shares_node() && is_written_here())) return false;
  // Its node still fetches this rank's strips, and must not hear of the round late.
  const bool served = !busy() && link_.channel().roster.learning;
  if (first) {
    unmap_old_copies();
    if (busy()) send_first();
    pump();
    const Roster::Beat beat{true, wait};
    const std::uint64_t stirs = link_.channel().stirs;
    const bool stirred = std::exchange(stirs_, stirs) != stirs;
    const bool wanted = executor_.calls_node(beat) || served;
    if (executor_.log(beat) || wanted || (stirred && busy())) {
      if (!imports(wait.page) && !is_written_here()) return false;
      call_node();
    }
  } else if (busy() || served) {
    std::ignore = executor_.log({true, wait});
  }
  bool reached = false;
  const auto settled = [&] {
    if (imports(wait.page)) return reached = executor_.reached(wait);
    const std::optional<std::uint64_t> now = link_.peek(wait.page, wait.offset);
    reached = now && wait.ends_at(*now);
    return reached || !is_written_here();
  };
  // Interrupts that come sooner than its patience ends would otherwise keep the node out for good.
  const Word word{wait.page, wait.offset, wait.value};
  const bool at_once = settled();
  if (!at_once && std::exchange(waited_for_, word) != word) {
    const Duration patience = lanes_ ? lanes_->patience(patience_for_a_word) : patience_for_a_word;
    std::ignore = pump_until(Caller{link_, {}}.can_spare(patience) ? patience : lane_nap,
                             imports(wait.page) ? lanes_->nap(lane_nap) : lane_nap, settled);
  }
  if (!reached) return false;
  if (waited_for_ == word) waited_for_.reset();
  // An earlier wait of the round has taken what came with this word.
  if (first || !at_once || executor_.pages_due() != 0) leave();
  return true;
}

}  // namespace fdsm
