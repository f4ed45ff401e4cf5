#include "cli/own_files.h"

#include <regex>

#include "system/files.h"

namespace fdsm::cli {
namespace {

namespace fs = std::filesystem;

bool has_own_name(fs::path path) {
  static const std::regex in_cluster{
      R"(key|moved|draws|stop\.request|(claim|formatting)(\.lock)?|cluster\.(lock|toml.*)|node-\d+|)"
      R"((launcher|rank)-\d+\.(lock|job|session|pid)|left-behind(-.*)?)"};
  static const std::regex anywhere{R"(copy-\d{6,}-step-\d+|\.fdsm-.*)"};
  for (; path.has_relative_path(); path = path.parent_path()) {
    const std::string name = path.filename();
    if (std::regex_match(name, anywhere) && ::access(path.c_str(), F_OK) == 0) return true;
    if (std::regex_match(name, in_cluster) && ClusterFolder{path.parent_path()}.holds_cluster()) return true;
  }
  return false;
}

bool is_of_node(const fs::path& place, const ClusterFolder& folder) {
  const std::size_t nodes = load_cluster(folder).value_or(ClusterConfig{}).hosts.size();
  std::error_code absent;
  for (std::size_t index = 0; index < nodes; ++index) {
    const auto node = static_cast<NodeId>(index);
    if (fs::equivalent(place, folder.node(node), absent) || fs::equivalent(place, folder.data(node), absent))
      return true;
  }
  return false;
}

bool is_key(const fs::path& file) {
  std::error_code absent;
  return fs::file_size(file, absent) < page_size && load_key(file);
}

}  // namespace

Result<> check_may_replace(const fs::path& file, const ClusterFolder& folder) {
  std::error_code absent;
  const fs::path given = plain_path(file), place = fs::weakly_canonical(given.parent_path(), absent);
  if (has_own_name(given) || has_own_name(place / given.filename()) || is_of_node(place, folder) ||
      is_key(given))
    return fail(file.string() + " is among the files of a cluster or an archive; name another");
  return {};
}

}  // namespace fdsm::cli
