// Preloaded, this breaks one promise in a running system, to show that the recorder sees it.
#include <dlfcn.h>
#include <fdsm.h>
#include <sys/file.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

bool breaks(std::string_view what) {
  const char* chosen = std::getenv("FDSM_AUDIT_SABOTAGE");
  return chosen != nullptr && chosen == what;
}

template <class Function>
Function* real(Function* /*ours*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int fdsm_barrier(fdsm_t* dsm) { return breaks("barrier") ? FDSM_OK : real(fdsm_barrier, __func__)(dsm); }

int fdsm_wait_at_least(fdsm_t* dsm, uint64_t offset, uint64_t value) {
  return real(fdsm_wait_at_least, __func__)(dsm, offset, breaks("wait") ? value - 1 : value);
}

int fdsm_checkpoint(fdsm_t* dsm, uint64_t step) {
  return real(fdsm_checkpoint, __func__)(dsm, breaks("step") ? step + 1 : step);
}

// A node then believes that its predecessor's programs have all ended.
int flock(int file, int operation) noexcept {
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), error);
  return breaks("proof") && path.filename() == "incarnation" ? 0 : real(flock, __func__)(file, operation);
}
}
#pragma GCC visibility pop
