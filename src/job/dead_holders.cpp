#include "job/dead_holders.h"

#include <bit>
#include <random>

#include "core/marked_locks.h"

namespace fdsm::job {
namespace {

Tried<std::vector<std::uint32_t>> read_tables(Connection& connection, std::uint64_t first,
                                              std::uint64_t stride, Pin pin, std::uint32_t changes,
                                              Timeout timeout) {
  const Layout& layout = connection.layout();
  std::vector<Call> reads;
  for (std::uint64_t index = first; index < Layout::program_lock_pages; index += stride)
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

}  // namespace

Tried<std::vector<std::uint32_t>> broken_locks_in(Connection& connection, std::uint64_t shard, Pin pin,
                                                  std::uint32_t changes, Timeout timeout) {
  return read_tables(connection, shard, connection.layout().shards(), pin, changes, timeout);
}

Tried<std::set<std::uint32_t>> broken_locks(Connection& connection, Pin pin, std::uint32_t changes,
                                            Timeout timeout) {
  if (pin.checkpoint == 0) pin = {std::random_device{}(), call::ReadPinned::latest};
  return read_tables(connection, 0, 1, pin, changes, timeout).map([](const auto& all) {
    return std::set(all.begin(), all.end());
  });
}

Tried<> break_locks(std::span<const std::uint32_t> locks, const char* socket, Timeout timeout) {
  for (const std::uint32_t id : locks) {
    const LockName name{LockSpace::program, id};
    // The second holder gets it only once the first one's death is saved.
    for (const bool dies : {true, false}) {
      Outcome failure{};
      const auto holder = Connection::attach(socket, &failure);
      if (!holder) return tl::unexpected{failure};
      JOB_TRY(ask(*holder, call::Lock{name}, timeout));
      if (!dies) JOB_TRY(ask(*holder, call::Unlock{.name = name, .unused = true}, timeout));
    }
  }
  return {};
}

}  // namespace fdsm::job
