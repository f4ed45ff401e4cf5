#include "coherence/pusher.h"

#include "core/planted.h"

namespace fdsm {
namespace {

/// Readers take in one turn's pages while the next turn's are copied.
constexpr int pages_pushed_a_turn = 64;
/// Any more are answered at once.
constexpr std::size_t most_waiting_pulls = 16384;
constexpr std::size_t most_known_writers = 65536;
constexpr std::size_t most_gates = 16;
/// Any more are refused if their pages are busy.
constexpr std::size_t most_waiting_imports = 1024;
/// Nothing tells when a thread that was woken for a page has made its store.
constexpr Duration look_at_woken_thread = std::chrono::microseconds{100};

/// Some request, save or invalidation has a say in what becomes of the page next.
bool contested(const Page& page) {
  if (!page.activity) return false;
  const Traffic& traffic = page.activity->traffic;
  return !traffic.queue.empty() || traffic.saving || traffic.round;
}

/// Its turn will deal with an import as with one that came before it. A reader that pulls a page asks to
/// import it just when the writer is about to open it, so it would be refused every time.
bool only_awaits_own_turn(const Page& page) {
  const Traffic& traffic = page.activity->traffic;
  return traffic.turn_queued && traffic.queue.size() == 1 && !traffic.saving && !traffic.round;
}

}  // namespace

void Pusher::note_writer(ProcessId process, PageId page) {
  if (beats_.size() < 2 && ranks_.size() < 2) return;
  if (writers_.size() >= most_known_writers) writers_.clear();
  writers_[page] = process;
}

// Pages that are opened ahead of their stores mostly follow one that has faulted.
std::optional<ProcessId> Pusher::writer_of(PageGroup group) const {
  const auto after = writers_.lower_bound(PageId{raw(group.first) + std::bit_width(group.pages)});
  if (after == writers_.begin() || !beats_.contains(std::prev(after)->second)) return std::nullopt;
  return std::prev(after)->second;
}

// Any guess is better than none, since the true writer's store then faults.
std::optional<ProcessId> Pusher::rank_that_writes(PageId page) const {
  if (ranks_.empty()) return std::nullopt;
  auto nearest = writers_.upper_bound(page);
  if (nearest != writers_.begin()) --nearest;
  return nearest != writers_.end() && ranks_.contains(nearest->second) ? nearest->second
                                                                       : ranks_.begin()->first;
}

void Pusher::name_writer(PageId page, Round& round) const {
  const std::optional<ProcessId> process = rank_that_writes(page);
  if (!process) return;
  round.writer = ranks_.at(*process) + 1;
  if (const auto beat = beats_.find(*process); beat != beats_.end() && beat->second != 0)
    round.beat = beat->second;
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
  ungate(exports_.leave(process));
  ranks_.erase(process);
  const bool had_beats = beats_.erase(process) != 0;
  if (beats_.empty() && ranks_.empty()) writers_.clear();
  if (!had_beats) return;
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
  for (Order& order : std::span{due_}.subspan(before)) order.early = true;
}

void Pusher::on(Peer from, const msg::Done& done) {
  PageGroup{done.subject.page, done.pages}.for_each([&](PageId id) {
    Page* page = table_.find(id);
    if (planted("opened-before-last-done") && page != nullptr)
      std::erase_if(page->copy_set, [&](const Reader& one) { return one.tenant.peer != from; });
    if (page != nullptr && invalidation_.drop(*page, from, done.serial) && page->hints.rewritten)
      to_open_.push_back(id);
  });
}

bool Pusher::awaits_beat(bool barrier) const {
  return std::ranges::any_of(waiting_,
                             [&](const Order& order) { return !barrier || order.pull.gate == Gate{}; });
}

void Pusher::on(Peer from, const msg::Import& import) {
  asked_.push_back(
      {from, import, asked_.size() < most_waiting_imports ? context_.now + context_.lease_over(6) : Time{}});
}

// A reader asks just as its writer begins to store, which is when the page is busy.
void Pusher::answer_imports() {
  std::erase_if(asked_, [&](const Asked& one) {
    const Granted granted = grant(one.reader, one.import);
    if (granted == Granted::not_yet && context_.now < one.until) return false;
    if (granted != Granted::yes)
      links_.send(one.reader, msg::Exported{one.import.subject, one.import.serial, {}});
    return true;
  });
}

Pusher::Granted Pusher::grant(Peer reader, const msg::Import& import) {
  const PageRun run{import.subject.page, import.count};
  const ShardId shard = context_.layout.shard_of(run.first);
  const std::optional<ProcessId> writer = rank_that_writes(run.first);
  if (!writer || !context_.lending() || run.count - 1 >= context_.layout.shard_pages()) return Granted::no;
  std::vector<Page*> pages;
  bool busy = false;
  for_each_group(run, context_.layout.block_pages(), [&](PageGroup group) {
    if (context_.layout.shard_of(group.first) != shard) return;
    for_each_owned({reader, {{group.first, import.subject.generation}, group.pages}}, [&](Page& page) {
      const bool awaited = frames_.may_be_held(page) && context_.ports.memory.awaited(page.id) != Awaited::no;
      if (awaited) context_.wake_at(context_.now + look_at_woken_thread);
      busy |= awaited || (contested(page) && !only_awaits_own_turn(page) && !planted("imported-amid-round"));
      // A rank can send only what it can load.
      busy |= !page.resident();
      // A step that cannot map it yet would bring the turn back here, again and again.
      if (!page.resident() &&
          (!std::exchange(page.demand().read, true) || planted("import-wakes-without-end")))
        table_.wake(page);
      if (exports_.may_join(page, reader)) pages.push_back(&page);
    });
  });
  if (pages.size() != run.count) return Granted::no;
  if (busy) return Granted::not_yet;
  for (Page* page : pages) {
    if (planted("exported-while-open")) continue;
    if (page->gated()) continue;
    if (page->access() == Access::write) frames_.protect_in_passing(*page);
    to_open_.push_back(page->id);
  }
  frames_.apply();
  if (!exports_.begin(*writer, reader, import)) return Granted::no;
  if (planted("waiting-store-misses-the-import") && contested(*pages[0])) return Granted::yes;
  for (Page* page : pages) {
    const auto is_readers = [&](const Reader& entry) { return entry.tenant.peer == reader; };
    // An invalidation must name the node's latest import, and this one may have been overtaken.
    const auto entry = std::ranges::find_if(page->copy_set, is_readers);
    if (entry != page->copy_set.end() && entry->serial > import.serial &&
        !planted("late-import-lowers-serial"))
      continue;
    std::erase_if(page->copy_set, is_readers);
    if (!planted("exported-outside-copy-set"))
      page->copy_set.emplace_back(Reader{{reader, import.tenancy}, import.serial});
  }
  return Granted::yes;
}

void Pusher::on(Peer from, const msg::ImportEnded& ended) {
  std::erase_if(asked_,
                [&](const Asked& one) { return one.reader == from && one.import.serial == ended.serial; });
  ungate(exports_.end(from, ended.serial));
  const PageRun run{ended.subject.page, std::min(ended.count, context_.layout.shard_pages())};
  for_each_group(run, context_.layout.block_pages(), [&](PageGroup group) {
    on(from, msg::Done{{group.first, ended.subject.generation}, group.pages, ended.serial});
  });
}

void Pusher::ungate(std::span<const PageRun> runs) {
  for (const PageRun run : runs) {
    for (const PageId id : run.pages()) {
      Page* page = table_.find(id);
      if (planted("gate-outlasts-export")) continue;
      if (page == nullptr || !page->gated()) continue;
      frames_.protect_in_passing(*page);
      to_open_.push_back(id);
    }
  }
  if (!runs.empty()) frames_.apply();
}

template <class Visit>
void Pusher::for_each_owned(const Order& order, Visit visit) {
  const Subject subject = order.pull.subject;
  const Tenancy* tenancy = tenancies_.in(context_.layout.shard_of(subject.page), subject.generation);
  if (tenancy == nullptr || tenancy->state != Tenancy::State::active ||
      (tenancy->lapsed && !planted("pushed-without-lease")))
    return;
  if (raw(subject.page) % PageGroup::size != 0) return;
  order.group().for_each([&](PageId id) {
    Page* page = context_.layout.in_block(id) ? table_.find(id) : nullptr;
    if (page != nullptr && page->role() == Role::owner && page->loaded()) visit(*page);
  });
}

bool Pusher::save_first(Order& order) {
  if (planted("pushed-dirty-to-anybody") || lends_to(order) || std::exchange(order.saved_for, true))
    return false;
  bool any = false;
  for_each_owned(order, [&](Page& page) {
    if (page.saved() || frames_.abandoned()) return;
    page.traffic().pulled = any = true;
    table_.wake(page);
  });
  return any;
}

bool Pusher::may_push(Page& page, const Order& order) {
  if ((contested(page) && !planted("pushed-amid-round")) ||
      !(planted("pushed-dirty-to-anybody") || page.saved() || lends_to(order)))
    return false;
  // The reader has asked again since, and may have that copy.
  return std::ranges::none_of(page.copy_set, [&](const Reader& reader) {
    return reader.tenant.peer == order.reader && reader.serial > order.pull.serial &&
           !planted("late-pull-replaces-reader");
  });
}

void Pusher::push(const Order& order) {
  const msg::Pull& pull = order.pull;
  msg::Push push{pull.subject, pull.serial};
  push.copies.reserve(static_cast<std::size_t>(std::popcount(pull.pages)));
  for_each_owned(order, [&](Page& page) {
    if (page.access() == Access::write || !may_push(page, order)) return;
    std::erase_if(page.copy_set, [&](const Reader& reader) { return reader.tenant.peer == order.reader; });
    if (!planted("pushed-outside-copy-set"))
      page.copy_set.push_back({{order.reader, pull.tenancy}, pull.serial});
    // A guess that the page is about to be written would take the copy back.
    if (page.activity && page.demand().faulted_at == Time{}) page.demand().write = false;

    Version version = page.version;
    if (page.dirty()) {
      if (!planted("dirty-push-has-a-version")) version.generation = msg::PushedPage::while_dirty;
      const View& view = tenancies_.find(context_.layout.shard_of(page.id))->view;
      if (!planted("dirty-push-in-old-interval"))
        version.interval = std::max(version.interval, context_.interval(view));
      page.hints.rewritten = true;
      ++context_.counters.versions_lent;
    }
    page.hints.pushed = pull.beat != 0 && pull.standing;
    page.hints.shared_in = beat_mark(context_.beat);
    push.pages |= PageGroup::of(page.id).pages;
    push.copies.push_back({page.epoch, version, !page.saved(), frames_.snapshot(page)});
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
  std::size_t count = 0;
  while (count < due_.size() && room_ > 0) room_ -= std::popcount(due_[count++].pull.pages);
  const std::span orders = std::span{due_}.first(count);
  if (orders.size() < due_.size()) context_.wake_at(context_.now);
  if (orders.empty()) return put_off;

  for (const Order& order : orders) {
    for_each_owned(order, [&](Page& page) {
      if (page.access() != Access::write || !may_push(page, order)) return;
      // A thread that was woken for the page must get to make its store. One that runs has, if a beat has
      // come.
      const Awaited awaited =
          frames_.may_be_held(page) ? context_.ports.memory.awaited(page.id) : Awaited::no;
      if (awaited == Awaited::no || (awaited == Awaited::running && !order.early && order.pull.beat != 0))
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
    if (page.access() == Access::read && page.copy_set.empty()) to_open_.push_back(page.id);
  });
}

bool Pusher::open() {
  if (std::exchange(reopening_, false)) {
    for (const Order& order : waiting_) open_soon(order);
    for (const PageRun run : exports_.runs()) std::ranges::copy(run.pages(), std::back_inserter(to_open_));
  }
  if (to_open_.empty()) return false;
  std::ranges::sort(to_open_);
  for (const PageId id : to_open_) {
    Page* page = table_.find(id);
    if (page == nullptr || page->role() != Role::owner || page->access() != Access::read) continue;
    const std::optional<ProcessId> gatekeeper = exports_.gatekeeper(*page);
    if (!page->copy_set.empty() && !gatekeeper) continue;
    if (page->leaving || (page->activity && page->traffic().pulled)) continue;
    if (!page->activity && !page->ready && !page->hints.shown) {
      if (local_.may_open(*page) || (planted("opened-amid-cut") && local_.frozen()))
        frames_.allow_writing(*page, gatekeeper);
    } else if (page->traffic().queue.empty()) {
      page->demand().write = true;
      table_.wake(*page);
    }
  }
  to_open_.clear();
  frames_.apply();
  return true;
}

void Pusher::begin_turn() { room_ = pages_pushed_a_turn; }

bool Pusher::advance() {
  look_at_hastened();
  answer_imports();
  const bool pushed = !(due_.empty() && saving_.empty()) && push_due();
  return open() || pushed;
}

void Pusher::forfeit(ShardId shard) {
  make_due([&](const Order& order) { return context_.layout.shard_of(order.pull.subject.page) == shard; });
}

}  // namespace fdsm
