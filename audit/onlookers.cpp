// Processes outside a job that read its cells: while it runs, and after it has ended.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "cells.h"
#include "workloads.h"

namespace audit {
namespace {

constexpr unsigned patience_seconds = 60;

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

enum class Habit : std::uint8_t { loads, reads, waits };

// A caller gives up on a page that does not serve, and so goes on to the others. Now and then it starts
// afresh, which is the only way to tell that its node is gone.
void look_on(History& history, const Cells& cells, const char* socket, Habit habit) {
  std::mt19937_64 random(now_us());
  const Outsider self(socket, habit == Habit::loads || random() % 3 == 0);
  const unsigned slowest_us = cells.pace_us << random() % 5;
  fdsm_set_timeout(self.dsm, 10U << random() % 6);
  const auto pick = [&] { return random() % 3 != 0 ? cells.in_fashion(history, 1) : random() % cells.count; };
  const auto wait = [&](unsigned cell, std::uint64_t least) {
    history.call(Kind::wait, cell, least,
                 [&](Record&) { return fdsm_wait_at_least(self.dsm, cells.word_of(cell) * 8, least); });
  };
  std::uint64_t newest = 0;
  for (unsigned failures = 0; failures < 30;) {
    const unsigned cell = pick();
    std::uint64_t value = 0;
    if (habit == Habit::loads) {
      cells.load(history, self.words, cell);
    } else if (habit == Habit::waits && random() % 4 != 0) {
      wait(cell, (newest + 1) & ~final_tick);  // For any store of the step under way.
    } else if (cells.read(history, self.dsm, cell, value) != FDSM_OK) {
      failures++;
    } else if (habit == Habit::waits) {
      newest = std::max(newest, value);
      if (random() % 2 == 0) wait(cell, value + 1);
    }
    std::this_thread::sleep_for(std::chrono::microseconds(random() % slowest_us));
  }
}

// It is seldom enough for the ranks to go back to passing the page themselves.
void glance_on(History& history, const char* socket, Habit habit) {
  std::mt19937_64 random(now_us());
  const Outsider self(socket, habit == Habit::loads);
  for (int code = FDSM_OK; code == FDSM_OK;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % 2000));
    const unsigned rank = random() % 5;
    const std::uint64_t word = strip_in_steps(rank);
    code = history.call(Kind::glance, rank, 0, [&](Record& record) -> int {
      if (habit == Habit::reads) return fdsm_read(self.dsm, word * 8, &record.value, 8);
      record.value = std::atomic_ref(self.words[word]).load();
      return FDSM_OK;
    });
  }
}

// Has a child for each habit until `stop` exists, and records those that a signal ends.
template <class Action>
int keep_children(History& history, std::initializer_list<Habit> habits, const std::string& stop,
                  Action action) {
  std::map<Habit, pid_t> children;
  for (; !std::filesystem::exists(stop); std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    for (const Habit habit : habits) {
      int status = 0;
      if (children.contains(habit) && waitpid(children[habit], &status, WNOHANG) == 0) continue;
      if (WIFSIGNALED(status)) History::end(history.begin(Kind::ended, 0, WTERMSIG(status)), FDSM_OK);
      children[habit] = in_child([&] { action(habit); });
    }
  }
  return 0;
}

}  // namespace

int glance(History& history, const char* socket, const std::string& stop) {
  return keep_children(history, {Habit::loads, Habit::reads}, stop,
                       [&](Habit habit) { glance_on(history, socket, habit); });
}

int onlook(History& history, const Cells& cells, const char* socket, const std::string& stop) {
  return keep_children(history, {Habit::loads, Habit::reads, Habit::waits}, stop,
                       [&](Habit habit) { look_on(history, cells, socket, habit); });
}

// If it is killed or hangs, its last record has no answer, which counts as a refusal.
int inspect(History& history, const Cells& cells, const char* socket) {
  alarm(patience_seconds);
  const Outsider self(socket, true);
  std::mt19937_64 random(now_us());
  for (unsigned cell = 0; cell < cells.count; cell++) {
    std::uint64_t value = 0;
    const bool load_first = random() % 2 == 0;
    if (load_first) cells.load(history, self.words, cell, Kind::inspect_by_load);
    cells.read(history, self.dsm, cell, value, Kind::inspect_by_call);
    if (!load_first) cells.load(history, self.words, cell, Kind::inspect_by_load);
  }
  return fdsm_detach(self.dsm);
}

int meddle(History& history, const char* socket) {
  const Outsider self(socket, false);
  fdsm_set_timeout(self.dsm, patience_seconds * 1000);
  history.call(Kind::meddling, 1, 0, [&](Record&) { return fdsm_checkpoint(self.dsm, 0); });
  return fdsm_detach(self.dsm);
}

int stray(History& history, const char* socket, const char* other) {
  alarm(patience_seconds);
  const Outsider self(socket, true);
  const auto attach = [&] {
    fdsm_t* second = nullptr;
    history.call(Kind::straying, 0, 0, [&](Record&) { return fdsm_attach(other, &second); });
  };
  waitpid(in_child(attach), nullptr, 0);
  attach();
  return fdsm_detach(self.dsm);
}

}  // namespace audit
