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
    std::this_thread::sleep_for(std::chrono::microseconds(random() % slowest_us));
  }
}

void inspect_by_call(History& history, fdsm_t* dsm, unsigned cell) {
  history.call(Kind::inspect_by_call, cell, 0, [&](Record& record) {
    return fdsm_read(dsm, race::word_of(cell) * 8, &record.value, sizeof(record.value));
  });
}

// A process that is killed counts as refused.
void inspect_by_load(History& history, const char* socket, unsigned cell) {
  Record& record = history.begin(Kind::inspect_by_load, cell);
  const pid_t child = in_child([&] {
    alarm(patience_seconds);
    record.value = std::atomic_ref(Outsider(socket, true).words[race::word_of(cell)]).load();
  });
  int status = 0;
  waitpid(child, &status, 0);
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
  return fdsm_detach(self.dsm);
}

}  // namespace audit
