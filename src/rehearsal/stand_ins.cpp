#include "rehearsal/stand_ins.h"

#include <fmt/format.h>
#include <sys/file.h>

#include "launch/processes/process.h"
#include "system/files.h"

namespace fdsm::rehearsal {

namespace fs = std::filesystem;

Result<fs::path> stand_in_for(const job::Rehearsal& run, const fs::path& path) {
  if (!fs::exists(run.own())) return fail("a rehearsal runs on one machine, and this is another");
  if (Fd{::open(run.tripwire().c_str(), O_WRONLY | O_CLOEXEC)}) {
    return fail(
        "this process was started from outside the rehearsal, as by srun, and could change your own "
        "files. Use mpirun on this machine, or give the rehearsal --may-write /");
  }
  fs::path plain = plain_path(path);
  const bool in_copy = job::lies_within(plain, run.copy());
  if (!in_copy && job::lies_within(plain, run.folder)) return plain;
  const fs::path stand_in = plain_path(run.own() / plain.lexically_relative(in_copy ? run.copy() : "/"));
  return make_private_folder(stand_in.parent_path()).map([&] { return fs::path{stand_in}; });
}

void take_size(launch::SiteOptions& site) {
  const auto run = job::Rehearsal::current();
  if (!run || !job::lies_within(site.dir, run->own())) return;
  if (const auto users = load_cluster({"/" / fs::path{site.dir}.lexically_relative(run->own())}))
    site.usual_size = users->size;
}

Result<> prepare_join(launch::JoinOptions& options, bool has_launcher) {
  const auto run = job::Rehearsal::current();
  if (!run) return {};
  if (!has_launcher && environment_variable("FDSM_HOSTS").empty()) {
    FDSM_TRY(write_private_file(run->unattended(), ""));
    if (run->kill_count() != 0) {
      options.order.continues = options.order.uses_block = true;
      options.order.fresh = false;
    }
  }
  const Fd turn{::open(run->own().c_str(), O_RDONLY | O_CLOEXEC)};  // Ranks come all at once.
  if (!turn || ::flock(turn.get(), LOCK_EX) != 0) return fail_errno("cannot lock " + run->own().string());
  if (ClusterFolder{options.site.dir}.holds_cluster()) return {};
  take_size(options.site);
  const std::string self = fs::read_symlink("/proc/self/exe");
  const auto up = launch::Process::start(
      {.program = self,
       .arguments = {self, "cluster", "up", fmt::format("-n{}", keeper_count), "--dir=" + options.site.dir,
                     fmt::format("--size={}", options.site.usual_size)},
       .input = launch::null_device(),
       .output = STDERR_FILENO});
  FDSM_TRY(up);
  while (!up->ends_within(std::chrono::seconds{1})) continue;
  if (up->reap().value_or(Exit{.signal = SIGKILL}).status() != 0)
    return fail("cannot start a cluster for the rehearsal");
  return {};
}

}  // namespace fdsm::rehearsal
