// What a restore takes away goes to .NAME.fdsm-undone. A file that somebody holds comes back from there.
#pragma once

#include <functional>

#include "client/output/holders.h"
#include "client/output/kept_paths.h"

namespace fdsm {

/// The place for one restore. It is made at its first use.
class AsidePlace {
 public:
  /// `repeats` means that it gets only what one run has written, and will write again.
  explicit AsidePlace(const KeptPath& kept, bool repeats = false);

  // Names are paths from the kept folder.
  [[nodiscard]] Result<std::filesystem::path> room_for(const std::string& name) const;
  /// A file on another mount goes to a folder of the same name at the top of that.
  [[nodiscard]] Result<> take(const std::string& name) const;
  /// If this place repeats, it removes that file from the earlier ones that do.
  void drop_earlier(const std::string& name) const;
  /// After the last use.
  void close() const;

 private:
  const KeptPath& kept_;
  bool repeats_;
  std::filesystem::path place_;
};

/// The rank's holders of those files, with the paths that they had before any was set aside.
[[nodiscard]] Result<std::vector<Holder>> holders_of(const KeptPath& kept);
[[nodiscard]] bool is_displaced(const Holder& holder);

/// Whether the holder's file may take the place and the text of the one that now has its name.
using MayReplace = std::function<bool(const Holder&)>;
/// Each file that was set aside under a holder gets its name back, and is blank unless it replaces another.
/// If it cannot, this process's descriptors get the file that has the name. For one process at a time.
[[nodiscard]] Result<> recall_displaced(const KeptPath& kept, std::span<const Holder> holders,
                                        const MayReplace& may_replace);

}  // namespace fdsm
