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

auto place_of(auto& versions, Version version) {
  return std::ranges::lower_bound(versions, version, std::greater{}, &Shelf::Kept::version);
}

Version newest_of(const auto& versions) {
  for (const Shelf::Kept& kept : versions) {
    if (kept.listed) return kept.version();
  }
  return {};
}

bool any_older(const auto& versions, Version version) {
  return std::ranges::any_of(
      versions, [&](const Shelf::Kept& kept) { return kept.handle != Handle{} && kept.version() < version; });
}

}  // namespace

const Shelf::Kept* Shelf::find(PageId page, Version version) const {
  const auto versions = pages_.of(page);
  const auto kept = place_of(versions, version);
  return kept == versions.end() || kept->version() != version ? nullptr : &*kept;
}

Version Shelf::newest(PageId page) const { return newest_of(pages_.of(page)); }

bool Shelf::holds_older(PageId page, Version version) const { return any_older(pages_.of(page), version); }

Shelf::Kept Shelf::fresh(Version version) const {
  return {.generation = version.generation,
          .serial = version.serial,
          .listed = version.generation >= recorded_.generation,
          .interval = version.interval};
}

Shelf::Kept& Shelf::entry(PageId page, Version version) {
  const auto versions = pages_.of(page);
  const auto at = place_of(versions, version);
  if (at != versions.end() && at->version() == version) return *at;
  return pages_.insert(page, static_cast<std::size_t>(at - versions.begin()), fresh(version));
}

Shelf::Kept& Shelf::entry(Versions& versions, Version version) const {
  const auto at = place_of(versions, version);
  return at != versions.end() && at->version() == version ? *at : *versions.insert(at, fresh(version));
}

void Shelf::free_bytes(const Kept& kept) {
  if (kept.handle != Handle{}) disk_.erase(kept.handle);
}

void Shelf::forget(PageId page, const Kept& kept) {
  free_bytes(kept);
  if (!damaged_.empty()) damaged_.erase({page, kept.version()});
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
  auto handle = handles.begin();
  extent.for_each_run([&](const VersionRun& run) {
    pages_.edit({run.first, run.pages}, [&](PageId page, Versions& versions) {
      Kept& kept = entry(versions, run.version);
      if (kept.handle != *handle) free_bytes(kept);
      kept.handle = *handle++;
      if (planted("extent-indexed-by-its-first-page")) kept.handle = handles.front();
      if (!damaged_.empty()) damaged_.erase({page, run.version});
    });
  });
  return pages_.size() != known;
}

void Shelf::confirm(const VersionRun& run, const Era& era) {
  pages_.edit({run.first, run.pages},
              [&](PageId page, Versions& versions) { confirm(page, versions, run.version, era); });
}

void Shelf::confirm_elsewhere(const VersionRun& run, const Era& era) {
  pages_.edit({run.first, run.pages}, [&](PageId page, Versions& versions) {
    if (!any_older(versions, run.version)) return;
    entry(versions, run.version);
    confirm(page, versions, run.version, era);
  });
}

void Shelf::confirm(PageId page, Versions& versions, Version version, const Era& era) {
  const auto subject = place_of(versions, version);
  if (subject == versions.end() || subject->version() != version) return;
  if (planted("late-snapshot-dropped") && newest_of(versions) > version) return void(versions.erase(subject));
  subject->confirmed = true;
  Era told = era;
  if (planted("two-versions-kept")) told.checkpoint = std::max(era.checkpoint, newest_of(versions).interval);
  const Retention retention{told};
  std::optional<std::uint32_t> covered;
  auto staying = versions.begin();
  for (const Kept& kept : versions) {
    // A keeper that missed this generation's record cannot tell which older versions that record chose, and
    // so leaves them all.
    const bool comparable =
        kept.listed && (recorded_.generation == version.generation || kept.generation == version.generation);
    const std::uint32_t span = retention.span_of(kept.version());
    if (comparable && covered == span) {
      forget(page, kept);
      continue;
    }
    if (comparable && kept.confirmed) covered = span;
    *staying++ = kept;
  }
  versions.erase(staying, versions.end());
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
