#include "launch/processes/installation.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "launch/processes/descriptors.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* running_command = "/proc/self/exe";

bool still_names(const fs::path& name, const fs::path& opened) {
  std::error_code missing;
  return fs::equivalent(name, opened, missing);
}

std::string with_first(const char* variable, const fs::path& folder) {
  const std::string_view others = environment_variable(variable);
  return fmt::format("{}={}{}{}", variable, folder.string(), others.empty() ? "" : ":", others);
}

}  // namespace

Installation::Installation() : name_(fs::read_symlink(running_command)) {
  const fs::path prefix = fs::path{name_}.parent_path().parent_path();
  // A build folder has the second.
  for (const char* folder : {FDSM_LIBRARY_FOLDER, "lib"}) {
    library_path_ = prefix / folder / "libfdsm.so.0";
    library_.reset(::open(library_path_.c_str(), O_RDONLY | O_CLOEXEC));
    if (library_) break;
  }
  std::error_code failed;
  for (fs::directory_iterator entry{prefix / "lib/python3/dist-packages/fdsm", failed}; entry != end(entry);
       entry.increment(failed)) {
    if (entry->path().extension() == ".py")
      python_files_[entry->path().filename()] = read_file(entry->path()).value_or("");
  }
}

const Installation& Installation::own() {
  static const Installation first;
  return first;
}

std::string Installation::command() const {
  return still_names(name_, running_command) ? name_ : running_command;
}

bool Installation::is_replaced() const {
  return library_ && !still_names(library_path_, path_of_descriptor(library_.get()));
}

Result<std::vector<std::string>> Installation::environment(const fs::path& folder) const {
  const std::string held = path_of_descriptor(library_.get());
  if (!is_replaced()) return {};
  const fs::path library = folder / library_path_.filename();
  FDSM_TRY(make_private_folder(folder));
  FDSM_TRY(
      read_file(held).and_then([&](const std::string& bytes) { return write_private_file(library, bytes); }));
  // That fails where the folder is mounted so that no code may run from it.
  if (::chmod(library.c_str(), S_IRWXU) != 0 || ::access(library.c_str(), X_OK) != 0)
    return fail_errno("cannot run " + library.string());
  std::vector variables{with_first("LD_LIBRARY_PATH", folder), "FDSM_LIBRARY=" + library.string()};
  if (python_files_.empty()) return variables;
  FDSM_TRY(make_private_folder(folder / "fdsm"));
  for (const auto& [name, text] : python_files_) FDSM_TRY(write_private_file(folder / "fdsm" / name, text));
  variables.push_back(with_first("PYTHONPATH", folder));
  return variables;
}

}  // namespace fdsm::launch
