// Processes outside the racing job that read its cells: while it runs, and after it has ended.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <random>
#include <thread>

#include "race.h"
#include "workloads.h"

namespace audit {
namespace {

constexpr unsigned patience_seconds = 30;

// Only a job that lends keeps its locks from outsiders.
bool job_lends() { return std::getenv("FDSM_AUDIT_UNLENT") == nullptr; }

struct Outsider {
  Outsider(const char* socket, bool maps) {
    while (fdsm_attach(socket, &dsm) != FDSM_OK) std::this_thread::sleep_for(std::chrono::milliseconds(20));
    void* base = nullptr;
    if (maps && fdsm_map(dsm, &base) != FDSM_OK) _exit(1);
    words = static_cast<std::uint64_t*>(base);
  }

  fdsm_t* dsm = nullptr;
  std::uint64_t* words = nullptr;
};

template <class Action>
pid_t in_child(Action action) {
  const pid_t pid = fork();
  if (pid < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    action();
    _exit(0);
  }
  return pid;
}

// A caller gives up on a page that does not serve, and so goes on to the others. Now and then it starts
// afresh, which is the only way to tell that its node is gone.
void look_on(History& history, const char* socket, bool maps) {
  const Outsider self(socket, maps);
  std::mt19937_64 random(now_us());
  const unsigned slowest_us = 2000U << random() % 5;
  if (!maps) fdsm_set_timeout(self.dsm, 10U << random() % 6);
  for (unsigned failures = 0; failures < 30;) {
    if (race::read_cell(history, self.dsm, self.words, random() % race::cells) != FDSM_OK) failures++;
    if (!maps && job_lends() && random() % 20 == 0) {
      const int code =
          history.call(Kind::intrusion, 0, 0, [&](Record&) { return fdsm_lock(self.dsm, race::lock); });
      if (code == FDSM_OK || code == FDSM_HOLDER_DIED) fdsm_unlock(self.dsm, race::lock);
    }
    std::this_thread::sleep_for(std::chrono::microseconds(random() % slowest_us));
  }
}

std::uint32_t tells_of_loss(std::string_view message) {
  return message.find("lost") != std::string_view::npos && message.find("restore") != std::string_view::npos
             ? 1
             : 0;
}

void inspect_by_call(History& history, fdsm_t* dsm, unsigned cell) {
  history.call(Kind::inspect_by_call, cell, 0, [&](Record& record) {
    const int code = fdsm_read(dsm, race::word_of(cell) * 8, &record.value, sizeof(record.value));
    if (code != FDSM_OK) record.extra = tells_of_loss(fdsm_last_error());
    return code;
  });
}

// A process that is killed counts as refused.
void inspect_by_load(History& history, const char* socket, unsigned cell) {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) throw std::system_error(errno, std::generic_category(), "pipe");
  Record& record = history.begin(Kind::inspect_by_load, cell);
  const pid_t child = in_child([&] {
    dup2(ends[1], STDERR_FILENO);
    alarm(patience_seconds);
    record.value = std::atomic_ref(Outsider(socket, true).words[race::word_of(cell)]).load();
  });
  close(ends[1]);
  int status = 0;
  waitpid(child, &status, 0);
  std::array<char, 2000> message{};
  if (read(ends[0], message.data(), message.size() - 1) > 0) record.extra = tells_of_loss(message.data());
  close(ends[0]);
  History::end(record, status == 0 ? FDSM_OK : status == SIGKILL ? FDSM_UNAVAILABLE : FDSM_UNKNOWN);
}

}  // namespace

int onlook(History& history, const char* socket, const std::string& stop) {
  std::array<pid_t, 2> children{};
  for (; !std::filesystem::exists(stop); std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    for (const bool maps : {false, true}) {
      pid_t& child = children.at(maps ? 1 : 0);
      if (child == 0 || waitpid(child, nullptr, WNOHANG) != 0) {
        child = in_child([&] { look_on(history, socket, maps); });
      }
    }
  }
  return 0;
}

int inspect(History& history, const char* socket) {
  for (unsigned cell = 0; cell < race::cells; cell++) inspect_by_load(history, socket, cell);
  const Outsider self(socket, false);
  fdsm_set_timeout(self.dsm, patience_seconds * 1000);
  for (unsigned cell = 0; cell < race::cells; cell++) inspect_by_call(history, self.dsm, cell);
  return fdsm_detach(self.dsm);
}

int meddle(History& history, const char* socket) {
  const Outsider self(socket, false);
  fdsm_set_timeout(self.dsm, patience_seconds * 1000);
  history.call(Kind::meddling, 1, 0, [&](Record&) { return fdsm_checkpoint(self.dsm, 0); });
  if (job_lends())
    history.call(Kind::meddling, 0, 0, [&](Record&) { return fdsm_lock(self.dsm, race::lock); });
  return fdsm_detach(self.dsm);
}

}  // namespace audit
