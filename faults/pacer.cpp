// Preloaded into a job's ranks by the fault test. It notes when rank 0 is inside a checkpoint or a restore,
// so that faults can be aimed there, and holds the job back at a given step, so that it outlasts the faults.
#include <dlfcn.h>
#include <fcntl.h>
#include <fdsm.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <thread>

#include "system/fd.h"

namespace {

bool leads() { return std::string_view{std::getenv("FDSM_RANK")} == "0"; }

void note(const char* event, std::uint64_t step) {
  if (!leads()) return;
  const fdsm::Fd file{::open(std::getenv("FDSM_PACER_EVENTS"), O_WRONLY | O_APPEND | O_CLOEXEC)};
  ::dprintf(file.get(), "%s %s\n", event, std::to_string(step).c_str());
}

std::uint64_t last_step_allowed() {
  std::uint64_t step = 0;
  std::ifstream{std::getenv("FDSM_PACER_GATE")} >> step;
  return step;
}

std::uint64_t saves(fdsm_t* dsm) {
  std::uint64_t count = 0;
  fdsm_counter(dsm, "saves", &count);
  return count;
}

// If the test has laid its trap, stops this rank's node as soon as that has saved a part of the checkpoint.
// The test could not be quick enough, as it takes only milliseconds. A power cut follows.
void spring_trap(fdsm_t* dsm, std::uint64_t step) {
  if (!leads() || ::unlink(std::getenv("FDSM_PACER_TRAP")) != 0) return;
  pid_t node = 0;
  std::ifstream{std::filesystem::path{std::getenv("FDSM_SOCKET")}.replace_filename("pid")} >> node;
  if (node <= 0) std::abort();
  std::thread{[dsm, step, node, before = saves(dsm)] {
    while (saves(dsm) == before) std::this_thread::yield();
    ::kill(node, SIGSTOP);
    note("trapped", step);
  }}.detach();
}

bool must_stay(std::uint64_t step) { return leads() && step >= last_step_allowed(); }

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

int fdsm_checkpoint(fdsm_t* dsm, uint64_t step) {
  spring_trap(dsm, step);
  note("checkpoint", step);
  const int code = real<decltype(fdsm_checkpoint)>("fdsm_checkpoint")(dsm, step);
  note("saved", step);
  while (must_stay(step)) ::usleep(2000);
  return code;
}

int fdsm_checkpoint_start(fdsm_t* dsm, uint64_t step) {
  spring_trap(dsm, step);
  note("checkpoint", step);
  const int code = real<decltype(fdsm_checkpoint_start)>("fdsm_checkpoint_start")(dsm, step);
  note("saved", step - 1);  // The ocean takes one at every step.
  note("saving", step);
  if (must_stay(step) && fdsm_checkpoint_wait(dsm) == FDSM_OK) note("saved", step);
  while (must_stay(step)) ::usleep(2000);
  return code;
}

int fdsm_step(fdsm_t* dsm, uint64_t step) {
  const int code = real<decltype(fdsm_step)>("fdsm_step")(dsm, step);
  note("stepped", step);
  while (must_stay(step)) ::usleep(2000);
  return code;
}

int fdsm_restore(fdsm_t* dsm, uint64_t* step) {
  note("restore", 0);
  const int code = real<decltype(fdsm_restore)>("fdsm_restore")(dsm, step);
  note("restored", *step);
  return code;
}
