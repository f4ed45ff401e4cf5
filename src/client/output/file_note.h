// What no restore may undo of a kept file: where it ended when the job first came to it, and which restore
// has last been applied to it.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "client/output/file_end.h"
#include "client/reserve/reserve.h"

namespace fdsm {

/// The stored form, in .NAME.fdsm.
struct FileNote {
  static constexpr std::uint64_t several = UINT64_MAX;
  static constexpr std::uint64_t no_restore = UINT64_MAX;

  std::array<char, 8> format{'f', 'd', 'k', 'e', 'p', 't', '1', '\n'};
  std::uint64_t work = 0;
  std::uint64_t file_id = 0;     ///< Hosts may have different files under one path.
  std::uint64_t rank = 0;        ///< Who has kept it, or `several`.
  FileEnd first;                 ///< For checkpoints that lack it.
  std::uint64_t first_step = 0;  ///< Of the last checkpoint at that time.
  std::array<std::uint64_t, 3> restore{};
  std::uint32_t was_cut = 0;  ///< By that restore.
  std::uint32_t job = 0;      ///< The lower half of its job's id, or zero.

  void begin_at(const FileEnd& end, const FileEnd& as_found) {
    first = end;
    was_cut = end.length != as_found.length ? 1 : 0;
  }
};

/// Gives `change` that work's note while no other rank has it. If there is none, the note has no file_id, and
/// `others_first` is where the next other work has found the file's end, if one has.
[[nodiscard]] arrays::Checked<FileNote> change_note(
    Attachment& self, const std::filesystem::path& path, std::uint64_t work,
    const std::function<arrays::Checked<void>(FileNote&, std::optional<std::uint64_t> others_first)>& change);

template <class Value>
arrays::Checked<Value> or_refusal(Result<Value> result) {
  return std::move(result).map_error(
      [](const Error& error) { return arrays::Refusal{.cause = error.message}; });
}

}  // namespace fdsm
