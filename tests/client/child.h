// A program for a test: a child process that runs a function, and memory that both can see.
#pragma once

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <functional>
#include <string>
#include <thread>

#include "system/files.h"

/// For children, where GoogleTest cannot report.
#define REQUIRE(...) ((__VA_ARGS__) ? void() : ::fdsm::test::quit(#__VA_ARGS__, __LINE__))

namespace fdsm::test {

[[noreturn]] inline void quit(const char* what, int line) {
  std::fprintf(stderr, "line %d: not so: %s\n", line, what);
  ::_exit(1);
}

enum class User : std::uint8_t { same, ordinary };

/// For a child, after it has attached and before it maps. Root's userfaultfd serves the kernel too.
inline void become(User user) {
  constexpr uid_t nobody = 65534;
  if (user == User::same || ::geteuid() != 0) return;
  REQUIRE(::setgid(nobody) == 0 && ::setuid(nobody) == 0);
  // The kernel has just cleared these.
  ::prctl(PR_SET_DUMPABLE, 1);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
}

template <class Condition>
void wait_until(Condition&& condition) {
  while (!condition()) std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

template <class T>
class Shared {
 public:
  Shared()
      : value_(new(::mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
                   T{}) {}
  Shared(const Shared&) = delete;
  Shared& operator=(const Shared&) = delete;
  ~Shared() { ::munmap(value_, sizeof(T)); }

  T& operator*() const { return *value_; }
  T* operator->() const { return value_; }

 private:
  T* value_;
};

class Child {
 public:
  static constexpr int killed = 128 + SIGKILL;

  explicit Child(const std::function<void()>& body) : errors_(::memfd_create("errors", 0)), pid_(::fork()) {
    if (pid_ != 0) return;
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::dup2(errors_.get(), STDERR_FILENO);
    body();
    ::_exit(0);
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    signal(SIGKILL);
    wait();
  }

  void signal(int number) const {
    if (running()) ::kill(pid_, number);
  }
  /// Returns once every thread has stopped.
  void stop() const {
    signal(SIGSTOP);
    siginfo_t info{};
    ::waitid(P_PID, pid_, &info, WSTOPPED | WEXITED | WNOWAIT);
  }

  [[nodiscard]] bool running() const {
    siginfo_t info{};
    return status_ < 0 && ::waitid(P_PID, pid_, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid == 0;
  }

  /// Its status, as a shell gives it.
  int wait() {
    if (int status = 0; status_ < 0 && ::waitpid(pid_, &status, 0) == pid_) {
      status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    }
    return status_;
  }

  [[nodiscard]] std::string errors() const {
    return read_file("/proc/self/fd/" + std::to_string(errors_.get())).value_or("");
  }

 private:
  Fd errors_;
  pid_t pid_;
  int status_ = -1;
};

/// Make it while no handle is attached. It is then of another family, and may use another node.
class Stranger {
 public:
  explicit Stranger(const std::function<void()>& body)
      : child_{[&, parent = ::getpid()] {
          for (;; ++turns_->done) {
            // A parent that has become another user sends it no signal at its end.
            wait_until([&] { return turns_->asked > turns_->done || ::getppid() != parent; });
            if (::getppid() != parent) return;
            body();
          }
        }} {}

  /// Has it run its body once more. Children that were forked since may call this too.
  void run() const {
    const int turn = ++turns_->asked;
    wait_until([&] { return turns_->done >= turn || !child_.errors().empty(); });
    if (turns_->done < turn) quit(child_.errors().c_str(), __LINE__);
  }

 private:
  struct Turns {
    std::atomic<int> asked;
    std::atomic<int> done;
  };

  Shared<Turns> turns_;
  Child child_;
};

/// For a child, which fails with this one.
inline void run_in_child(const std::function<void()>& body) {
  Child child{body};
  const int status = child.wait();
  std::fputs(child.errors().c_str(), stderr);
  if (status != 0) ::_exit(status);
}

}  // namespace fdsm::test
