# No seccomp filter guards the block's mapping

Status: current. The filter was built, and is left out.

## The problem

A system call in a program's own machine code can map other memory over the block, or empty its pages. The node hears of it only afterwards.
So [other threads use the new memory for a moment](bugs/library/remapped-under-threads.md), and [an emptied page stops the node](bugs/library/madvise-stops-node.md).

## Options

| option | result |
| --- | --- |
| Trap raw calls, or seal the mapping | Both [failed](containing-raw-calls.md) |
| A seccomp filter that gives `EPERM` to `MAP_FIXED`, `mremap` and emptying advice on the block | It works. Both tests passed as refusals, on real processes, and the library needed no exemption. It was not timed |
| **Contain the call afterwards** | Chosen. The process is killed, and passes no checkpoint, detach or exit with 0 meanwhile |

## Why the filter is left out

What it prevents is never silent: the process ends, and says why. And it takes a raw call on the block's own addresses, which no program is known to make.

Its price falls on every program. A process without privilege can install a filter only after `PR_SET_NO_NEW_PRIVS`, which cannot be undone and which children inherit.
So no process that maps the block could start a set-user-id program, such as `sudo` or some mailers. The filter also outlasts the detach and every `exec`, and would refuse those addresses to programs that have no block.

It would not help with pins, since it sees no address inside a driver's `ioctl`.

## The code

`Mapping::establish` called `filter_calls_on_block()` just before it opened the block to the program.

```cpp
#include "client/guard/call_filter.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <vector>

#include "client/mapped_range.h"
#include "system/raw_call.h"

namespace fdsm {
namespace {

using Filter = std::vector<sock_filter>;

constexpr std::uint32_t first_high = block_address >> 32;
constexpr std::uint32_t end_high = (block_address + Layout::max_block_bytes) >> 32;
constexpr std::uint32_t advice_drop_locked = 24;  // MADV_DONTNEED_LOCKED
constexpr sock_filter allow BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);

sock_filter step(int code, std::uint32_t value = 0) {
  return {static_cast<std::uint16_t>(code), 0, 0, value};
}
sock_filter jump(int test, std::uint32_t value, std::size_t if_so, std::size_t if_not) {
  return {static_cast<std::uint16_t>(BPF_JMP | test), static_cast<std::uint8_t>(if_so),
          static_cast<std::uint8_t>(if_not), value};
}
sock_filter load(std::size_t offset) { return step(BPF_LD | BPF_W | BPF_ABS, static_cast<unsigned>(offset)); }
sock_filter low_half(int argument) { return load(offsetof(seccomp_data, args) + 8 * argument); }
sock_filter high_half(int argument) { return load(offsetof(seccomp_data, args) + 8 * argument + 4); }

Filter operator+(Filter first, const Filter& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

Filter only_if(int test, std::uint32_t value, const Filter& then) {
  return Filter{jump(test, value, 0, then.size())} + then;
}

/// The two arguments are a range. A filter adds 32 bits at a time.
Filter refuse_overlap(int start, int bytes) {
  const sock_filter keep = step(BPF_MISC | BPF_TAX), add = step(BPF_ALU | BPF_ADD | BPF_X);
  const Filter carry{low_half(start),
                     keep,
                     low_half(bytes),
                     add,
                     step(BPF_ST),
                     jump(BPF_JGE | BPF_X, 0, 0, 2),
                     step(BPF_LDX | BPF_IMM, 0),
                     step(BPF_JMP | BPF_JA, 1),
                     step(BPF_LDX | BPF_IMM, 1)};
  const Filter end{high_half(bytes), add, keep, high_half(start), add};
  const Filter verdict{jump(BPF_JGT, first_high, 3, 0), jump(BPF_JEQ, first_high, 0, 3),
                       step(BPF_LD | BPF_MEM), jump(BPF_JEQ, 0, 1, 0),
                       step(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM)};
  const Filter rest = carry + end + verdict;
  return Filter{high_half(start), jump(BPF_JGE, end_high, rest.size(), 0)} + rest;
}

// munmap may pass, since a load from the gap that it leaves gives no value.
Filter program() {
  const Filter end{allow};
  const Filter mapping = Filter{low_half(3)} + only_if(BPF_JSET, MAP_FIXED, refuse_overlap(0, 1)) + end;
  const Filter moving = Filter{low_half(3)} + only_if(BPF_JSET, MREMAP_MAYMOVE, refuse_overlap(0, 1)) +
                        Filter{low_half(3)} + only_if(BPF_JSET, MREMAP_FIXED, refuse_overlap(4, 2)) + end;
  const Filter advising =
      Filter{low_half(2), jump(BPF_JEQ, MADV_REMOVE, 2, 0), jump(BPF_JEQ, MADV_DONTNEED, 1, 0)} +
      only_if(BPF_JEQ, advice_drop_locked, refuse_overlap(0, 1)) + end;
  const Filter calls = Filter{load(offsetof(seccomp_data, nr))} + only_if(BPF_JEQ, SYS_mmap, mapping) +
                       only_if(BPF_JEQ, SYS_mremap, moving) + only_if(BPF_JEQ, SYS_madvise, advising);
  return Filter{load(offsetof(seccomp_data, arch))} + only_if(BPF_JEQ, AUDIT_ARCH_X86_64, calls) + end;
}

}  // namespace

bool filter_calls_on_block() {
  static constinit std::atomic<bool> filtered{false};
  if (filtered) return true;
  Filter filter = program();
  const sock_fprog whole{static_cast<unsigned short>(filter.size()), filter.data()};
  // Before Linux 5.16 a filter would otherwise turn on slow defences against speculation.
  const auto install = [&] {
    return raw_call(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                    SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &whole);
  };
  long result = install();
  if (result == -EACCES && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) result = install();
  return filtered = result == 0;
}

}  // namespace fdsm
```
