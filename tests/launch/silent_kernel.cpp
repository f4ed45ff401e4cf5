// Runs a command on a kernel that never tells a node how a process has ended. Before Linux 6.15, that is so
// whenever the parent waits before the node looks.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdint>

namespace {

/// If the low half of its second argument is `request`.
bool refuse(std::uint32_t call, std::uint32_t request, std::uint32_t error) {
  std::array<sock_filter, 7> rules{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 4),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
       BPF_STMT(BPF_ALU | BPF_AND | BPF_K, 0xffff), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, request, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{rules.size(), rules.data()};
  return ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

}  // namespace

int main(int /*count*/, char** words) {
  constexpr std::uint32_t pidfd_get_info = 0xff0b;
  if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && refuse(SYS_ioctl, pidfd_get_info, ENOTTY) &&
      refuse(SYS_pidfd_send_signal, 0, ESRCH))
    ::execvp(words[1], words + 1);
  return 1;
}
