#include "keeping/choice.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "core/planted.h"
#include "keeping/retention.h"

namespace fdsm {
namespace {

struct Sighting {
  Chosen entry;
  bool candidate = false;
};

struct PageVersionHash {
  std::size_t operator()(const PageVersion& key) const { return raw(key.page) ^ key.version.serial << 32; }
};

/// Every version that any report holds or puts forward, once, by page and then newest first.
std::vector<Sighting> gather(std::span<const msg::Sealed* const> reports, Generation recorded) {
  std::vector<Sighting> all;
  // Each is mentioned about eight times, and sorting all of those would take most of a full shard's reset.
  boost::unordered_flat_map<PageVersion, std::size_t, PageVersionHash> places;
  const auto sighting = [&](PageId page, Version version) -> Sighting& {
    const auto [place, fresh] = places.try_emplace({page, version}, all.size());
    return fresh ? all.emplace_back(Sighting{{page, version}}) : all[place->second];
  };
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const msg::Sealed* report = reports[index];
    if (report == nullptr) continue;
    const auto bit = static_cast<std::uint8_t>(1U << index);
    for (const auto* listed : {&report->confirmed, &report->unconfirmed}) {
      for (const VersionRun& run : *listed) {
        // A keeper that missed the highest record still lists versions which that record made void.
        const bool candidate = planted("void-versions-return") || report->recorded.generation == recorded ||
                               run.version.generation >= recorded;
        if (!candidate) continue;
        run.for_each([&](PageId page) {
          Sighting& seen = sighting(page, run.version);
          seen.candidate = true;
          seen.entry.listers |= bit;
          seen.entry.confirmed = seen.entry.confirmed || listed == &report->confirmed;
        });
      }
    }
    for (const VersionRun& run : report->held)
      run.for_each([&](PageId page) { sighting(page, run.version).entry.holders |= bit; });
  }
  std::ranges::sort(all, [](const Sighting& a, const Sighting& b) {
    return std::tie(a.entry.page, b.entry.version) < std::tie(b.entry.page, a.entry.version);
  });
  return all;
}

/// Its only copies are damaged, and too many keepers know that they never had it.
bool never_saved(const Chosen& entry, const Memories& memories) {
  if (entry.confirmed || entry.holders != 0) return false;
  std::size_t possible = 0;
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    const std::optional<Generation>& since = memories[seat];
    possible += (entry.listers >> seat & 1U) != 0 || !since || *since > entry.version.generation ? 1 : 0;
  }
  return possible < quorum;
}

}  // namespace

std::vector<Chosen> choose_versions(const Layout& layout, const Era& era,
                                    std::span<const msg::Sealed* const> reports, Rewind wanted,
                                    Rewind& rewind, const Memories& memories) {
  View highest;
  for (const msg::Sealed* report : reports) {
    if (report != nullptr && report->recorded.generation > highest.generation) highest = report->recorded;
  }
  const bool rewinding = wanted.number > highest.rewind.number;
  rewind = rewinding ? wanted : highest.rewind;

  std::vector<Chosen> chosen;
  const Retention retention{era};
  for (const auto& [entry, candidate] : gather(reports, highest.generation)) {
    const bool locks = layout.holds_program_locks(entry.page);
    // Formats 1 to 3 gave lock pages no interval. Such a page is kept, since its holders may have been cut.
    if ((!candidate && !(planted("unwritten-pages-not-restamped") &&
                         (chosen.empty() || chosen.back().page != entry.page))) ||
        (rewinding && locks && entry.version.interval >= wanted.checkpoint))
      continue;
    if (never_saved(entry, memories)) continue;
    if (rewinding && !planted("restore-keeps-later-version") && layout.in_block(entry.page) &&
        entry.version.interval >= wanted.checkpoint)
      continue;
    if (!chosen.empty() && chosen.back().page == entry.page &&
        retention.span_of(entry.version) == retention.span_of(chosen.back().version)) {
      continue;
    }
    chosen.push_back(entry);
  }
  return chosen;
}

}  // namespace fdsm
