// fdsm top: what the whole cluster is doing, and which pages its nodes fight over.
#include <fmt/format.h>

#include <map>
#include <thread>

#include "arrays/connected.h"
#include "cli/command.h"
#include "cli/json.h"
#include "cli/local_node.h"
#include "launch/reports/hot_pages.h"
#include "transport/observer.h"

namespace fdsm::cli {
namespace {

using namespace std::chrono_literals;
using Reports = std::vector<Result<NodeReport>>;

constexpr Duration patience = 2s;

struct TopArguments {
  std::string dir;
  Duration interval = 1s;
  std::size_t rows = 10;
  bool once = false;
  bool json = false;
};

/// What one node, or all of them, did between two reports.
struct Activity {
  std::string label;
  std::map<std::string, double, std::less<>> rates;  ///< Of each counter, a second.
  std::uint64_t rss_bytes = 0;
  std::uint64_t resident_pages = 0;
  std::vector<unsigned> ranks;

  [[nodiscard]] double operator[](std::string_view name) const {
    const auto found = rates.find(name);
    return found == rates.end() ? 0 : found->second;
  }
  [[nodiscard]] double mean(std::string_view sum, std::string_view count) const {
    return (*this)[count] > 0 ? (*this)[sum] / (*this)[count] : 0;
  }

  void add(const Result<NodeReport>& earlier, const NodeReport& later) {
    // A node that has started meanwhile began from zero.
    const NodeReport start = earlier && earlier->uptime < later.uptime ? *earlier : NodeReport{};
    const double seconds = std::chrono::duration<double>{later.uptime - start.uptime}.count();
    for (const auto& [name, value] : later.readings) {
      rates[name] += static_cast<double>(value - std::min(value, start[name])) / seconds;
    }
    rss_bytes += later["rss_bytes"];
    resident_pages += later["resident_pages"];
  }
};

std::string row(const Activity& activity) {
  return fmt::format(
      "{:>5} {:>9.0f} {:>8.0f} {:>5.1f} {:>9.0f} {:>10.0f} {:>9.0f} {:>10} {:>10} {:>10} {:>6.0f}  {}\n",
      activity.label, activity["demand_faults"], activity.mean("wait_ns", "demand_faults") / 1e3,
      activity.mean("hops", "requests"), activity["pages_fetched"], activity["handoffs"], activity["saves"],
      approximate_size(activity["bytes_sent"]),
      approximate_size(static_cast<double>(activity.resident_pages * page_size)),
      approximate_size(static_cast<double>(activity.rss_bytes)), activity["cpu_ns"] / 1e7,
      activity.ranks.empty() ? "" : ranges_of(activity.ranks));
}

std::string node_table(const Reports& earlier, const Reports& later, std::size_t rows) {
  Activity all{.label = "all"};
  std::vector<Activity> nodes;
  std::vector<unsigned> silent;
  std::uint64_t most_hops = 0;
  for (unsigned i = 0; i < later.size(); ++i) {
    if (!later[i]) {
      silent.push_back(i);
      continue;
    }
    all.add(earlier[i], *later[i]);
    nodes.push_back({.label = std::to_string(i), .ranks = later[i]->ranks});
    nodes.back().add(earlier[i], *later[i]);
    most_hops = std::max(most_hops, (*later[i])["most_hops"]);
  }
  std::ranges::stable_sort(nodes, std::greater{},
                           [](const Activity& node) { return std::pair{node["wait_ns"], node["cpu_ns"]}; });
  std::string text = fmt::format("{} of {} nodes answer{}\n", nodes.size(), later.size(),
                                 silent.empty() ? "" : "; silent: " + ranges_of(silent));
  text += fmt::format(
      "a second: {:.0f} barriers (summed over nodes), {:.0f} invalidations, {:.0f} prefetches, {:.1f} "
      "resets; most hops ever: {}\n\n",
      all["barriers"], all["invalidations"], all["prefetches"], all["resets"], most_hops);
  text +=
      " NODE  FAULTS/s  WAIT us  HOPS   PAGES/s HANDOFFS/s   SAVES/s     SENT/s       HELD        RSS   CPU% "
      " RANKS\n" +
      row(all);
  for (std::size_t i = 0; i < std::min(rows, nodes.size()); ++i) text += row(nodes[i]);
  return text;
}

struct Fight {
  PageId page{};
  std::uint64_t transfers = 0;
  std::vector<unsigned> nodes;
};

std::vector<Fight> worst_fights(const Reports& reports, std::size_t most) {
  std::map<PageId, Fight> by_page;
  for (unsigned i = 0; i < reports.size(); ++i) {
    if (!reports[i]) continue;
    for (const Contention& contention : reports[i]->contention) {
      Fight& fight = by_page.try_emplace(contention.page, Fight{contention.page}).first->second;
      fight.transfers += contention.transfers;
      fight.nodes.push_back(i);
      std::ranges::copy(numbers_of(contention.rivals), std::back_inserter(fight.nodes));
    }
  }
  std::vector<Fight> fights;
  fights.reserve(by_page.size());
  for (auto& [page, fight] : by_page) fights.push_back(std::move(fight));
  std::ranges::stable_sort(fights, std::greater{}, &Fight::transfers);
  fights.resize(std::min(most, fights.size()));
  return fights;
}

/// Empty if no node runs here, or the names are unreachable: pages then go by their offsets.
std::vector<arrays::Array> list_arrays(const ClusterFolder& folder, const ClusterConfig& config) {
  const auto connection = attach_locally(folder, config);
  if (!connection) return {};
  return arrays::directory_behind(**connection, 1s).list().value_or(std::vector<arrays::Array>{});
}

std::string describe_page(PageId page, std::span<const arrays::Array> known, const ClusterConfig& config) {
  return raw(page) * page_size >= config.size ? "(locks or the job record)"
                                              : launch::describe_page(page, known);
}

std::string fight_table(const Reports& reports, const ClusterFolder& folder, const ClusterConfig& config,
                        std::size_t rows) {
  const std::vector<Fight> fights = worst_fights(reports, rows);
  if (fights.empty()) return "No page is contended.\n";
  const std::vector<arrays::Array> known = list_arrays(folder, config);
  std::string text =
      fmt::format("{:>9} {:>9}  {:<32} {}\n", "PAGE", "TRANSFERS", "ARRAY[ELEMENTS]", "FOUGHT OVER BY");
  for (const Fight& fight : fights) {
    std::vector<unsigned> ranks;
    for (const unsigned node : fight.nodes) {
      if (node < reports.size() && reports[node])
        std::ranges::copy(reports[node]->ranks, std::back_inserter(ranks));
    }
    text += fmt::format("{:>9} {:>9}  {:<32} {}nodes {}\n", raw(fight.page), fight.transfers,
                        describe_page(fight.page, known, config),
                        ranks.empty() ? "" : "ranks " + ranges_of(ranks) + " on ", ranges_of(fight.nodes));
  }
  return text;
}

Result<Reports> gather(const ClusterConfig& config, const ClusterKey& key) {
  auto reports = observe(config, key, {.contention = true}, patience);
  if (reports && std::ranges::none_of(*reports, &Result<NodeReport>::has_value)) {
    return fail(
        fmt::format("no node answers; {}: {}", config.name(NodeId{0}), reports->front().error().message));
  }
  return reports;
}

nlohmann::ordered_json to_json(const Reports& reports) {
  auto nodes = nlohmann::ordered_json::array();
  for (const Result<NodeReport>& report : reports) {
    nlohmann::ordered_json node{{"node", nodes.size()}};
    if (report) {
      node["uptime_seconds"] = std::chrono::duration<double>{report->uptime}.count();
      for (const Reading& reading : report->readings) node["counters"][reading.name] = reading.value;
    } else {
      node["error"] = report.error().message;
    }
    nodes.push_back(std::move(node));
  }
  return {{"nodes", std::move(nodes)}};
}

Result<int> run(const TopArguments& arguments) {
  if (arguments.interval < 10ms) return fail("--interval must be 10ms or more");
  const ClusterFolder folder{arguments.dir};
  const auto config = load_cluster(folder);
  FDSM_TRY(config);
  const auto key = load_key(folder.key());
  FDSM_TRY(key);
  const char* separator = arguments.once ? "" : ::isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n";
  auto earlier = gather(*config, *key);
  FDSM_TRY(earlier);
  if (arguments.json) {
    print_json(to_json(*earlier));
    return 0;
  }
  do {
    std::this_thread::sleep_for(arguments.interval);
    auto later = gather(*config, *key);
    FDSM_TRY(later);
    std::cout << fmt::format("{}{}\n{}", separator, node_table(*earlier, *later, arguments.rows),
                             fight_table(*later, folder, *config, arguments.rows))
              << std::flush;
    earlier = std::move(later);
  } while (!arguments.once);
  return 0;
}

}  // namespace

void add_top(CLI::App& app) {
  auto arguments = std::make_shared<TopArguments>();
  CLI::App& command = *app.add_subcommand("top", "Watch faults, waits, hops and the most contended pages");
  command.footer("Covers the nodes of every machine. Those whose programs wait longest come first.");
  add_dir(command, arguments->dir);
  add_duration(command, "--interval", arguments->interval, "The time that each screen covers");
  command.add_option("--rows", arguments->rows, "How many nodes and pages to list")
      ->transform(without_leading_zeros)
      ->capture_default_str();
  command.add_flag("--once", arguments->once, "Print one screen and exit");
  command.add_flag("--json", arguments->json, "Print every counter of every node, and exit");
  on_run(command, [arguments] { return run(*arguments); });
}

}  // namespace fdsm::cli
