#include "launch/systemd.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

/// Tells one start of our unit from the next. Empty outside a unit, and where a terminal or a batch job has
/// only inherited a unit's variables.
std::string start_of_unit(const Order& order) {
  if (order.batch_job.id != 0 || Fd{::open("/dev/tty", O_RDONLY | O_CLOEXEC)}) return "";
  return fmt::format("{}{}", environment_variable("INVOCATION_ID"), environment_variable("SYSTEMD_EXEC_PID"));
}

/// Hosts that share the folder each have a unit of their own.
std::filesystem::path erasure_note(const SiteOptions& site) {
  utsname machine{};
  ::uname(&machine);
  return plain_path(site.dir) /
         fmt::format(".fdsm-fresh-{}", site.host.empty() ? machine.nodename : site.host);
}

Result<> allow_one_start_to_erase(Order& order, const std::filesystem::path& note) {
  const std::string start = start_of_unit(order);
  if (start.empty()) return {};
  const std::string unit = read_file("/proc/self/cgroup").value_or("") + "\n";
  const std::string earlier = read_file(note).value_or("");
  // Going on would be wrong too, if the user has restarted the unit for new inputs.
  if (earlier.starts_with(unit) && earlier != unit + start) {
    return fail(fmt::format(
        "systemd has started this unit again, and its --fresh has erased the block once already. Give "
        "--continue in its place to go on. To start over, give a new --dir, or remove {}",
        note.string()));
  }
  order.on_record = [next = std::move(order.on_record), note,
                     due = unit + start](const job::JobRecord& record) mutable {
    if (record.begun && !due.empty() && write_private_file(note, due)) due.clear();
    next(record);
  };
  return {};
}

}  // namespace

Result<> complete_from_systemd(Order& order, const SiteOptions& site) {
  order.is_unit = environment_variable("SYSTEMD_EXEC_PID") == std::to_string(::getpid());
  order.continues = order.continues || order.is_unit;
  if (!order.fresh || site.dir.empty() || site.durability == "memory") return {};
  if (!order.is_unit) return allow_one_start_to_erase(order, erasure_note(site));
  return fail(
      "--fresh in a systemd unit would erase the job's checkpoint at every restart and boot; leave it out, "
      "and give a new job a new --dir");
}

}  // namespace fdsm::launch
