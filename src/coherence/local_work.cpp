#include "coherence/local_work.h"

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t operations_per_bundle = 64;
/// No fault tells of a store to a writable page, so waiters on one look this often.
constexpr Duration waiter_poll = std::chrono::microseconds{200};

}  // namespace

using Verdict = PageUsers::Verdict;

bool LocalWork::serve_readers(Page& page) {
  Demand& demand = page.demand();
  if (!demand.needs_bytes() || !page.loaded() || page.traffic().reads_wait) return false;
  if (!tenancies_.leased(context_.layout.shard_of(page.id))) {
    table_.await_tenancy(page);
    return false;
  }
  // Installed for reading, it would count as saved.
  if (!planted("stranded-store-read") && !page.resident() && page.dirty()) return true;
  if (frames_.under_load(page) && !page.resident()) {
    if (demand.read || demand.saved || !demand.waiters.empty()) stall(page);
    if (page.saved()) answer_reads(page);
    return false;
  }
  if (half_restored(page)) return stall(page), false;
  if (!page.lent() && std::exchange(demand.saved, false)) {
    demand.read = true;
    page.hints.shown = context_.lending();
    if (demand.faulted_at != Time{}) onlookers_.served(page.id, context_.now - demand.faulted_at);
  }
  // Programs read a resident page without asking, so a second explicit read leaves it in memory too.
  const bool first_read = !demand.read && !demand.reads.empty() && page.role() == Role::reader &&
                          !page.resident() && !std::exchange(page.hints.read_once, true);
  if (!first_read && (demand.read || !demand.reads.empty())) {
    if (std::exchange(page.hints.read_once, false)) locality_.reused();
    frames_.allow_reading(page);
  }
  if (std::exchange(demand.read, false)) frames_.served(page);

  const auto reached = [&](const Waiter& waiter) {
    return waiter.ends_at(frames_.word(page, waiter.offset));
  };
  bool needs_saving = !demand.reads.empty();
  std::erase_if(demand.waiters, [&](const Waiter& waiter) {
    if (!reached(waiter)) return false;
    if (!page.saved() &&
        !((waiter.could_load && open_to_ranks(page)) || (planted("wait-borrows") && page.lent()))) {
      (page.lent() ? demand.saved : needs_saving) = true;
      return false;
    }
    users_.finish(waiter.call, {.value = frames_.word(page, waiter.offset)});
    return true;
  });
  if (planted("read-of-unsaved") && page.access() != Access::write) return answer_reads(page), false;
  if (page.saved()) return answer_reads(page), false;
  if (planted("calls-borrow") && !page.dirty()) answer_reads(page);
  if (needs_saving || demand.saved) return true;
  if (page.dirty() && !demand.waiters.empty()) table_.wake_at(page, context_.now + waiter_poll);
  return false;
}

void LocalWork::answer_reads(Page& page) {
  for (const CallId call : std::exchange(page.demand().reads, {}))
    users_.finish(call, {.bytes = frames_.snapshot(page)});
}

void LocalWork::serve_in_passing(Page& page, const std::vector<CallId>& calls, const SharedBytes& bytes) {
  // The lease shows that the sender's generation had not been replaced.
  if (!tenancies_.leased(context_.layout.shard_of(page.id)) || half_restored(page)) return;
  for (const CallId call : calls) {
    if (std::erase(page.demand().reads, call) > 0) users_.finish(call, {.bytes = bytes});
  }
}

bool LocalWork::half_restored(const Page& page) const {
  return context_.restoring() && context_.layout.in_block(page.id);
}

bool LocalWork::record_comes_first() const {
  const Era& era = context_.era;
  return era.block.now == Block::restoring || era.block.now == Block::keeping ||
         context_.unannounced > era.ended;
}

// A version made before the node knows the last checkpoint would be taken for part of that checkpoint.
bool LocalWork::block_is_closed(const Page& page) const {
  return context_.layout.in_block(page.id) && (frozen_ || !context_.era.informed || record_comes_first());
}

bool LocalWork::closed_to_stores(const Page& page) const {
  return frames_.abandoned() || block_is_closed(page) || frames_.under_load(page) ||
         (context_.era.block.now == Block::watched && !context_.watching);
}

bool LocalWork::leased_as_writer(const Page& page) {
  const ShardId shard = context_.layout.shard_of(page.id);
  return tenancies_.obtain(shard, true) != nullptr && tenancies_.leased(shard);
}

bool LocalWork::may_open(const Page& page) {
  return leased_as_writer(page) && !frames_.crowded() && !closed_to_stores(page) && open_to_ranks(page);
}

bool LocalWork::may_store(Page& page) {
  if (!page.demand().write) return false;
  if (!leased_as_writer(page)) {
    table_.await_tenancy(page);
    return false;
  }
  const bool crowded = !page.dirty() && frames_.crowded();
  if (!crowded && !closed_to_stores(page)) return true;
  was_crowded_ = was_crowded_ || crowded;
  stall(page);
  return false;
}

Verdict LocalWork::next_bundle(Page& page) {
  Demand& demand = page.demand();
  if (!demand.has_operations() || (demand.bundle && demand.bundle->sent)) return Verdict::later;
  const Tenancy* tenancy = tenancies_.obtain(context_.layout.shard_of(page.id), true);
  if (tenancy == nullptr) {
    table_.await_tenancy(page);
    return Verdict::later;
  }

  if (!demand.bundle) {
    Bundle bundle{next_bundle_};
    std::erase_if(demand.operations, [&](PendingOperation& pending) {
      const Verdict verdict = users_.judge(pending, page.id);
      if (verdict == Verdict::never) users_.operation_ended(pending, Outcome::invalid, 0);
      if (verdict == Verdict::never) return true;
      if (verdict == Verdict::later || block_is_closed(page) ||
          bundle.operations.size() == operations_per_bundle) {
        return false;
      }
      bundle.operations.push_back(std::move(pending));
      return true;
    });
    if (bundle.operations.empty()) {
      if (!demand.operations.empty()) stall(page);
      return Verdict::later;
    }
    bundles_.insert(bundles_.end(), next_bundle_++);
    if (context_.layout.in_block(page.id)) ++block_bundles_;
    demand.bundle = std::move(bundle);
  }

  Verdict overall = context_.settings.tuning.ship_operations ? Verdict::anywhere : Verdict::here;
  const bool restored = demand.bundle->sends != 0 && demand.bundle->restore != tenancy->view.rewind.number &&
                        context_.layout.in_block(page.id);
  for (PendingOperation& pending : demand.bundle->operations) {
    if (pending.process == ProcessId{}) continue;
    pending.crossed_restore = pending.crossed_restore || restored;
    const Verdict verdict = users_.judge(pending, page.id);
    if (verdict == Verdict::never) {
      // It may have been applied before a reset. An empty write keeps its place among the results.
      users_.operation_ended(pending, demand.bundle->sends == 0 ? Outcome::invalid : Outcome::unknown, 0);
      pending = {.last_form = pending.last_form};
    } else if (pending.last_form == 0) {
      overall = std::max(overall, verdict);
    }
  }
  if (overall != Verdict::later) return overall;
  // One process's lock has come into doubt, which need not hold up the others.
  if (demand.bundle->sends != 0) {
    leave_out_doubtful(page);
    return next_bundle(page);
  }
  unbundle(page);
  return next_bundle(page);
}

void LocalWork::unbundle(Page& page) {
  Bundle bundle = end_bundle(page);
  std::erase_if(bundle.operations,
                [](const PendingOperation& pending) { return pending.process == ProcessId{}; });
  std::vector<PendingOperation>& waiting = page.demand().operations;
  waiting.insert(waiting.begin(), bundle.operations.begin(), bundle.operations.end());
}

void LocalWork::give_up_bundle(Page& page) {
  if (!page.demand().bundle) return;
  for (const PendingOperation& operation : end_bundle(page).operations) {
    if (operation.process != ProcessId{}) users_.operation_ended(operation, Outcome::unknown, 0);
  }
}

// An earlier form may have been applied before a reset, so they stay until the results show which was.
void LocalWork::leave_out_doubtful(Page& page) {
  std::vector<PendingOperation>& operations = page.demand().bundle->operations;
  const auto size =
      static_cast<std::size_t>(std::ranges::count(operations, 0U, &PendingOperation::last_form));
  for (PendingOperation& pending : operations) {
    if (pending.last_form == 0 && pending.process != ProcessId{} &&
        users_.judge(pending, page.id) == Verdict::later) {
      pending.last_form = size;
    }
  }
}

Bundle LocalWork::end_bundle(Page& page) {
  Bundle bundle = *std::exchange(page.demand().bundle, std::nullopt);
  bundles_.erase(bundle.number);
  if (context_.layout.in_block(page.id)) --block_bundles_;
  return bundle;
}

msg::Request LocalWork::send_bundle(Page& page, const Tenancy& tenancy) {
  Bundle& bundle = *page.demand().bundle;
  bundle.sent = true;
  if (bundle.sends++ == 0) bundle.restore = tenancy.view.rewind.number;
  msg::Request request{.subject = {page.id, tenancy.view.generation},
                       .kind = msg::Request::Kind::operate,
                       .from = {context_.self, tenancy.number},
                       .serial = bundle.number,
                       .arrangement = bundle.arrangement()};
  if (context_.layout.in_block(page.id)) request.interval = context_.interval(tenancy.view);
  frames_.changes().note_operation(page.id, request.interval);
  request.operations.reserve(bundle.operations.size());
  for (const PendingOperation& pending : bundle.operations) {
    if (pending.last_form == 0) request.operations.push_back(pending.operation);
  }
  return request;
}

void LocalWork::bundle_applied(Page& page, std::uint64_t number, const Words& results) {
  auto& pending = page.demand().bundle;
  table_.wake(page);
  if (!pending || pending->number != number) return;
  const auto applied = [&](const PendingOperation& one) { return one.last_form <= results.size(); };
  if (std::cmp_not_equal(std::ranges::count_if(pending->operations, applied), results.size())) return;
  Bundle bundle = end_bundle(page);
  std::vector<PendingOperation>& waiting = page.demand().operations;
  std::size_t index = 0;
  std::ptrdiff_t put_back = 0;
  for (PendingOperation& operation : bundle.operations) {
    const bool wanted = operation.process != ProcessId{};
    if (applied(operation)) {
      if (wanted) users_.operation_ended(operation, Outcome::ok, results[index]);
      ++index;
    } else if (wanted) {
      operation.last_form = 0;
      waiting.insert(waiting.begin() + put_back++, std::move(operation));
    }
  }
}

void LocalWork::bundle_refused(Page& page, std::uint64_t number) {
  auto& bundle = page.demand().bundle;
  table_.wake(page);
  if (bundle && bundle->number == number && std::exchange(bundle->sent, false)) --bundle->sends;
}

void LocalWork::freeze(bool frozen) {
  if (!std::exchange(frozen_, frozen) || frozen) return;
  thawed_at_ = context_.now;
  stalled_at_thaw_ = stalled_;
  retry_stalled();
}

bool LocalWork::catching_up() {
  std::erase_if(stalled_at_thaw_, [&](PageId id) {
    Page* page = table_.find(id);
    if (page == nullptr || !page->activity) return true;
    const Demand& demand = page->demand();
    const bool store_waits = demand.write && demand.faulted_at != Time{} && demand.faulted_at <= thawed_at_;
    return !store_waits && (demand.operations.empty() || demand.bundle);
  });
  return !stalled_at_thaw_.empty();
}

void LocalWork::stall(Page& page) {
  if (page.demand().faulted_at != Time{}) frames_.note_fault_held_back();
  if (context_.layout.in_block(page.id) && record_comes_first()) waits_for_record_ = true;
  if (!std::exchange(page.traffic().stalled, true)) stalled_.push_back(page.id);
}

void LocalWork::retry_stalled() {
  waits_for_record_ = false;
  for (const PageId id : std::exchange(stalled_, {})) {
    if (Page* page = table_.find(id)) {
      page->traffic().stalled = false;
      table_.wake(*page);
    }
  }
}

void LocalWork::retry_if_uncrowded() {
  if (!was_crowded_ || frames_.crowded()) return;
  was_crowded_ = false;
  retry_stalled();
}

}  // namespace fdsm
