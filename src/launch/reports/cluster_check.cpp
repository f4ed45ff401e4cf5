#include "launch/reports/cluster_check.h"

#include "launch/story.h"
#include "system/clock.h"

namespace fdsm::launch {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_nodes_asked = 32;
constexpr int surveys_a_disk_question = 3;
// Its steward asks former keepers meanwhile.
constexpr int surveys_until_page_is_lost = 3;
// Shards of one node share their keepers, so a smaller share would often miss what is wrong.
constexpr std::size_t nodes_in_share = 16;
// Between two surveys that find nothing wrong. A node that gets pages may still wait for others.
constexpr Duration pause_when_still = 3s;
constexpr Duration pause_when_busy = 15s;
// Between two that do. The trouble may be load, to which all askers together must add little.
constexpr Duration pause_an_asker = 250ms;
// Either pause grows to this part of the time for which the finding has stood, up to `pause_when_busy`.
constexpr int backoff_divisor = 4;
// In a cluster of no more than this, surveys are cheap.
constexpr std::size_t few_askers = 16;

bool rose(Connection& connection, std::string_view counter, std::uint64_t& last) {
  const std::uint64_t now = connection.counter(counter).value_or(last);
  return std::exchange(last, now) != now;
}

/// A keeper that is away may have a good copy, and so may the page's owner.
bool has_lost_a_page(Connection& connection, const Health& health, Timeout timeout) {
  return health.missing.empty() && health.busy.empty() &&
         std::ranges::any_of(health.copyless, [&](PageId page) {
           return connection.call(call::Read{page}, timeout).outcome != Outcome::ok;
         });
}

}  // namespace

ClusterCheck::ClusterCheck(const Site& site, std::uint32_t ranks, std::size_t position, std::size_t askers,
                           Timeout call_timeout)
    : site_(site),
      call_timeout_(call_timeout),
      askers_(askers),
      reticence_(static_cast<int>(std::max<std::size_t>(position * askers / few_askers, 1))),
      deadlock_(site, ranks) {
  share_.parts = static_cast<std::uint32_t>(std::min(askers, site.config.founders / nodes_in_share + 1));
  share_.part = static_cast<std::uint32_t>(position % share_.parts);
  share_.canvasses = !site.unlisted.empty();
}

bool ClusterCheck::due(bool busy, bool leads) const {
  const Time now = boot_time();
  const Duration least = troubled_surveys_ == 0 ? (busy ? pause_when_busy : pause_when_still)
                                                : std::min(pause_an_asker * static_cast<int>(askers_),
                                                           leads ? pause_when_still : pause_when_busy);
  const Duration pause = std::clamp((now - same_since_) / backoff_divisor, least, pause_when_busy);
  if (leads || reticence_ == 1 || troubled_surveys_ > 0) return now - surveyed_at_ >= pause;
  return now - std::max(surveyed_at_, same_since_) >= pause_when_still * reticence_;
}

Obstacle ClusterCheck::look(Connection& connection, bool leads) {
  const bool busy = rose(connection, "demand_faults", faults_);
  const bool moves = rose(connection, "barriers", barriers_);
  if (moves) {
    deadlock_.reset();
    found_ = {};
    troubled_surveys_ = 0;
    same_since_ = boot_time();
  } else if (due(busy, leads)) {
    found_ = survey(connection, leads);
    surveyed_at_ = boot_time();
    if (found_.what.empty() != (troubled_surveys_ == 0)) same_since_ = surveyed_at_;
    troubled_surveys_ = found_.what.empty() ? 0 : troubled_surveys_ + 1;
    if (troubled_surveys_ == 0 && !busy && leads) found_ = deadlock_.look();
  }
  return found_;
}

Obstacle ClusterCheck::survey(Connection& connection, bool leads) {
  const Answer answer = connection.call(share_, call_timeout_);
  const auto* health = std::get_if<Health>(&answer.report);
  if (health == nullptr) return {site_.config.name(connection.node()) + " to answer"};
  if (!health->lost.empty())
    return {"pages that are lost for good; `fdsm status` names them",
            Obstacle::Kind::hopeless,
            {},
            /*data_gone=*/true};
  if (health->serving < health->shards)
    return {.what = describe(*health, leads),
            .missing = health->missing,
            .data_gone = !health->diskless.empty(),
            .stranded = health->stranded};
  if (has_lost_a_page(connection, *health, call_timeout_)) {
    // The job may never use it.
    return {.what = "pages that are damaged on all their keepers; `fdsm status` names them",
            .kind = Obstacle::Kind::perhaps_meant,
            .data_gone = found_.kind == Obstacle::Kind::perhaps_meant &&
                         troubled_surveys_ >= surveys_until_page_is_lost};
  }
  // The next share comes next, since its asker may be gone.
  share_.part = (share_.part + 1) % share_.parts;
  return {};
}

std::string ClusterCheck::describe(const Health& health, bool leads) {
  std::string text = "the cluster to serve";
  const std::string missing = some_of(health.missing, [&](NodeId node) { return site_.config.name(node); });
  if (!missing.empty()) text += ": some pages lack three keepers without " + missing;
  if (!site_.unlisted.empty()) {
    text += fmt::format("; no longer listed: {}, which `fdsm cluster forget` declares gone for good",
                        some_of(std::vector(site_.unlisted.begin(), site_.unlisted.end())));
  }
  if (troubled_surveys_ < surveys_a_disk_question || troubled_surveys_ % surveys_a_disk_question == 0)
    disk_trouble_ = disk_trouble(health, leads);
  return text + disk_trouble_;
}

// Each question costs its node a handshake, and keepers that are only slow may count as missing too.
std::string ClusterCheck::disk_trouble(const Health& health, bool leads) const {
  const std::size_t most = leads ? most_nodes_asked : most_nodes_asked / askers_;
  // A keeper whose disk is full is not always counted as missing, so each host also asks its own.
  std::vector<NodeId> asked;
  std::copy_n(health.missing.begin(), std::min(health.missing.size(), most), std::back_inserter(asked));
  std::copy_n(site_.nodes.begin(), std::min(site_.nodes.size(), most_nodes_asked), std::back_inserter(asked));
  for (const auto& [node, report] : reports_from(site_, asked)) {
    if (!report.disk_trouble.empty()) return fmt::format("; node {}: {}", raw(node), report.disk_trouble);
  }
  return {};
}

}  // namespace fdsm::launch
