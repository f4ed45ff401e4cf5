#include "launch/verdict.h"

#include <fmt/format.h>

namespace fdsm::launch {
namespace {

using Cause = Casualty::Cause;

Casualty casualty_of(std::uint32_t rank, const BadEnd& end) {
  if (end.outlived_rank)
    return {Cause::loss, 1, fmt::format("rank {} exited while its process {} still ran", rank, end.pid)};
  const std::string how = end.exit ? end.exit->describe() : "went without exiting or detaching";
  return {end.is_loss() ? Cause::loss : Cause::failure, end.exit.value_or(Exit{.signal = SIGKILL}).status(),
          fmt::format("process {} of rank {} {}", end.pid, rank, how)};
}

/// A rank that was killed, and not by its node, is a loss of its own, whatever has ended the attempt since.
bool is_bystander(const RankReport& report, bool killed) {
  return report.bystander && !(killed && report.died_unfenced);
}

}  // namespace

bool must_attach(const job::JobRecord& record, const Order& order) {
  return order.uses_block || record.restores || record.contents == job::Contents::at_checkpoint ||
         record.contents == job::Contents::kept;
}

std::string describe_unattached(const job::JobRecord& record) {
  if (record.state != job::State::finished || record.unattached == 0) return "";
  return fmt::format(
      "rank {} exited with 0 without attaching, so the cluster does not record this job as done. If a script "
      "was to start a program there, that has failed",
      record.unattached - 1);
}

std::optional<Casualty> judge_running_rank(std::uint32_t rank, const RankReport& report) {
  if (!report.bad_end || report.bad_end->outlived_rank) return std::nullopt;
  Casualty casualty = casualty_of(rank, *report.bad_end);
  if (is_bystander(report, report.bad_end->is_loss())) casualty.cause = Cause::bystander;
  return casualty;
}

std::optional<Casualty> judge_rank(std::uint32_t rank, const Exit& exit, const RankReport& report,
                                   bool needed) {
  std::optional<Casualty> inner = judge_running_rank(rank, report);
  // A wrapper may give a failure another status.
  if (inner && (inner->cause != Cause::failure || exit.status() == 0 || exit.killed())) return inner;
  if (exit.status() != 0) {
    const Cause cause = is_bystander(report, exit.killed()) ? Cause::bystander
                        : exit.killed()                     ? Cause::loss
                                                            : Cause::failure;
    return Casualty{cause, exit.status(), fmt::format("rank {} {}", rank, exit.describe())};
  }
  if (report.bystander) return Casualty{Cause::bystander, 1, ended_by_nodes};
  if (report.bad_end) return casualty_of(rank, *report.bad_end);
  if (needed && !report.attached)
    return Casualty{Cause::loss, 1, fmt::format("rank {} exited without attaching", rank)};
  return std::nullopt;
}

}  // namespace fdsm::launch
