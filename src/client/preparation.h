// What a process does before it takes part in a checkpoint.
#pragma once

#include <mutex>
#include <vector>

#include "system/result.h"

namespace fdsm {

struct Attachment;

/// The functions that fdsm_before_checkpoint and fdsm_keep_stream have given one handle.
struct Preparations {
  struct Callback {
    int (*function)(void*);
    void* argument;
    bool operator==(const Callback&) const = default;
  };
  std::mutex mutex;
  std::vector<Callback> callbacks;
  std::vector<Callback> flushes;
  std::vector<Callback> repeatable;  ///< Of either kind.
};

/// Calls the functions of all the process's handles, and flushes its output. Those may call
/// the library, so hold nothing. Do not repeat it for a checkpoint that has timed out, which holds back their
/// stores. Returns a code of the C API.
///
/// A step `joins_anyway`. Any other call that fails may be repeated, while the other ranks wait in their
/// first.
[[nodiscard]] int prepare_checkpoint(std::size_t processes, bool joins_anyway);
/// The same with only the repeatable functions, once all ranks have come.
[[nodiscard]] int flush_again(std::size_t processes);
/// The same before a restore, or what is still in a buffer would outlast the cut. Until the program has begun
/// its steps, the functions of fdsm_before_checkpoint are left out, since what they use may not exist yet.
[[nodiscard]] int prepare_cut(bool has_stepped);
/// At a detach. Syncs what the process has written since its last checkpoint, and fails if some is lost.
[[nodiscard]] Result<> finish_output(Attachment& self);
/// Whether fdsm_before_checkpoint has given any handle one that is not just a binding's.
[[nodiscard]] bool has_programs_functions();
/// The same for any.
[[nodiscard]] bool has_functions();
/// Whether it or fdsm_keep_stream has given any one that flush_again() leaves out.
[[nodiscard]] bool has_unrepeatable_functions();
/// Whether this thread is in the middle of a preparation.
[[nodiscard]] bool is_preparing();

}  // namespace fdsm
