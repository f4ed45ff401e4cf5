// Preloaded, this breaks one promise in a running system, to show that the recorder sees it.
#include <dlfcn.h>
#include <fdsm.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <map>
#include <string>
#include <utility>

namespace {

bool breaks(std::string_view what) {
  const char* chosen = std::getenv("FDSM_AUDIT_SABOTAGE");
  return chosen != nullptr && chosen == what;
}

bool passes_over(uint64_t step) { return breaks("seldom") && step > 500; }

template <class Function>
Function* real(Function* /*ours*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// `fdsm load` does nothing, or `fdsm join` or `run` ends with 0 whatever has happened.
[[gnu::constructor]] void break_command(int count, char** words) {
  if (count >= 2 && breaks("stop") && std::string_view(words[1]) == "run") std::atexit([] { _exit(0); });
  if (count < 2 || !breaks(words[1])) return;
  if (breaks("load") && std::string_view(words[0]).ends_with("/fdsm")) _exit(0);
  if (breaks("join")) std::atexit([] { _exit(0); });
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

int fdsm_checkpoint_start(fdsm_t* dsm, uint64_t step) {
  return breaks("start") ? fdsm_barrier(dsm) : real(fdsm_checkpoint_start, __func__)(dsm, step);
}

// A checkpoint gets the number of the step before, or is not taken.
int fdsm_step(fdsm_t* dsm, uint64_t step) {
  if (passes_over(step)) return FDSM_OK;
  return real(fdsm_step, __func__)(dsm, breaks("late") ? step - 1 : step);
}

int fdsm_checkpoint_due(fdsm_t* dsm, uint64_t step, int* due) {
  *due = 0;
  if (passes_over(step)) return FDSM_OK;
  const int code = real(fdsm_checkpoint_due, __func__)(dsm, breaks("late") ? step - 1 : step, due);
  if (breaks("due")) *due = 0;
  return code;
}

int fdsm_before_checkpoint(fdsm_t* dsm, int (*function)(void*), void* argument) {
  return breaks("hook") && fdsm_rank(dsm) == 1
             ? FDSM_OK
             : real(fdsm_before_checkpoint, __func__)(dsm, function, argument);
}

// A variable that has moved is still taken from its first place.
int fdsm_protect(fdsm_t* dsm, const char* name, void* pointer, size_t bytes) {
  static std::map<std::string, void*> first;
  return real(fdsm_protect, __func__)(
      dsm, name, breaks("protect") ? first.emplace(name, pointer).first->second : pointer, bytes);
}

int fdsm_keep_file(fdsm_t* dsm, const char* path) {
  return breaks("keep") ? FDSM_OK : real(fdsm_keep_file, __func__)(dsm, path);
}

// The block's first 32 pages outlast a restore that the program asks for.
int fdsm_restore(fdsm_t* dsm, uint64_t* step) {
  static unsigned calls = 0;
  void* base = nullptr;
  if (!breaks("leftover") || calls++ == 0 || fdsm_map(dsm, &base) != FDSM_OK) {
    return real(fdsm_restore, __func__)(dsm, step);
  }
  const std::string before(static_cast<char*>(base), std::size_t{32} * FDSM_PAGE_SIZE);
  const int code = real(fdsm_restore, __func__)(dsm, step);
  before.copy(static_cast<char*>(base), before.size());
  return code;
}

// The last bit of a sum differs, as it would in another order.
int fdsm_allreduce(fdsm_t* dsm, void* values, size_t count, int type, int op) {
  const int code = real(fdsm_allreduce, __func__)(dsm, values, count, type, op);
  if (breaks("sum") && (type == FDSM_FLOAT64 || op == FDSM_SUM)) *static_cast<unsigned char*>(values) ^= 1;
  return code;
}

int fdsm_tile_refresh(fdsm_t* dsm, const fdsm_tile_t* tile) {
  static std::atomic<unsigned> calls;
  return breaks("refresh") && ++calls % 100 == 0 ? FDSM_OK : real(fdsm_tile_refresh, __func__)(dsm, tile);
}

// A byte changes in the middle of a tile of one dimension.
int fdsm_tile_open(fdsm_t* dsm, const char* name, const fdsm_tiling_t* tiling, fdsm_tile_t* out) {
  const int code = real(fdsm_tile_open, __func__)(dsm, name, tiling, out);
  if (breaks("recut") && code == FDSM_OK && tiling->dimensions == 1) static_cast<char*>(out->data)[100] ^= 1;
  return code;
}

// A box of three dimensions has its first two cells swapped.
int fdsm_array_get(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, void* to) {
  const int code = real(fdsm_array_get, __func__)(dsm, name, type, dimensions, first, count, to);
  auto* cells = static_cast<uint64_t*>(to);
  if (breaks("get") && dimensions == 3) std::swap(cells[0], cells[1]);
  return code;
}

// A put is dropped, or one of unknown outcome is said not to have happened.
int fdsm_array_put(fdsm_t* dsm, const char* name, int type, int dimensions, const int64_t* first,
                   const int64_t* count, const void* from) {
  if (breaks("put")) return FDSM_OK;
  const int code = real(fdsm_array_put, __func__)(dsm, name, type, dimensions, first, count, from);
  return breaks("doubt") && code == FDSM_UNKNOWN ? FDSM_UNAVAILABLE : code;
}

// A broadcast that is made again changes a bit.
int fdsm_broadcast(fdsm_t* dsm, void* data, size_t bytes, int root) {
  static int last = FDSM_OK;
  const int before = std::exchange(last, real(fdsm_broadcast, __func__)(dsm, data, bytes, root));
  if (breaks("repeat") && before != FDSM_OK && last == FDSM_OK) *static_cast<unsigned char*>(data) ^= 1;
  return last;
}

// A write is only a store, in a rank that maps the block.
int fdsm_write(fdsm_t* dsm, uint64_t offset, const void* from, size_t bytes) {
  void* base = nullptr;
  if (!breaks("write") || fdsm_map(dsm, &base) != FDSM_OK) {
    return real(fdsm_write, __func__)(dsm, offset, from, bytes);
  }
  std::memcpy(static_cast<char*>(base) + offset, from, bytes);
  return FDSM_OK;
}

// A read that fails, or any read, gives what the last one of that word gave.
int fdsm_read(fdsm_t* dsm, uint64_t offset, void* to, size_t bytes) {
  static thread_local std::map<uint64_t, uint64_t> last;
  const int code = real(fdsm_read, __func__)(dsm, offset, to, bytes);
  if (breaks("glance") && bytes == 8 && code == FDSM_OK) std::swap(last[offset], *static_cast<uint64_t*>(to));
  if (!breaks("cache") || bytes != 8 || (code != FDSM_OK && !last.contains(offset))) return code;
  if (code == FDSM_OK) std::memcpy(&last[offset], to, bytes);
  std::memcpy(to, &last[offset], bytes);
  return FDSM_OK;
}

int fdsm_lock(fdsm_t* dsm, uint32_t id) {
  return breaks("lock") ? FDSM_OK : real(fdsm_lock, __func__)(dsm, id);
}

int fdsm_unlock(fdsm_t* dsm, uint32_t id) {
  return breaks("lock") ? FDSM_OK : real(fdsm_unlock, __func__)(dsm, id);
}

// The block seems to be unmapped, though it is not.
int munmap(void* start, size_t bytes) noexcept {
  const bool in_block = reinterpret_cast<std::uintptr_t>(start) >> 40 == 0x30;
  // dlsym would find libc's munmap and not the library's, which would break this promise in every run.
  return in_block && breaks("unmap") ? 0 : static_cast<int>(syscall(SYS_munmap, start, bytes));
}

// Now and then, one bit changes in the middle of a compressed batch of about one page.
int LZ4_decompress_safe(const char* from, char* to, int bytes, int room) {
  static std::atomic<unsigned> seen;
  const int size = real(LZ4_decompress_safe, __func__)(from, to, bytes, room);
  if (size > FDSM_PAGE_SIZE && size < FDSM_PAGE_SIZE + 500 && breaks("unpack") && ++seen % 50 == 0)
    to[size / 2] ^= 1;
  return size;
}

// A node then believes that its predecessor's programs have all ended.
int flock(int file, int operation) noexcept {
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), error);
  return breaks("proof") && path.filename() == "incarnation" ? 0 : real(flock, __func__)(file, operation);
}
}
#pragma GCC visibility pop
