#include "launch/predecessor.h"

#include <fmt/format.h>

#include <set>
#include <sstream>

#include "launch/inputs_read.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

// Shells change these by themselves.
constexpr auto unimportant = std::to_array<std::string_view>({"_", "OLDPWD", "SHLVL", "COLUMNS", "LINES"});

std::filesystem::path note_of(const Site& site) {
  return site.folder.root / fmt::format("launcher-{}.session", raw(site.host()));
}

/// Each login, and each start of a unit, has an environment of its own, so only those of one are compared.
std::string heading(const Site& site, std::uint32_t run) {
  const std::string boot = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  return fmt::format("{:x}", digest_of({boot, fmt::format("{} {} {}", ::getsid(0), site.config.id, run)}));
}

/// A line for each variable, with its name and a digest.
std::set<std::string> environment_lines() {
  std::set<std::string> lines;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name{*entry, std::strcspn(*entry, "=\n")};
    if (std::ranges::count(unimportant, name) == 0)
      lines.insert(fmt::format("{}={:x}", name, digest_of({*entry})));
  }
  return lines;
}

/// Nothing if this host's last launcher in that run was started from another session.
std::optional<std::string> changed_variable(const Site& site, std::uint32_t run) {
  std::istringstream note{read_file(note_of(site)).value_or("")};
  std::string line;
  if (!std::getline(note, line) || line != heading(site, run)) return std::nullopt;
  std::set<std::string> added = environment_lines();
  while (std::getline(note, line)) {
    if (added.erase(line) == 0) return line.substr(0, line.find('='));
  }
  return added.empty() ? "" : added.begin()->substr(0, added.begin()->find('='));
}

}  // namespace

void note_launcher(const Site& site, std::uint32_t run) {
  (void)write_private_file(note_of(site),
                           fmt::format("{}\n{}", heading(site, run), fmt::join(environment_lines(), "\n")));
}

job::Tried<std::string> sign_of_next_run(Connection& connection, const job::JobRecord& record,
                                         const Site& site, const Order& order, Timeout timeout) {
  if (!order.fresh && !order.resume) return "";
  const std::optional<std::string> variable = changed_variable(site, record.run);
  if (variable && !variable->empty())
    return fmt::format("${} has changed since this host took part in it", *variable);
  if (record.attempts == 0) return "";
  return InputsRead::load(connection, timeout).map([&](const InputsRead& inputs) -> std::string {
    if (const std::string file = inputs.changed_file(false); !file.empty())
      return fmt::format("this host has another {} than it has read", file);
    if (const std::string name = variable ? inputs.other_descriptor(false) : ""; !name.empty())
      return fmt::format("this host may have another {} than it has read", name);
    // The job may have written it, or else the script that has gone on.
    return variable && inputs.shrunk
               ? "a file that it has read has changed while it ran, or differs between its hosts"
               : "";
  });
}

}  // namespace fdsm::launch
