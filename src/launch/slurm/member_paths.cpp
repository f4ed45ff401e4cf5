#include "launch/slurm/member_paths.h"

#include <fmt/format.h>

#include <regex>

#include "launch/order.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

/// Only its last number counts. But scripts that set FDSM_DIR for each member may have put the index
/// anywhere.
std::vector<std::string> indices_in(const std::string& path) {
  static const std::regex number{"[1-9][0-9]*|0(?![0-9])"};
  std::vector<std::string> numbers(std::sregex_token_iterator{path.begin(), path.end(), number},
                                   std::sregex_token_iterator{});
  if (!numbers.empty() && path != environment_variable("FDSM_DIR"))
    numbers.erase(numbers.begin(), numbers.end() - 1);
  return numbers;
}

}  // namespace

std::string for_member(const std::string& path, const std::string& index, bool taken) {
  if (path.empty() || index.empty() || (!taken && std::ranges::count(indices_in(path), index) != 0))
    return path;
  return plain_path(path).string() + "-" + index;
}

Result<bool> is_taken_by_other_member(const SiteOptions& site, const std::string& index) {
  const std::vector<std::string> indices = indices_in(site.dir);
  if (indices.size() < 2 || std::ranges::count(indices, index) == 0) return false;
  const std::filesystem::path note =
      notes_folder(site) / fmt::format(".fdsm-member-{:016x}", digest_of({plain_path(site.dir)}));
  FDSM_TRY(write_private_file(note, index, IfExists::keep));
  return read_own_file(note).map([&](const std::string& first) { return first != index; });
}

}  // namespace fdsm::launch
