// Refuses to let the kernel or a device store to the block on its own time. It would pin the pages, and go on
// storing to them after the node had taken them away. Reading a pinned page is harmless: it keeps its bytes.
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>

#include <algorithm>
#include <string>
#include <vector>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

using Word = std::uintptr_t;

constexpr std::int64_t most_registered_buffers = 1 << 14;

bool refuse_asynchronous_read() { return refuse_registration("an asynchronous read into the block"); }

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

/// For a caller that has not been bound to a copy of its own.
AnyCall* any_original(Next<AnyCall>& next) {
  std::string copy;
  const auto has_it = [&](const LoadedObject& object) {
    copy = object.path();
    return object.function(next.name()) != nullptr;
  };
  if (next.find() == nullptr && any_loaded_object(has_it))
    next.find_in(copy.c_str(), RTLD_LAZY | RTLD_NOLOAD);
  return next.find(RTLD_LAZY);
}

Word submit(AnyCall* original, const Arguments& arguments) {
  spoil_reads_into_block(arguments[0]);
  return std::apply(original, arguments);
}

template <std::size_t list, std::size_t count>
Word register_buffers(AnyCall* original, const Arguments& arguments) {
  return admits_registration(arguments[list], arguments[count]) ? std::apply(original, arguments)
                                                                : static_cast<Word>(-EFAULT);
}

Word register_for_rdma(AnyCall* original, const Arguments& arguments) {
  return !in_block(arguments[1]) || refuse_registration("to register the block for RDMA")
             ? std::apply(original, arguments)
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
    return check(any_original(next_##name), {a, b, c, d, e, f});                   \
  }                                                                                \
  FDSM_STAND_IN(checked_##name, #name "@" version);
PINNING_CALLS(DEFINE)

namespace {

struct Function {
  Next<AnyCall>* next;
  AnyCall* exported;
  Word (*check)(AnyCall* original, const Arguments& arguments);
};

#define FUNCTION(name, library, version, check) Function{&next_##name, checked_##name, check},
constexpr std::array functions{PINNING_CALLS(FUNCTION)};

// Each binary Python package may bring its own, under another name, and each copy needs its own stand-ins.
constexpr std::size_t most_copies = 64;
constinit std::array<AnyCall*, most_copies * functions.size()> originals{};

template <std::size_t entry>
Word stand_in(Word a, Word b, Word c, Word d, Word e, Word f) {
  return functions[entry % functions.size()].check(originals[entry], {a, b, c, d, e, f});
}

constexpr auto stand_ins = []<std::size_t... entry>(std::index_sequence<entry...>) {
  return std::array<AnyCall*, originals.size()>{stand_in<entry>...};
}(std::make_index_sequence<originals.size()>{});

AnyCall* definition(const LoadedObject& object, std::size_t function) {
  return reinterpret_cast<AnyCall*>(object.function(functions[function].next->name()));
}

/// The one that `original` has, or else one of no copy that is still loaded. Only during a visit.
void* stand_in_for(AnyCall* original, std::size_t function) {
  if (original == functions[function].exported) return reinterpret_cast<void*>(original);
  for (std::size_t entry = function; entry < originals.size(); entry += functions.size()) {
    if (original == originals[entry] || original == stand_ins[entry])
      return reinterpret_cast<void*>(stand_ins[entry]);
  }
  for (std::size_t entry = function; entry < originals.size(); entry += functions.size()) {
    const auto has_it = [&](const LoadedObject& object) {
      // Not by its symbol, which may have been diverted.
      return object.contains(word(static_cast<AnyCall*>(originals[entry])));
    };
    if (any_loaded_object(has_it)) continue;
    originals[entry] = original;
    return reinterpret_cast<void*>(stand_ins[entry]);
  }
  end_process("it has too many copies of libibverbs or liburing for their calls to be checked");
}

struct Binding {
  const char* name;
  const Word* slot;
  void* stand_in;
};

void add_bindings(const LoadedObject& caller, const LoadedObject& copy, std::vector<Binding>& bindings) {
  for (std::size_t function = 0; function < functions.size(); ++function) {
    AnyCall* const original = definition(copy, function);
    if (original == nullptr) continue;
    const char* const name = functions[function].next->name();
    for (const Word* slot : caller.slots_for(name)) {
      // One that is bound at its first call leads into the caller until then.
      const bool comes_here = *slot == word(functions[function].exported) || caller.contains(*slot);
      if (comes_here && std::ranges::count(bindings, slot, &Binding::slot) == 0)
        bindings.push_back({name, slot, stand_in_for(original, function)});
    }
  }
}

}  // namespace

bool refuse_registration(std::string_view what) {
  return refuse(EFAULT, what, ", since stores to pinned pages would be lost; use other memory, and copy");
}

void step_in_front_of_pinners() {
  std::vector<Route> routes;
  for (std::size_t function = 0; function < functions.size(); ++function) {
    AnyCall* const usual = functions[function].next->find();
    if (usual != nullptr)
      routes.push_back(
          {reinterpret_cast<void*>(usual), reinterpret_cast<void*>(functions[function].exported)});
    any_loaded_object([&](const LoadedObject& object) {
      if (AnyCall* const original = definition(object, function); original != nullptr && original != usual)
        routes.push_back({reinterpret_cast<void*>(original), stand_in_for(original, function)});
      return false;
    });
  }
  if (!routes.empty()) (void)divert(routes);
}

void bind_to_own_pinners(std::uintptr_t address) {
  std::vector<Binding> bindings;
  any_loaded_object([&](const LoadedObject& caller) {
    if (!caller.contains(address)) return false;
    any_loaded_object([&](const LoadedObject& copy) {
      if (copy.contains(address) || caller.needs(copy)) add_bindings(caller, copy, bindings);
      return false;
    });
    return true;
  });
  for (const Binding& binding : bindings) {
    // A global copy has got the caller's other calls.
    if (::dlsym(RTLD_DEFAULT, binding.name) != nullptr) continue;
    (void)::dlerror();  // The program would take it for its dlopen's.
    (void)bind_slot(binding.slot, binding.stand_in);
  }
}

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
