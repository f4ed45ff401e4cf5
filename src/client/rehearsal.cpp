#include "client/rehearsal.h"

#include <csignal>
#include <set>

#include "arrays/connected.h"
#include "client/attachment.h"
#include "client/output/flushing.h"
#include "client/rehearsal_digests.h"
#include "job/rehearsal.h"
#include "system/files.h"

namespace fdsm::rehearsal {
namespace {

struct Script {
  struct Untried {
    std::uint64_t step;
    const Attachment* handle;
    int process;
  };

  [[nodiscard]] bool chooses(std::uint64_t step) const {
    if (steps) return steps->has(step);
    return step != 0 && (chosen.size() < job::Rehearsal::usual_steps || chosen.contains(step));
  }

  const job::Rehearsal run;
  const std::optional<job::StepRange> steps =
      job::StepRange::parse(environment_variable(job::Rehearsal::steps_variable));
  std::mutex mutex{};
  std::set<std::uint64_t> chosen{};
  bool follows_chosen = false;  ///< Then the next step shows what a restart has done.
  std::optional<Untried> untried{};
};

/// Null outside a rehearsal. It is never destroyed, since a program may detach as it exits.
Script* script() {
  static Script* const only = []() -> Script* {
    const auto run = job::Rehearsal::current();
    return run ? new Script{*run} : nullptr;
  }();
  return only;
}

Script* script_for(const Attachment& self) {
  return script() != nullptr && self.place->in_job && !self.link->inherited() ? script() : nullptr;
}

/// False if it was there already, or there is no such folder.
bool leave_mark(const std::filesystem::path& folder, std::uint64_t step) {
  const std::filesystem::path mark = folder / std::to_string(step);
  return static_cast<bool>(Fd{::open(mark.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)});
}

int write_digests(Attachment& self, const job::Rehearsal& run, std::uint64_t step) {
  if (const int code = await_commit(self); code != FDSM_OK) return code;
  const auto entries = list_digests(self);
  if (!entries) return arrays::report(entries.error());
  const auto path = run.digests() / (std::to_string(step) + "." + std::to_string(self.place->rank));
  if (const Result<> written = write_private_file(path, *entries); !written)
    return fail(Outcome::invalid, written.error().message);
  return fdsm_barrier(&self);  // No rank stores before the block has been read.
}

}  // namespace

int check_socket(const char* socket) {
  if (script() == nullptr) return FDSM_OK;
  const std::string path{socket != nullptr ? socket : environment_variable("FDSM_SOCKET")};
  std::error_code ignored;
  if (path.empty() ||
      job::lies_within(std::filesystem::weakly_canonical(plain_path(path), ignored), script()->run.folder))
    return FDSM_OK;
  return fail(Outcome::invalid, "a rehearsal uses only a cluster of its own, and not the one at " + path);
}

std::optional<bool> is_due(const Attachment& self, std::uint64_t step) {
  Script* const now = script_for(self);
  if (now == nullptr) return std::nullopt;
  const std::lock_guard lock{now->mutex};
  return now->follows_chosen || now->chooses(step);
}

void fail_once(const Attachment& self) {
  Script* const now = script_for(self);
  if (now == nullptr) return;
  std::unique_lock lock{now->mutex};
  if (!now->untried || now->untried->handle != &self || now->untried->process != ::getpid()) return;
  const std::uint64_t step = now->untried->step;
  now->untried.reset();
  lock.unlock();
  std::ignore = flushing::flush_streams();  // A buffer may overflow at any time.
  if (self.place->rank == 0 && leave_mark(now->run.kills(), step)) ::kill(::getpid(), SIGKILL);
}

int note_checkpoint(Attachment& self, std::uint64_t step) {
  Script* const now = script_for(self);
  if (now == nullptr) return FDSM_OK;
  // The checkpoint is over, so the program could not finish this by repeating its call.
  const std::uint32_t timeout = self.timeout_ms.exchange(0);
  const int code = write_digests(self, now->run, step);
  self.timeout_ms = timeout;
  const std::lock_guard lock{now->mutex};
  now->follows_chosen = now->chooses(step);
  if (now->follows_chosen) {
    now->chosen.insert(step);
    now->untried = {step, &self, ::getpid()};
  }
  return code;
}

void note_restore(const Attachment& self, std::uint64_t step) {
  Script* const now = script_for(self);
  if (now == nullptr) return;
  const std::lock_guard lock{now->mutex};
  now->follows_chosen = now->chooses(step);
  if (self.place->rank == 0) leave_mark(now->run.restores(), step);
}

}  // namespace fdsm::rehearsal
