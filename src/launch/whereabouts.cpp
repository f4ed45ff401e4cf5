#include "launch/whereabouts.h"

#include <random>
#include <set>
#include <sstream>

#include "config/disks.h"
#include "launch/program_digest.h"
#include "launch/story.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

std::string founders_of(const ClusterConfig& config) {
  std::set<std::string> names;
  for (const HostConfig& host : std::span{config.hosts}.first(config.founders)) names.insert(host.address);
  return fmt::to_string(fmt::join(names, ","));
}

bool is_shared(const Site& site) {
  std::error_code ignored;
  return backing_of(site.folder.root).kind == Backing::Kind::network ||
         std::ranges::any_of(working_hosts(site.config), [&](NodeId host) {
           return host != site.host() && fs::exists(site.folder.node(host), ignored);
         });
}

bool suits_notes(const fs::path& folder) {
  // The key's folder may be yet to be made.
  return backing_of(folder).kind == Backing::Kind::network &&
         (::access(folder.c_str(), W_OK) == 0 || errno == ENOENT);
}

/// Who has written beside the key file: a line with a batch job and how many of its tries, from the first on,
/// have all been there, and then up to two hosts.
struct Visitors {
  std::uint64_t batch_job = 0;
  std::uint32_t tries = 0;
  std::set<std::string> hosts;
  bool operator==(const Visitors&) const = default;

  static Visitors from(const fs::path& file) {
    Visitors found;
    std::istringstream note{read_file(file).value_or("")};
    note >> found.batch_job >> found.tries;
    for (std::string host; note >> host;) found.hosts.insert(host);
    return found;
  }
  [[nodiscard]] std::uint32_t tries_of(const BatchJob& job) const { return batch_job == job.id ? tries : 0; }
};

}  // namespace

Whereabouts::Whereabouts(const SiteOptions& options, const Order& order) : order_(order) {
  if (!options.many_hosts() || options.dir.empty()) return;
  if (const auto key = key_source(options)) place_ = fs::absolute(*key).parent_path();
  std::error_code unknown;
  if (const fs::path here = fs::current_path(unknown);
      !unknown && !place_.empty() && !suits_notes(place_) && suits_notes(here))
    place_ = here;
  job_ = fmt::format("{:016x}", digest_of({std::to_string(digest_of(order.command)), working_folder()}));
  name_ = plain_path(options.dir).filename();
}

void Whereabouts::note_hosts(const Site& site) const {
  if (place_.empty() || site.host() != working_hosts(site.config).front()) return;
  if (site.config.durability == Durability::memory || is_shared(site)) return forget_hosts();
  (void)write_private_file(hosts_note(), fmt::format("{} {}\n{}", order_.batch_job.id,
                                                     founders_of(site.config), site.folder.root.string()));
}

void Whereabouts::forget_hosts() const {
  if (!place_.empty()) ::unlink(hosts_note().c_str());
}

Result<> Whereabouts::check_may_begin(const Site& site) const {
  if (place_.empty() || order_.fresh) return {};
  std::istringstream note{read_file(hosts_note()).value_or("")};
  std::uint64_t batch_job = 0;
  std::string hosts;
  std::string folder;
  if (!std::getline(note >> batch_job >> hosts >> std::ws, folder, '\0') || hosts == founders_of(site.config))
    return {};
  const bool requeued = order_.batch_job.requeues != 0 && batch_job == order_.batch_job.id;
  if (!requeued && folder != site.folder.root) return {};
  return fail(
      fmt::format("this job was left unfinished in {} on other hosts, and would start over here. To resume "
                  "it, ask for {}, or carry its checkpoint over. "
                  "To start over, add --fresh, or remove {}",
                  folder, hosts, hosts_note().string()));
}

bool Whereabouts::may_be_elsewhere(const Site& site) const {
  const BatchJob& job = order_.batch_job;
  if (place_.empty() || job.requeues == 0 || site.config.durability == Durability::memory || is_shared(site))
    return false;
  const Visitors visitors = Visitors::from(visitors_note());
  const bool others_came =
      visitors.hosts.size() > visitors.hosts.count(site.config.hosts[raw(site.host())].address);
  return backing_of(place_).kind != Backing::Kind::network && !others_came &&
         visitors.tries_of(job) < job.requeues;
}

void Whereabouts::note_visit(const Site& site) const {
  const BatchJob& job = order_.batch_job;
  if (place_.empty() || job.id == 0 || backing_of(place_).kind == Backing::Kind::network) return;
  const Visitors before = Visitors::from(visitors_note());
  if (before.hosts.size() >= 2) return;
  Visitors now = before;
  now.hosts.insert(site.config.hosts[raw(site.host())].address);
  if (before.tries_of(job) == job.requeues) now = {job.id, job.requeues + 1, now.hosts};
  if (now != before) {
    (void)write_private_file(
        visitors_note(), fmt::format("{} {}\n{}\n", now.batch_job, now.tries, fmt::join(now.hosts, "\n")));
  }
}

void Whereabouts::note_end(const Site& site, RunEnd end) const {
  if (!place_.empty())
    (void)write_private_file(end_note(site), fmt::format("{} {} {}\n", job_, end.run, end.status));
}

void Whereabouts::forget_end(const Site& site) const {
  if (!place_.empty()) ::unlink(end_note(site).c_str());
}

bool Whereabouts::has_noted_end(const Site& site) const {
  return !place_.empty() && ::access(end_note(site).c_str(), F_OK) == 0;
}

std::optional<Whereabouts::RunEnd> Whereabouts::noted_end(const Site& site) const {
  if (place_.empty()) return std::nullopt;
  std::istringstream note{read_file(end_note(site)).value_or("")};
  std::string job;
  RunEnd end;
  return note >> job >> end.run >> end.status && job == job_ ? std::optional{end} : std::nullopt;
}

void Whereabouts::note_leave(const Site& site) const {
  if (!place_.empty() && std::ranges::any_of(site.config.hosts, &HostConfig::retired))
    (void)write_private_file(leave_note(site), fmt::format("{:x}\n", std::random_device{}()));
}

std::string Whereabouts::last_leave(const Site& site) const {
  return place_.empty() ? "" : read_file(leave_note(site)).value_or("");
}

fs::path Whereabouts::hosts_note() const {
  return place_ / fmt::format(".fdsm-unfinished-{:016x}", digest_of({job_, name_}));
}

fs::path Whereabouts::leave_note(const Site& site) const {
  return place_ / fmt::format(".fdsm-left-{:016x}", site.config.id);
}

fs::path Whereabouts::end_note(const Site& site) const {
  return place_ / fmt::format(".fdsm-finished-{:016x}", site.config.id);
}

}  // namespace fdsm::launch
