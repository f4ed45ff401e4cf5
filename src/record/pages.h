// The control pages that belong to the job.
#pragma once

#include <cstdint>

namespace fdsm::job {

/// Indices for Layout::control_page. Those from 64 to 447 hold the names of arrays.
inline constexpr std::uint64_t record_page = 0;
inline constexpr std::uint64_t bell_page = 1;
inline constexpr std::uint64_t first_roll_page = 2;
inline constexpr std::uint64_t erasures_page = 58;
inline constexpr std::uint64_t objection_page = 59;
inline constexpr std::uint64_t archive_task_page = 60;
inline constexpr std::uint64_t archive_reports_page = 61;
/// This and the names say where arrays' cells are.
inline constexpr std::uint64_t first_arrays_page = 63;
/// For the ranks of `fdsm join` from 8,192 on.
inline constexpr std::uint64_t first_further_roll_page = 448;

/// In `objection_page`, after the objections. See dump/later_writes.h.
inline constexpr std::uint16_t block_as_left_offset = 16;
/// Likewise. See client/reserve/name_refusals.h.
inline constexpr std::uint16_t name_refusals_offset = 1024;
/// In `archive_task_page`, after the task. See job/archived_steps.h.
inline constexpr std::uint16_t archived_steps_offset = 1024;

}  // namespace fdsm::job
