#include "client/rehearsal.h"

#include <csignal>
#include <set>

#include "arrays/connected.h"
#include "client/attachment.h"
#include "client/output/flushing.h"
#include "client/rehearsal_digests.h"
#include "job/record.h"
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

  /// At the first use in a job.
  void find_job(const Attachment& self) {
    const auto whole = Caller::Whole::to_the_end(*self.link);
    const auto record = job::read_record(*self.link);
    if (!record) return;
    const std::string id = std::to_string(record->job_id);
    std::error_code failure;
    for (std::size_t number = 0; !job; ++number) {
      const job::Rehearsal::Job next = run.job(number);
      for (const auto& folder : {next.digests(), next.restores()})
        std::filesystem::create_directories(folder, failure);
      std::filesystem::create_symlink(id, next.id(), failure);
      if (std::filesystem::read_symlink(next.id(), failure) == id || failure) job = next;
    }
    if (!steps) steps = job::StepRange::parse(read_file(job->steps()).value_or(""));
    awaits_stop = is_own_file(job->kills()) && !is_own_file(job->stop());
  }

  const job::Rehearsal run;
  std::optional<job::StepRange> steps =
      job::StepRange::parse(environment_variable(job::Rehearsal::steps_variable));
  std::optional<job::Rehearsal::Job> job{};
  bool awaits_stop = false;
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
  Script* const now = self.place->in_job && !self.link->inherited() ? script() : nullptr;
  if (now == nullptr) return nullptr;
  const std::lock_guard lock{now->mutex};
  if (!now->job) now->find_job(self);
  return now->job ? now : nullptr;
}

/// False if it was there already, or there is no such folder.
bool leave_mark(const std::filesystem::path& mark) {
  return static_cast<bool>(Fd{::open(mark.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)});
}

int write_digests(Attachment& self, const job::Rehearsal::Job& job, std::uint64_t step) {
  if (const int code = await_commit(self); code != FDSM_OK) return code;
  const auto entries = list_digests(self);
  if (!entries) return arrays::report(entries.error());
  const auto path = job.digests() / (std::to_string(step) + "." + std::to_string(self.place->rank));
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
  // A buffer may overflow at any time, and a checkpoint that is not saved flushes all.
  std::ignore = flushing::flush_output();
  if (self.place->rank == 0 && leave_mark(now->job->kills() / std::to_string(step)))
    ::kill(::getpid(), SIGKILL);
}

bool plays_stop(const Attachment& self, std::uint64_t step) {
  Script* const now = script_for(self);
  if (now == nullptr) return false;
  const std::lock_guard lock{now->mutex};
  return now->awaits_stop && now->steps && step > now->steps->last;
}

int note_checkpoint(Attachment& self, std::uint64_t step) {
  Script* const now = script_for(self);
  if (now == nullptr) return FDSM_OK;
  // The checkpoint is over, so the program could not finish this by repeating its call.
  const std::uint32_t timeout = self.timeout_ms.exchange(0);
  const int code = write_digests(self, *now->job, step);
  if (code == FDSM_OK && plays_stop(self, step)) {
    if (self.place->rank == 0 && leave_mark(now->job->stop())) ::kill(::getpid(), SIGKILL);
    std::ignore = fdsm_barrier(&self);  // No rank returns from a stop.
  }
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
  if (self.place->rank == 0) leave_mark(now->job->restores() / std::to_string(step));
}

}  // namespace fdsm::rehearsal
