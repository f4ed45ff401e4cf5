#include "launch/archiving.h"

#include <random>

#include "archive/succession.h"
#include "launch/link.h"
#include "launch/story.h"
#include "record/ancestry.h"
#include "record/placement.h"

namespace fdsm::launch {
namespace {

constexpr Duration time_to_look = std::chrono::seconds{5};

Duration time_to_first_copy(const job::JobRecord& record, const Order& order) {
  const Duration every = order.archive.every;
  const auto& newest = order.archived.newest;
  // The job has work, and no copy: earlier runs may each have been too short for one.
  const bool has_copy = newest && (newest->manifest.record.job_id == record.job_id ||
                                   job::have_same_checkpoint(record, newest->manifest.record));
  if (!has_copy) return record.has_checkpoint && !record.at_start ? Duration{} : every;
  return every -
         std::clamp<Duration>(std::chrono::seconds{std::time(nullptr) - newest->manifest.time}, {}, every);
}

}  // namespace

ArchiveFindings first_look(const ArchiveOptions& options, bool needed, Duration patience) {
  if (options.folder.empty() && !options.from) return {};
  const std::string& folder = options.folder.empty() ? options.source : options.folder;
  auto looking = archive::run_aside([options] { return look_into(options); });
  if (archive::ends_within(looking, time_to_look)) return looking.get();
  if (needed) say("waiting for the archive {} to answer", folder);
  if (needed && archive::ends_within(looking, patience - time_to_look)) return looking.get();
  const std::string doubt = fmt::format("the archive {} does not answer", folder);
  return {.doubt = doubt, .origin = fail(doubt)};
}

archive::Writer Archiving::writer() const {
  const Site& site = supervisor_.site();
  // A cluster on one host has one launcher at a time. Another with the same id runs on a copy of its folder.
  static const std::uint32_t this_launcher = std::random_device{}();
  return {site.config.id ^ (working_hosts(site.config).size() == 1 ? this_launcher : site.config.move),
          printable(fmt::format("{} on {}", site.folder.root.string(), site.address()))};
}

bool Archiving::prepare(const job::JobRecord& record) {
  if (order_.archive.folder.empty() || prepared_) return true;
  if (!claiming_.valid()) {
    claim_due_ =
        std::make_shared<std::atomic<Time>>(boot_time() + archive::Claim::time_to_watch + time_to_look);
    // A checkpoint is erased only for a copy that is known to be whole.
    claiming_ = archive::run_aside([options = order_.archive, writer = writer(), due = claim_due_, record] {
      Claimed claimed{archive::Claim::take(options.place(), writer, [] { return Result<>{}; })};
      claimed.findings = look_into(options, record, [&] { *due = boot_time() + 2 * time_to_look; });
      // If this fails, the next copy is due at once all the same, and tells why.
      if (claimed.claim && claimed.findings.newest)
        (void)archive::note_outsiders_changes(**claimed.claim, *claimed.findings.newest, record);
      return claimed;
    });
  }
  if (!archive::ends_within(claiming_, std::chrono::milliseconds{100})) {
    if (boot_time() < claim_due_->load()) return false;
    claiming_ = {};
    say("the archive {} does not answer", order_.archive.folder);
    if (order_.archived.newest) order_.archived.doubt = "the archive does not answer";
    return prepared_ = true;
  }
  auto [claim, findings] = claiming_.get();
  order_.archived = std::move(findings);
  for (const std::string& damage : order_.archived.damage) say("{}", damage);
  if (claim) {
    claim_ = std::move(*claim);
  } else if (claim.error().code == EBUSY) {
    order_.archived.rival = claim.error().message;
  } else {
    say("the archive cannot be written for now: {}", claim.error().message);
  }
  return prepared_ = true;
}

std::vector<std::string> Archiving::loader(const job::JobRecord& record, Duration patience) const {
  std::vector<std::string> words{
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("fdsm-unarchive"),
      record.branches ? order_.archive.source : order_.archive.folder, std::to_string(record.filling),
      std::to_string(patience.count())};
  if (!record.branches) words.emplace_back(order_.resume ? "--or-any-older" : "--or-older");
  if (!record.half_filled()) words.emplace_back("--loaded");
  if (quiet_) words.emplace_back("--quiet");
  return words;
}

void Archiving::follow(const job::JobRecord& record, bool leads) {
  if (order_.archive.folder.empty() || !record.begun) return;
  order_.own_job = record.job_id;
  if (!archivist_) {
    const Site& site = supervisor_.site();
    const auto sockets = [this, &site] {
      std::vector<archive::Path> up;
      for (const NodeId node : job::members(supervisor_.situation().up))
        up.push_back(site.folder.socket(node));
      return up;
    };
    const ArchiveOptions& options = order_.archive;
    archivist_.emplace(
        archive::Post{.archive = options.folder,
                      .run = record.run,
                      .host = site.host(),
                      .call_timeout = call_timeout_for(site.config),
                      .sockets = sockets,
                      .name_of = [&site](NodeId host) { return address_of(site.config, host); },
                      .say = [](const std::string& line) { say("{}", line); }},
        archive::Terms{.every = options.every,
                       .first_after = time_to_first_copy(record, order_),
                       .keep = options.keep,
                       .writer = writer(),
                       .mount_note = options.mount_note,
                       .patience = patience_,
                       .quiet = quiet_},
        record, std::move(claim_));
  }
  if (record.stop == job::Stop::asked) archivist_->expect_stop();
  archivist_->set_leads(leads && record.active());
}

void Archiving::finish(const job::JobRecord& record) {
  // A scheduler leaves some time after its SIGTERM, and a copy that is killed does no harm.
  const auto interrupted = [this] {
    const Situation now = supervisor_.situation();
    return now.hurried || (now.stop_signal != 0 && now.stop_signal != SIGTERM);
  };
  if (archivist_ && !record.active() && record.state != job::State::abandoned && !interrupted())
    all_copied_ = archivist_->finish(record, interrupted);
  archivist_.reset();
  claim_.reset();
}

}  // namespace fdsm::launch
