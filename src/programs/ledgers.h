// The memory files of the families that use this node.
#pragma once

#include <map>

#include "programs/program.h"
#include "system/poller.h"

namespace fdsm {

class Ledgers {
 public:
  explicit Ledgers(Poller& poller) : poller_(poller) {}

  /// Null if that is no such file.
  [[nodiscard]] static std::shared_ptr<LedgerFile> open(Fd file);
  /// Its process may close its descriptors and call exec, so the file is kept for it until it exits.
  void keep(const Program& program);
  /// For its first, which a child of fork makes with no call.
  static void note_store(const Program& program);
  [[nodiscard]] const LedgerFile* kept_for(int pid) const;

 private:
  struct Kept {
    ProcessHandle process;
    std::shared_ptr<LedgerFile> file;
  };

  Poller& poller_;
  std::map<int, Kept> kept_;
};

}  // namespace fdsm
