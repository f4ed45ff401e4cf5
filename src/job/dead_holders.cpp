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

void give_locks_back(Connection& holder, std::span<const std::uint32_t> locks, Timeout timeout) {
  for (const std::uint32_t id : locks) {
    if (!ask(holder, call::Unlock{.name = {LockSpace::program, id}, .unused = true}, timeout)) return;
  }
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

Tried<> hold_locks(Connection& holder, std::span<const std::uint32_t> locks, Timeout timeout) {
  for (std::size_t held = 0; held < locks.size(); ++held) {
    const auto taken = ask(holder, call::Lock{{LockSpace::program, locks[held]}}, timeout);
    if (taken) continue;
    if (!holder.usable()) return tl::unexpected{taken.error()};
    give_locks_back(holder, locks.first(held), timeout);
    return refuse(
        "lock " + std::to_string(locks[held]) +
        " must be marked as having lost its holder, and a program holds it, or the cluster is out of reach");
  }
  return {};
}

Tried<> break_locks(Connection& holder, std::span<const std::uint32_t> locks, Timeout timeout) {
  for (const std::uint32_t id : locks)
    JOB_TRY(ask(holder, call::Unlock{.name = {LockSpace::program, id}, .broken = true}, timeout));
  return {};
}

}  // namespace fdsm::job
