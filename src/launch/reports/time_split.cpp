#include "launch/reports/time_split.h"

#include "arrays/connected.h"
#include "launch/reports/deadlock_check.h"
#include "launch/reports/hot_pages.h"
#include "launch/story.h"
#include "record/placement.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr Duration patience = 1s;
// Below either of these, faults are not worth a word of advice.
constexpr double least_fault_percent = 10;
constexpr Duration least_fault_time = 200ms;

/// Empty if the names are out of reach: pages then go by their offsets.
std::vector<arrays::Array> list_arrays(const Site& site, const job::NodeSet& up) {
  if (up.none()) return {};
  const auto connection = Connection::attach(site.folder.socket(job::members(up).front()).c_str());
  if (!connection) return {};
  return arrays::directory_behind(*connection, 1s).list().value_or(std::vector<arrays::Array>{});
}

}  // namespace

void forget_time_split(const Site& site, const job::NodeSet& nodes) {
  if (nodes.any()) (void)reports_from(site, job::members(nodes), {.forget_profile = true}, patience);
}

std::string describe_time_split(const Site& site, const job::NodeSet& nodes, const job::NodeSet& up) {
  Profile all;
  const auto reports = reports_from(site, job::members(nodes), {.profile = true}, patience);
  for (const auto& [node, report] : reports) {
    all.total += report.profile.total;
    std::ranges::transform(all.stalled, report.profile.stalled, all.stalled.begin(), std::plus{});
    std::ranges::copy(report.profile.samples, std::back_inserter(all.samples));
    std::ranges::copy(report.profile.slow_edges, std::back_inserter(all.slow_edges));
  }
  if (all.total <= Duration{}) return {};

  const auto percent = [&](Duration time) { return 100 * in_seconds(time) / in_seconds(all.total); };
  const auto [faults, other_ranks, checkpoints, calls] = all.stalled;
  std::string text =
      fmt::format("{:.0f}% computing, {:.0f}% faults, {:.0f}% waiting for other ranks, {:.0f}% checkpoints",
                  percent(all.total - faults - other_ranks - checkpoints - calls), percent(faults),
                  percent(other_ranks), percent(checkpoints));
  if (percent(calls) >= 1) text += fmt::format(", {:.0f}% other calls", percent(calls));
  if (reports.size() < nodes.count())
    text += fmt::format(" (without {} that did not answer)", counted(nodes.count() - reports.size(), "node"));
  const bool has_hot_pages = percent(faults) >= least_fault_percent && faults >= least_fault_time;
  if (!has_hot_pages && all.slow_edges.empty()) return text;
  const std::vector<arrays::Array> known = list_arrays(site, up);
  const std::string advice = has_hot_pages ? advise_on_pages(all.samples, known) : "";
  if (!advice.empty()) text += ". " + advice;
  if (!all.slow_edges.empty()) text += ". " + advise_on_edges(all.slow_edges, known);
  return text;
}

}  // namespace fdsm::launch
