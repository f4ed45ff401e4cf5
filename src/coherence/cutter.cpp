#include "coherence/cutter.h"

#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::size_t pages_a_thread = 128;
/// More would only wait for the engine, which has its own work for each extent.
constexpr std::size_t most_threads = 16;

}  // namespace

std::size_t Cutter::threads() const {
  return std::clamp<std::size_t>(context_.ports.memory.cores() / context_.busy_neighbours, 1, most_threads);
}

std::size_t Cutter::lot() const { return threads() * pages_a_thread; }

// Pages that others wait for may never leave any room.
bool Cutter::saves_have_room() const {
  return (saver_.room_for_debts() >= pages_a_thread / 2 && !debts_.behind()) || !debts_.paying();
}

bool Cutter::pays_now(Pays pays) const {
  return pays == Pays::all || (pays == Pays::what_fits && saver_.room_for_debts() > 0);
}

void Cutter::cut(std::span<Page* const> records, Pays pays, const std::function<void(Extent&)>& made) {
  std::vector<Stripe> stripes;
  PageId stripe_end{};
  std::size_t pages = 0;
  for (Page* const page : records) {
    INVARIANT(page->dirty() && page->access() == Access::read, "a page was cut that stores could reach");
    if ((!planted("extent-drops-receipts") && !page->receipts.empty()) ||
        debts_.replaces(page->id, saver_.next_version(page->id, page->version))) {
      release_.make_debt(*page);
      if (pays_now(pays)) debts_.pay_now(*page);
      table_.tidy(*page);
      continue;
    }
    if (page->id >= stripe_end) {
      stripe_end = table_.stripe_of(page->id).end();
      stripes.emplace_back();
    }
    stripes.back().records.push_back(page);
    pages += page->count;
  }
  const std::size_t threads = std::min(this->threads(), 1 + 2 * pages / (pages_a_thread + 1));
  if (packers_.size() < threads) packers_.resize(threads);
  context_.ports.memory.share_out(stripes.size(), threads, [&](std::size_t task, std::size_t thread) {
    pack(stripes[task], packers_[thread]);
  });
  for (Stripe& stripe : stripes) {
    sort_out(stripe);
    const std::uint64_t place = name_versions(stripe);
    for (Page* const page : stripe.records) {
      if (page->hints.stays_alone > 0) --page->hints.stays_alone;
      table_.tidy(*page);
    }
    frames_.join_alike(stripe.records);
    if (stripe.extent.pages.empty()) continue;
    if (made) made(stripe.extent);
    debts_.incur(std::move(stripe.extent), place, pays_now(pays));
  }
}

void Cutter::pack(Stripe& stripe, Packer& packer) const {
  // All threads allocate under one lock.
  stripe.found.reserve(raw(stripe.records.back()->pages().end()) - raw(stripe.records.front()->id));
  for (const Page* const record : stripe.records) {
    for (const PageId id : record->pages().pages()) {
      const PageBytes& bytes = context_.ports.memory.bytes(id);
      if (stripe.found.emplace_back(frames_.fingerprint(bytes)) != record->fingerprint_of(id))
        packer.add({.page = id, .epoch = record->epoch}, &bytes);
    }
  }
  stripe.extent = packer.take();
}

void Cutter::sort_out(Stripe& stripe) {
  std::span<const Fingerprint> found = stripe.found;
  for (Page* const record : std::exchange(stripe.records, {})) {
    const PageRun run = record->pages();
    const auto own = found.first(run.count);
    found = found.subspan(run.count);
    if (!std::ranges::equal(own, record->fingerprints()) &&
        !std::ranges::equal(own, record->fingerprints(), std::not_equal_to{}))
      table_.dissolve(*record);
    table_.for_each_in(run, [&](Page& page) { stripe.records.push_back(&page); });
  }
}

// They all get one serial, so that they can share a record here, and an entry wherever they are listed.
std::uint64_t Cutter::name_versions(Stripe& stripe) {
  std::uint64_t serial = 0;
  for (const Page* const page : stripe.records) serial = std::max(serial, page->version.serial);
  if (planted("extent-takes-its-first-serial")) serial = stripe.records.front()->version.serial;
  std::uint64_t place = UINT64_MAX;
  std::span<const Fingerprint> found = stripe.found;
  auto packed = stripe.extent.pages.begin();
  for (Page* const page : stripe.records) {
    const auto own = found.first(page->count);
    found = found.subspan(page->count);
    if (own.front() == page->fingerprints().front()) {
      release_.found_unchanged(*page);
      if (page->hints.rewritten) frames_.snapshots().carry_over(*page);
      continue;
    }
    const Version version =
        saver_.next_version(page->id, {.serial = serial, .interval = page->version.interval});
    for (const auto end = packed + page->count; packed != end; ++packed) packed->version = version;
    place = std::min(place, page->dirty_place());
    release_.note_packed(*page, version, own);
  }
  return place;
}

}  // namespace fdsm
