#include "client/inheritance.h"

#include <pthread.h>
#include <sys/syscall.h>

#include <csignal>
#include <mutex>

#include "client/attachment.h"
#include "client/interposed.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

constinit Nameplate estate;
constinit struct sigaction earlier_action{};
constinit std::mutex claim_mutex;
constinit Attachment* claimed = nullptr;
thread_local bool claiming = false;
thread_local void* retried = nullptr;

void on_fault(int signal, siginfo_t* info, void* context) {
  // A second fault at one address is a jump into the block.
  if (info->si_code > 0 && in_block(info->si_addr) && std::exchange(retried, info->si_addr) != info->si_addr)
    return;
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
    inherited_bytes = bytes;
  }
  if (inherited_bytes == 0) return;
  new (&claim_mutex) std::mutex;
  claimed = nullptr;
  retried = nullptr;
  struct sigaction ours{};
  ours.sa_sigaction = on_fault;
  ours.sa_flags = SA_SIGINFO;
  struct sigaction before{};
  ::sigaction(SIGSEGV, &ours, &before);
  if (before.sa_sigaction != on_fault) earlier_action = before;
}

[[maybe_unused]] const bool leaves_child_a_claim = run_in_children(become_heir);

}  // namespace

bool claim_inheritance() {
  if (claiming) return false;
  const Uncancellable whole;
  const std::lock_guard lock{claim_mutex};
  if (inherited_bytes == 0) return block_is_mapped();
  const int before = errno;
  claiming = true;
  const auto give_up = [](std::string_view why) {
    end_process("it is a child of fork that uses its parent's block, and cannot map it: ", why);
  };
  Outcome outcome{};
  auto link = NodeLink::open(estate.socket.data(), outcome, Timeout{});
  if (!link) give_up(last_error());
  if (Nameplate::of(*link).cluster != estate.cluster) give_up("the socket leads to another cluster now");
  claimed = new Attachment{std::move(link)};
  // The child of a rank is a part of that rank, so it may store, and it ends with the attempt.
  if (join_job(*claimed->link, false, claimed->place) != FDSM_OK) give_up(last_error());
  claimed->mapping = Mapping::create(*claimed->link, {}, outcome);
  if (!claimed->mapping) give_up(last_error());
  inherited_bytes = 0;
  claiming = false;
  errno = before;
  return true;
}

void inheritance::bequeath(const Nameplate& plate) { estate = plate; }

void inheritance::renounce() {
  if (claiming) return;
  const std::lock_guard lock{claim_mutex};
  inherited_bytes = 0;
  if (claimed != nullptr) fdsm_detach(std::exchange(claimed, nullptr));
}

}  // namespace fdsm
