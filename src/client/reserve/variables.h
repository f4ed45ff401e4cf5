// The memory that a process has given to fdsm_protect. See docs/private-state.md.
//
// A name's bytes keep their place and meaning. Where that is in doubt, the call is refused.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/reserve/edition.h"
#include "client/reserve/freed_memory.h"
#include "client/reserve/namesakes.h"
#include "record/record.h"

namespace fdsm {

/// For one thread at a time.
class Variables {
 public:
  struct Given {
    std::span<std::byte> memory;
    std::string form;                    ///< Empty if the program has named none.
    const Attachment* handle = nullptr;  ///< Its protection ends with that.
  };

  [[nodiscard]] bool empty() const { return variables_.empty(); }
  [[nodiscard]] bool has(const std::string& name) const { return variables_.contains(name); }
  [[nodiscard]] std::set<std::string> names() const;
  [[nodiscard]] std::uint64_t digest() const;
  [[nodiscard]] std::map<std::string, std::uint64_t> digests() const;
  /// Refuses a name that another handle protects.
  [[nodiscard]] arrays::Checked<void> check_own(const std::string& name, const Attachment& handle) const;
  [[nodiscard]] arrays::Checked<void> check_none_freed() const;
  /// For when the program goes on or ends. Until then it may yet restore, or claim another build's values.
  [[nodiscard]] arrays::Checked<void> check_none_in_doubt() const;

  /// Before the process's restore.
  void add_early(const std::string& name, const Given& given);
  /// After it, so it is put back at once.
  [[nodiscard]] arrays::Checked<void> add_late(RankStore& store, const job::JobRecord& job,
                                               const std::string& name, const Given& given);
  [[nodiscard]] arrays::Checked<void> move(const std::string& name, const Given& given);
  [[nodiscard]] Edition& edition() { return edition_; }
  [[nodiscard]] Namesakes& namesakes() { return namesakes_; }
  /// Ends a protection while the block must not be touched.
  void withdraw(const std::string& name);
  [[nodiscard]] arrays::Checked<void> end(RankStore& store, const std::string& name);
  /// Checkpoints carry their values on.
  void forget(const Attachment& handle);
  /// For a child of fork, which has its parent's values and not its protections.
  void inherit(const Variables& parents);

  void note_step(std::uint64_t step) {
    has_gone_on_ = has_gone_on_ || step != restored_step_;
    ++steps_since_;
    last_step_ = step;
  }
  [[nodiscard]] arrays::Checked<void> take(RankStore& store, std::uint64_t step);
  void note_checkpoint(std::uint64_t step) {
    last_step_ = taken_step_ = step;
    steps_since_ = 0;
    first_values_.clear();
    finished_.clear();
  }
  void note_restore(std::uint64_t step, std::uint64_t program_digest);
  [[nodiscard]] arrays::Checked<void> put_all_back(RankStore& store);

 private:
  /// What outlasts its handle.
  struct History : Given {
    std::shared_ptr<FreeWatch> watch;
    std::uint64_t first_digest = 0;  ///< Of its bytes before anything was put back.
    std::uint64_t digest_put_back = 0;
    bool follows_another = false;  ///< Under the same name.
    std::uint64_t begun_at = 0;    ///< The last step before its protection.
    bool is_early = false;         ///< Protected before the restore, so it lives as long as the program does.
    std::optional<RankStore::Entry> last_copy;  ///< That this process has made or put back.
  };
  struct Variable : History {
    explicit Variable(const History& history) : History(history) {
      watch = std::make_shared<FreeWatch>(memory);
    }
  };
  using Named = std::map<std::string, Variable>;
  /// A value that the last checkpoint has as it was when its protection ended. The next protection of that
  /// name may be of another phase of the program, and a restart would not know whose the value is.
  struct Ended {
    std::size_t bytes = 0;
    std::uint64_t digest = 0;
    std::uint64_t first_digest = 0;
  };

  [[nodiscard]] static arrays::Checked<void> make_room(RankStore& store, const Named& variables);
  [[nodiscard]] arrays::Checked<void> put_back(RankStore& store, std::uint64_t step, const Named& variables);
  [[nodiscard]] bool has_changed_since_left(const std::string& name, const Variable& variable) const;
  [[nodiscard]] static arrays::Checked<void> check_no_put(const RankStore& store, const std::string& name,
                                                          const Variable& variable);
  [[nodiscard]] arrays::Checked<void> check_phase(const std::string& name, const Variable& variable) const;
  [[nodiscard]] arrays::Checked<void> note_missing(const RankStore& store, const job::JobRecord& job,
                                                   const std::string& name, std::size_t bytes);
  [[nodiscard]] arrays::Checked<void> drop(RankStore& store, const std::string& name) const;

  Named variables_;
  std::map<std::string, History> left_;  ///< By handles that have gone since the restore.
  std::optional<std::string>
      rolled_back_;  ///< One of those, whose later changes a new protection has undone.
  Edition edition_;
  std::uint64_t restored_step_ = 0;
  bool has_gone_on_ = false;  ///< To another step than that.
  Namesakes namesakes_;
  /// Protected before the restore. The next attempt's will need them, even if their protection has ended.
  std::set<std::string> early_names_;
  /// Whose protection has been ended, so that it is no news if they have no value.
  std::set<std::string> ended_names_;
  std::map<std::string, std::size_t> first_sizes_;
  std::map<std::string, RankStore::Turn> turns_;  ///< Of the names that are renewed or resized.
  /// Protections that no checkpoint saw. The counts are since the last.
  std::map<std::string, std::uint64_t> unseen_;
  std::uint64_t last_step_ = 0;
  std::uint64_t taken_step_ = 0;
  std::uint64_t steps_since_ = 0;  ///< Calls, which a program with checkpoints of its own may not make.
  /// Of variables that no checkpoint has yet, in case a restore comes before one.
  std::map<std::string, std::vector<std::byte>> first_values_;
  /// Put back and ended with no step, though a later phase may have saved them.
  std::map<std::string, Ended> passed_over_;
  /// Put back with no step since, and saved by a protection that followed another under the same name.
  std::map<std::string, RankStore::Entry> of_later_turns_;
  /// Saved at their phases' last steps. A restart that skips such a phase would give the value to the next.
  std::map<std::string, Ended> finished_;
  /// Another build's names that this one has not used, each with a name that the checkpoint lacked.
  std::map<std::string, std::string> unclaimed_;
};

}  // namespace fdsm
