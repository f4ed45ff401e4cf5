#include "client/output/relays.h"

#include <map>
#include <set>

#include "client/output/file_bytes.h"
#include "system/files.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

/// What it has open for writing, by the names in /proc.
std::set<std::string> outputs_of(const fs::path& process) {
  std::set<std::string> outputs;
  for_each_in(process / "fd", [&](const fs::path& link) {
    std::error_code ignored;
    if ((fs::symlink_status(link, ignored).permissions() & fs::perms::owner_write) != fs::perms::none)
      outputs.insert(fs::read_symlink(link, ignored));
  });
  outputs.erase("/dev/null");
  return outputs;
}

/// A filter is a process whose standard input is one of those pipes, or the output of another filter.
bool is_filtered_to(const fs::path& file, std::set<std::string> outputs) {
  std::error_code ignored;
  const fs::path self = "/proc" / fs::read_symlink("/proc/self", ignored);
  const fs::path own_input = fs::read_symlink(self / "fd/0", ignored);
  std::multimap<std::string, fs::path> readers;
  for_each_in("/proc", [&](const fs::path& process) {
    if (const fs::path input = fs::read_symlink(process / "fd/0", ignored);
        !input.empty() && input != own_input)
      readers.emplace(input, process);
  });
  while (!outputs.empty()) {
    const std::string output = outputs.extract(outputs.begin()).value();
    while (const auto reader = readers.extract(output)) {
      if (!fs::is_fifo(reader.mapped() / "fd/0", ignored)) continue;
      std::set<std::string> further = outputs_of(reader.mapped());
      if (further.contains(file)) return true;
      outputs.merge(further);
    }
  }
  return false;
}

}  // namespace

bool is_relayed_to(const fs::path& file) {
  std::set<std::string> outputs = outputs_of("/proc/self");
  std::error_code ignored;
  for (const char* stream : {"fd/1", "fd/2"}) {
    fs::path process = "/proc/self";
    if (fs::is_regular_file(process / stream, ignored) ||
        fs::read_symlink(process / stream, ignored) == "/dev/null")
      continue;
    while (const auto status = read_file(process / "status")) {
      constexpr std::string_view label = "\nPPid:\t";
      const std::size_t from = status->find(label) + label.size();
      process = "/proc/" + status->substr(from, status->find('\n', from) - from);
      const fs::path output = fs::read_symlink(process / stream, ignored);
      if (output == file) return true;
      outputs.insert(output);
    }
  }
  return is_filtered_to(file, std::move(outputs));
}

}  // namespace fdsm
