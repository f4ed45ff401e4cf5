// Preloaded, it makes a small model's steps as long as a large one's, until there is a file named "hurry".
#include <dlfcn.h>
#include <fdsm.h>
#include <unistd.h>

extern "C" int fdsm_checkpoint(fdsm_t* dsm, uint64_t step) {
  if (::access("hurry", F_OK) != 0) ::usleep(500'000);
  return reinterpret_cast<decltype(&fdsm_checkpoint)>(::dlsym(RTLD_NEXT, "fdsm_checkpoint"))(dsm, step);
}
