// What a job has read on the host of rank zero, and not changed. A control page keeps it beside the
// checkpoint.
#pragma once

#include <map>
#include <set>

#include "job/record.h"
#include "launch/input_start.h"

namespace fdsm::launch {

struct InputsRead {
  static constexpr std::size_t most_streams = 32;

  std::uint32_t attempt = 0;          ///< The one that began or confirmed the list. Zero if there is none.
  std::map<int, InputStart> streams;  ///< By descriptor: see RankInputs.
  std::map<std::string, std::uint64_t> files;  ///< With their digest_of_input().
  /// The glance_at() descriptors as the job began, whether or not it has read them.
  std::map<int, std::uint64_t> glances;
  std::set<int> unconfirmed;  ///< Those of them on which confirm() found other bytes.
  bool shrunk = false;        ///< A file has left the list because it changed while the job ran.
  bool operator==(const InputsRead&) const = default;

  [[nodiscard]] static job::Tried<InputsRead> load(Connection& connection, Timeout timeout);
  [[nodiscard]] job::Tried<> store(Connection& connection, Timeout timeout) const;
  /// For just before an attempt begins. The list holds until a job is new, or is told to go on with whatever
  /// there is, and this then empties it.
  [[nodiscard]] static job::Tried<> drop_if_void(Connection& connection, const job::JobRecord& record,
                                                 bool resume, Timeout timeout);
  /// For the first attempt of a job that resumes, before its ranks start. If this launcher can see that it
  /// has the same on the further descriptors, the list counts as that attempt's, and no other host compares
  /// its own, except for the `unconfirmed`.
  [[nodiscard]] job::Tried<> confirm(Connection& connection, const job::JobRecord& record, Timeout timeout);
  /// Whether the page could hold that file too.
  [[nodiscard]] bool has_room_for(const std::string& path) const;
  /// What is known of that descriptor.
  [[nodiscard]] InputStart stream(int fd) const {
    return streams.contains(fd) ? streams.at(fd) : InputStart{};
  }
  /// Whether this launcher can see that it has the same on each descriptor.
  [[nodiscard]] bool has_same_streams() const;
  /// One beside standard input on which it cannot, or nothing. With `only_files`, among those that are files
  /// now.
  [[nodiscard]] std::string other_descriptor(bool only_files) const;
  /// One that is now different, or nothing. A host that does not start rank zero need not have them `all`.
  [[nodiscard]] std::string changed_file(bool all = true) const;
};

/// Its digest_of_pieces(). Empty if it is no regular file.
[[nodiscard]] std::optional<std::uint64_t> digest_of_input(const std::string& path);

}  // namespace fdsm::launch
