#include "launch/run.h"

#include "cluster/node_count.h"
#include "cluster/replacement.h"
#include "job/presence.h"
#include "launch/going_on.h"
#include "launch/processes/address_space.h"
#include "launch/processes/installation.h"
#include "launch/program_digest.h"
#include "launch/reports/tally.h"
#include "launch/reports/time_split.h"
#include "launch/retired_host.h"
#include "launch/slurm/batch_host_watch.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "launch/systemd.h"
#include "record/placement.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

Result<std::string> make_temporary_folder() {
  const std::string_view parent = environment_variable("TMPDIR");
  // /tmp is often memory, where nothing survives a power cut and a large block does not fit.
  std::string path = fmt::format("{}/fdsm-XXXXXX", parent.empty() ? "/var/tmp" : parent);
  if (::mkdtemp(path.data()) == nullptr)
    return fail_errno("cannot make a folder like " + path + "; set TMPDIR or give --dir");
  return path;
}

/// Held for as long as the descriptor is open.
Result<Fd> claim_host(const Site& site) {
  FDSM_TRY(make_private_folder(site.folder.root));
  const fs::path path = site.folder.root / fmt::format("launcher-{}.lock", raw(site.host()));
  Fd file{::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  if (file && ::fcntl(file.get(), F_SETLK, &lock) == 0) return file;
  if (!file || ::fcntl(file.get(), F_GETLK, &lock) != 0) return fail_to_lock(path);
  return fail(
      fmt::format("{} is in use by another `fdsm run` (pid {})", site.folder.root.string(), lock.l_pid));
}

Result<> check_site(const Site& site) {
  if (site.config.hosts.size() > job::most_nodes)
    return fail(fmt::format("a job can use at most {} nodes", job::most_nodes));
  return check_block_survives(site);
}

/// On a cluster that stays up, a job whose last launcher was killed would keep the block read-only.
void close_job_if_abandoned(const Site& site) {
  for (const NodeId node : site.nodes) {
    const auto connection = Connection::attach(site.folder.socket(node).c_str());
    if (connection && job::current_job(*connection)) return;
  }
}

/// What the hosts' disks lack is then no reason to refuse the job.
bool has_copy(const Order& order) {
  return order.archived.newest || (order.archive.from && !order.archive.folder.empty());
}

Result<int> run_at(const Site& site, const Program& program, const RunOptions& options,
                   const Whereabouts& whereabouts, RankInputs& inputs, Time began, bool& holds_only_copy) {
  FDSM_TRY(check_site(site));
  FDSM_TRY(check_address_space(site.config, program.ranks));
  const Result<bool> shares = ranks_share_nodes(site.config);
  FDSM_TRY(shares);
  const auto claim = claim_host(site);
  FDSM_TRY(claim);
  const auto guardian = Guardian::start([&] { close_job_if_abandoned(site); });
  FDSM_TRY(guardian);
  const auto supervisor = Supervisor::start(site, program, !options.keep_nodes_down, **guardian);
  FDSM_TRY(supervisor);
  if (std::ranges::count(working_hosts(site.config), site.host()) == 0) {
    return fail(keep_until_relieved(**supervisor, options.limits.give_up_after)
                    ? "the cluster no longer needs this host"
                    : "the cluster may still need this host; start it with the others until `fdsm status` "
                      "says healthy");
  }
  const Tally tally{site.folder, options.quiet ? job::NodeSet{} : (*supervisor)->situation().adopted};
  if (!options.quiet) forget_time_split(site, (*supervisor)->situation().adopted);

  const bool alone = working_hosts(site.config).size() == 1;
  Order order = options.order;
  order.blank = alone && site.just_formatted;
  order.block_bytes = site.config.size;
  if (*shares) order.sockets = static_cast<std::uint16_t>((*supervisor)->topology().sockets().size());
  whereabouts.tell(site, order);
  if (has_copy(order)) order.missing_work.clear();
  if ((options.site.slurm || (options.site.many_hosts() && order.continues)) && site.just_formatted &&
      site.host() == NodeId{} && order.missing_work.empty() && !order.archived.newest &&
      !order.archive.from && (!options.quiet || order.batch_job.requeues != 0))
    say("these hosts had no cluster in {}, so the job starts from the beginning", site.folder.root.string());
  const auto announcement = whereabouts.announce(site);
  BatchHostWatch batch_host{site, began};
  order.may_finish = [&] { return !batch_host.holds_finish_back(); };
  Launcher launcher{**supervisor, order, whereabouts, inputs, options.limits, options.quiet};
  const auto ending = launcher.run();
  holds_only_copy = launcher.archive_lacks_result() && site.config.durability == Durability::disk;
  const bool dismissed = (*supervisor)->situation().stop_signal != 0;
  const auto leave = [&] {
    launcher.take_leave();
    if (!dismissed && (ending || ending.error().code != cluster_is_lost)) batch_host.see_out();
  };
  if (!ending) leave();
  FDSM_TRY(ending);
  if (ending->status != 0) say("the job has ended: {}", ending->reason);
  if (!options.quiet) {
    if (!ending->caveat.empty()) say("{}", ending->caveat);
    const Duration took = boot_time() - began;
    const job::NodeSet up = (*supervisor)->situation().up;
    const job::NodeSet others = launcher.nodes_spoken_for();
    const std::string split = describe_time_split(site, up | others, up);
    const std::string_view whose = alone ? "time" : others.any() ? "time on all hosts" : "time on this host";
    say("{} in {:.1f} s: {}, {}; {}{}{}",
        ending->status == 0 ? "finished" : fmt::format("status {}", ending->status), in_seconds(took),
        counted(order.ranks, "rank"), counted(ending->restarts, "restart"), alone ? "" : "on this host ",
        tally.describe(up), split.empty() ? "" : fmt::format("; {}: {}", whose, split));
  }
  if (!dismissed) options.on_end();
  leave();
  return ending->status;
}

/// A new cluster gets the size of the copy, and none is made for a job that the archive refuses.
Result<> complete_from_archive(RunOptions& options) {
  Order& order = options.order;
  const bool blank = options.site.dir.empty() || !ClusterFolder{options.site.dir}.holds_cluster();
  const bool goes_on = may_mean_to_go_on(order) || order.archive.from;
  if (const fs::path notes = order.archive.folder.empty() ? "" : notes_folder(options.site); !notes.empty())
    order.archive.mount_note =
        notes / fmt::format(".fdsm-archive-{:016x}", digest_of({order.archive.folder}));
  order.archived = first_look(order.archive, blank && goes_on, options.limits.give_up_after);
  order.block_bytes = options.site.size;
  options.site.may_start_over = can_go_on_from_archive(order);
  const auto copy = choose_start({}, order, Look::first);
  if (copy && *copy != nullptr) options.site.usual_size = (*copy)->manifest.block_bytes;
  // Other hosts may have the job.
  if (copy || !blank || options.site.many_hosts()) return {};
  for (const std::string& damage : order.archived.damage) say("{}", damage);
  return fail(copy.error());
}

Result<int> open_and_run(const RunOptions& options, const Whereabouts& whereabouts, Result<Site>& site,
                         const std::function<Result<int>(const Site&)>& run) {
  const Order& order = options.order;
  if (!options.site.many_hosts()) FDSM_TRY(set_all_data_aside({plain_path(options.site.dir)}));
  std::shared_ptr<void> blank_note;
  site = open_site(options.site, [&](const Site& blank) -> Result<> {
    FDSM_TRY(set_data_aside(blank.folder, blank.nodes));
    // One that is a mount cannot be moved, and must not keep the job from going on.
    if (const auto lost = given_up_cluster(blank.folder))
      (void)Replacement{blank.folder, options.site}.set_renumbered_nodes_aside(*lost, blank);
    blank_note = note_blank(blank, order);
    return has_copy(order) ? Result<>{} : whereabouts.check_may_begin(blank);
  });
  blank_note.reset();
  FDSM_TRY(site);
  if (is_noted_lost(site->config, order)) return fail(Error{"", cluster_is_lost});
  if (!check_block_survives(*site) && can_go_on_from_archive(order))
    return fail(Error{"the block was in memory, and all nodes have stopped", cluster_is_lost});
  note_new_cluster(site->folder);
  return run(*site);
}

/// On the folder's cluster, or if that is lost, on a new one. `site` is left as the last that was opened.
Result<int> run_on_any_cluster(RunOptions& options, const Whereabouts& whereabouts, Result<Site>& site,
                               const std::function<Result<int>(const Site&)>& run) {
  const ClusterFolder folder{plain_path(options.site.dir)};
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  for (Time replaced_at = never;;) {
    Result<int> status = open_and_run(options, whereabouts, site, run);
    if (status) return status;
    const auto config = site ? site->config : load_cluster(folder);
    if (config &&
        (status.error().code == cluster_is_lost || (!site && is_noted_lost(*config, options.order)))) {
      FDSM_TRY(give_cluster_up(folder, *config));
      if (site) FDSM_TRY(set_data_aside(folder, site->nodes));
      if (std::exchange(replaced_at, boot_time()) == never) {
        say("{}, so the job goes on from its archive, on a new cluster. What is left of the old one is in "
            "{}/node-*/data/left-behind-*",
            site && !status.error().message.empty() ? status.error().message
                                                    : "other hosts have found this cluster lost",
            folder.root.string());
      }
      options.site.durability = name_of(config->durability);
      FDSM_TRY(complete_from_archive(options));
    } else if (site || replaced_at == never || boot_time() - replaced_at > options.limits.wait_for_hosts) {
      return status;  // Otherwise, some hosts may have yet to leave the old cluster.
    }
    site = fail("");
    ::pthread_sigmask(SIG_SETMASK, &blocked, nullptr);
    std::this_thread::sleep_for(std::chrono::milliseconds{200});
  }
}

Result<> complete_from_slurm(RunOptions& options) {
  if (BatchJob& job = options.order.batch_job; job.id == 0) {
    job = slurm::batch_job();
    job.index_is_inherited = slurm::index_is_inherited();
  }
  if (options.site.slurm) options.order.step = slurm::step();
  if (options.order.ranks == 0 && options.site.slurm) options.order.ranks = slurm::tasks();
  if (options.order.ranks == 0) return fail("-n is required: how many ranks run the program");
  if (options.order.ranks > job::most_ranks)
    return fail(fmt::format("a job can have at most {} ranks", job::most_ranks));
  if (options.site.slurm && options.site.dir.empty())
    return fail("--slurm needs --dir, the folder from which the job resumes after a time limit or a requeue");
  return {};
}

}  // namespace

Result<int> run_job(RunOptions options) {
  const Time began = boot_time();
  ignore_user_signals();
  (void)Installation::own();
  if (!options.site.acts_for_host()) return 0;
  FDSM_TRY(prepare_for_stop(options.order.stop));
  FDSM_TRY(complete_from_slurm(options));
  FDSM_TRY(complete_from_systemd(options.order, options.site));
  const auto path = find_program(options.order.command.front());
  if (!path) {
    fmt::print(stderr, "fdsm: {}\n", path.error().message);
    return path.error().code == ENOENT ? 127 : 126;
  }
  const Program program{*path,
                        options.order.command,
                        options.order.ranks,
                        options.label,
                        !options.unbound,
                        options.order.stop.signal,
                        options.order.archive.folder};
  options.order.program_digest = digest_of_program(*path, options.order.command);
  options.order.inherited = inherited_inputs();
  options.order.surroundings = digest_of_surroundings(options.order.batch_job.array_index);
  raise_file_limit();
  FDSM_TRY(complete_from_archive(options));
  const Whereabouts whereabouts{options.site, options.order};

  const bool temporary = options.site.dir.empty();
  if (temporary) {
    const auto folder = make_temporary_folder();
    FDSM_TRY(folder);
    options.site.dir = *folder;
  }
  options.site.least_nodes = std::clamp<std::size_t>(options.order.ranks, keeper_count, job::most_nodes);
  options.site.job = digest_of(options.order.command) ^ options.order.surroundings;
  options.site.surroundings = options.order.surroundings;
  options.site.fresh = options.order.fresh;
  options.site.patience = options.limits.give_up_after;
  RankInputs inputs{options.order.inherited};
  options.order.on_record = [&options, also = options.order.on_record](const job::JobRecord& record) {
    if (record.begun) options.order.own_job = record.job_id;
    also(record);
  };
  bool holds_only_copy = false;
  Result<Site> site = fail("");
  const Result<int> status = run_on_any_cluster(options, whereabouts, site, [&](const Site& opened) {
    return run_at(opened, program, options, whereabouts, inputs, began, holds_only_copy);
  });

  std::error_code ignored;
  if (temporary && ((status == 0 && !holds_only_copy) || !site)) {
    fs::remove_all(options.site.dir, ignored);
  } else if (temporary) {
    if (options.site.many_hosts()) fs::remove(site->folder.key(), ignored);  // A copy of one that lasts.
    say("the logs{} are kept in {}", site->config.durability == Durability::disk ? " and the block" : "",
        options.site.dir);
  }
  return status;
}

}  // namespace fdsm::launch
