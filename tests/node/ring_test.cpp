#include "transport/ring.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

namespace fdsm::net {
namespace {

constexpr std::size_t ring_bytes = 4096;

class Rings : public testing::Test {
 protected:
  Fd file = create_memory_file("ring", ring_bytes).value();
  Ring writer = Ring::map(file.get(), ring_bytes).value();
  Ring reader = Ring::map(file.get(), ring_bytes).value();
};

TEST_F(Rings, BytesArriveOnceAndInOrderWhileBothEndsRace) {
  std::mt19937 random{1};
  std::vector<std::byte> sent(8 << 20);
  for (std::byte& byte : sent) byte = static_cast<std::byte>(random());
  const std::jthread writing{[&] {
    for (wire::Bytes rest{sent}; !rest.empty(); std::this_thread::yield()) {
      const std::size_t wanted =
          std::min<std::size_t>(rest.size(), random() % (std::size_t{2} << random() % 13));
      rest = rest.subspan(writer.write(rest.first(wanted)).value());
    }
  }};
  std::vector<std::byte> received;
  for (std::mt19937 parts{2}; received.size() < sent.size(); std::this_thread::yield()) {
    wire::Bytes bytes = reader.peek().value();
    if (parts() % 2 == 0) bytes = bytes.first(bytes.size() / 2);
    received.insert(received.end(), bytes.begin(), bytes.end());
    std::ignore = reader.release(bytes.size());
  }
  EXPECT_TRUE(received == sent);
}

TEST_F(Rings, TheReaderLearnsOnceThatTheWriterWaitsForRoom) {
  const std::vector<std::byte> bytes(ring_bytes / 2);
  ASSERT_EQ(writer.write(bytes).value(), bytes.size());
  EXPECT_FALSE(reader.release(1));
  ASSERT_LT(writer.write(bytes).value(), bytes.size());
  EXPECT_EQ(writer.write(bytes).value(), 0);
  EXPECT_TRUE(reader.release(1));
  EXPECT_FALSE(reader.release(1));
  EXPECT_EQ(writer.write(bytes).value(), 2);
}

TEST_F(Rings, LightTrafficKeepsToOnePlace) {
  const std::vector<std::byte> bytes(100);
  const std::byte* const start = reader.peek().value().data();
  for (int round = 0; round < 3; ++round) {
    ASSERT_EQ(writer.write(bytes).value(), bytes.size());
    EXPECT_EQ(reader.peek().value().data(), start);
    std::ignore = reader.release(bytes.size());
  }
}

TEST_F(Rings, SpoiledCountsAreRefused) {
  const std::vector<std::byte> rubbish(ring_bytes, std::byte{0x5a});
  ASSERT_EQ(::fcntl(file.get(), F_SETFL, 0), 0);  // It was made to refuse writes.
  ASSERT_EQ(::pwrite(file.get(), rubbish.data(), rubbish.size(), 0), rubbish.size());
  EXPECT_FALSE(reader.peek());
  EXPECT_FALSE(writer.write(rubbish));
}

}  // namespace
}  // namespace fdsm::net
