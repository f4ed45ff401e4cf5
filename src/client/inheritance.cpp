#include "client/inheritance.h"

#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include <csignal>
#include <mutex>
#include <tuple>

#include "channel/futex.h"
#include "client/attachment.h"
#include "client/interposed.h"
#include "client/mapped_range.h"
#include "client/thread_timers.h"

namespace fdsm {
namespace {

struct Estate {
  Nameplate plate;
  Time stores_safe_since{};
};

constinit Estate own;        ///< Of this process's last mapping.
constinit Estate inherited;  ///< Its block has no bytes if there is none.
constinit bool told_of_loss = false;
constinit std::atomic<unsigned> resumptions{0};
constinit struct sigaction earlier_action{};
constinit std::mutex claim_mutex;
constinit Attachment* claimed = nullptr;
/// Rises when a thread that claims is done, or is left behind by a fork.
constinit std::atomic<std::uint32_t> claim_news{0};
thread_local bool claiming = false;
thread_local std::tuple<void*, unsigned, void*> retried{};

/// Where the dynamic loader's code starts and ends.
const auto loader_code = [] {
  std::pair<std::uintptr_t, std::uintptr_t> code{};
  const auto look = [](dl_phdr_info* object, std::size_t, void* found) {
    for (const auto& segment : std::span{object->dlpi_phdr, object->dlpi_phnum}) {
      const std::uintptr_t start = object->dlpi_addr + segment.p_vaddr;
      if (segment.p_type == PT_LOAD && _r_debug.r_brk - start < segment.p_memsz)
        *static_cast<decltype(code)*>(found) = {start, start + segment.p_memsz};
    }
    return 0;
  };
  ::dl_iterate_phdr(look, &code);
  return code;
}();

bool in_loader(const ucontext_t& context) {
  const auto instruction = static_cast<std::uintptr_t>(context.uc_mcontext.gregs[REG_RIP]);
  return instruction >= loader_code.first && instruction < loader_code.second;
}

void claim_on_this_thread();
bool claim_by(void (*way)());

void on_fault(int signal, siginfo_t* info, void* context) {
  const bool faulted = info->si_code > 0;
  // Inside dlopen, only this thread can start others. It may allocate there.
  if (faulted && word(info->si_addr) - block_address < inherited_bytes &&
      in_loader(*static_cast<ucontext_t*>(context)))
    claim_by(claim_on_this_thread);
  // A second fault at one address is a jump into the block. That of a handler which has interrupted this one
  // is another, and lies deeper in the stack.
  if (faulted && in_block(info->si_addr)) {
    const std::tuple fault{info->si_addr, resumptions.load(), __builtin_frame_address(0)};
    if (std::exchange(retried, fault) != fault) return;
  }
  thread_timers::change_mask(SIG_BLOCK, thread_timers::bit(SIGSEGV));
  if ((earlier_action.sa_flags & SA_SIGINFO) != 0) return earlier_action.sa_sigaction(signal, info, context);
  if (earlier_action.sa_handler != SIG_DFL && earlier_action.sa_handler != SIG_IGN)
    return earlier_action.sa_handler(signal);
  ::sigaction(signal, &earlier_action, nullptr);
  (void)::raise(signal);
}

void become_heir() {
  // After MADV_DOFORK it would have the pages, and no userfaultfd to protect them.
  if (const std::uint64_t bytes = mapped_bytes.exchange(0)) {
    unchecked_syscall(SYS_munmap, {block_address, bytes});
    inherited = own;
    told_of_loss = false;
  }
  inherited_bytes = inherited.plate.block_bytes;
  if (inherited_bytes == 0) return;
  new (&claim_mutex) std::mutex;
  claimed = nullptr;
  ++claim_news;
  retried = {};
  struct sigaction ours{};
  ours.sa_sigaction = on_fault;
  ours.sa_flags = SA_SIGINFO | SA_NODEFER;  // A handler of the program's may interrupt it, and fault too.
  struct sigaction before{};
  ::sigaction(SIGSEGV, &ours, &before);
  if (before.sa_sigaction != on_fault) earlier_action = before;
  inheritance::admit_faults();
  // The library's sigaction takes SIGSEGV out of the masks of its parent's handlers.
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction action{};
    if (::sigaction(signal, nullptr, &action) == 0 && ::sigismember(&action.sa_mask, SIGSEGV) == 1)
      ::sigaction(signal, &action, nullptr);
  }
}

[[maybe_unused]] const bool leaves_child_a_claim = run_in_children(become_heir);

[[noreturn]] void give_up(std::string_view why) {
  end_process("it is a child of fork that uses its parent's block, and cannot map it: ", why);
}

/// Zero if the parent's node does not answer while its lease lasts.
Time parents_stores_safe_since(const NodeLink& link) {
  if (link.socket_path() == inherited.plate.socket.data()) return link.channel().stores_safe_since;
  Outcome ignored{};
  const auto visit =
      NodeLink::open(inherited.plate.socket.data(), ignored, std::chrono::ceil<Timeout>(link.lease()), false);
  return visit ? visit->channel().stores_safe_since.load() : Time{};
}

void claim() {
  const inheritance::Transition transition;
  if (inherited_bytes == 0) return;
  Outcome outcome{};
  auto link = NodeLink::open(inherited.plate.socket.data(), outcome, Timeout{});
  if (!link) give_up(last_error());
  if (!inherited.plate.is_beside(*link)) give_up("the socket leads to another cluster now");
  auto attachment = std::make_unique<Attachment>(std::move(link));
  // The child of a rank is a part of that rank, so it may store, and it ends with the attempt.
  if (join_parents_job(*attachment->link, attachment->place) != FDSM_OK) give_up(last_error());
  told_of_loss = false;
  attachment->mapping = Mapping::create(*attachment->link, attachment->views, {}, outcome);
  if (!attachment->mapping) give_up(last_error());
  claimed = attachment.release();
}

/// With a stack of its own, since the thread's may be small.
void claim_on_this_thread() {
  struct Detour {
    std::array<std::byte, std::size_t{1} << 20> stack;
    ucontext_t there, back;
  };
  void* const memory =
      ::mmap(nullptr, sizeof(Detour), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (memory == MAP_FAILED) give_up("there is no memory for a stack");
  auto& detour = *new (memory) Detour;
  ::getcontext(&detour.there);
  detour.there.uc_stack = {.ss_sp = detour.stack.data(), .ss_flags = 0, .ss_size = detour.stack.size()};
  detour.there.uc_link = &detour.back;
  ::makecontext(&detour.there, claim, 0);
  ::swapcontext(&detour.back, &detour.there);
  ::munmap(memory, sizeof(Detour));
}

/// This one's stack may be small, and it may be inside malloc or a call that has a timeout.
void claim_on_another_thread() {
  std::atomic<bool> done{false};
  const unsigned depth = fork_depth();
  LibraryThread claimant;
  const auto started = claimant.start("fdsm-claim", [&done] {
    ::pthread_detach(::pthread_self());  // A join may call free.
    claim();
    done = true;
    ++claim_news;
    futex_wake(claim_news);
  });
  if (!started) give_up(started.error().message);
  for (std::uint32_t news = claim_news; !done && depth == fork_depth(); news = claim_news)
    futex_wait(claim_news, news);
}

bool claim_by(void (*way)()) {
  if (claiming) return false;
  const Uncancellable whole;
  const int before = errno;
  // A handler of the program's may run while this thread waits, and use the block too.
  inheritance::admit_faults();
  way();
  errno = before;
  return true;
}

}  // namespace

bool claim_inheritance() { return claim_by(claim_on_another_thread); }

namespace inheritance {

Transition::Transition() : outermost_(is_heir() && !claiming) {
  if (!outermost_) return;
  if (mapped_bytes != 0) signals_.emplace();
  claiming = true;
  claim_mutex.lock();
}

Transition::~Transition() {
  if (!outermost_) return;
  claiming = false;
  claim_mutex.unlock();
}

bool is_heir() { return inherited.plate.block_bytes != 0; }

void admit_faults() {
  if (is_heir()) thread_timers::change_mask(SIG_UNBLOCK, thread_timers::bit(SIGSEGV));
}

Result<> make_room(const NodeLink& link) {
  const Result<bool> same =
      is_heir() ? inherited.plate.shares_block(link, ::getpid(), std::chrono::ceil<Timeout>(link.lease()))
                : true;
  if (!same)
    return fail("this is a child of fork, whose parent's pointers need their block: " + same.error().message);
  if (!*same) {
    return fail(
        "this is a child of fork, whose parent's pointers lead to another cluster's block at the same "
        "address; "
        "use explicit calls, or fork while no block is mapped");
  }
  if (claimed != nullptr) fdsm_detach(std::exchange(claimed, nullptr));
  return {};
}

Result<> check(const NodeLink& link) {
  if (!is_heir()) return {};
  const Time now_since = parents_stores_safe_since(link);
  if (now_since != inherited.stores_safe_since && !std::exchange(told_of_loss, true))
    return fail("its node has restarted or lost stores since its parent mapped the block");
  inherited.stores_safe_since = now_since;
  told_of_loss = false;
  return {};
}

void bequeath(const NodeLink& link) {
  own = {Nameplate::of(link), link.channel().stores_safe_since};
  mapped_bytes = own.plate.block_bytes;
  inherited_bytes = 0;
}

void resume() {
  ++resumptions;
  inherited_bytes = inherited.plate.block_bytes;
  mapped_bytes = 0;
}

}  // namespace inheritance

}  // namespace fdsm
