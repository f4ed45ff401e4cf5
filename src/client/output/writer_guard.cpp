#include "client/output/writer_guard.h"

#include <climits>
#include <mutex>

#include "client/mapping.h"
#include "client/output/renames.h"
#include "client/output/rewritten_files.h"
#include "client/output/unseen_failures.h"
#include "job/participant.h"

namespace fdsm::writer_guard {
namespace {

/// Never destroyed, since the process writes as it exits.
struct State {
  std::mutex mutex;
  const NodeLink* link = nullptr;
  std::optional<job::Ticket> ticket;
  std::array<char, PATH_MAX> socket{};
  bool is_wanted = false;
  bool sees_new_threads = false;
  bool is_relieved = false;
  std::atomic<bool> keeps_file = false;
  Guard* guard = nullptr;
};
constinit State state;
[[maybe_unused]] const bool ends_in_children = run_in_children([] { new (&state) State; });

Result<> stand() {
  if (state.link == nullptr || !state.is_wanted) return {};
  state.link->channel().writes_files = true;
  if (state.is_relieved || state.guard != nullptr) return {};
  auto guard = Guard::start(*state.link, -1, state.sees_new_threads, [] { return state.link->usable(); });
  FDSM_TRY(guard);
  state.guard = guard->release();
  return {};
}

void stand_again() {
  if (const Result<> stands = stand(); !stands)
    end_process("its kept files have lost their guard: ", stands.error().message);
}

void note_link(const NodeLink& link) {
  if (state.link != nullptr) return;
  state.link = &link;
  state.ticket = job::Ticket::from_environment();
  state.socket = {};
  link.socket_path().native().copy(state.socket.data(), state.socket.size() - 1);
}

void stand_alone() {
  Outcome outcome{};
  auto own = NodeLink::open(state.socket.data(), outcome, Timeout{}, NodeLink::Role::command);
  if (!own || !job::Participant{*own}.enter(state.ticket))
    end_process("it has lost its node: ", last_error());
  delete std::exchange(state.guard, nullptr);
  state.link = own.release();
  stand_again();
}

Result<> begin_with(const NodeLink& link, const Result<bool>& sees_new_threads) {
  const std::lock_guard lock{state.mutex};
  if (!sees_new_threads || !link.is_rank()) return {};
  note_link(link);
  state.is_wanted = true;
  state.sees_new_threads = *sees_new_threads;
  return stand();
}

}  // namespace

Result<> begin(const NodeLink& link) {
  const Result<bool> sees_new_threads = prepare_for_guard();
  state.keeps_file = true;
  if (sees_new_threads) {
    watch_unseen_failures();
    renames::watch();
  }
  return begin_with(link, sees_new_threads);
}

Result<> begin_for_formats(const NodeLink& link) {
  if (!link.is_rank() || link.channel().writes_files) return {};
  // A mapping's guard ends with the detach, and files are often closed after that.
  if (Mapping::current() == nullptr ? rewritten_files::has_library() : rewritten_files::has_opened_any())
    return begin_with(link, prepare_for_guard());
  const std::lock_guard lock{state.mutex};
  note_link(link);
  return {};
}

void before_opening() {
  std::unique_lock lock{state.mutex};
  if (!state.ticket || (state.is_wanted && state.link != nullptr)) return;
  lock.unlock();
  const Result<bool> sees_new_threads = prepare_for_guard();
  if (!sees_new_threads) return;
  lock.lock();
  state.is_wanted = true;
  state.sees_new_threads = *sees_new_threads;
  state.link == nullptr ? stand_alone() : stand_again();
}

Relief::Relief() {
  const std::lock_guard lock{state.mutex};
  state.is_relieved = true;
  delete std::exchange(state.guard, nullptr);
}

Relief::~Relief() {
  const std::lock_guard lock{state.mutex};
  state.is_relieved = false;
  stand_again();
}

void outlive(const NodeLink& link) {
  const std::lock_guard lock{state.mutex};
  if (state.link == &link && state.is_wanted && (state.keeps_file || rewritten_files::has_opened_any()))
    stand_alone();
}

void end_with(const NodeLink& link) {
  const std::lock_guard lock{state.mutex};
  if (state.link != &link) return;
  delete std::exchange(state.guard, nullptr);
  state.link = nullptr;
}

}  // namespace fdsm::writer_guard
