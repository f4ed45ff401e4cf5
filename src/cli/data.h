// What `fdsm dump`, `load` and `arrays` share.
#pragma once

#include "arrays/directory.h"
#include "cli/command.h"
#include "dump/transfer.h"
#include "job/record.h"

namespace fdsm::cli {

enum class Format : std::uint8_t { image, npy, raw };

struct DataOptions {
  std::string dir;
  Duration timeout = std::chrono::seconds{60};
  std::string file;
  std::optional<std::string> array;
  std::optional<Format> chosen_format;
  bool restore = false;
  bool as_is = false;
  bool accept_loss = false;
  bool salvage = false;
  bool quiet = false;

  /// All but --array.
  void add_to(CLI::App& command, const std::string& file_help);
  /// As chosen, or else by the file's name and by whether an array is meant.
  [[nodiscard]] Result<Format> format(bool name_must_fit) const;
};

/// An attachment to one of a folder's running nodes.
class DataSession {
 public:
  [[nodiscard]] static Result<DataSession> open(const DataOptions& options);

  [[nodiscard]] Connection& connection() const { return *connection_; }
  [[nodiscard]] dump::Cluster cluster() const { return {*connection_, timeout_}; }
  [[nodiscard]] std::uint64_t block_bytes() const { return connection_->layout().block_pages() * page_size; }
  [[nodiscard]] arrays::Directory directory() const;
  [[nodiscard]] Result<job::JobRecord> job() const;
  /// Without those that a load or an erasure that was cut short has left. For a command that `goes_back`
  /// first, with those that the load has set aside.
  [[nodiscard]] Result<std::vector<arrays::Array>> lasting_names(const job::JobRecord& record,
                                                                 bool goes_back) const;

  /// Restores, unless a job, a checkpoint or a restore has come since that record, and returns the record as
  /// it then stands. After a load that was cut short, it needs the load lock.
  [[nodiscard]] Result<job::JobRecord> go_back(const job::JobRecord& record) const;
  /// With no job running: restores if the options ask for it, and refuses to go on from a half-done step
  /// unless they ask for that. Returns the record as it then stands.
  [[nodiscard]] Result<job::JobRecord> settle(const DataOptions& options, const job::JobRecord& found) const;

 private:
  std::unique_ptr<Connection> connection_;
  Timeout timeout_{};
};

/// Refuses a half-done step, unless the options ask for the block as it stands.
[[nodiscard]] Result<> check_not_mid_step(const job::JobRecord& record, const DataOptions& options);

/// No job, checkpoint, restore or load came between these two records.
[[nodiscard]] inline bool nothing_ran(const job::JobRecord& before, const job::JobRecord& after) {
  return !before.active() && !after.active() && after.attempt == before.attempt &&
         after.checkpoint == before.checkpoint && after.restore == before.restore &&
         after.block == before.block;
}

/// Other parts' failures, as the command line reports them.
template <class T>
[[nodiscard]] Result<T> in_words(arrays::Checked<T> result) {
  return std::move(result).map_error([](const arrays::Refusal& refusal) { return Error{refusal.cause}; });
}
template <class T>
[[nodiscard]] Result<T> in_words(job::Tried<T> result) {
  return std::move(result).map_error([](Outcome) { return Error{last_error()}; });
}

}  // namespace fdsm::cli
