#include "paging/userfault.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <thread>

#include "system/mercy.h"

namespace fdsm {
namespace {

// The last close of a userfaultfd waits for the program's address space. A socket that lingers stands in.
TEST(Userfaults, ANodeThatClosesOneIsAtTheProgramsMercy) {
  Fd listener{::socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(::bind(listener.get(), name, size), 0);
  ASSERT_EQ(::listen(listener.get(), 1), 0);
  ASSERT_EQ(::getsockname(listener.get(), name, &size), 0);
  Fd slow{::socket(AF_INET, SOCK_STREAM, 0)};
  ASSERT_EQ(::connect(slow.get(), name, size), 0);
  const std::vector<char> filling(1 << 16);
  while (::send(slow.get(), filling.data(), filling.size(), MSG_DONTWAIT) > 0) continue;
  const linger patience{.l_onoff = 1, .l_linger = 20};
  ASSERT_EQ(::setsockopt(slow.get(), SOL_SOCKET, SO_LINGER, &patience, sizeof patience), 0);

  bool seen = false;
  {
    const std::jthread deputy{[&, &mercy = AtProgramsMercy::of_this_thread()](const std::stop_token& stop) {
      while (!seen && !stop.stop_requested()) seen = mercy != AtProgramsMercy::nobody;
      listener = Fd{};
    }};
    const Userfault closed{std::move(slow), 0};
  }
  EXPECT_TRUE(seen);
}

}  // namespace
}  // namespace fdsm
