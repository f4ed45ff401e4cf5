// Keeps a rank from going on with a job whose other ranks or attempts have run other code. See
// record/build.h.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "job/record.h"

namespace fdsm {

/// For any thread of a rank.
class OwnBuild {
 public:
  /// With the record that the rank has joined by.
  explicit OwnBuild(job::JobRecord record) : record_(std::move(record)), attempt_(record_.attempt) {}

  /// Adds this process's build to the job's, or has its host noted as one that differs.
  [[nodiscard]] job::Tried<> before_restore(Connection& connection, Timeout timeout);
  /// All ranks have had their say by now. If this one differs, it ends the attempt and never returns.
  void after_restore(Connection& connection) const;
  /// Both of those, if the process has restored and has loaded something since. Otherwise it is cheap.
  [[nodiscard]] job::Tried<> before_step(Connection& connection, Timeout timeout);

 private:
  [[nodiscard]] job::Tried<> compare(Connection& connection, Timeout timeout);
  void look_at_loaded_objects();
  void look_at_numerics(const std::string& owner, const std::set<std::string>& linked);
  void choose(const std::string& name, std::uint32_t code, const std::string& path);
  void note_start(const std::string& program, const std::vector<std::uint32_t>& codes);
  [[nodiscard]] std::string difference() const;
  void leave_if_different(Connection& connection, bool at_restore) const;

  mutable std::mutex mutex_;
  job::JobRecord record_;
  const std::uint32_t attempt_;
  job::Build own_;  ///< What has been loaded since the last comparison that it has passed.
  std::set<std::string> seen_;
  std::map<std::uint32_t, std::string> paths_;   ///< By Library::name.
  std::vector<std::string> chosen_;              ///< The paths of Build::choices.
  std::map<std::uint32_t, std::string> traits_;  ///< By name, what differs if one of numerics.h does.
  std::string lack_;                             ///< If it is unfit.
  int objects_compared_ = 0;
  bool has_stepped_ = false;
};

/// For a rank, before anything that it has made from such an input can be saved.
void end_if_input_is_refused();

}  // namespace fdsm
