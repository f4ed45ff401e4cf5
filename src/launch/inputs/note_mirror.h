// Where hosts share no folder, a note is lost with its host. So the host of rank 0, which is often the only
// one to read a file, keeps the gist of its note in the cluster too.
#pragma once

#include "job/record.h"
#include "launch/inputs/input_note.h"

namespace fdsm::launch {

struct MirroredNote {
  std::size_t host = 0;
  InputNote note;
};

[[nodiscard]] bool has_room_for_mirror(const job::JobRecord& record);
/// Empty if the record's job has none.
[[nodiscard]] job::Tried<MirroredNote> read_mirror(Connection& connection, const job::JobRecord& record,
                                                   Timeout timeout);

class NoteMirror {
 public:
  NoteMirror(std::string socket, std::size_t host, Timeout timeout)
      : socket_(std::move(socket)), host_(host), timeout_(timeout) {}

  /// The files that have been read to their end, as many as fit, and those in the working folder first.
  [[nodiscard]] std::vector<std::string> pages_for(const InputNote& note) const;
  /// Those that have changed. False if some could not be written.
  [[nodiscard]] bool write(const std::vector<std::string>& pages);

 private:
  const std::string socket_;
  const std::size_t host_;
  const Timeout timeout_;
  std::map<std::size_t, std::string> written_;
};

}  // namespace fdsm::launch
