// Confirms the family's stores before an exec, since the next program may know nothing of them.
// Notes that a rank's process leaves by exec. An older kernel would not let its node tell that from a kill.
#include <alloca.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>

#include "channel/encoding.h"
#include "client/commands.h"
#include "client/connection/caller.h"
#include "client/connection/confirmation.h"
#include "client/farewell.h"
#include "client/interpose/bounce.h"
#include "client/interpose/interposed.h"
#include "client/mapping.h"

namespace fdsm {
namespace {

using Strings = char* const*;

constinit Next<int(const char*, Strings, Strings)> next_execve{"execve"};
constinit Next<int(const char*, Strings, Strings)> next_execvpe{"execvpe"};
constinit Next<int(int, Strings, Strings)> next_fexecve{"fexecve"};
constinit Next<int(int, const char*, Strings, Strings, int)> next_execveat{"execveat"};
// Before any other initializer can step in front of them.
[[gnu::constructor(101)]] void find_exec() {
  look_up_early(next_execve, next_execvpe, next_fexecve, next_execveat);
}

// Encoded ahead, since that allocates, and a signal's handler may have interrupted malloc.
constinit Channel::Payload sync_payload{};
constinit Request sync_request{};
[[gnu::constructor(101)]] void encode_sync() { sync_request = encode_call(call::Sync{}, sync_payload); }

Request put_sync(Channel::Payload& payload) {
  std::copy_n(sync_payload.begin(), sync_request.length, payload.begin());
  return sync_request;
}

bool syncs(NodeLink& link) {
  // A signal's handler may have too little stack for a caller, and cannot use the heap.
  const Scratch room{sizeof(Caller)};
  if (room.data() == nullptr) end_process("it called exec, and has no memory to confirm its family's stores");
  const auto whole = Caller::Whole::to_the_end(link);
  Confirmation confirmation;
  auto* const caller = new (room.data()) Caller{link, {}};
  const Outcome outcome = caller->one(put_sync, [](const Channel::Payload&) {}, Caller::Pool::all).outcome;
  caller->~Caller();
  return confirmation.end_with(raw(outcome)) == raw(Outcome::ok);
}

/// Another thread may be detaching any handle of the program's, so a process with no mapping opens its own.
bool syncs_at(const char* socket) {
  Outcome outcome{};
  const auto link = NodeLink::open(socket, outcome, Timeout{});
  if (link) link->member().catch_up();
  return link && syncs(*link);
}

void confirm_or_end() {
  const Mapping* const mapping = Mapping::current();
  NodeLink* const mapper = mapping != nullptr ? &mapping->link() : nullptr;
  const char* const socket = family::creditor(mapper);
  if (socket == nullptr) return;
  const Uncancellable whole;
  if (mapper != nullptr && !mapper->has_its_files()) mapper->end();
  if (!(mapper != nullptr ? syncs(*mapper) : syncs_at(socket)))
    end_process("it called exec, and its family's stores may have been lost: ", last_error());
}

template <class Exec, class... Argument>
int leave_by(Exec& exec, Argument... arguments) {
  confirm_or_end();
  exit_if_objected_to();
  note_command(::getpid());
  Farewell* const farewell = own_farewell();
  if (farewell != nullptr) farewell->left = true;
  const int failure = exec(arguments...);
  if (farewell != nullptr) farewell->left = false;
  return failure;
}

/// `rest` has the arguments after the first, up to a null pointer, and then perhaps the environment.
template <class Function>
int leave_with_list(Next<Function>& exec, const char* program, const char* first, va_list rest,
                    bool has_environment) {
  va_list ahead;
  va_copy(ahead, rest);
  std::size_t count = 1;
  for (const char* last = first; last != nullptr; last = va_arg(ahead, const char*)) ++count;
  const Strings environment = has_environment ? va_arg(ahead, Strings) : environ;
  va_end(ahead);
  auto* const list =
      static_cast<char**>(alloca(count * sizeof(char*)));  // The caller may be a child of vfork.
  list[0] = const_cast<char*>(first);
  for (std::size_t index = 1; index < count; ++index) list[index] = va_arg(rest, char*);
  return leave_by(exec, program, list, environment);
}

}  // namespace

std::optional<long> exec_call(long number, const Arguments& arguments) {
  if (number != SYS_execve && number != SYS_execveat) return std::nullopt;
  const auto call = [&] { return static_cast<int>(unchecked_syscall(number, arguments)); };
  return leave_by(call);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int execve(const char* path, Strings list, Strings environment) noexcept {
  return leave_by(next_execve, path, list, environment);
}
int execvpe(const char* file, Strings list, Strings environment) noexcept {
  return leave_by(next_execvpe, file, list, environment);
}
int fexecve(int file, Strings list, Strings environment) noexcept {
  return leave_by(next_fexecve, file, list, environment);
}
int execveat(int folder, const char* path, Strings list, Strings environment, int flags) noexcept {
  return leave_by(next_execveat, folder, path, list, environment, flags);
}
int execv(const char* path, Strings list) noexcept { return leave_by(next_execve, path, list, environ); }
int execvp(const char* file, Strings list) noexcept { return leave_by(next_execvpe, file, list, environ); }

#define FDSM_EXEC_WITH_LIST(name, next, has_environment)                              \
  int name(const char* program, const char* first, ...) noexcept {                    \
    va_list rest;                                                                     \
    va_start(rest, first);                                                            \
    const int failure = leave_with_list(next, program, first, rest, has_environment); \
    va_end(rest);                                                                     \
    return failure;                                                                   \
  }
FDSM_EXEC_WITH_LIST(execl, next_execve, false)
FDSM_EXEC_WITH_LIST(execle, next_execve, true)
FDSM_EXEC_WITH_LIST(execlp, next_execvpe, false)

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
