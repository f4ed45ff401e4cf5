// File and socket calls do with a buffer in the block what they do with any other.
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <numeric>

#include "program.h"

// What _FORTIFY_SOURCE makes of the calls.
// NOLINTBEGIN(*-reserved-identifier,*-identifier-naming,cert-dcl*,*-redundant-declaration)
extern "C" {
ssize_t __read_chk(int, void*, size_t, size_t);
ssize_t __pread_chk(int, void*, size_t, off_t, size_t);
ssize_t __recv_chk(int, void*, size_t, size_t, int);
size_t __fread_chk(void*, size_t, size_t, size_t, FILE*);
}
// NOLINTEND(*-reserved-identifier,*-identifier-naming,cert-dcl*,*-redundant-declaration)

namespace fdsm::test {
namespace {

constexpr ssize_t megabyte = 1 << 20;

struct Connected {
  Connected() {
    const Fd listener{::socket(AF_INET, SOCK_STREAM, 0)};
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const name = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    REQUIRE(::bind(listener.get(), name, size) == 0 && ::listen(listener.get(), 1) == 0);
    REQUIRE(::getsockname(listener.get(), name, &size) == 0 && ::connect(out.get(), name, size) == 0);
    in.reset(::accept(listener.get(), nullptr, nullptr));
  }

  Fd out{::socket(AF_INET, SOCK_STREAM, 0)};
  Fd in;
};

/// How many reads ("syscr") or writes ("syscw") this thread asks of the kernel in `body`.
std::uint64_t system_calls(const std::string& kind, const std::function<void()>& body) {
  const auto so_far = [&] {
    const std::string text = read_file("/proc/thread-self/io").value();
    return std::stoull(text.substr(text.find(kind) + kind.size() + 1));
  };
  const std::uint64_t first = so_far();
  const std::uint64_t second = so_far();
  body();
  return so_far() - second - (second - first);
}

class FileCalls : public testing::Test {
 protected:
  void run(const std::function<void(char* block)>& body) {
    Child program{[&] {
      Program dsm{cluster, 0};
      become(User::ordinary);
      body(dsm.map());
    }};
    EXPECT_SUCCEEDS(program);
  }

  LocalCluster cluster{5, "16M", {"--durability", "memory"}};
};

// Another's record could land between two calls, and a second read could wait for what never comes.
TEST_F(FileCalls, ALargeOneAtTheDescriptorsPositionIsOneCall) {
  if (!read_file("/proc/thread-self/io")) GTEST_SKIP() << "the kernel does not count calls";
  run([](char* block) {
    const int file = ::memfd_create("records", 0);
    const iovec record{block, 5 * megabyte};
    std::memset(block, 1, record.iov_len);
    const auto once = [](const char* kind, const std::function<ssize_t()>& call) {
      return system_calls(kind, [&] { REQUIRE(call() == 5 * megabyte); }) == 1;
    };
    REQUIRE(once("syscw", [&] { return ::write(file, block, record.iov_len); }));
    REQUIRE(once("syscw", [&] { return ::pwritev2(file, &record, 1, 0, RWF_APPEND); }));
    REQUIRE(::fcntl(file, F_SETFL, O_APPEND) == 0);
    REQUIRE(once("syscw", [&] { return ::pwrite(file, block, record.iov_len, 0); }));
    REQUIRE(once("syscw", [&] { return ::syscall(SYS_writev, file, &record, 1); }));
    REQUIRE(::lseek(file, 0, SEEK_SET) == 0);
    REQUIRE(once("syscr", [&] { return ::read(file, block, record.iov_len); }));
    REQUIRE(once("syscr", [&] { return ::syscall(SYS_readv, file, &record, 1); }));
  });
}

TEST_F(FileCalls, BytesThatTcpDiscardsLeaveTheBlockAlone) {
  run([](char* block) {
    const Connected link;
    std::memset(block, 7, 8);
    REQUIRE(::write(link.out.get(), "unwantedunwantedunwanted", 24) == 24);
    constexpr int flags = MSG_TRUNC | MSG_WAITALL;
    iovec place{block, 8};
    msghdr message{.msg_iov = &place, .msg_iovlen = 1};
    REQUIRE(::recv(link.in.get(), block, 8, flags) == 8 && block[0] == 7);
    REQUIRE(::recvmsg(link.in.get(), &message, flags) == 8 && block[0] == 7);
    REQUIRE(::syscall(SYS_recvfrom, link.in.get(), block, 8, flags, nullptr, nullptr) == 8 && block[0] == 7);

    std::array<int, 2> ends{};
    REQUIRE(::socketpair(AF_UNIX, SOCK_DGRAM, 0, ends.data()) == 0 && ::write(ends[0], "long", 4) == 4);
    REQUIRE(::recv(ends[1], block, 1, MSG_TRUNC) == 4 && block[0] == 'l' && block[1] == 7);
  });
}

TEST_F(FileCalls, AZeroCopySendDeliversTheBlocksBytes) {
  run([](char* block) {
    const Connected link;
    const int on = 1;
    REQUIRE(::setsockopt(link.out.get(), SOL_SOCKET, SO_ZEROCOPY, &on, sizeof on) == 0);
    constexpr ssize_t bytes = 7 * megabyte;
    std::iota(reinterpret_cast<int*>(block), reinterpret_cast<int*>(block + bytes), 0);
    std::vector<char> got(bytes);
    std::jthread reader{[&] {
      for (ssize_t done = 0; done < bytes; done += page) {
        REQUIRE(::recv(link.in.get(), &got[done], page, MSG_WAITALL) == page);
        std::this_thread::sleep_for(100us);
      }
    }};
    // The user's limit on locked memory may have no room for it.
    ssize_t sent = ::send(link.out.get(), block, bytes, MSG_ZEROCOPY);
    if (sent < 0 && errno == ENOBUFS) sent = ::send(link.out.get(), block, bytes, 0);
    REQUIRE(sent == bytes);
    reader.join();
    REQUIRE(std::memcmp(got.data(), block, bytes) == 0);
  });
}

TEST_F(FileCalls, FortifiedReadsWorkOnAbsentPagesAndStillCatchOverflows) {
  run([](char* block) {
    const int file = ::memfd_create("input", 0);
    const Connected link;
    REQUIRE(::pwrite(file, "abc", 3, 0) == 3 && ::write(link.out.get(), "d", 1) == 1);
    REQUIRE(__read_chk(file, block, 1, 1) == 1 && *block == 'a');
    REQUIRE(__pread_chk(file, block += megabyte, 1, 2, 1) == 1 && *block == 'c');
    REQUIRE(__recv_chk(link.in.get(), block += megabyte, 1, 1, 0) == 1 && *block == 'd');
    REQUIRE(__fread_chk(block += megabyte, megabyte, 1, megabyte, ::fdopen(file, "r")) == 2 && *block == 'b');
    Child overflowing{[&] { std::ignore = __read_chk(file, block, 2, 1); }};
    REQUIRE(overflowing.wait() == 128 + SIGABRT);
  });
}

}  // namespace
}  // namespace fdsm::test
