// Refuses to let the kernel or a device store to the block on its own time. It would pin the pages, and go on
// storing to them after the node had taken them away. Reading a pinned page is harmless: it keeps its bytes.
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <string>
#include <vector>

#include "client/interposed.h"
#include "client/loaded_object.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

using Word = std::uintptr_t;

constexpr std::int64_t most_registered_buffers = 1 << 14;

bool refuse_registration(std::string_view what) {
  return refuse(EFAULT, what, ", since stores to pinned pages would be lost; use other memory, and copy");
}

bool admits_registration(Word list, Word count) {
  return !in_block(
             buffers_of(at<const iovec>(list), static_cast<unsigned>(count), most_registered_buffers)) ||
         refuse_registration("to register the block with io_uring");
}

bool reads_into_block(const iocb* request) {
  if (request == nullptr) return false;
  if (request->aio_lio_opcode == IOCB_CMD_PREAD) return in_block(request->aio_buf);
  return request->aio_lio_opcode == IOCB_CMD_PREADV &&
         in_block(
             buffers_of(at<const iovec>(request->aio_buf), static_cast<std::int64_t>(request->aio_nbytes)));
}

bool reads_into_block(const io_uring_sqe& entry) {
  if (entry.opcode == IORING_OP_READ) return in_block(entry.addr);
  return entry.opcode == IORING_OP_READV && in_block(buffers_of(at<const iovec>(entry.addr), entry.len));
}

/// The start of liburing's `struct io_uring`, which is part of that library's binary interface.
struct Ring {
  const unsigned* kernel_head;
  const unsigned* kernel_tail;
  const unsigned* mask;
  std::array<const void*, 4> other_shared_fields;
  io_uring_sqe* entries;
  unsigned head;
  unsigned tail;
  std::array<std::byte, 120> rest_of_both_queues;
  unsigned flags;
};

/// A submission cannot be refused in part. So each such read gets an address on which it fails with EFAULT.
void spoil_reads_into_block(Word address) {
  if (!block_is_mapped()) return;
  const Ring& ring = *at<const Ring>(address);
  const std::size_t stride = (ring.flags & IORING_SETUP_SQE128) != 0 ? 2 : 1;
  for (unsigned index = ring.head; index != ring.tail; ++index) {
    io_uring_sqe& entry = ring.entries[(index & *ring.mask) * stride];
    if (!reads_into_block(entry)) continue;
    refuse_asynchronous_read();
    entry.addr = std::uint64_t{1} << 63;
  }
}

/// Every function below takes at most six words, and returns an int or a pointer.
using AnyCall = Word(Word, Word, Word, Word, Word, Word);

Word pass_on(Next<AnyCall>& next, const Arguments& arguments) {
  // The caller may have brought its own copy of the library under another name, as Python packages do.
  std::string copy;
  const auto has_it = [&](const LoadedObject& object) {
    copy = object.path();
    return object.function(next.name()) != nullptr;
  };
  if (next.find() == nullptr && any_loaded_object(has_it))
    next.find_in(copy.c_str(), RTLD_LAZY | RTLD_NOLOAD);
  return std::apply(next, arguments);
}

Word submit(Next<AnyCall>& next, const Arguments& arguments) {
  spoil_reads_into_block(arguments[0]);
  return pass_on(next, arguments);
}

template <std::size_t list, std::size_t count>
Word register_buffers(Next<AnyCall>& next, const Arguments& arguments) {
  return admits_registration(arguments[list], arguments[count]) ? pass_on(next, arguments)
                                                                : static_cast<Word>(-EFAULT);
}

Word register_for_rdma(Next<AnyCall>& next, const Arguments& arguments) {
  return !in_block(arguments[1]) || refuse_registration("to register the block for RDMA")
             ? pass_on(next, arguments)
             : 0;
}

// Name, library, version and check.
#define PINNING_CALLS(EACH)                                                                             \
  EACH(io_uring_submit, "liburing.so.2", "LIBURING_2.0", submit)                                        \
  EACH(io_uring_submit_and_wait, "liburing.so.2", "LIBURING_2.0", submit)                               \
  EACH(io_uring_submit_and_wait_timeout, "liburing.so.2", "LIBURING_2.2", submit)                       \
  EACH(io_uring_submit_and_get_events, "liburing.so.2", "LIBURING_2.3", submit)                         \
  EACH(io_uring_register_buffers, "liburing.so.2", "LIBURING_2.0", (register_buffers<1, 2>))            \
  EACH(io_uring_register_buffers_tags, "liburing.so.2", "LIBURING_2.1", (register_buffers<1, 3>))       \
  EACH(io_uring_register_buffers_update_tag, "liburing.so.2", "LIBURING_2.1", (register_buffers<2, 4>)) \
  EACH(ibv_reg_mr, "libibverbs.so.1", "IBVERBS_1.1", register_for_rdma)                                 \
  EACH(ibv_reg_mr_iova, "libibverbs.so.1", "IBVERBS_1.7", register_for_rdma)                            \
  EACH(ibv_reg_mr_iova2, "libibverbs.so.1", "IBVERBS_1.8", register_for_rdma)

}  // namespace

#define DEFINE(name, library, version, check)                                      \
  static constinit Next<AnyCall> next_##name{#name, library};                      \
  extern "C" Word checked_##name(Word a, Word b, Word c, Word d, Word e, Word f) { \
    return check(next_##name, {a, b, c, d, e, f});                                 \
  }                                                                                \
  FDSM_STAND_IN(checked_##name, #name "@" version);
PINNING_CALLS(DEFINE)

void step_in_front_of_pinners() {
#define ROUTE(name, library, version, check) \
  Route{reinterpret_cast<void*>(next_##name.find()), reinterpret_cast<void*>(checked_##name)},
  std::vector routes{PINNING_CALLS(ROUTE)};
  std::erase_if(routes, [](const Route& route) { return route.from == nullptr; });
  if (!routes.empty()) (void)divert(routes);
}

bool refuse_asynchronous_read() { return refuse_registration("an asynchronous read into the block"); }

bool admits_pinning(long number, const Arguments& arguments) {
  if (number == SYS_io_submit && arguments[2] != 0 && static_cast<long>(arguments[1]) > 0) {
    const std::span requests{at<const iocb* const>(arguments[2]), arguments[1]};
    return std::ranges::none_of(requests, [](const iocb* request) { return reads_into_block(request); }) ||
           refuse_asynchronous_read();
  }
  if (number != SYS_io_uring_register || arguments[2] == 0) return true;
  switch (static_cast<unsigned>(arguments[1])) {
    case IORING_REGISTER_BUFFERS:
      return admits_registration(arguments[2], arguments[3]);
    case IORING_REGISTER_BUFFERS2:
      return admits_registration(at<io_uring_rsrc_register>(arguments[2])->data,
                                 at<io_uring_rsrc_register>(arguments[2])->nr);
    case IORING_REGISTER_BUFFERS_UPDATE:
      return admits_registration(at<io_uring_rsrc_update2>(arguments[2])->data,
                                 at<io_uring_rsrc_update2>(arguments[2])->nr);
    default:
      return true;
  }
}

}  // namespace fdsm
