// What hosts with folders of their own cannot learn from the cluster, because it is elsewhere or has stopped.
// Launchers leave notes of it beside the key file, which hosts usually share, or else in the working folder
// if that is on a network file system. Where hosts share neither, the notes go unread.
#pragma once

#include "launch/order.h"
#include "launch/site.h"

namespace fdsm::launch {

class Whereabouts {
 public:
  Whereabouts(const SiteOptions& options, const Order& order);

  /// The job's work is about to be on these hosts.
  void note_hosts(const Site& site) const;
  /// There is nothing to resume.
  void forget_hosts() const;
  /// For a blank folder: refuses to begin anew a job that was left unfinished on other hosts.
  [[nodiscard]] Result<> check_may_begin(const Site& site) const;
  /// Whether a requeued job may have left work on other hosts whose notes this one cannot see.
  [[nodiscard]] bool may_be_elsewhere(const Site& site) const;
  /// The job runs. Such notes show later whether hosts share their folder, and which tries have been here.
  void note_visit(const Site& site) const;

  struct RunEnd {
    std::uint32_t run = 0;
    int status = 0;
  };
  /// Some host has not seen that run end.
  void note_end(const Site& site, RunEnd end) const;
  void forget_end(const Site& site) const;
  /// Of whichever job.
  [[nodiscard]] bool has_noted_end(const Site& site) const;
  /// If it was of this job.
  [[nodiscard]] std::optional<RunEnd> noted_end(const Site& site) const;

  /// For retired hosts, if there are any: a launcher that the cluster has served is leaving.
  void note_leave(const Site& site) const;
  /// It changes with each such leave.
  [[nodiscard]] std::string last_leave(const Site& site) const;

 private:
  [[nodiscard]] std::filesystem::path hosts_note() const;
  [[nodiscard]] std::filesystem::path visitors_note() const { return place_ / ".fdsm-visitors"; }
  [[nodiscard]] std::filesystem::path end_note(const Site& site) const;
  [[nodiscard]] std::filesystem::path leave_note(const Site& site) const;

  const Order& order_;
  std::filesystem::path place_;  ///< Empty if no notes are kept.
  std::string job_;
  std::string name_;  ///< Of the cluster's folder.
};

}  // namespace fdsm::launch
