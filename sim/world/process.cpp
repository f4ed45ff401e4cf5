#include "world/process.h"

#include "world/cluster.h"
#include "world/show.h"

namespace fdsm::sim {
namespace {

std::optional<Fence> kind_of(std::string_view reason) {
  if (reason.starts_with("attempt ")) return Fence::attempt_ended;
  if (reason.ends_with(" by a restore")) return Fence::lock_restored;
  return std::nullopt;
}

}  // namespace

Process::Process(World& world, Machine& machine, ProcessId id) : world_(world), machine_(machine), id_(id) {
  machine_.input().attach(id_);
}

void Process::map() {
  maps_ = true;
  machine_.input().map(id_);
}

void Process::join(Membership membership) {
  machine_.trace("process {} is rank {} of attempt {}", raw(id_), membership.rank, membership.attempt);
  rank_ = true;
  attempt_and_rank = {membership.attempt, membership.rank};
  joined_at = machine_.clock();
  machine_.input().join(id_, std::move(membership));
}

Roster& Process::make_roster() {
  roster_ = std::make_unique<Roster>();
  machine_.memory().add_rank(*this);
  return *roster_;
}

void Process::start_thread(Task thread) {
  ++unfinished_;
  threads_.push_back(run_thread(std::move(thread)));
  later(0ns, threads_.back().handle());
}

Task Process::run_thread(Task thread) {
  co_await thread;
  if (--unfinished_ == 0) kill();
}

void Process::kill() {
  if (!std::exchange(alive_, false)) return;
  machine_.trace("process {} ends", raw(id_));
  if (locks_ > 0) machine_.cluster().lock_abandoned = true;
  machine_.memory().forget(*this);
  machine_.later(world_.random.scaled(2ms), [this] {
    machine_.trace("process {} detaches", raw(id_));
    machine_.input().detach(id_);
  });
}

void Process::resume() {
  paused_ = false;
  for (World::Action& action : std::exchange(put_off_, {})) later(0ns, std::move(action));
}

void Process::later(Duration delay, World::Action action) {
  world_.after(delay, [this, action = std::move(action)]() mutable {
    if (!alive_) return;
    if (paused_) return put_off_.push_back(std::move(action));
    action();
  });
}

void Process::fence(std::string_view reason) {
  const std::optional<Fence> kind = kind_of(reason);
  if (!kind || !deserves(*kind)) machine_.undeserved_fence = reason;
  if (locks_ > 0) machine_.cluster().lock_abandoned = true;
  fenced_ = true;
  if (maps_ || rank_) kill();
}

void Process::answer(CallId call, Answer answer) {
  auto entry = calls_.extract(call);
  if (!world_.require(!entry.empty(), "contract: call {:x} was answered twice", raw(call))) return;
  later(world_.random.up_to(20us),
        [this, at = world_.now(), deliver = std::move(entry.mapped()), answer = std::move(answer)] {
          answered_at_ = at;
          deliver(answer);
        });
}

void Process::report_wait(Time since, bool for_lock) const {
  if (on_wait) on_wait(world_.now() - since, for_lock);
}

Eventual<Answer> Process::call(Call call, Duration timeout) {
  return Eventual<Answer>{[this, call = std::move(call), timeout](const Eventual<Answer>::Deliver& deliver) {
    const CallId id{(raw(id_) << call_bits) + ++calls_made_};
    if (world_.tracing()) machine_.trace("call {:x}: {}", raw(id), show(call));
    const bool waits = std::holds_alternative<call::Wait>(call);
    const bool locks = std::holds_alternative<call::Lock>(call);
    const bool unlocks = std::holds_alternative<call::Unlock>(call);
    locks_ += locks ? 1 : 0;
    calls_[id] = [=, this, since = world_.now(), was_fenced = fenced_](const Answer& answer) {
      const bool timed_out = answer.outcome == Outcome::unavailable || answer.outcome == Outcome::unknown;
      world_.require(!was_fenced || timed_out || answer.outcome == Outcome::fenced,
                     "fencing: call {:x} of a fenced process was accepted", raw(id));
      const bool has_cause = checks_refusals && std::holds_alternative<Refusal>(answer.report);
      world_.require(!timed_out || timeout > 0ns || fenced_ || has_cause,
                     "contract: call {:x} timed out unasked", raw(id));
      const bool granted = answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died;
      if (locks ? !granted : unlocks && granted) --locks_;
      if (!waits) report_wait(since, locks);
      deliver(answer);
    };
    machine_.memory().begin_unmapping(id_);
    machine_.input().call(id_, id, call);
    if (timeout == 0ns) return;
    later(timeout, [this, id] {
      // The answer and the cancellation may cross.
      if (!calls_.contains(id) && !world_.random.percent(5)) return;
      machine_.trace("cancels call {:x}", raw(id));
      world_.count("calls cancelled");
      machine_.input().cancel(id);
    });
  }};
}

Eventual<Answer> Process::read(PageId page, Duration timeout) {
  const FakeMemory::Page* cached = machine_.memory().usable(*this, page, Access::read);
  if (cached == nullptr || !cached->saved || !machine_.cluster().layout().in_block(page)) {
    return call(call::Read{page}, timeout);
  }
  machine_.trace("process {} reads cached p{}", raw(id_), raw(page));
  world_.count("cached reads");
  return Eventual<Answer>{[this, bytes = cached->bytes](const Eventual<Answer>::Deliver& deliver) {
    later(100ns, [deliver, bytes] { deliver({.bytes = bytes}); });
  }};
}

Eventual<Answer> Process::write(Address address, std::uint64_t value, Duration timeout) {
  return call(call::Modify{address.page, {Operation::Kind::write, address.offset(), 0, bytes_of(value)}},
              timeout);
}

Eventual<Answer> Process::fetch_add(Address address, std::uint64_t delta, Duration timeout) {
  return call(call::Modify{address.page, {Operation::Kind::fetch_add, address.offset(), delta, {}}}, timeout);
}

Eventual<Answer> Process::compare_swap(Address address, std::uint64_t expected, std::uint64_t desired,
                                       Duration timeout) {
  return call(call::Modify{address.page,
                           {Operation::Kind::compare_write, address.offset(), expected, bytes_of(desired)}},
              timeout);
}

Eventual<Mapped> Process::touch(PageId page, Access access, std::optional<PageId> lower) {
  return Eventual<Mapped>{[this, page, access, lower](const Eventual<Mapped>::Deliver& deliver) {
    const auto use = [this, page, access, deliver, since = world_.now()] {
      machine_.trace("process {} uses p{} access {}", raw(id_), raw(page), raw(access));
      machine_.cluster().require_exclusive(machine_, page, access);
      report_wait(since, false);
      const FakeMemory::Page& held = *machine_.memory().frame(page);
      deliver({held.bytes, held.saved, held.lent});
    };
    later(100ns, [this, page, access, use, lower] {
      machine_.memory().when_usable(*this, page, access, use, lower);
    });
  }};
}

void Process::store(Address address, std::uint64_t value) {
  machine_.trace("process {} stores p{} {}={:x}", raw(id_), raw(address.page), address.word, value);
  machine_.memory().store(*this, address, value);
}

void Process::fill(PageId page, const PageBytes& bytes) {
  machine_.trace("process {} fills p{}", raw(id_), raw(page));
  machine_.memory().fill(*this, page, bytes);
}

Eventual<bool> Process::sleep(Duration time) {
  return Eventual<bool>{
      [this, time](const Eventual<bool>::Deliver& deliver) { later(time, [deliver] { deliver(true); }); }};
}

}  // namespace fdsm::sim
