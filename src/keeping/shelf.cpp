#include "keeping/shelf.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <optional>
#include <tuple>
#include <utility>

#include "core/planted.h"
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
                   .listed = version.generation >= recorded_.generation,
                   .interval = version.interval};
  return pages_.insert(page, static_cast<std::size_t>(at - versions.begin()), fresh);
}

void Shelf::free_bytes(const Kept& kept) {
  if (kept.handle != Handle{}) disk_.erase(kept.handle);
}

void Shelf::forget(PageId page, const Kept& kept) {
  free_bytes(kept);
  damaged_.erase({page, kept.version()});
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
  if (stored.lost) damaged_.insert({stored.page, stored.version});
}

bool Shelf::store(const Extent& extent) {
  if (planted("older-version-wins"))
    for (const ExtentPage& saved : extent.pages)
      pages_.erase_if(saved.page, [&](const Kept& kept) { return kept.version() > saved.version; });
  const std::size_t known = pages_.size();
  boost::container::static_vector<Handle, Extent::most_pages> handles;
  for (const ExtentPage& saved : extent.pages) {
    const Kept* kept = find(saved.page, saved.version);
    const bool sound = kept != nullptr && !damaged_.contains({saved.page, saved.version});
    handles.push_back(sound ? kept->handle : Handle{});
  }
  disk_.put(extent, {handles.data(), handles.size()});
  for (auto handle = handles.begin(); const ExtentPage& saved : extent.pages) {
    Kept& kept = entry(saved.page, saved.version);
    if (kept.handle != *handle) free_bytes(kept);
    kept.handle = *handle++;
    if (planted("extent-indexed-by-its-first-page")) kept.handle = handles.front();
    damaged_.erase({saved.page, saved.version});
  }
  return pages_.size() != known;
}

void Shelf::confirm(PageId page, Version version, const Era& era) {
  if (planted("late-snapshot-dropped") && newest(page) > version)
    return void(pages_.erase_if(page, [&](const Kept& kept) { return kept.version() == version; }));
  const auto versions = pages_.of(page);
  const auto subject = place_of(versions, version);
  if (subject == versions.end() || subject->version() != version) return;
  subject->confirmed = true;
  Era told = era;
  if (planted("two-versions-kept")) told.checkpoint = std::max(era.checkpoint, newest(page).interval);
  const Retention retention{told};
  std::optional<std::uint32_t> covered;
  pages_.erase_if(page, [&](const Kept& kept) {
    // A keeper that missed this generation's record cannot tell which older versions that record chose, and
    // so leaves them all.
    const bool comparable =
        kept.listed && (recorded_.generation == version.generation || kept.generation == version.generation);
    const std::uint32_t span = retention.span_of(kept.version());
    if (comparable && covered == span) return forget(page, kept), true;
    if (comparable && kept.confirmed) covered = span;
    return false;
  });
}

bool Shelf::note_load(const PageVersion& subject, bool sound) {
  const Kept* kept = find(subject.page, subject.version);
  if (sound || kept == nullptr || kept->handle == Handle{}) return damaged_.erase(subject), false;
  if (!damaged_.insert(subject).second) return false;
  disk_.set_aside(kept->handle, subject);
  return true;
}

void Shelf::forget_erased_damage() {
  std::erase_if(damaged_, [&](const PageVersion& one) { return find(one.page, one.version) == nullptr; });
}

void Shelf::apply(const Record& record) {
  pages_.for_each(
      [&](PageId /*page*/, Kept& kept) { kept.listed = kept.generation >= record.view.generation; });
  recover(record);
  pages_.erase_if([&](const Kept& kept) {
    if (!kept.listed) free_bytes(kept);
    return !kept.listed;
  });
  forget_erased_damage();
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
    if (std::exchange(group, own) != own) place = 0;
    const bool damaged = damaged_.contains({page, kept.version()});
    if (!damaged && ++place > most_reported && !kept.confirmed) return;
    if (kept.listed) append(kept.confirmed ? sealed.confirmed : sealed.unconfirmed, page, kept.version());
    if (kept.handle != Handle{} && !damaged) append(sealed.held, page, kept.version());
  });
}

}  // namespace fdsm
