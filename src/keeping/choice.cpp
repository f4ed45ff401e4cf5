#include "keeping/choice.h"

#include <algorithm>

#include "keeping/retention.h"

namespace fdsm {
namespace {

struct Sighting {
  Chosen entry;
  bool candidate = false;
};

/// Every version that any report mentions, once, by page and then newest first.
std::vector<Sighting> gather(std::span<const msg::Sealed* const> reports, Generation recorded) {
  std::vector<Sighting> all;
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const msg::Sealed* report = reports[index];
    if (report == nullptr) continue;
    const auto bit = static_cast<std::uint8_t>(1U << index);
    for (const auto* listed : {&report->confirmed, &report->unconfirmed}) {
      for (const VersionRun& run : *listed) {
        // A keeper that missed the highest record still lists versions which that record made void.
        const bool candidate = report->recorded.generation == recorded || run.version.generation >= recorded;
        const bool confirmed = candidate && listed == &report->confirmed;
        run.for_each([&](PageId page) { all.push_back({{page, run.version, 0, confirmed}, candidate}); });
      }
    }
    for (const VersionRun& run : report->held)
      run.for_each([&](PageId page) { all.push_back({{page, run.version, bit}}); });
  }
  std::ranges::sort(all, [](const Sighting& a, const Sighting& b) {
    return std::tie(a.entry.page, b.entry.version) < std::tie(b.entry.page, a.entry.version);
  });

  std::vector<Sighting> merged;
  for (const Sighting& next : all) {
    if (merged.empty() || merged.back().entry.page != next.entry.page ||
        merged.back().entry.version != next.entry.version) {
      merged.push_back(next);
      continue;
    }
    Sighting& last = merged.back();
    last.entry.holders |= next.entry.holders;
    last.entry.confirmed = last.entry.confirmed || next.entry.confirmed;
    last.candidate = last.candidate || next.candidate;
  }
  return merged;
}

}  // namespace

std::vector<Chosen> choose_versions(const Layout& layout, const Era& era,
                                    std::span<const msg::Sealed* const> reports, Rewind wanted,
                                    Rewind& rewind) {
  View highest;
  for (const msg::Sealed* report : reports) {
    if (report != nullptr && report->recorded.generation > highest.generation) highest = report->recorded;
  }
  const bool rewinding = wanted.number > highest.rewind.number;
  rewind = rewinding ? wanted : highest.rewind;

  std::vector<Chosen> chosen;
  const Retention retention{era};
  for (const auto& [entry, candidate] : gather(reports, highest.generation)) {
    if (!candidate || (rewinding && layout.holds_program_locks(entry.page))) continue;
    if (rewinding && layout.in_block(entry.page) && entry.version.interval >= wanted.checkpoint) continue;
    if (!chosen.empty() && chosen.back().page == entry.page &&
        retention.span_of(entry.version) == retention.span_of(chosen.back().version)) {
      continue;
    }
    chosen.push_back(entry);
  }
  return chosen;
}

}  // namespace fdsm
