#include "coherence/pusher.h"

namespace fdsm {
namespace {

/// Readers take in one turn's pages while the next turn's are copied.
constexpr std::size_t pushes_per_turn = 16;
/// Any more are answered at once.
constexpr std::size_t most_waiting_pulls = 16384;
constexpr std::size_t most_known_writers = 65536;
constexpr std::size_t most_gates = 16;

/// Some request, save or invalidation has a say in what becomes of the page next.
bool contested(const Page& page) {
  if (!page.activity) return false;
  const Traffic& traffic = page.activity->traffic;
  return !traffic.queue.empty() || traffic.saving || traffic.round;
}

}  // namespace

void Pusher::note_writer(ProcessId process, const Page& page) {
  if (beats_.size() < 2 || (page.copy_set.empty() && !writers_.contains(page.id))) return;
  if (writers_.size() >= most_known_writers) writers_.clear();
  writers_[page.id] = process;
}

std::optional<ProcessId> Pusher::writer_of(PageGroup group) const {
  std::optional<ProcessId> writer;
  if (writers_.empty()) return writer;
  group.for_each([&](PageId id) {
    if (const auto known = writer ? writers_.end() : writers_.find(id);
        known != writers_.end() && beats_.contains(known->second))
      writer = known->second;
  });
  return writer;
}

bool Pusher::due_at(const msg::Pull& pull, std::uint64_t beat) {
  return gates_.reached(pull.gate).value_or(beat >= pull.beat);
}

template <class Due>
void Pusher::make_due(Due due) {
  std::erase_if(waiting_, [&](Order& order) {
    if (!due(order)) return false;
    due_.push_back(std::move(order));
    return true;
  });
}

void Pusher::beat(ProcessId process, std::uint64_t name) {
  beats_[process] = name;
  make_due([&](const Order& order) {
    return writer_of(order.group()).value_or(process) == process && due_at(order.pull, name);
  });
}

void Pusher::leave(ProcessId process) {
  if (beats_.erase(process) == 0) return;
  if (beats_.empty()) writers_.clear();
  // Their readers would otherwise wait for a beat that never comes.
  make_due([](Order& order) { return order.pull.pages = 0, true; });
}

void Pusher::on(Peer from, const msg::Pull& pull) {
  Order order{from, pull};
  const std::optional<ProcessId> writer = writer_of(order.group());
  std::uint64_t beat = 0;
  for (const auto& [process, name] : beats_) {
    if (writer.value_or(process) == process) beat = std::max(beat, name);
  }
  if (beats_.empty() || waiting_.size() >= most_waiting_pulls || due_at(pull, beat))
    return due_.push_back(std::move(order));
  open_soon(order);
  waiting_.push_back(std::move(order));
}

void Pusher::on(Peer from, const msg::Hasten& hasten) {
  for (Order& order : waiting_) {
    if (order.reader != from || order.pull.serial != hasten.serial) continue;
    if (order.hastened.size() < most_gates) order.hastened.push_back(hasten.gate);
    any_hastened_ = true;
  }
}

void Pusher::look_at_hastened() {
  if (!std::exchange(any_hastened_, false)) return;
  const std::size_t before = due_.size();
  make_due([&](const Order& order) {
    if (!std::ranges::all_of(order.hastened, [&](const Gate& gate) { return gates_.shut(gate); }))
      return true;
    any_hastened_ |= !order.hastened.empty();
    return false;
  });
  // The writer has no beat after that word, so the rest of what the word announces is due too.
  if (due_.size() > before) {
    make_due([&, reader = due_.back().reader](const Order& order) {
      return order.reader == reader && gates_.reached(order.pull.gate).value_or(false);
    });
  }
}

void Pusher::on(Peer from, const msg::Done& done) {
  PageGroup{done.subject.page, done.pages}.for_each([&](PageId id) {
    Page* page = table_.find(id);
    if (page != nullptr && invalidation_.drop(*page, from, done.serial) && page->rewritten)
      to_open_.push_back(id);
  });
}

template <class Visit>
void Pusher::for_each_owned(const Order& order, Visit visit) {
  const Subject subject = order.pull.subject;
  const Tenancy* tenancy = tenancies_.in(context_.layout.shard_of(subject.page), subject.generation);
  if (tenancy == nullptr || tenancy->state != Tenancy::State::active || tenancy->lapsed) return;
  if (raw(subject.page) % PageGroup::size != 0) return;
  order.group().for_each([&](PageId id) {
    Page* page = context_.layout.in_block(id) ? table_.find(id) : nullptr;
    if (page != nullptr && page->role == Role::owner && page->loaded()) visit(*page);
  });
}

bool Pusher::save_first(Order& order) {
  if (lends_to(order) || std::exchange(order.saved_for, true)) return false;
  bool any = false;
  for_each_owned(order, [&](Page& page) {
    if (page.saved() || frames_.abandoned()) return;
    page.traffic().pulled = any = true;
    table_.wake(page);
  });
  return any;
}

bool Pusher::may_push(Page& page, const Order& order) {
  if (contested(page) || !(page.saved() || lends_to(order))) return false;
  // The reader has asked again since, and may have that copy.
  return std::ranges::none_of(page.copy_set, [&](const Reader& reader) {
    return reader.tenant.peer == order.reader && reader.serial > order.pull.serial;
  });
}

void Pusher::push(const Order& order) {
  const msg::Pull& pull = order.pull;
  msg::Push push{pull.subject, pull.serial};
  push.copies.reserve(static_cast<std::size_t>(std::popcount(pull.pages)));
  for_each_owned(order, [&](Page& page) {
    if (page.access == Access::write || !may_push(page, order)) return;
    std::erase_if(page.copy_set, [&](const Reader& reader) { return reader.tenant.peer == order.reader; });
    page.copy_set.push_back({{order.reader, pull.tenancy}, pull.serial});
    // A guess that the page is about to be written would take the copy back.
    if (page.activity && page.demand().faulted_at == Time{}) page.demand().write = false;

    using State = msg::PushedPage::State;
    const State state = page.dirty != 0 ? State::dirty : page.unsaved ? State::unsaved : State::saved;
    Version version = page.version;
    if (state == State::dirty) {
      const View& view = tenancies_.find(context_.layout.shard_of(page.id))->view;
      version.interval = std::max(version.interval, context_.interval(view));
      page.rewritten = true;
    }
    page.pushed = pull.beat != 0;
    push.pages |= PageGroup::of(page.id).pages;
    push.copies.push_back({state, page.epoch, version, frames_.snapshot(page)});
  });
  context_.counters.pages_pushed += push.copies.size();
  links_.send(order.reader, std::move(push));
}

bool Pusher::push_due() {
  std::erase_if(saving_, [&](Order& order) {
    bool waits = false;
    for_each_owned(order, [&](Page& page) { waits |= page.activity && page.traffic().pulled; });
    if (!waits) due_.push_back(std::move(order));
    return !waits;
  });
  const bool put_off = 0 < std::erase_if(due_, [&](Order& order) {
                         if (!save_first(order)) return false;
                         saving_.push_back(std::move(order));
                         return true;
                       });
  const std::span orders = std::span{due_}.first(std::min(room_, due_.size()));
  if (orders.size() < due_.size()) context_.wake_at(context_.now);
  if (orders.empty()) return put_off;
  room_ -= orders.size();

  for (const Order& order : orders) {
    for_each_owned(order, [&](Page& page) {
      if (page.access != Access::write || !may_push(page, order)) return;
      // A thread that was woken for the page must get to make its store.
      if (!frames_.may_be_held(page) || context_.ports.memory.awaited(page.id) == Awaited::no)
        frames_.protect_in_passing(page);
    });
  }
  frames_.apply();
  for (const Order& order : orders) push(order);
  for (const Order& order : orders) for_each_owned(order, [&](Page& page) { table_.tidy(page); });
  due_.erase(due_.begin(), due_.begin() + std::ssize(orders));
  return true;
}

void Pusher::open_soon(const Order& order) {
  for_each_owned(order, [&](const Page& page) {
    if (page.access == Access::read && page.copy_set.empty()) to_open_.push_back(page.id);
  });
}

bool Pusher::open() {
  if (std::exchange(reopening_, false)) {
    for (const Order& order : waiting_) open_soon(order);
  }
  if (to_open_.empty()) return false;
  std::ranges::sort(to_open_);
  for (const PageId id : to_open_) {
    Page* page = table_.find(id);
    if (page == nullptr || page->role != Role::owner || page->access != Access::read) continue;
    if (!page->copy_set.empty() || page->leaving || (page->activity && page->traffic().pulled)) continue;
    if (!page->activity && !page->ready && !page->shown) {
      if (local_.may_open(*page)) frames_.allow_writing(*page);
    } else if (page->traffic().queue.empty()) {
      page->demand().write = true;
      table_.wake(*page);
    }
  }
  to_open_.clear();
  frames_.apply();
  return true;
}

void Pusher::begin_turn() { room_ = pushes_per_turn; }

bool Pusher::advance() {
  look_at_hastened();
  const bool pushed = !(due_.empty() && saving_.empty()) && push_due();
  return open() || pushed;
}

void Pusher::forfeit(ShardId shard) {
  make_due([&](const Order& order) { return context_.layout.shard_of(order.pull.subject.page) == shard; });
}

}  // namespace fdsm
