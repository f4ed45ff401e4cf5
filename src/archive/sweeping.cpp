#include "archive/sweeping.h"

#include <fmt/format.h>

#include <regex>

#include "archive/copy.h"

namespace fdsm::archive {

// NOLINTNEXTLINE(misc-no-recursion): each writer's folder takes in the one before.
void remove_own_files(const Path& archive, const Path& path) {
  // Threads that nobody waits for may use these while the process exits.
  static const auto& own_file = *new std::regex{R"(holder|manifest|arrays\.json|part-\d+)"};
  static const auto& own_folder =
      *new std::regex{R"((writer-\d+|applicant-\w{6}|draft-\d+|copy-\d+-step-\d+)(\.gone)?)"};
  const std::string name = path.filename();
  if (std::regex_match(name, own_file)) ::unlink(path.c_str());
  // What a link leads to is the user's.
  if (!std::regex_match(name, own_folder) || ::unlink(path.c_str()) == 0) return;
  // A call that has hung may yet try to publish it.
  const Path gone = Path{path}.replace_extension("gone");
  if (::rename(path.c_str(), gone.c_str()) != 0) return;
  for (const std::string& inner : names_in(gone).value_or(std::vector<std::string>{}))
    remove_own_files(archive, gone / inner);
  if (::rmdir(gone.c_str()) == 0 || !name.starts_with("copy-")) return;
  std::string rest = archive / fmt::format("left-from-{}-XXXXXX", gone.stem().string());
  if (::mkdtemp(rest.data()) != nullptr) ::rename(gone.c_str(), rest.c_str());
}

}  // namespace fdsm::archive
