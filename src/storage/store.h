// A keeper's storage, in either durability. docs/storage-format.md describes the bytes.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/ports.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm::storage {

enum class Durability : std::uint8_t { disk, memory };

/// Whose folder it is.
struct Identity {
  std::string cluster;  ///< Printable text without spaces, such as a random id in hex.
  NodeId node{};
  bool operator==(const Identity&) const = default;
};

/// What has finished since the last time of asking.
struct Completions {
  struct Load {
    std::uint64_t token = 0;
    std::optional<Body> body;
  };
  std::vector<std::uint64_t> tickets;
  std::vector<Load> loads;
  std::optional<Spoilt> spoilt;
  /// The store should be given no more. It is full or far behind, or has failed for good; then no commit
  /// completes any more.
  bool failed = false;
  bool resumed =
      false;  ///< It has since carried out all that it was given. Never set together with `failed`.

  [[nodiscard]] bool any() const { return !tickets.empty() || !loads.empty() || spoilt || failed || resumed; }
};

struct Usage {
  std::uint64_t live_bytes = 0;
  std::uint64_t disk_bytes = 0;  ///< Zero in memory durability.
};

/// One thread calls it, and never waits for the disk. That thread calls deliver() whenever fd() is readable
/// and after each Engine::run(), and runs the engine again if that returned true.
class Store : public Disk {
 public:
  /// Readable while completions wait. It is -1 in memory durability, where they are ready at once.
  [[nodiscard]] virtual int fd() const = 0;
  /// Makes no system call if nothing has finished.
  [[nodiscard]] virtual Completions take_completions() = 0;
  /// What is wrong with the store and what will mend it, for people; empty while it works.
  [[nodiscard]] virtual std::string failure() const = 0;
  [[nodiscard]] virtual Usage usage() const = 0;

  /// Gives the completions to an Engine. Returns whether there were any.
  template <class Receiver>
  bool deliver(Receiver& engine) {
    Completions done = take_completions();
    const bool any = done.any();
    for (const std::uint64_t ticket : done.tickets) engine.committed(ticket);
    if (done.resumed) engine.disk_resumed();
    for (Completions::Load& load : done.loads) engine.loaded(load.token, std::move(load.body));
    if (done.spoilt) engine.disk_spoilt(std::move(*done.spoilt));
    if (done.failed) engine.disk_failed();
    return any;
  }

  /// Holds the folder's lock until the store has stopped writing.
  void keep_locked(Fd lock) { lock_ = std::move(lock); }

 private:
  Fd lock_;
};

struct Opened {
  std::unique_ptr<Store> store;
  Recovered recovered;
  /// For the log: what was wrong with the folder, if anything, and what was done about it.
  std::string warning;
};

/// Makes `path` (and its parents) the empty store of a founding node. Refuses a folder that holds a store.
[[nodiscard]] Result<> format(const std::filesystem::path& path, const Identity& identity);

/// Whether the folder is missing, or holds no trace of a store.
[[nodiscard]] bool is_blank(const std::filesystem::path& folder);

/// Whether the folder is blank, or was formatted and no node has started on it since.
[[nodiscard]] bool is_unused(const std::filesystem::path& folder);
/// Whether it is unused, and its formatting for that node was completed.
[[nodiscard]] bool awaits_first_start(const std::filesystem::path& folder, const Identity& identity);
/// Makes it blank, whatever it holds. What cannot be removed is refused later, as another cluster's.
void discard(const std::filesystem::path& folder);

/// Blocks while it reads the store. A missing, blank or damaged folder opens as not intact, and so does a
/// memory store after its first start. One that cannot be read is left alone, and opens as a store that has
/// failed. Another node's folder, a log of unknown owner, a folder in use and a newer format are errors.
[[nodiscard]] Result<Opened> open(const std::filesystem::path& path, const Identity& identity,
                                  Durability durability);

}  // namespace fdsm::storage
