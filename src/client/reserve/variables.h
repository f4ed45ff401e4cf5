// The memory that a process has given to fdsm_protect. See docs/private-state.md.
#pragma once

#include <map>
#include <set>

#include "client/reserve/rank_store.h"

namespace fdsm {

/// For one thread at a time.
class Variables {
 public:
  struct Variable {
    std::span<std::byte> memory;
    const Attachment* handle = nullptr;  ///< Its protection ends with that.
  };

  [[nodiscard]] bool empty() const { return variables_.empty(); }
  [[nodiscard]] bool has(const std::string& name) const { return variables_.contains(name); }
  [[nodiscard]] std::set<std::string> names() const;
  /// Refuses a name that another handle protects.
  [[nodiscard]] arrays::Checked<void> check_own(const std::string& name, const Attachment& handle) const;

  /// Before the process's restore.
  void add_early(const std::string& name, const Variable& variable);
  /// After the restore of that step, so it is put back at once.
  [[nodiscard]] arrays::Checked<void> add_late(RankStore& store, std::uint64_t step, const std::string& name,
                                               const Variable& variable);
  [[nodiscard]] arrays::Checked<void> move(const std::string& name, const Variable& variable);
  /// Follow it with withdraw() while the block must not be touched, and otherwise with drop().
  void end(const std::string& name);
  void withdraw(const std::string& name) { early_names_.erase(name); }
  [[nodiscard]] arrays::Checked<void> drop(RankStore& store, const std::string& name) const;
  /// Checkpoints carry their values on.
  void forget(const Attachment& handle);

  [[nodiscard]] arrays::Checked<void> take(RankStore& store, std::uint64_t step);
  void note_checkpoint() { first_values_.clear(); }
  void note_restore(std::uint64_t step) { restored_step_ = step; }
  [[nodiscard]] arrays::Checked<void> put_all_back(RankStore& store, std::uint64_t step);

 private:
  using Named = std::map<std::string, Variable>;

  [[nodiscard]] static arrays::Checked<void> make_room(RankStore& store, const Named& variables);
  [[nodiscard]] arrays::Checked<void> put_back(RankStore& store, std::uint64_t step, const Named& variables);

  Named variables_;
  std::uint64_t restored_step_ = 0;
  /// Protected before the restore. The next attempt's will need them, even if their protection has ended.
  std::set<std::string> early_names_;
  /// Whose protection has been ended, so that it is no news if they have no value.
  std::set<std::string> ended_names_;
  /// Of variables that no checkpoint has yet, in case a restore comes before one.
  std::map<std::string, std::vector<std::byte>> first_values_;
};

}  // namespace fdsm
