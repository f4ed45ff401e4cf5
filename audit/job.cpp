// A job that updates its state in place. Every round adds to each cell once, so each cell tells its round.
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "rank.h"
#include "workloads.h"

namespace audit {
namespace {

constexpr std::uint64_t rounds_a_step = 3, cells = 16'384;
constexpr std::uint64_t stripe = 200;  // Less than a page, so that neighbours share pages.
constexpr std::uint64_t added = cells, locked = added + page_words, last_step = locked + page_words;

// The round that the whole state is at, or `garbage` if its parts disagree.
std::uint64_t round_of(const std::uint64_t* words, std::uint64_t ranks) {
  const std::uint64_t round = words[0];
  for (std::uint64_t i = 0; i < cells; i++) {
    if (words[i] != round * (2 * i + 1)) return garbage;
  }
  return words[added] == round * ranks && words[locked] == round * ranks ? round : garbage;
}

// From a process of its own, since one that may not store is killed. That counts as a refusal.
int store_and_sync(const char* socket, std::uint64_t word) {
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child == 0) {
    alarm(2);
    fdsm_t* dsm = nullptr;
    void* base = nullptr;
    if (fdsm_attach(socket, &dsm) != FDSM_OK || fdsm_map(dsm, &base) != FDSM_OK) _exit(1);
    static_cast<volatile std::uint64_t*>(base)[word] = garbage;
    _exit(fdsm_sync(dsm) == FDSM_OK ? 0 : 1);
  }
  int status = 0;
  waitpid(child, &status, 0);
  return status == 0 ? FDSM_OK : status == SIGKILL ? FDSM_INVALID : FDSM_UNKNOWN;
}

}  // namespace

int job(History& history, const std::string& stop) {
  const Rank self(history);
  fdsm_t* dsm = self.dsm;
  std::uint64_t* words = self.words;
  const unsigned rank = self.number, ranks = self.ranks;
  const auto barrier = [&](std::uint64_t number) {
    self.call(Kind::barrier, number, [&](Record&) { return fdsm_barrier(dsm); });
  };
  const auto observe = [&](std::uint64_t round) {
    Record& record = history.begin(Kind::state, rank, 0, static_cast<std::uint32_t>(round));
    record.value = round_of(words, ranks);
    History::end(record, FDSM_OK);
  };

  auto step = self.restore();
  while (words[last_step] == 0) {
    for (auto round = step * rounds_a_step; round < (step + 1) * rounds_a_step; round++) {
      observe(round);
      barrier(2 * round);
      for (std::uint64_t i = 0; i < cells; i++) {
        if ((i / stripe + round) % ranks == rank) words[i] += 2 * i + 1;
      }
      self.call(Kind::add, 0, [&](Record&) { return fdsm_fetch_add(dsm, added * 8, 1, nullptr); });
      self.call(Kind::lock, 0, [&](Record&) { return fdsm_lock(dsm, 0); });
      words[locked]++;
      self.call(Kind::unlock, 0, [&](Record&) { return fdsm_unlock(dsm, 0); });
      barrier(2 * round + 1);
    }
    if (rank == 0 && std::filesystem::exists(stop)) words[last_step] = 1;
    self.checkpoint(++step);
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  observe(step * rounds_a_step);
  return fdsm_detach(dsm);
}

int intrude(History& history, const char* socket, const std::string& stop) {
  constexpr int tries_a_handle = 40;
  const auto pause = [] { std::this_thread::sleep_for(std::chrono::milliseconds(20)); };
  for (; !std::filesystem::exists(stop); pause()) {
    fdsm_t* dsm = nullptr;
    if (fdsm_attach(socket, &dsm) != FDSM_OK) continue;
    fdsm_set_timeout(dsm, 1000);
    for (int i = 0; i < tries_a_handle && !std::filesystem::exists(stop); i++, pause()) {
      const std::uint64_t target = now_us() % cells * 8;
      std::uint64_t seen = 0;  // Not judged. It leaves a copy on this node for the next restore to deal with.
      if (i % 4 == 3) fdsm_read(dsm, target, &seen, sizeof(seen));
      const int code = history.call(Kind::intrusion, 0, 0, [&](Record&) {
        return i % 2 == 0 ? fdsm_write(dsm, target, &garbage, sizeof(garbage))
                          : fdsm_fetch_add(dsm, added * 8, 1, nullptr);
      });
      if (code != FDSM_OK && code != FDSM_INVALID) break;
    }
    fdsm_detach(dsm);
    history.call(Kind::intrusion, 0, 0, [&](Record&) { return store_and_sync(socket, now_us() % cells); });
  }
  return 0;
}

}  // namespace audit
