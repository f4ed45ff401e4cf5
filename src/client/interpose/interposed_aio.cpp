// POSIX asynchronous I/O, on which MPI-IO's non-blocking calls rest. libc's workers go straight to the
// kernel. So a request whose buffer is in the block is carried out at once, by the library's own file calls.
#include <aio.h>
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <vector>

#include "client/interpose/interposed.h"
#include "client/mapped_range.h"
#include "client/mapping.h"

namespace fdsm {
namespace {

constinit Next<int(aiocb*)> next_aio_read{"aio_read"}, next_aio_write{"aio_write"};
constinit Next<int(int, aiocb*)> next_aio_fsync{"aio_fsync"};
constinit Next<int(int, aiocb* const*, int, sigevent*)> next_lio_listio{"lio_listio"};

[[maybe_unused]] const bool looked_up_early =
    look_up_early(next_aio_read, next_aio_write, next_aio_fsync, next_lio_listio);

enum class Handling : std::uint8_t { by_libc, at_once, refused };

/// libc keeps no copy of a request, so this changes the caller's.
Handling prepare(aiocb& request, int operation) {
  if (!relay_notification(request.aio_sigevent)) return Handling::refused;
  if (!in_block(const_cast<void*>(request.aio_buf))) return Handling::by_libc;
  if (::lseek(request.aio_fildes, 0, SEEK_CUR) >= 0 || errno != ESPIPE) return Handling::at_once;
  // It might wait for ever for what the caller does next.
  if (operation == LIO_WRITE && Mapping::current()->serves_kernel_faults()) return Handling::by_libc;
  refuse(EFAULT, "asynchronous I/O between the block and a pipe or socket", "; use other memory, and copy");
  return Handling::refused;
}

/// libc carries out the requests for one descriptor in order.
void await_earlier_requests(int fd) {
  aiocb last{.aio_fildes = fd, .aio_sigevent = {.sigev_notify = SIGEV_NONE}};
  const aiocb* const list = &last;
  if (next_aio_write(&last) != 0) return;
  while (::aio_error(&last) == EINPROGRESS) ::aio_suspend(&list, 1, nullptr);
}

/// False if the transfer failed, which aio_error then tells.
bool carry_out(aiocb& request, int operation) {
  const Uncancellable whole;
  const int fd = request.aio_fildes;
  void* const buffer = const_cast<void*>(request.aio_buf);
  if ((::fcntl(fd, F_GETFL) & O_APPEND) != 0) await_earlier_requests(fd);
  const ssize_t result = operation == LIO_READ ? ::pread(fd, buffer, request.aio_nbytes, request.aio_offset)
                                               : ::pwrite(fd, buffer, request.aio_nbytes, request.aio_offset);
  request.__return_value = result;
  request.__error_code = result < 0 ? errno : 0;
  // An empty list is complete, so libc sends its notification.
  aiocb* const none = nullptr;
  next_lio_listio(LIO_NOWAIT, &none, 0, &request.aio_sigevent);
  return result >= 0;
}

int submit(Next<int(aiocb*)>& next, aiocb& request, int operation) {
  const Handling handling = prepare(request, operation);
  if (handling == Handling::by_libc) return next(&request);
  if (handling == Handling::at_once) carry_out(request, operation);
  return handling == Handling::refused ? -1 : 0;
}

int submit_list(int mode, std::span<aiocb* const> list, sigevent* event) {
  std::vector<aiocb*> own;
  std::vector<aiocb*> others{nullptr};  // libc's list must not be null.
  for (aiocb* const request : list) {
    if (request == nullptr || request->aio_lio_opcode == LIO_NOP) continue;
    const Handling handling = prepare(*request, request->aio_lio_opcode);
    if (handling == Handling::refused) return -1;
    (handling == Handling::at_once ? own : others).push_back(request);
  }
  bool failed = false;
  for (aiocb* const request : own) failed |= !carry_out(*request, request->aio_lio_opcode);
  const int result = next_lio_listio(mode, others.data(), static_cast<int>(others.size()), event);
  return result == 0 && failed && mode == LIO_WAIT ? through_errno(EIO) : result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int aio_read(aiocb* request) noexcept { return submit(next_aio_read, *request, LIO_READ); }
int aio_write(aiocb* request) noexcept { return submit(next_aio_write, *request, LIO_WRITE); }

int aio_fsync(int operation, aiocb* request) noexcept {
  return relay_notification(request->aio_sigevent) ? next_aio_fsync(operation, request) : -1;
}

int lio_listio(int mode, aiocb* const list[], int count, sigevent* event) noexcept {
  if (count < 0 || (mode != LIO_WAIT && mode != LIO_NOWAIT)) return next_lio_listio(mode, list, count, event);
  return with_relay(event, -1, [&](sigevent* relayed) {
    return submit_list(mode, {list, static_cast<std::size_t>(count)}, relayed);
  });
}

[[gnu::alias("aio_read")]] int aio_read64(aiocb64*) noexcept;
[[gnu::alias("aio_write")]] int aio_write64(aiocb64*) noexcept;
[[gnu::alias("aio_fsync")]] int aio_fsync64(int, aiocb64*) noexcept;
[[gnu::alias("lio_listio")]] int lio_listio64(int, aiocb64* const[], int, sigevent*) noexcept;

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
