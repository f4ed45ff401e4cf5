// What a handle has been given by fdsm_protect and fdsm_keep_file. See docs/private-state.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "client/output/kept_file.h"

namespace fdsm {

/// The calls return codes of the C API. No timeout limits them, since they must not be left half done.
class PrivateState {
 public:
  [[nodiscard]] int protect(Attachment& self, const std::string& name, std::span<std::byte> memory);
  [[nodiscard]] int release(Attachment& self, const std::string& name);
  [[nodiscard]] int keep_file(Attachment& self, const char* path);

  // For all the process's handles to that one's cluster.
  enum class Taken : std::uint8_t { nothing, files, variables };
  /// Copies it into the block, once the process's output has been flushed for a checkpoint.
  [[nodiscard]] static int take_all(Attachment& caller, std::uint64_t step, Taken& taken);
  /// Whether a restore would find all that intact. It may be called while stores are held back.
  [[nodiscard]] static int check_copies(Attachment& caller, Taken taken);
  /// After any checkpoint that has succeeded.
  static void note_checkpoint(Attachment& caller);
  /// A rank must not flush old lines into a file that another has just cut.
  [[nodiscard]] static int before_restore(Attachment& caller);
  [[nodiscard]] static int put_all_back(Attachment& caller, std::uint64_t step);

 private:
  enum class Stage : std::uint8_t {
    registering,   ///< The block is not touched, since a restore may yet undo that.
    checkpointed,  ///< And never restored, so nothing is put back.
    restored,      ///< What is registered now is put back at once.
    refused,       ///< The block was restored and this was not, so a checkpoint would mix two steps.
  };
  using Variables = std::map<std::string, std::span<std::byte>>;
  using Use = std::function<arrays::Checked<void>(Reserve&, RankStore&)>;

  [[nodiscard]] bool empty() const { return variables_.empty() && files_.empty(); }
  [[nodiscard]] static int visit_all(Attachment& caller, const std::function<int(PrivateState&)>& visit);
  [[nodiscard]] static int with_store(Attachment& self, const Use& use);
  [[nodiscard]] static arrays::Checked<void> make_room(Reserve& reserve, RankStore& store,
                                                       const Variables& variables, std::span<KeptFile> files);
  [[nodiscard]] static int carry_unprotected(Attachment& caller, std::uint64_t step, Taken& taken);
  /// For a handle that was attached after the process's restore.
  void catch_up(Attachment& self);
  [[nodiscard]] int put_back(Attachment& self, const Variables& variables, std::span<KeptFile> files,
                             bool in_restore);

  Stage stage_ = Stage::registering;
  Variables variables_;
  /// Protected before the restore. The next attempt's will need them, even if their protection has ended.
  std::set<std::string> early_names_;
  /// Whose protection has been ended, so that it is no news if they have no value.
  std::set<std::string> ended_names_;
  /// Of variables that no checkpoint has yet, in case a restore comes before one.
  std::map<std::string, std::vector<std::byte>> first_values_;
  std::vector<KeptFile> files_;
};

}  // namespace fdsm
