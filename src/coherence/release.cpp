#include "coherence/release.h"

#include "core/planted.h"

namespace fdsm {
namespace {

void reopen(Page& page) {
  if (page.copy_set.empty() && page.traffic().queue.empty() && !page.demand().uses_page() && !page.leaving)
    page.demand().write = true;
}

}  // namespace

bool Release::share(Page& page, bool borrows, bool urgent) {
  if (planted("lent-before-restore") && context_.attempt > context_.era.ended && page.dirty()) {
    if (!protect(page)) return false;
    make_debt(page);
    page.note_saved();
    return true;
  }
  if (!borrows || !may_lend(page)) return page.saved() || save_changes(page, true, urgent);
  if (!page.dirty()) return true;
  if (!planted("debts-beyond-the-limit") && !frames_.has_memory_for_debt())
    return save_changes(page, true, urgent);
  if (!protect(page)) return false;
  make_debt(page);
  context_.counters.versions_lent += page.unsaved() ? 1 : 0;
  return true;
}

bool Release::sample(Page& page) { return page.dirty() && may_lend(page) ? snapshot(page) : keep(page); }

// If it is another node's debt, that node has no reason to pay. The same bytes are saved under the same name.
void Release::save_version(Page& page, std::function<void()> done) {
  context_.expect_input(saver_.usual_wait());
  if (debts_.pay_now(page, done) || planted("firm-read-left-to-author")) return;
  const auto saved = [this, id = page.id, version = page.version, done = std::move(done)] {
    debts_.on_paid(std::array{ExtentPage{id, version}});
    done();
  };
  saver_.save(page.id, page.version, page.epoch, {frames_.snapshot(page), page.receipts}, saved,
              {.tells_steward = false});
}

bool Release::snapshot(Page& page) {
  if (!protect(page)) return false;
  make_debt(page);
  if (page.hints.rewritten && !frames_.crowded()) reopen(page);
  return true;
}

bool Release::protect(Page& page) {
  if (page.access() != Access::write) return true;
  if (!frames_.held(page)) frames_.protect(page);
  return false;
}

void Release::make_debt(Page& page) {
  const Fingerprint fingerprint = frames_.fingerprint(frames_.snapshot(page));
  if (fingerprint == page.fingerprint) return found_unchanged(page);
  Version version = saver_.next_version(page.id, page.version);
  if (planted("lent-under-the-same-serial") && page.unsaved()) version.serial = page.version.serial;
  adopt(page, version, fingerprint);
  page.note_debt();
  debts_.incur(page);
  frames_.clean(page);
}

void Release::note_packed(Page& page, Version version, std::span<const Fingerprint> fingerprints) {
  adopt(page, version, fingerprints.front());
  std::ranges::copy(fingerprints, page.fingerprints().begin());
  page.reverted = 0;
  planted("extent-counts-as-saved") ? page.note_saved() : page.note_debt();
  frames_.clean(page);
}

void Release::adopt(Page& page, Version version, Fingerprint fingerprint) {
  if (page.unsaved() && page.author != context_.self.node && page.version.interval == version.interval) {
    for (const PageId id : page.pages().pages()) debts_.overtake(id, version, page.author);
  }
  page.version = version;
  page.fingerprint = fingerprint;
  page.author = context_.self.node;
  page.hints.changed_in_epoch = true;
}

bool Release::save_changes(Page& page, bool borrowed_too, bool urgent) {
  if (!protect(page)) return false;
  if (!urgent && saver_.room() == 0) {
    if (!std::exchange(page.traffic().backlogged, true))
      backlog_.insert(page.traffic().queue.empty() ? backlog_.end() : backlog_.begin(), page.id);
    return false;
  }
  const SharedBytes& bytes = frames_.snapshot(page);
  const Fingerprint fingerprint = frames_.fingerprint(bytes);
  // A store of the value that was there lasts only as long as the version that has that value.
  if (fingerprint == page.fingerprint && page.dirty()) users_.saving_stores(page, page.version);
  if (fingerprint == page.fingerprint && !(page.unsaved() && borrowed_too)) {
    found_unchanged(page);
    return true;
  }
  Version version = saver_.next_version(page.id, page.version);
  // It has not been written since the checkpoint just because it is saved again.
  if (fingerprint == page.fingerprint) version.interval = page.version.interval;
  if (fingerprint != page.fingerprint) users_.saving_stores(page, version);
  save(page, version, {bytes, page.receipts}, fingerprint, worth_reopening(page) ? reopen : [](Page&) {});
  return false;
}

void Release::save_applied(Page& page, Body body, std::uint32_t interval, std::function<void(Page&)> done) {
  Version version = saver_.next_version(page.id, page.version);
  version.interval = std::max(version.interval, interval);
  if (page.dirty()) users_.saving_stores(page, version);
  const Fingerprint fingerprint = frames_.fingerprint(body.bytes);
  save(page, version, std::move(body), fingerprint, std::move(done));
}

void Release::save(Page& page, Version version, Body body, Fingerprint fingerprint,
                   std::function<void(Page&)> done) {
  std::erase_if(body.receipts, [&](const Receipt& receipt) { return saver_.needless(page.id, receipt); });
  page.traffic().saving = true;
  debts_.cover(page.id, version);
  if (!page.traffic().queue.empty() || !page.demand().empty()) context_.expect_input(saver_.usual_wait());
  const SaveOptions options{.tells_steward = !page.hints.saved_in_epoch};
  auto finish = [this, &page, version, fingerprint, body, done = std::move(done)] {
    page.traffic().saving = false;
    adopt(page, version, fingerprint);
    page.receipts = body.receipts;
    page.hints.saved_in_epoch = true;
    debts_.covered(page.id);
    // Operations show only now, so that no load sees bytes which a reset could still take back.
    if (!page.stashed() || page.bytes != body.bytes) frames_.fill(page, body.bytes);
    frames_.clean(page);
    frames_.note_saved(page);
    done(page);
    table_.wake(page);
  };
  if (!page.traffic().round)
    return saver_.save(page.id, version, page.epoch, std::move(body), std::move(finish), options);
  // Nobody sees the new version until the last copy of the old one has gone, or a reset has voided them all.
  const auto await_round = [this, &page, finish = std::move(finish)] {
    page.traffic().after_round = finish;
    table_.wake(page);
  };
  saver_.save(page.id, version, page.epoch, std::move(body), await_round, options);
}

void Release::vacate(Page& page) {
  if (!page.traffic().saving) return void(keep(page));
  if (!page.traffic().after_round) return;
  // The version is saved. It would show once the old copies have gone, which may take the very reset that
  // waits for this node.
  debts_.covered(page.id);
  frames_.clean(page);
}

void Release::resume_backlog() {
  for (std::size_t room = saver_.room(); room > 0 && !backlog_.empty(); --room, backlog_.pop_front()) {
    if (Page* page = table_.find(backlog_.front())) {
      page->traffic().backlogged = false;
      table_.wake(*page);
    }
  }
}

// A page that is written again after each sync would cost a fault each time.
bool Release::worth_reopening(const Page& page) const {
  return page.hints.rewritten && frames_.wants_saving(page) && !frames_.crowded();
}

void Release::found_unchanged(Page& page) {
  page.hints.rewritten = page.hints.rewritten && page.reverted < page.hints.stays_open;
  if (!planted("reverted-store-uncounted")) ++page.reverted;
  frames_.clean(page);
}

}  // namespace fdsm
