#include "client/output/relays.h"

#include "system/files.h"

namespace fdsm {

bool is_relayed_to(const std::filesystem::path& file) {
  namespace fs = std::filesystem;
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
      if (fs::read_symlink(process / stream, ignored) == file) return true;
    }
  }
  return false;
}

}  // namespace fdsm
