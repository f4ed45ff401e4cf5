// Makes packed debts of dirty pages that no other node is busy with: one for each stripe, straight from the
// block. Other threads hash and pack, while the engine waits. What they find depends only on the pages'
// bytes, so the engine stays repeatable.
#pragma once

#include "coherence/release.h"

namespace fdsm {

class Cutter {
 public:
  Cutter(Context& context, const Saver& saver, PageTable& table, Frames& frames, Debts& debts,
         Release& release)
      : context_(context), saver_(saver), table_(table), frames_(frames), debts_(debts), release_(release) {}

  enum class Pays : std::uint8_t {
    none,
    what_fits,
    all,  ///< The caller keeps pace with the saves.
  };

  /// The pages of one lot. There is one a turn, so that its saves leave while the next is taken.
  [[nodiscard]] std::size_t lot() const;
  /// False while a lot that is paid at once would only stand in a queue.
  [[nodiscard]] bool saves_have_room() const;
  /// Leaves the records clean, and joins those that are alike, so none may be used afterwards. They are
  /// dirty, protected and in order. `made` sees each extent before it becomes a debt.
  void cut(std::span<Page* const> records, Pays pays, const std::function<void(Extent&)>& made = {});

 private:
  struct Stripe {
    std::vector<Page*> records;
    std::vector<Fingerprint> found;  ///< For each of their pages.
    Extent extent;                   ///< Of those that have changed, with no versions yet.
  };

  [[nodiscard]] std::size_t threads() const;
  [[nodiscard]] bool pays_now(Pays pays) const;
  /// On any thread.
  void pack(Stripe& stripe, Packer& packer) const;
  /// Dissolves the runs of which only some pages have changed.
  void sort_out(Stripe& stripe);
  /// Returns the lowest place of the pages that have changed.
  std::uint64_t name_versions(Stripe& stripe);

  Context& context_;
  const Saver& saver_;
  PageTable& table_;
  Frames& frames_;
  Debts& debts_;
  Release& release_;
  std::deque<Packer> packers_;  ///< One for each thread.
};

}  // namespace fdsm
