// A process that is attached to this node.
#pragma once

#include <map>
#include <memory>
#include <unordered_map>

#include "channel/channel.h"
#include "channel/handshake.h"
#include "channel/ledger.h"
#include "channel/region.h"
#include "paging/process_handle.h"
#include "programs/stints.h"

namespace fdsm {

struct OpenFault {
  PageId page{};
  Access access{};
  Time since{};
};

/// Pages that a process takes for an array's cells. It is shut out of them while that may have ceased to be
/// so.
struct ArrayView {
  PageRun pages;
  Arrangement arrangement;
};

struct LedgerFile {
  Fd file;
  Region region;

  [[nodiscard]] Ledger& ledger() const { return *reinterpret_cast<Ledger*>(region.data()); }
};

struct Program {
  ProcessId id{};
  Fd socket;
  ProcessHandle process;
  Region region;
  /// Sent ahead of a request to map, until that arrives.
  Fd offered_userfault;
  Fd offered_statm;
  Fd offered_ledger;                   ///< Likewise, ahead of its first request.
  std::shared_ptr<LedgerFile> ledger;  ///< Null if no handle of its family has given one.
  bool has_faulted = false;
  bool has_stored = false;
  // What Endings has been told of it.
  bool has_worked = false;
  bool has_met = false;
  int userfault = -1;  ///< Owned by SharedPages.
  bool ever_mapped = false;
  std::optional<std::uint32_t> rank;
  std::uint32_t attempt = 0;
  bool timed = false;      ///< It is on the timesheet, under its rank.
  bool stands_in = false;  ///< For a rank that has exited. It is meant to end with the attempt.
  bool ending = false;
  bool hung_up = false;               ///< With the block still mapped.
  std::uint64_t name_of_process = 0;  ///< As the engine was told.
  Time confirmed{};                   ///< Likewise.
  std::vector<std::size_t> put_off;   ///< Slots that wait until its locks are as it was told.
  /// A collective call ended after its caller had given up, so the next one must be that same call.
  std::optional<std::pair<Purpose, Answer>> unclaimed;
  std::unordered_map<std::size_t, CallId> calls;  ///< By slot.
  /// Only while it is timed.
  std::vector<OpenFault> faults;
  std::uint64_t board_meetings = 0;  ///< These two follow its channel.
  Duration charged_on_board{};
  Stints stints;
  std::map<std::uint32_t, ArrayView> views;  ///< By the process's own numbers.
  /// It has passed a collective call since any other process of its rank began one that can move cells. A
  /// process's own calls keep its views good, so it is spared the cost of having them watched.
  bool speaks_for_rank = false;

  [[nodiscard]] Channel& channel() const { return *reinterpret_cast<Channel*>(region.data()); }
  [[nodiscard]] bool maps() const { return userfault >= 0 && channel().mapped; }
  [[nodiscard]] std::string name() const {
    return (rank ? "rank " + std::to_string(*rank) + ", " : "") + "process " + std::to_string(process.pid());
  }

  /// False once the process has closed its end.
  bool read_socket() {
    for (;;) {
      Enclosure kind{};
      auto received = receive_with_files(socket.get(), std::as_writable_bytes(std::span{&kind, 1}));
      if (!received) return received.error().code == EAGAIN;
      if (received->length == 0) return false;
      if (received->files.empty()) continue;
      (kind == Enclosure::ledger ? offered_ledger : offered_userfault) = std::move(received->files.front());
      if (received->files.size() > 1) offered_statm = std::move(received->files[1]);
    }
  }
};

}  // namespace fdsm
