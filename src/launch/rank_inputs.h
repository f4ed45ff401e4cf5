// All that this host's ranks read through the launcher's descriptors. A rank that starts again finds each as
// the first one did, or is stopped when it reads.
#pragma once

#include <map>
#include <set>

#include "launch/input.h"
#include "launch/inputs_read.h"
#include "launch/order.h"
#include "launch/process.h"

namespace fdsm::launch {

/// The descriptors that we have inherited for reading only, beside the standard input. Ask before any
/// thread is started.
[[nodiscard]] std::vector<int> inherited_inputs();

class RankInputs {
 public:
  RankInputs(const Order& order, Wakeup& wakeup, bool under_mpi = false);

  [[nodiscard]] Input& standard() { return standard_; }
  /// As the ranks can name them.
  [[nodiscard]] std::vector<std::string> files() const;
  /// For each descriptor that has been replaced by a trap, a name of what it was.
  [[nodiscard]] std::map<std::string, std::string> displaced() const;
  /// It has other bytes than the job began with.
  [[nodiscard]] bool is_other(int fd) const { return others_.contains(fd); }

  /// For the record's attempt, when no rank runs. It may replace inherited descriptors. `read` is for the
  /// host of rank zero, and null elsewhere. The result is for the host's first rank.
  [[nodiscard]] Result<RankInput> open(const job::JobRecord& record, const InputsRead* read);
  // These are as in Input.
  void begin();
  void note_stop();
  [[nodiscard]] std::map<int, InputStart> known();
  /// For InputsRead, from the run's first attempt if that had rank zero here.
  [[nodiscard]] std::map<int, std::uint64_t> take_glances() { return std::exchange(glances_, {}); }
  /// Why the job must end, or nothing.
  [[nodiscard]] std::string misread() const;

 private:
  /// A pipe from <(...) is the job's alone, so we may read it and keep its bytes. /dev/null has none.
  struct Own {
    Own(int fd, Wakeup& wakeup, Duration time_for_signal)
        : source(::fcntl(fd, F_DUPFD_CLOEXEC, 0)), input(source.get(), wakeup, time_for_signal) {}
    Fd source;
    Input input;
    InputStart expected;
    std::optional<InputStart> in_list;  ///< Until enough has been read to compare.
    bool listed = false;  ///< The job's list fits this host's. Other hosts may have other bytes.
  };
  /// Other processes may read it too, so ranks get it as it is, for as long as it stands where it stood.
  struct Shared {
    std::optional<off_t> start;  ///< Empty for a pipe.
    std::optional<int> twin;     ///< The next lower descriptor that shares its offset.
    Fd reads;                    ///< Of a pipe, since it was first given.
    CallersOffset callers_offset;
    bool given = false;
    std::optional<Trap> trap;
    Fd displaced;  ///< By the trap. It may hold a lock.
  };

  /// For a run's first attempt.
  void compare_glances(const InputsRead& read);
  [[nodiscard]] Result<> renew(int fd, Shared& shared) const;

  const Duration time_for_signal_;
  Input standard_;
  std::map<int, Own> own_;
  std::map<int, Shared> shared_;
  std::map<int, std::uint64_t> glances_;
  bool opened_ = false;
  std::map<int, std::uint64_t> first_glances_;  ///< Where a job resumes and rank zero starts elsewhere.
  std::set<int> others_;                        ///< These have other bytes than the job began with.
};

}  // namespace fdsm::launch
