// The memory that a process has given to fdsm_protect. See docs/private-state.md.
//
// A name stands for one variable, and its saved value comes back once for each restore. No decision depends
// on a variable's bytes.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/reserve/freed_memory.h"
#include "client/reserve/name_refusals.h"
#include "client/reserve/rank_store.h"
#include "record/record.h"

namespace fdsm {

/// For one thread at a time.
class Variables {
 public:
  struct Given {
    std::span<std::byte> memory;
    std::string form;                    ///< Empty if the program has named none.
    const Attachment* handle = nullptr;  ///< Its protection ends with that.
    bool is_new = false;                 ///< It begins here, so no saved value is its own.
  };

  [[nodiscard]] bool empty() const { return variables_.empty(); }
  [[nodiscard]] bool has(const std::string& name) const { return variables_.contains(name); }
  [[nodiscard]] std::set<std::string> names() const;
  [[nodiscard]] std::size_t size_of(const std::string& name) const {
    return variables_.at(name).memory.size();
  }
  [[nodiscard]] std::uint64_t digest() const;
  [[nodiscard]] std::map<std::string, std::uint64_t> digests() const;
  /// Refuses a name that another handle protects.
  [[nodiscard]] arrays::Checked<void> check_own(const std::string& name, const Attachment& handle) const;
  [[nodiscard]] arrays::Checked<void> check_none_freed() const;
  /// For when the program goes on or ends. Until then it may yet restore, or ask for another run's values.
  [[nodiscard]] arrays::Checked<void> check_none_in_doubt() const;
  /// Of that refusal, if the user may overrule it.
  [[nodiscard]] std::optional<NameRefusals::Kind> kind_of_doubt() const;
  /// Of the last checkpoint that it has gone into, or come from.
  [[nodiscard]] std::uint64_t restored_step() const { return restored_step_; }
  [[nodiscard]] std::uint64_t last_step() const { return last_step_; }

  /// Before the process's restore.
  void add_early(const std::string& name, const Given& given);
  /// After it, so it is put back at once.
  [[nodiscard]] arrays::Checked<void> add_late(RankStore& store, const job::JobRecord& job,
                                               const NameRefusals& refusals, const std::string& name,
                                               const Given& given);
  /// The program still has a variable of that name.
  void expect(const std::string& name);
  [[nodiscard]] arrays::Checked<void> move(const std::string& name, const Given& given);
  /// The same for another size, once the block may be touched. Its saved value gives up its room.
  [[nodiscard]] arrays::Checked<void> resize(RankStore& store, const std::string& name, const Given& given);
  /// Ends a protection while the block must not be touched.
  void withdraw(const std::string& name);
  /// Drops its saved value, also if it is not protected.
  [[nodiscard]] arrays::Checked<void> end(RankStore& store, const std::string& name);
  /// Checkpoints carry their values on.
  void forget(const Attachment& handle);
  /// For a child of fork, which has its parent's values and not its protections.
  void inherit(const Variables& parents);

  [[nodiscard]] arrays::Checked<void> take(RankStore& store, std::uint64_t step);
  /// Whether the last checkpoint lacks one, whose value then is only in this process.
  [[nodiscard]] bool has_first_values() const { return !first_values_.empty(); }
  void note_checkpoint() { first_values_.clear(); }
  void note_restore(std::uint64_t step);
  [[nodiscard]] arrays::Checked<void> put_all_back(RankStore& store, const job::JobRecord& job);

 private:
  struct Variable : Given {
    explicit Variable(const Given& given) : Given(given) {}
    std::shared_ptr<FreeWatch> watch = std::make_shared<FreeWatch>(memory);
  };
  using Named = std::map<std::string, Variable>;
  /// What has become of a name since the restore, if it is not protected now.
  enum class Fate : std::uint8_t {
    untouched,
    dropped,  ///< No restart can ask for an earlier variable's value in place of the next one's.
    ended,    ///< Its protection began after the restore, and has ended.
    left,     ///< With a handle that is gone, or with another process.
  };
  struct Doubt {
    std::string cause;
    std::optional<NameRefusals::Kind> kind;
  };

  [[nodiscard]] static arrays::Checked<void> make_room(RankStore& store, const Named& variables);
  [[nodiscard]] arrays::Checked<void> put_back(RankStore& store, std::uint64_t step, const Named& variables);
  [[nodiscard]] Fate fate_of(const RankStore& store, const std::string& name) const;
  /// Why a late protection could mean two things.
  [[nodiscard]] std::optional<Doubt> doubt_about(const RankStore& store, const job::JobRecord& job,
                                                 const NameRefusals& refusals, const std::string& name,
                                                 const Given& given) const;
  void note_missing(const RankStore& store, const std::string& name);
  void note_job(const job::JobRecord& job);
  /// Says that this run has the name, since its latest restore.
  void stamp(RankStore::Entry& entry) const;

  Named variables_;
  std::uint64_t restored_step_ = 0;
  std::uint64_t last_step_ = 0;
  std::uint32_t run_ = 0;  ///< These two are as an entry has them.
  std::uint32_t restore_ = 0;
  /// Protected before the restore. The next attempt's will need them, even if their protection has ended.
  std::set<std::string> early_;
  std::map<std::string, Fate> fates_;
  std::set<std::string> known_;  ///< All that the process has named.
  std::set<std::string>
      unclaimed_;  ///< Another run's values, of which one may be that of a name in `missing_`.
  std::set<std::string> missing_;
  std::optional<Doubt> doubt_;  ///< Why a protection has put nothing back. Only a restore mends that.
  /// Of variables that no checkpoint has yet, in case a restore comes before one.
  std::map<std::string, std::vector<std::byte>> first_values_;
};

}  // namespace fdsm
