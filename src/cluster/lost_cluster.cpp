#include "cluster/lost_cluster.h"

#include <map>
#include <random>

#include "archive/aside.h"
#include "cluster/host_changes.h"
#include "cluster/shard_loss.h"
#include "launch/going_on.h"
#include "launch/story.h"
#include "system/clock.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration time_for_note = 5s;
// A blank host that can join the cluster has done so by then.
constexpr Duration time_to_join = 2s;
constexpr Duration between_looks_at_notes = 1s;
constexpr Duration between_renewals = 500ms;

fs::path lost_note(const ClusterConfig& config, const Order& order) {
  return fs::path{order.archive.folder} / fmt::format(".lost-{:016x}", config.id);
}

fs::path blank_note(const std::string& address, const Order& order) {
  return fs::path{order.archive.folder} / fmt::format(".blank-{:016x}", digest_of({address, order.step}));
}

fs::path given_up_description(const ClusterFolder& folder) { return folder.root / "cluster.toml.given-up"; }

bool is_there(const fs::path& note) { return ::access(note.c_str(), F_OK) == 0; }

bool may_ever_go_on(const Order& order) { return !order.archive.folder.empty() && may_mean_to_go_on(order); }

/// Those whose notes are being renewed. A launcher that was killed leaves its note behind.
std::set<std::string> blank_hosts(const ClusterConfig& config, const Order& order) {
  std::map<std::string, std::string> noted;
  for (const HostConfig& node : config.hosts) {
    if (noted.contains(node.address)) continue;
    if (auto text = read_file(blank_note(node.address, order))) noted[node.address] = *text;
  }
  std::set<std::string> blank;
  for (const Time due = boot_time() + time_for_note; blank.size() < noted.size() && boot_time() < due;) {
    std::this_thread::sleep_for(between_renewals);
    for (const auto& [address, text] : noted) {
      if (read_file(blank_note(address, order)).value_or(text) != text) blank.insert(address);
    }
  }
  return blank;
}

/// The hosts that are blank or no longer listed, if all those nodes are theirs. Otherwise none.
std::set<std::string> gone_with(const std::vector<NodeId>& nodes, const Site& site, const Order& order) {
  const auto may_be_gone = [&](NodeId node) {
    const std::string address = address_of(site.config, node);
    return site.unlisted.contains(address) || is_there(blank_note(address, order));
  };
  if (nodes.empty() || !std::ranges::all_of(nodes, may_be_gone)) return {};
  std::set<std::string> gone = blank_hosts(site.config, order);
  gone.insert(site.unlisted.begin(), site.unlisted.end());
  if (!std::ranges::all_of(nodes, [&](NodeId node) { return gone.contains(address_of(site.config, node)); }))
    return {};
  return gone;
}

bool waits_in_vain(const Site& site, const Order& order, const Obstacle& obstacle) {
  if (!site.unlisted.empty()) return !gone_with(obstacle.stranded, site, order).empty();
  if (obstacle.missing.size() <= keeper_count - quorum) return false;
  // Fewer blank hosts join the cluster, which then knows better than any note what it has lost.
  const std::set<std::string> blank = gone_with(obstacle.missing, site, order);
  return are_most_hosts(site.config, blank) && costs_a_shard(site.config, blank);
}

bool find_lost(const Site& site, const Order& order, const Obstacle& obstacle) {
  const ClusterConfig& config = site.config;
  const bool alone = nodes_beside(config, NodeId{}).size() == config.hosts.size();
  const bool noted = is_there(lost_note(config, order));
  if (!noted && !obstacle.data_gone && !waits_in_vain(site, order, obstacle)) return false;
  Order now = order;
  now.archived = look_into(order.archive);
  return can_go_on_from_archive(now) && (noted || alone || write_private_file(lost_note(config, order), ""));
}

}  // namespace

std::shared_ptr<void> note_blank(const Site& site, const Order& order) {
  if (!can_go_on_from_archive(order)) return nullptr;
  auto formatted = std::make_shared<std::promise<void>>();
  (void)archive::run_aside([note = blank_note(site.address(), order), over = formatted->get_future()] {
    for (Duration pause = time_to_join; !archive::ends_within(over, pause); pause = between_renewals)
      (void)write_private_file(note, std::to_string(std::random_device{}()));
    ::unlink(note.c_str());
  });
  return formatted;
}

bool is_noted_lost(const ClusterConfig& config, const Order& order) {
  if (!can_go_on_from_archive(order)) return false;
  auto noted = archive::run_aside([note = lost_note(config, order)] { return is_there(note); });
  return archive::ends_within(noted, time_for_note) && noted.get();
}

Result<> give_cluster_up(const ClusterFolder& folder, const ClusterConfig& config) {
  const bool alone = nodes_beside(config, NodeId{}).size() == config.hosts.size();
  for (std::size_t node = 0; alone && node < config.hosts.size(); ++node) {
    if (running_pid(folder, static_cast<NodeId>(node)) != 0)
      return fail(
          "this cluster has lost pages for good; after `fdsm cluster down`, the job goes on from its "
          "archive");
  }
  const auto turn = lock_description(folder);
  FDSM_TRY(turn);
  if (const auto now = load_cluster(folder); !now || now->id != config.id) return {};
  if ((::rename(folder.description().c_str(), given_up_description(folder).c_str()) != 0 &&
       errno != ENOENT) ||
      !sync_name(folder.description()))
    return fail_errno("cannot rename " + folder.description().string());
  return {};
}

Result<> set_data_aside(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  if (!is_there(given_up_description(folder))) return {};
  for (const NodeId node : nodes) {
    // Within its own folder, which may be a link or a mount.
    const fs::path data = folder.data(node);
    if (storage::is_blank(data)) continue;
    if (running_pid(folder, node) != 0)
      return fail("a node still runs from " + data.string() + "; give `fdsm cluster down`");
    const auto names = archive::names_in(data);
    FDSM_TRY(names);
    std::string aside = data / "left-behind-XXXXXX";
    if (::mkdtemp(aside.data()) == nullptr) return fail_errno("cannot make " + aside);
    for (const std::string& name : *names) {
      if (name.starts_with("left-behind-") || name == "lost+found") continue;
      FDSM_TRY(move_aside(data / name, aside));
    }
  }
  return {};
}

Result<ClusterConfig> given_up_cluster(const ClusterFolder& folder) {
  const fs::path file = given_up_description(folder);
  return read_file(file).and_then([&](const std::string& text) { return parse_cluster(text, file); });
}

Result<> set_all_data_aside(const ClusterFolder& folder) {
  const auto config = given_up_cluster(folder);
  return config && !folder.holds_cluster() ? set_data_aside(folder, nodes_beside(*config, NodeId{}))
                                           : Result<>{};
}

void note_new_cluster(const ClusterFolder& folder) {
  ::rename(given_up_description(folder).c_str(), (folder.root / "cluster.toml.left-behind").c_str());
}

Result<> LossWatch::check(const Obstacle& obstacle) {
  if ((obstacle.data_gone || obstacle.missing.size() >= quorum) && !std::exchange(told_of_refusal_, true)) {
    if (const std::string why = archives_refusal(order_); !why.empty())
      say("if this cluster is lost, the job cannot go on from a copy: {}", why);
  }
  if (!may_ever_go_on(order_)) return {};
  const Time now = boot_time();
  held_up_since_ = obstacle.what.empty() ? never : std::min(held_up_since_, now);
  lost_since_ = obstacle.data_gone ? std::min(lost_since_, now) : never;
  if (!asking_.valid() && held_up_since_ != never &&
      now - std::max(held_up_since_, asked_at_) > between_looks_at_notes) {
    asked_at_ = now;
    asking_ = archive::run_aside([site = Site{.config = site_.config, .unlisted = site_.unlisted},
                                  order = order_, obstacle] { return find_lost(site, order, obstacle); });
  }
  if (!asking_.valid() || !archive::ends_within(asking_, {}) || !asking_.get()) return {};
  return fail(Error{"three keepers of some pages have lost their data", cluster_is_lost});
}

bool LossWatch::has_hope() const {
  return lost_since_ != never && boot_time() - lost_since_ < 3 * time_for_note;
}

}  // namespace fdsm::launch
