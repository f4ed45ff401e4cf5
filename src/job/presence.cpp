#include "job/presence.h"

#include <cstring>

#include "record/placement.h"
#include "system/clock.h"
#include "system/folder_mark.h"

namespace fdsm::job {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t word_size = sizeof(std::uint64_t);
constexpr std::size_t pages_per_roll = most_nodes * word_size / page_size;
/// A book has all rolls of `most_nodes` launchers.
constexpr std::size_t pages_per_book = 3 * pages_per_roll + pages_per_roll / 2;
static_assert(first_roll_page + pages_per_book <= erasures_page);
static_assert(first_further_roll_page + most_ranks / most_nodes * pages_per_book <= Layout::control_pages);

std::size_t word_size_of(Roll roll) { return roll == Roll::pulse ? word_size / 2 : word_size; }

call::Wait word_of(const Connection& connection, Roll roll, NodeId host) {
  const std::size_t book = raw(host) / most_nodes;
  const std::uint64_t first =
      book == 0 ? first_roll_page : first_further_roll_page + (book - 1) * pages_per_book;
  const std::size_t byte = raw(host) % most_nodes * word_size_of(roll);
  return {.page = connection.layout().control_page(first + raw(roll) * pages_per_roll + byte / page_size),
          .offset = static_cast<std::uint16_t>(byte % page_size)};
}

bool present_here(const Connection& connection, std::uint32_t run) {
  return is_marked(open_for_marks(connection.folder()), run);
}

bool is_taken(const Answer& answer) {
  return answer.outcome == Outcome::unavailable && answer.value == call::Lock::taken;
}

/// Waits for a holder that has just died, but never passes for a launcher itself.
Answer try_until_free(Connection& connection, LockName lock, Timeout patience) {
  for (const Time due = boot_time() + patience;;) {
    Answer answer = connection.call(call::Lock{.name = lock, .tries = true}, patience);
    if (!is_taken(answer) || boot_time() >= due) return answer;
    if (!connection.pause(std::min<Duration>(connection.lease() / 8, due - boot_time()))) return answer;
    patience = std::chrono::ceil<Timeout>(std::max<Duration>(due - boot_time(), connection.lease() / 8));
  }
}

/// Only a steward's word counts, either way. A call that times out may merely be slow.
Tried<bool> has_a_launcher(Connection& connection, const JobRecord& record) {
  if (present_here(connection, record.run)) return true;
  for (const NodeId host : launchers_of(record)) {
    const LockName lock = presence_lock(record.run, host);
    const Answer answer = connection.call(call::Lock{.name = lock, .tries = true}, lock_patience(connection));
    if (is_taken(answer)) return true;
    if (answer.outcome != Outcome::ok && answer.outcome != Outcome::holder_died)
      return tl::unexpected{connection.usable() ? Outcome::unavailable : answer.outcome};
    connection.let_go(lock);
  }
  return false;
}

}  // namespace

Result<Fd> show_presence_here(const std::filesystem::path& folder, std::uint32_t run) {
  return mark_folder(folder, run);
}

std::vector<NodeId> stand_ins_for_hosts(std::uint32_t ranks) {
  std::vector<NodeId> all(ranks);
  for (std::uint32_t rank = 0; rank < ranks; ++rank) all[rank] = static_cast<NodeId>(rank);
  return all;
}

std::vector<NodeId> launchers_of(const JobRecord& record) {
  const bool overflows = record.unlaunched && record.launchers.all();
  return overflows ? stand_ins_for_hosts(record.ranks) : members(record.launchers);
}

LockName presence_lock(std::uint32_t run, NodeId host) {
  constexpr std::uint32_t runs_told_apart = (1 << 16) - 1;
  constexpr std::size_t places = most_ranks + 1;
  // A host also waits for the next one's lock. On the same page, that takes no lease from five more keepers.
  constexpr std::size_t neighbours = 8;
  constexpr std::size_t pages = Layout::control_lock_pages;
  static_assert(places % (neighbours * pages) == 0);
  const std::size_t stretch = raw(host) / neighbours;
  const std::size_t place = (stretch / pages * neighbours + raw(host) % neighbours) * pages + stretch % pages;
  return {LockSpace::control, static_cast<std::uint32_t>((1 + run % runs_told_apart) * places + place)};
}

Timeout lock_patience(const Connection& connection) {
  return std::chrono::ceil<Timeout>(3 * connection.lease() + 500ms);
}

Tried<JobRecord> close_abandoned(Connection& connection, const JobRecord& record, Timeout timeout) {
  return change_record(connection, record, Abandon{record.run, record.attempt, record.launchers}, timeout);
}

Tried<bool> is_abandoned(Connection& connection, const JobRecord& record, Timeout patience) {
  if (!record.active() || present_here(connection, record.run)) return false;
  for (const NodeId host : launchers_of(record)) {
    const LockName lock = presence_lock(record.run, host);
    const Outcome outcome = try_until_free(connection, lock, patience).outcome;
    if (outcome != Outcome::ok && outcome != Outcome::holder_died)
      return connection.usable() ? Tried<bool>{false} : tl::unexpected{outcome};
    connection.let_go(lock);
  }
  return true;
}

Tried<JobRecord> close_if_abandoned(Connection& connection, const JobRecord& record, Timeout patience,
                                    Timeout timeout) {
  const Tried<bool> abandoned = is_abandoned(connection, record, patience);
  JOB_TRY(abandoned);
  return *abandoned ? close_abandoned(connection, record, timeout) : record;
}

Tried<JobRecord> await_sign_of_life(Connection& connection, const JobRecord& record) {
  const Time until = boot_time() + lock_patience(connection);
  const auto slice = std::chrono::ceil<Timeout>(std::max<Duration>(connection.lease() / 4, 200ms));
  do {
    JOB_TRY(close_if_abandoned(connection, record, slice, lock_patience(connection)));
    auto now = read_record(connection, lock_patience(connection));
    if (!now || now->revision != record.revision) return now;
  } while (boot_time() < until);
  const Tried<bool> lives = has_a_launcher(connection, record);
  if (lives == false) return close_abandoned(connection, record, lock_patience(connection));
  auto now = read_record(connection, lock_patience(connection));
  return lives || !now || now->revision != record.revision ? now : tl::unexpected{lives.error()};
}

Tried<JobRecord> current_job(Connection& connection, Timeout timeout) {
  const auto record = read_record(connection, timeout);
  JOB_TRY(record);
  // While the attempt stands, no host that matters has failed, and a dead launcher's lock is free already.
  const bool attempt_stands = connection.era().value_or(Era{}).ended < record->attempt;
  return close_if_abandoned(
      connection, *record,
      attempt_stands ? std::chrono::ceil<Timeout>(connection.lease() / 3) : lock_patience(connection),
      timeout);
}

Tried<> answer_roll(Connection& connection, Roll roll, NodeId host, std::uint64_t value, Timeout timeout) {
  const call::Wait word = word_of(connection, roll, host);
  std::vector<std::byte> bytes = bytes_of(value);
  bytes.resize(word_size_of(roll));
  JOB_TRY(
      ask(connection, call::Modify{word.page, {.offset = word.offset, .data = std::move(bytes)}}, timeout));
  return {};
}

Tried<std::uint64_t> await_answer(Connection& connection, Roll roll, NodeId host, std::uint64_t value,
                                  Timeout timeout) {
  call::Wait word = word_of(connection, roll, host);
  word.value = value;
  return ask(connection, word, timeout).map([](const Answer& answer) { return answer.value; });
}

Tried<> read_roll(Connection& connection, Roll roll, std::span<const NodeId> hosts, Timeout timeout,
                  const std::function<void(NodeId, std::uint64_t)>& take) {
  std::optional<PageId> loaded;
  SharedBytes bytes;
  for (const NodeId host : hosts) {
    const call::Wait word = word_of(connection, roll, host);
    if (loaded != word.page) {
      const auto page = ask(connection, call::Read{word.page}, timeout);
      JOB_TRY(page);
      loaded = word.page;
      bytes = page->bytes;
    }
    std::uint64_t answer = 0;
    if (bytes) std::memcpy(&answer, bytes->data() + word.offset, word_size_of(roll));
    take(host, answer);
  }
  return {};
}

Tried<std::vector<NodeId>> yet_to_answer(Connection& connection, Roll roll, std::span<const NodeId> hosts,
                                         std::uint64_t value, Timeout timeout) {
  std::vector<NodeId> silent;
  JOB_TRY(read_roll(connection, roll, hosts, timeout, [&](NodeId host, std::uint64_t answer) {
    if (answer < value) silent.push_back(host);
  }));
  return silent;
}

Tried<> enlist(Connection& connection, std::uint32_t run, std::uint32_t rank, Timeout timeout) {
  return answer_roll(connection, Roll::arrived, static_cast<NodeId>(rank),
                     arrival(run) + raw(connection.node()), timeout);
}

Tried<std::vector<NodeId>> nodes_of_ranks(Connection& connection, const JobRecord& record, Timeout timeout) {
  if (!record.unlaunched) return placement(record);
  std::vector<NodeId> nodes;
  JOB_TRY(
      read_roll(connection, Roll::arrived, launchers_of(record), timeout, [&](NodeId, std::uint64_t answer) {
        nodes.push_back(static_cast<NodeId>(answer - arrival(record.run)));
      }));
  return nodes;
}

}  // namespace fdsm::job
