#include "keeping/shelf.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "keeping/retention.h"

namespace fdsm {
namespace {

/// Of one page's unconfirmed versions in one generation and span.
constexpr std::size_t most_reported = 4;

auto place_of(auto versions, Version version) {
  return std::ranges::lower_bound(versions, version, std::greater{}, &Shelf::Kept::version);
}

}  // namespace

const Shelf::Kept* Shelf::find(PageId page, Version version) const {
  const auto versions = pages_.of(page);
  const auto kept = place_of(versions, version);
  return kept == versions.end() || kept->version() != version ? nullptr : &*kept;
}

Version Shelf::newest(PageId page) const {
  for (const Kept& kept : pages_.of(page)) {
    if (kept.listed) return kept.version();
  }
  return {};
}

bool Shelf::holds_older(PageId page, Version version) const {
  return std::ranges::any_of(
      pages_.of(page), [&](const Kept& kept) { return kept.handle != Handle{} && kept.version() < version; });
}

Shelf::Kept& Shelf::entry(PageId page, Version version) {
  const auto versions = pages_.of(page);
  const auto at = place_of(versions, version);
  if (at != versions.end() && at->version() == version) return *at;
  const Kept fresh{.generation = version.generation,
                   .serial = version.serial,
                   .marked = version.marked,
                   .listed = version.generation >= recorded_.generation,
                   .interval = version.interval};
  return pages_.insert(page, static_cast<std::size_t>(at - versions.begin()), fresh);
}

void Shelf::free_bytes(const Kept& kept) {
  if (kept.handle != Handle{}) disk_.erase(kept.handle);
}

void Shelf::recover(const Record& record) {
  recorded_ = record.view;
  recorded_.opened = false;
  for (const PageVersion& chosen : record.versions) {
    Kept& kept = entry(chosen.page, chosen.version);
    kept.listed = kept.confirmed = true;
  }
}

void Shelf::recover(const StoredVersion& stored) {
  entry(stored.page, stored.version).handle = stored.handle;
}

bool Shelf::store(PageId page, Version version, const PackedBody& body) {
  const std::size_t known = pages_.size();
  Kept& kept = entry(page, version);
  if (kept.handle == Handle{}) kept.handle = disk_.put(page, version, body);
  return pages_.size() != known;
}

void Shelf::confirm(PageId page, Version version, const Era& era) {
  if (find(page, version) == nullptr) return;
  entry(page, version).confirmed = true;

  const Retention retention{era};
  std::optional<std::uint32_t> covered;
  pages_.erase_if(page, [&](const Kept& kept) {
    // A keeper that missed this generation's record cannot tell which older versions that record chose, and
    // so leaves them all.
    const bool comparable =
        kept.listed && (recorded_.generation == version.generation || kept.generation == version.generation);
    const std::uint32_t span = retention.span_of(kept.version());
    if (comparable && covered == span) return free_bytes(kept), true;
    if (comparable && kept.confirmed) covered = span;
    return false;
  });
}

void Shelf::lose_bytes(PageId page, Version version) {
  if (const Handle handle = std::exchange(entry(page, version).handle, {}); handle != Handle{})
    damaged_.push_back(handle);
}

void Shelf::apply(const Record& record) {
  for (const Handle handle : std::exchange(damaged_, {})) disk_.erase(handle);
  pages_.for_each(
      [&](PageId /*page*/, Kept& kept) { kept.listed = kept.generation >= record.view.generation; });
  recover(record);
  pages_.erase_if([&](const Kept& kept) {
    if (!kept.listed) free_bytes(kept);
    return !kept.listed;
  });
}

// A start brings back versions that were erased, by the million. A reset that has this report never chooses
// one that it leaves out for a later one. If it takes another keeper's record that lists one, it asks for it.
void Shelf::report(msg::Sealed& sealed, const Era& era) const {
  sealed.recorded = recorded_;
  const Retention retention{era};
  std::tuple<PageId, Generation, std::uint32_t, bool> group;
  std::size_t place = 0;
  pages_.for_each([&](PageId page, const Kept& kept) {
    const decltype(group) own{page, kept.generation, retention.span_of(kept.version()), kept.listed};
    place = std::exchange(group, own) == own ? place + 1 : 1;
    if (place > most_reported && !kept.confirmed) return;
    if (kept.listed) append(kept.confirmed ? sealed.confirmed : sealed.unconfirmed, page, kept.version());
    if (kept.handle != Handle{}) append(sealed.held, page, kept.version());
  });
}

}  // namespace fdsm
