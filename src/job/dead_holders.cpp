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

// Programs may nest them in any order, so it waits long only while it holds none.
Tried<> hold_locks(Connection& holder, std::span<const std::uint32_t> all, Timeout timeout) {
  const auto began = std::chrono::steady_clock::now();
  std::vector locks(all.begin(), all.end());
  Timeout brief = std::chrono::milliseconds{100};
  for (auto next = locks.begin(); next != locks.end();) {
    const auto taken =
        ask(holder, call::Lock{{LockSpace::program, *next}}, next == locks.begin() ? timeout : brief);
    if (taken) {
      ++next;
      continue;
    }
    if (!holder.usable()) return tl::unexpected{taken.error()};
    give_locks_back(holder, {locks.begin(), next}, timeout);
    if (next == locks.begin() ||
        (timeout != Timeout{} && std::chrono::steady_clock::now() - began >= timeout)) {
      return refuse("a load waits for lock " + std::to_string(*next) +
                    ", and a program holds it, or the cluster is out of reach");
    }
    std::iter_swap(locks.begin(), next);
    next = locks.begin();
    brief *= 2;
  }
  return {};
}

void give_locks_back(Connection& holder, std::span<const std::uint32_t> locks, Timeout timeout) {
  for (const std::uint32_t id : locks) {
    if (!ask(holder, call::Unlock{.name = {LockSpace::program, id}, .unused = true}, timeout)) return;
  }
}

Tried<> break_locks(Connection& holder, std::span<const std::uint32_t> locks, Timeout timeout) {
  for (const std::uint32_t id : locks)
    JOB_TRY(ask(holder, call::Unlock{.name = {LockSpace::program, id}, .broken = true}, timeout));
  return {};
}

}  // namespace fdsm::job
