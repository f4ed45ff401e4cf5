// How the hosts share out a copy: two control pages, one for the task and one for their reports.
#pragma once

#include "archive/part.h"
#include "job/record.h"

namespace fdsm::archive {

/// What a host's launcher tells the parts of the archive that run in it.
struct Post {
  Path archive;
  std::uint32_t run = 0;
  NodeId host{};
  Timeout call_timeout{};
  /// Those of the host's nodes that are up. For any thread, like the next two.
  std::function<std::vector<Path>()> sockets;
  std::function<std::string(NodeId host)> name_of;
  std::function<void(const std::string&)> say;
};

/// Its calls wait for a silent host as the job's own do, and so never end an attempt. Null on failure.
[[nodiscard]] std::unique_ptr<Connection> attach_patiently(const Path& socket, Timeout timeout);

/// A connection through whichever of a host's nodes is up. One thread uses it; any may interrupt it.
class Line {
 public:
  explicit Line(const Post& post) : post_(post) {}
  /// Null if there is none. Valid until the next call.
  [[nodiscard]] Connection* get();
  /// Detaches, which frees its locks.
  void drop();
  void interrupt();

 private:
  const Post& post_;
  Path socket_;
  std::mutex mutex_;
  std::unique_ptr<Connection> connection_;
};

struct Report {
  enum class State : std::uint8_t { writing, done, failed };

  std::uint32_t task = 0;
  std::uint32_t pages_seen = 0;
  std::uint32_t pages_stored = 0;
  std::uint32_t vouched = 0;  ///< The sum of voucher_for() its parts.
  std::uint8_t beat = 0;
  bool saw_broken_locks = false;
  State state = State::writing;
  std::uint8_t error = 0;  ///< The errno, if the file system has failed.
  bool operator==(const Report&) const = default;
};
/// More would not make a shared file system faster.
inline constexpr std::size_t most_scribes = page_size / sizeof(Report);
using Reports = std::array<Report, most_scribes>;

struct Task {
  enum class Kind : std::uint32_t {
    rest,
    write,
    hurry,             ///< The same, with no ranks to leave the processors to.
    leave,             ///< The run makes no more copies.
    leave_all_copied,  ///< The same, and the block holds nothing that the archive lacks.
  };

  std::uint64_t number = 0;  ///< Rises with each.
  std::uint64_t draft = 0;   ///< With `claim`, it names the folder.
  Kind kind = Kind::rest;
  std::uint32_t run = 0;
  Pin pin{};
  std::uint64_t changes = 0;  ///< As in Rewind.
  std::uint32_t claim = 0;
  /// The scribe in place P writes the parts from P times this. Shards go to the parts in turn.
  std::uint16_t parts_a_scribe = 0;
  std::uint16_t scribe_count = 0;
  std::array<NodeId, most_scribes> hosts{};

  [[nodiscard]] bool is_last() const { return kind == Kind::leave || kind == Kind::leave_all_copied; }
  [[nodiscard]] std::span<const NodeId> scribes() const { return std::span{hosts}.first(scribe_count); }
  [[nodiscard]] std::uint32_t parts() const { return std::uint32_t{parts_a_scribe} * scribe_count; }
};

[[nodiscard]] job::Tried<Task> read_task(Connection& connection, Timeout timeout);
/// Returns when there is a later one, or else after that long.
void await_task(Connection& connection, std::uint64_t known, Timeout patience);
/// Returns the number that it has got.
[[nodiscard]] job::Tried<std::uint64_t> post_task(Connection& connection, Task task, Timeout timeout);
[[nodiscard]] job::Tried<Reports> read_reports(Connection& connection, Timeout timeout);
[[nodiscard]] job::Tried<> post_report(Connection& connection, std::size_t place, const Report& report,
                                       Timeout timeout);

}  // namespace fdsm::archive
