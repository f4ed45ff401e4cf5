#include "cluster/last_run.h"

#include <fmt/format.h>

#include <sstream>

#include "launch/order.h"
#include "system/files.h"

namespace fdsm::launch {

std::filesystem::path LastRun::note(const std::filesystem::path& notes, std::uint64_t job,
                                    const std::string& folder) {
  return notes.empty() ? notes : notes / fmt::format(".fdsm-last-{:016x}", digest_of({folder}) ^ job);
}

std::optional<LastRun> LastRun::read(const std::filesystem::path& note) {
  LastRun last;
  std::istringstream text{read_own_file(note).value_or("")};
  return text >> last.cluster >> last.hosts ? std::optional{last} : std::nullopt;
}

std::string LastRun::text() const { return fmt::format("{} {}\n", cluster, hosts); }

}  // namespace fdsm::launch
