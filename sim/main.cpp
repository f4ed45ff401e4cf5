#include <CLI/CLI.hpp>
#include <charconv>
#include <random>
#include <thread>

#include "campaign.h"

namespace fdsm::sim {
namespace {

const std::map<std::string, Weather> weathers{
    {"calm", Weather::calm},         {"one-failure", Weather::one_failure},
    {"overload", Weather::overload}, {"spares-fail", Weather::spares_fail},
    {"storm", Weather::storm},       {"wear", Weather::wear}};
const std::map<std::string, Load> loads{
    {"clients", Load::clients}, {"job", Load::job}, {"lifetime", Load::lifetime}, {"steps", Load::steps}};

void parse_range(const std::string& text, Campaign& campaign) {
  const char* end = text.data() + text.size();
  const auto first = std::from_chars(text.data(), end, campaign.first_seed);
  if (first.ec == std::errc{} && std::string_view{first.ptr, end}.starts_with("..")) {
    const auto last = std::from_chars(first.ptr + 2, end, campaign.last_seed);
    if (last.ec == std::errc{} && last.ptr == end && campaign.first_seed <= campaign.last_seed) return;
  }
  throw CLI::ValidationError{"--seeds", "expected a rising range such as 1..1000, not " + text};
}

void draw_range(std::uint32_t count, Campaign& campaign) {
  std::random_device device;
  campaign.first_seed =
      std::uniform_int_distribution<std::uint64_t>{1'000'000'000, 1'000'000'000'000}(device);
  campaign.last_seed = campaign.first_seed + count - 1;
}

int run(int argc, char** argv) {
  CLI::App app{
      "Runs fdsm's protocol through simulated faults, and checks its promises. A seed replays exactly."};
  Campaign campaign{.jobs = std::max(1U, std::thread::hardware_concurrency())};
  Options& options = campaign.options;
  bool show_paths = false;
  // Options that change what a seed does are repeated in the command that replays it.
  std::string replay;
  auto* seed = app.add_option("--seed", campaign.first_seed, "Run this one seed, in this process");
  auto* seeds = app.add_option_function<std::string>(
      "--seeds", [&](const std::string& text) { parse_range(text, campaign); },
      "Run a range, such as 1..1000");
  auto* fresh = app.add_option_function<std::uint32_t>(
      "--fresh", [&](std::uint32_t count) { draw_range(count, campaign); },
      "Run so many seeds from a random one on, and print their range");
  fresh->check(CLI::PositiveNumber)->excludes(seed)->excludes(seeds);
  seeds->excludes(seed);
  app.add_option("--jobs", campaign.jobs, "Seeds at a time (default: one a core)")
      ->check(CLI::Range(1, 1024));
  app.add_option("--most-failures", campaign.most_failures, "Stop after this many seeds have failed")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("--trace", options.trace, "Print every message, call and fault")
      ->excludes(seeds)
      ->excludes(fresh);
  app.add_flag("--paths", show_paths, "Print in how many seeds each rare path ran");
  app.add_option_function<std::size_t>(
         "--hosts",
         [&](std::size_t hosts) {
           options.hosts = hosts;
           replay += fmt::format(" --hosts {}", hosts);
         },
         "Hosts (default: by seed, 5 to 70)")
      ->check(CLI::Range(5, 4000));
  app.add_option_function<std::string>(
         "--weather",
         [&](const std::string& name) {
           options.weather = weathers.at(name);
           replay += " --weather " + name;
         },
         "What fails (default: by seed)")
      ->check(CLI::IsMember(weathers));
  app.add_option_function<std::string>(
         "--load",
         [&](const std::string& name) {
           options.load = loads.at(name);
           replay += " --load " + name;
         },
         "What runs (default: by seed)")
      ->check(CLI::IsMember(loads));
  CLI11_PARSE(app, argc, argv);

  Findings findings;
  if (*fresh) fmt::print("seeds {}..{}\n", campaign.first_seed, campaign.last_seed);
  if (*seeds || *fresh) {
    findings = run_campaign(campaign);
  } else {
    // A broken invariant aborts, and the trace must have been written by then.
    std::setvbuf(stdout, nullptr, _IOLBF, 0);
    const Verdict verdict = run_trial(campaign.first_seed, options);
    findings.seeds = 1;
    if (verdict.violation) findings.failures[campaign.first_seed] = *verdict.violation;
    for (const auto& [path, times] : verdict.tally) findings.paths[path] = times > 0 ? 1 : 0;
  }
  if (show_paths) {
    for (const auto& [path, count] : findings.paths) fmt::print("{:>9} {}\n", count, path);
  }
  for (const auto& [failed, violation] : findings.failures) {
    fmt::print("seed {}: {}\n  replay: {} --seed {}{} --trace\n", failed, violation, argv[0], failed, replay);
  }
  fmt::print("{} of {} seeds failed\n", findings.failures.size(), findings.seeds);
  return findings.failures.empty() ? 0 : 1;
}

}  // namespace
}  // namespace fdsm::sim

int main(int argc, char** argv) { return fdsm::sim::run(argc, argv); }
