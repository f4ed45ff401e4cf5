#include "client/output/library_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>

#include "client/connection/process.h"
#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"
#include "client/output/gates.h"

namespace fdsm::flushing {
namespace {

// A child of fork has an old copy of what these libraries have yet to write, which would undo the parent's
// work.
constinit std::array<Inode, 1024> inherited{};
constinit std::size_t inherited_count = 0;

void note_inherited() {
  inherited_count = 0;
  for_each_open_file([](Inode file, int) {
    if (inherited_count < inherited.size()) inherited[inherited_count++] = file;
  });
}

[[maybe_unused]] const bool knows_inherited = [] {
  if (has_forked_without_exec()) note_inherited();
  return run_in_children(note_inherited);
}();

/// This process has it from a fork, has not opened it again, and has written to it through no gate.
bool may_be_parents(const char* path) {
  struct stat status{};
  if (inherited_count == 0 || gates::has_written_since_fork(path)) return false;
  if (::stat(path, &status) != 0) return true;  // As after a chdir.
  const Inode file{status.st_dev, status.st_ino};
  auto unopened = std::count(inherited.begin(), inherited.begin() + inherited_count, file);
  if (unopened == 0) return false;
  for_each_open_file([&](Inode other, int) { unopened -= other == file ? 1 : 0; });
  return unopened >= 0;
}

}  // namespace

void for_each_open_file(const std::function<void(Inode, int)>& visit) {
  for_each_descriptor([&](int descriptor) {
    if (struct stat file{}; (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR &&
                            ::fstat(descriptor, &file) == 0 && S_ISREG(file.st_mode))
      visit({file.st_dev, file.st_ino}, descriptor);
  });
}

bool all_of_mpi_flush(std::size_t processes) {
  for (const char* name : {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS"}) {
    if (const char* const size = std::getenv(name)) return std::strtoul(size, nullptr, 10) <= processes;
  }
  return processes != 0;
}

void rebind(const LoadedObject& library,
            std::initializer_list<std::pair<const char*, std::uintptr_t>> routes) {
  for (const auto& [name, ours] : routes) {
    for (const auto* const slot : library.slots_for(name)) {
      // Otherwise another thread is still loading it.
      const bool is_bound = any_loaded_object([&](const LoadedObject& home) { return home.contains(*slot); });
      if (is_bound && *slot != ours) std::ignore = bind_slot(slot, at<void>(ours));
    }
  }
}

bool is_linked_in(std::uintptr_t function, std::string_view library) {
  Dl_info home{};
  if (::dladdr(at<void>(function), &home) == 0) return true;
  const std::string_view path = home.dli_fname;
  return !path.substr(path.rfind('/') + 1).starts_with(library);
}

// A gate can show a write, but not that there was none: a call through a pointer from dlsym passes no gate,
// and nor does one to a library that is linked in, or has just been loaded.
Result<bool> is_own(const char* path) {
  if (!may_be_parents(path)) return true;
  return may_flush_unguarded(std::string{path} + " (inherited through fork)");
}

}  // namespace fdsm::flushing
