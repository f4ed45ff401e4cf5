#include "archive/dead_holders.h"

#include <bit>

#include "core/marked_locks.h"

namespace fdsm::archive {

job::Tried<std::vector<std::uint32_t>> broken_locks_in(Connection& connection, std::uint64_t shard, Pin pin,
                                                       std::uint32_t changes, Timeout timeout) {
  const Layout& layout = connection.layout();
  std::vector<Call> reads;
  for (std::uint64_t index = shard; index < Layout::program_lock_pages; index += layout.shards())
    reads.emplace_back(call::ReadPinned{PageId{layout.block_pages() + index}, pin});
  std::vector<std::uint32_t> broken;
  for (const Answer& answer : connection.call_all(reads, timeout)) {
    if (answer.outcome != Outcome::ok) return tl::unexpected{answer.outcome};
    if (!answer.bytes) continue;
    const auto marked = std::bit_cast<MarkedLocks>(*answer.bytes);
    for (const auto& [id, from_changes] : std::span{marked.locks}.first(marked.count)) {
      if (changes >= from_changes) broken.push_back(id);
    }
  }
  return broken;
}

job::Tried<> break_locks(std::span<const std::uint32_t> locks) {
  for (const std::uint32_t id : locks) {
    const LockName name{LockSpace::program, id};
    // The second holder gets it only once the first one's death is saved.
    for (const bool dies : {true, false}) {
      Outcome failure{};
      const auto holder = Connection::attach(nullptr, &failure);
      if (!holder) return tl::unexpected{failure};
      JOB_TRY(job::ask(*holder, call::Lock{name}));
      if (!dies) JOB_TRY(job::ask(*holder, call::Unlock{.name = name, .unused = true}));
    }
  }
  return {};
}

}  // namespace fdsm::archive
