#include "exchange/offers.h"

namespace fdsm {
namespace {

constexpr std::size_t most_offers = 65536;
constexpr std::size_t most_first_reads = 16384;
/// Enough to bridge the few beats between one loop and the next.
constexpr std::uint32_t first_test = 3;
constexpr std::uint32_t rarest_trial = 1024;
/// Bounds what a calendar holds for beats that may never come.
constexpr std::uint64_t longest_gap = 65536;

void add_once(auto& nodes, NodeId node) {
  if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
}

}  // namespace

void Offers::remove(ProcessId process) {
  if (writers_.contains(process)) forget(process);
  writers_.erase(process);
  first_read_.clear();
}

void Offers::forget(ProcessId writer) {
  std::vector<PageId> pages;
  for (const auto& [page, offer] : offers_) {
    if (offer.writer == writer) pages.push_back(page);
  }
  std::ranges::sort(pages);
  for (const PageId page : pages) {
    answer_all(page, offers_.at(page));
    offers_.erase(page);
  }
}

bool Offers::handles(PageId page) const {
  const auto found = offers_.find(page);
  return found != offers_.end() && found->second.due != 0 && found->second.stamp.life != 0 &&
         !(found->second.awaited.empty() && found->second.regulars.empty());
}

void Offers::write_fault(ProcessId process, PageId id) {
  last_writer_ = process;
  const Page* page = coherence_.find(id);
  if (page != nullptr && page->role == Role::owner && (!page->copy_set.empty() || offers_.contains(id)))
    note_write(process, id);
}

std::uint64_t Offers::rewriting(const Page& page) {
  const auto known = offers_.find(page.id);
  const Offer* offer = note_write(known != offers_.end() ? known->second.writer : last_writer_, page.id);
  return offer != nullptr ? writers_.at(offer->writer).beats->name() : 0;
}

Offers::Offer* Offers::note_write(ProcessId process, PageId page) {
  const auto writer = writers_.find(process);
  if (writer == writers_.end() || writer->second.beats->count() == 0 || !context_.layout.in_block(page))
    return nullptr;
  if (offers_.size() >= most_offers && !offers_.contains(page)) {
    erase_if(offers_, [](const auto& entry) {
      return entry.second.subscribers.empty() && entry.second.awaited.empty();
    });
    if (offers_.size() >= most_offers / 2) {
      for (const auto& entry : writers_) forget(entry.first);
    }
  }
  Offer& offer = offers_[page];
  if (offer.writer != process)
    offer = {.writer = process, .subscribers = std::move(offer.subscribers), .test_after = first_test};
  if (const auto first = first_read_.find(page); first != first_read_.end()) {
    offer.written_at = std::min(first->second, writer->second.beats->count());
    offer.guessed = true;
    first_read_.erase(first);
  }
  offer.faulted = offer.opened = true;
  schedule(page, offer, writer->second.beats->count() + 1);
  return &offer;
}

void Offers::note_first_read(const Page& page) {
  const auto writer = writers_.find(last_writer_);
  // Between waits, a read may come before the beat that follows the write, and so says too little.
  if (writer == writers_.end() || !writer->second.beats->after_barrier() || !page.changed_in_epoch) return;
  if (first_read_.size() >= most_first_reads) first_read_.clear();
  // The reader has yet to reach a barrier at which the writer waits.
  first_read_.emplace(page.id, writer->second.beats->count() - (writer->second.at_beat ? 1 : 0));
}

void Offers::schedule(PageId page, Offer& offer, std::uint64_t due) {
  if (std::exchange(offer.due, due) != due) writers_.at(offer.writer).due.add(due, page);
}

Stamp Offers::stamp(const Page& page) {
  const auto found = offers_.find(page.id);
  if (found == offers_.end()) return note_first_read(page), Stamp{.beat = context_.beat};
  Offer& offer = found->second;
  const Beats& beats = *writers_.at(offer.writer).beats;
  offer.serial = page.version.serial;
  if (offer.due == 0) return {.beat = beats.name()};
  if (!offer.opened) return offer.stamp;
  // A waiter's word may be seen just before the beat. If more stores follow, they invalidate this copy
  // anyway.
  return {beats.name() + 1, offer.gap > 1 ? static_cast<std::uint32_t>(offer.gap - 1) : 0};
}

void Offers::on(Peer from, const msg::Subscribe& subscribe) {
  for (const msg::Subscribe::Run& run : subscribe.runs) {
    const std::uint64_t first = raw(run.subject.page);
    if (first >= context_.layout.block_pages() || run.count > context_.layout.block_pages() - first) {
      ++context_.counters.messages_refused;
      continue;
    }
    for (std::uint64_t page = first; page < first + run.count; ++page)
      this->subscribe(from, subscribe, run, PageId{page});
  }
}

void Offers::subscribe(Peer from, const msg::Subscribe& subscribe, const msg::Subscribe::Run& run,
                       PageId id) {
  Page* page = coherence_.find(id);
  if (page != nullptr && run.dropped != 0) coherence_.copy_dropped(*page, from, run.dropped);
  const Subscriber subscriber{
      run.subject.generation, {{from, run.tenancy}, subscribe.serial}, run.epoch, subscribe.borrows};
  const auto found = offers_.find(id);
  if (found == offers_.end() || found->second.due == 0 || page == nullptr || page->role != Role::owner) {
    if (run.renews) answer(id, subscriber);
    return;
  }
  Offer& offer = found->second;
  if (run.renews && offer.stamp.beat > run.seen) {
    add_once(offer.awaited, from.node);
    return answer(id, subscriber);  // It has missed a write already.
  }
  if (run.renews) {
    const auto old = std::ranges::find(offer.subscribers, from.node,
                                       [](const Subscriber& one) { return one.reader.tenant.peer.node; });
    if (old != offer.subscribers.end()) offer.subscribers.erase(old);
    offer.subscribers.push_back(subscriber);
    add_once(offer.regulars, from.node);
  }
  offer.awaited.erase(std::remove(offer.awaited.begin(), offer.awaited.end(), from.node),
                      offer.awaited.end());
  if (run.dropped != 0) open(*page, offer);
}

void Offers::open(Page& page, Offer& offer) {
  if (page.role != Role::owner || page.access != Access::read || !page.copy_set.empty() || offer.on_trial())
    return;
  // Subscribers may still be waiting for the last version.
  if (page.activity && !page.traffic().queue.empty()) return;
  coherence_.demand(page.id).write = offer.opened = true;
}

void Offers::reopen() {
  for (const auto& [process, writer] : writers_) {
    for (const PageId id : writer.due.at(writer.beats->count() + 1)) {
      const auto found = offers_.find(id);
      Page* page = coherence_.find(id);
      if (found != offers_.end() && !found->second.subscribers.empty() && page != nullptr)
        open(*page, found->second);
    }
  }
}

void Offers::on(Peer from, const msg::Hurry& hurry) {
  const auto found = offers_.find(hurry.subject.page);
  if (found == offers_.end()) return;
  Offer& offer = found->second;
  const auto waiting = std::ranges::find_if(offer.subscribers, [&](const Subscriber& one) {
    return one.reader.tenant.peer == from && one.reader.serial == hurry.serial;
  });
  if (waiting == offer.subscribers.end()) return;
  const Subscriber subscriber = *waiting;
  offer.subscribers.erase(waiting);
  // The copy was given up too soon, so the next write is further off than was thought.
  if (hurry.gate.kind == Gate::Kind::open && !offer.faulted) offer.presumed = offer.test_after;
  answer(hurry.subject.page, subscriber, hurry.gate);
}

void Offers::answer(PageId page, const Subscriber& subscriber, Gate gate) {
  coherence_.on(subscriber.reader.tenant.peer, msg::Request{.subject = {page, subscriber.generation},
                                                            .from = subscriber.reader.tenant,
                                                            .serial = subscriber.reader.serial,
                                                            .epoch = subscriber.epoch,
                                                            .hops = 1,
                                                            .gate = gate,
                                                            .borrows = subscriber.borrows});
}

void Offers::answer_all(PageId page, Offer& offer) {
  for (const Subscriber& subscriber : offer.subscribers)
    answer(page, subscriber, {.kind = Gate::Kind::change});
  offer.subscribers.clear();
}

bool Offers::learn(Page& page, Offer& offer, std::uint64_t count) {
  const bool read = !offer.regulars.empty();
  const bool written = std::exchange(offer.faulted, false) ||
                       (read && (page.version.serial != offer.serial ||
                                 (page.dirty != 0 && coherence_.frames().looks_changed(page))));
  if (!written && (!read || offer.on_trial())) {
    offer.presumed = 0;
    offer.test_after = first_test;
    return false;
  }
  if (!written) return ++offer.presumed, true;
  // After many presumed writes, the distance to the last known one says nothing.
  if (offer.written_at != 0 && offer.presumed <= first_test) {
    // A loop has a longer gap at its end, and a copy that is given up too soon costs less than a fault.
    const std::uint64_t gap = count - offer.written_at;
    offer.gap = std::min(gap, offer.last_gap != 0 ? offer.last_gap : gap);
    offer.last_gap = std::exchange(offer.guessed, false) ? 0 : gap;
  }
  if (offer.on_trial()) offer.test_after = std::min(4 * offer.test_after, rarest_trial);
  offer.presumed = 0;
  offer.written_at = count;
  return true;
}

void Offers::beat(ProcessId process) {
  Writer& writer = writers_.at(process);
  const std::uint64_t count = writer.beats->count();
  writer.at_beat = true;
  writer.going_out = writer.due.take(count);
  for (const PageId id : writer.going_out) {
    const auto found = offers_.find(id);
    if (found == offers_.end() || found->second.writer != process || found->second.due != count) continue;
    Offer& offer = found->second;
    Page* page = coherence_.find(id);
    const bool owned = page != nullptr && page->role == Role::owner;
    const bool goes_on = owned && learn(*page, offer, count) && offer.gap > 1 && offer.gap <= longest_gap;
    if (offer.awaited.empty()) offer.readers.in_time();
    offer.awaited = std::exchange(offer.regulars, {});
    offer.stamp = {writer.beats->name(), goes_on ? static_cast<std::uint32_t>(offer.gap - 1) : 0};
    offer.due = 0;
    offer.opened = false;
    if (goes_on) schedule(id, offer, count + offer.gap);
    answer_all(id, offer);
    if (!owned) offers_.erase(found);
  }
  const auto next = writer.due.at(count + 1);
  writer.about_to_write.assign(next.begin(), next.end());
}

bool Offers::sending(ProcessId process) {
  std::vector<PageId>& pages = writers_.at(process).going_out;
  for (; !pages.empty(); pages.pop_back()) {
    const Page* page = coherence_.find(pages.back());
    if (page != nullptr && page->ready && page->activity && !page->activity->traffic.queue.empty())
      return true;
  }
  return false;
}

bool Offers::expecting(ProcessId process) {
  std::vector<PageId>& pages = writers_.at(process).about_to_write;
  for (; !pages.empty(); pages.pop_back()) {
    const auto found = offers_.find(pages.back());
    if (found == offers_.end()) continue;
    const Offer& offer = found->second;
    if (!offer.awaited.empty() && offer.readers.worth_waiting()) return true;
  }
  return false;
}

void Offers::stop_expecting(ProcessId process) {
  std::vector<PageId>& pages = writers_.at(process).about_to_write;
  for (; expecting(process); pages.pop_back()) offers_.at(pages.back()).readers.late();
}

}  // namespace fdsm
