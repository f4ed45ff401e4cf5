#include "keeping/shelf.h"

#include <algorithm>
#include <optional>

#include "keeping/retention.h"

namespace fdsm {

const Shelf::Kept* Shelf::find(PageId page, Version version) const {
  const auto versions = pages_.of(page);
  const auto kept = std::ranges::find(versions, version, &Kept::version);
  return kept == versions.end() ? nullptr : &*kept;
}

Version Shelf::newest(PageId page) const {
  for (const Kept& kept : pages_.of(page)) {
    if (kept.listed) return kept.version();
  }
  return {};
}

Shelf::Kept& Shelf::entry(PageId page, Version version) {
  const auto versions = pages_.of(page);
  const auto at = std::ranges::find_if(versions, [&](const Kept& kept) { return kept.version() <= version; });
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

void Shelf::apply(const Record& record) {
  pages_.for_each(
      [&](PageId /*page*/, Kept& kept) { kept.listed = kept.generation >= record.view.generation; });
  recover(record);
  pages_.erase_if([&](const Kept& kept) {
    if (!kept.listed) free_bytes(kept);
    return !kept.listed;
  });
}

void Shelf::report(msg::Sealed& sealed) const {
  sealed.recorded = recorded_;
  pages_.for_each([&](PageId page, const Kept& kept) {
    if (kept.listed) append(kept.confirmed ? sealed.confirmed : sealed.unconfirmed, page, kept.version());
    if (kept.handle != Handle{}) append(sealed.held, page, kept.version());
  });
}

}  // namespace fdsm
