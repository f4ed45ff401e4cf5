// The fdsm that a launcher has begun with. A package manager may put new files under its names while the job
// runs, and those may be unable to talk to the nodes that are up.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "system/fd.h"
#include "system/result.h"

namespace fdsm::launch {

class Installation {
 public:
  /// As it was at the first call.
  [[nodiscard]] static const Installation& own();

  /// The command's path.
  [[nodiscard]] const std::string& name() const { return name_; }
  /// What a child must run to be this very command.
  [[nodiscard]] std::string command() const;
  /// Whether its library has been.
  [[nodiscard]] bool is_replaced() const;
  /// What to add to the ranks' environment. If the library has been replaced, that leads to a copy of the old
  /// one and its Python package, which this puts into `folder`.
  [[nodiscard]] Result<std::vector<std::string>> environment(const std::filesystem::path& folder) const;

 private:
  Installation();

  std::string name_;
  std::filesystem::path library_path_;
  Fd library_;
  std::map<std::string, std::string> python_files_;  ///< Their text, by name.
};

}  // namespace fdsm::launch
