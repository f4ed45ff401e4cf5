// Brings an array's cells into the berths of a cut. All ranks do it together, and rank 0 decides how.
#pragma once

#include "arrays/stamp.h"
#include "client/arrays/array_locks.h"
#include "client/arrays/views.h"

namespace fdsm {

struct Attachment;

/// Ranks that name another array or cut at a meeting end the job.
[[nodiscard]] Purpose purpose_of(Purpose::Kind kind, const arrays::Array& array, const arrays::Cut& cut);

/// A meeting of its own.
[[nodiscard]] arrays::Checked<std::uint64_t> reduce_over_ranks(const Attachment& self, Reduction reduction,
                                                               std::uint64_t value);

/// For one use. The handle must map the block. A refusal comes to every rank, and has changed nothing.
class Opening {
 public:
  Opening(Attachment& self, const arrays::Array& wanted, const arrays::Cut& cut);

  /// A timeout or an interrupt ends only the waits for the other ranks to call, and for other processes.
  [[nodiscard]] arrays::Checked<arrays::Premises> run();
  /// For an open tile, when a restore has brought back another cut.
  [[nodiscard]] arrays::Checked<arrays::Premises> repeat();

 private:
  enum class Way : std::uint8_t {
    stay,
    blank,     ///< There is nothing to move.
    in_place,  ///< The checkpoint has the cells meanwhile.
    by_spare,
    from_spare,  ///< An earlier one was cut short.
  };
  /// What rank 0 tells the others.
  struct Plan {
    Way way = Way::stay;
    int code = FDSM_OK;
    std::uint64_t staged_at = 0;
    arrays::Heading before;
    std::array<char, 512> cause{};
  };

  /// Refuses if any rank's process has a view of the array that this cut would outdate.
  [[nodiscard]] arrays::Checked<void> check_released() const;
  [[nodiscard]] arrays::Checked<arrays::Premises> move_in(bool repeated);
  [[nodiscard]] arrays::Checked<arrays::Premises> follow_plan(bool repeated);
  /// A restore or a load has come since the plan was made, and has stopped its writes.
  [[nodiscard]] bool overtaken();
  [[nodiscard]] arrays::Checked<Plan> make_plan(bool repeated);
  [[nodiscard]] arrays::Checked<void> keep_boundaries(const arrays::Premises& premises,
                                                      const arrays::Heading& before) const;
  /// Runs `wait` again within the call's limits, if it has not ended after a moment.
  [[nodiscard]] arrays::Checked<void> wait_for_others(
      const std::function<arrays::Checked<void>()>& wait) const;
  /// Returns those of the seats' locks whose holders have gone.
  [[nodiscard]] arrays::Checked<std::vector<std::uint32_t>> await_viewers(
      std::span<const std::uint32_t> seats) const;
  /// From now on no put lands in the array, and no view reaches it, without asking where its cells lie.
  [[nodiscard]] arrays::Checked<void> give_notice(const arrays::Checked<arrays::Premises>& premises,
                                                  const arrays::Heading& before);
  [[nodiscard]] arrays::Checked<Plan> plan_move(const arrays::Premises& premises, bool repeated);
  [[nodiscard]] arrays::Checked<void> add_view(const arrays::Premises& premises) const;
  [[nodiscard]] arrays::Checked<void> check_no_job() const;
  [[nodiscard]] arrays::Checked<void> note_move() const;
  [[nodiscard]] arrays::Checked<Plan> share(const arrays::Checked<Plan>& plan) const;
  [[nodiscard]] arrays::Checked<void> carry_out(const Plan& plan, const arrays::Premises& premises);
  [[nodiscard]] arrays::Checked<arrays::Premises> look_up() const;
  /// `offset_of` gives the place in the block of each page of the cells.
  [[nodiscard]] arrays::Checked<void> store(
      std::span<const std::byte> cells, const std::function<std::uint64_t(std::uint64_t)>& offset_of) const;
  /// The same outside a job, where a store could land after another process's restore or load.
  [[nodiscard]] arrays::Checked<void> write(
      std::span<const std::byte> cells, const std::function<std::uint64_t(std::uint64_t)>& offset_of) const;
  [[nodiscard]] arrays::Checked<void> meet();
  /// Once every rank has come so far, and before any goes on.
  [[nodiscard]] arrays::Checked<void> announce(const arrays::Premises& premises,
                                               const arrays::Heading& heading);

  Attachment& self_;
  arrays::Array wanted_;
  arrays::Tiles tiles_;
  arrays::Berth berth_;
  arrays::Heading heading_;
  arrays::Reach reach_;
  std::uint32_t rank_;
  Purpose next_meeting_;
  ArrayLocks locks_;
  Caller::Whole call_;
  std::optional<arrays::Stamp> notice_;  ///< Only in rank 0.
  /// One from before the heading was last read.
  Arrangement arrangement_ = Views::View::unknown;
};

}  // namespace fdsm
