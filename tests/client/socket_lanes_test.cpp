// Two ranks' sockets, with the test in between as the network.
#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "lanes.h"
#include "wire/cipher.h"

namespace fdsm::test {
namespace {

Data pattern(std::size_t size) {
  Data data(size);
  for (std::size_t at = 0; at < size; ++at) data[at] = static_cast<std::byte>(1 + at % 251);
  return data;
}

void send(Lanes& from, const LaneAddress& to, std::uint64_t serial, const Data& bytes) {
  from.send(from.open(to), {LaneRecord::Kind::data, serial}, {bytes});
}

struct Inbox {
  std::vector<std::pair<std::uint64_t, Data>> records;

  void take_from(Lanes& lanes) {
    std::vector<Lanes::Arrival> arrivals;
    lanes.receive(arrivals);
    for (const auto& one : arrivals)
      records.emplace_back(one.record.serial, Data{one.bytes.begin(), one.bytes.end()});
  }
};

class SocketLanes : public testing::Test {
 protected:
  /// What `low` writes for these two records, when its packets for `high` come here instead.
  Data overhear(const Data& first, const Data& second) {
    const Fd listener{::socket(AF_INET, SOCK_STREAM, 0)};
    const SocketAddress place{Endpoint{loopback}};
    EXPECT_EQ(::bind(listener.get(), &place.any, sizeof place) | ::listen(listener.get(), 1), 0);
    LaneAddress diverted = high->address();
    diverted.way.back() = own_end(listener.get()).port;
    for (const Data* bytes : {&first, &second}) {
      send(*low, diverted, bytes == &first ? 1 : 2, *bytes);
      low->flush();
    }
    while (low->sending()) Inbox{}.take_from(*low);
    low.reset();
    const Fd line{::accept(listener.get(), nullptr, nullptr)};
    Data heard(1 << 16);
    heard.resize(::recv(line.get(), heard.data(), heard.size(), MSG_WAITALL));
    return heard;
  }

  /// Returns once `high` has hung up.
  Inbox pass_on(const Data& bytes) {
    std::ignore = high->open(low_address);
    const Fd line{::socket(AF_INET, SOCK_STREAM, 0)};
    const SocketAddress place{Endpoint{loopback, static_cast<in_port_t>(high->address().way.back())}};
    EXPECT_EQ(::connect(line.get(), &place.any, sizeof place), 0);
    EXPECT_EQ(::send(line.get(), bytes.data(), bytes.size(), 0), bytes.size());
    ::shutdown(line.get(), SHUT_WR);
    Inbox inbox;
    for (char any = 0; ::recv(line.get(), &any, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN;)
      inbox.take_from(*high);
    return inbox;
  }

  void start_over() {
    low = start_lanes(0, roster);
    high = start_lanes(0, roster);
    if (low->address().name > high->address().name) std::swap(low, high);
    low_address = low->address();
  }
  void SetUp() override { start_over(); }

  static inline Roster roster{};
  std::unique_ptr<Lanes> low;
  std::unique_ptr<Lanes> high;
  LaneAddress low_address;
};

TEST_F(SocketLanes, RecordsOfAnySizeArriveInOrderWhicheverEndBegins) {
  for (const bool low_first : {false, true}) {
    start_over();
    Inbox sent;
    for (const std::size_t size : {0, 1, 4096, 70'000, 9'000'000, 3}) {
      Data padded = pattern(size);
      sent.records.emplace_back(size, padded);
      padded.resize(2 * size);
      sent.records.emplace_back(size, padded);
    }
    const std::array ends{(low_first ? low : high).get(), (low_first ? high : low).get()};
    std::array<Inbox, 2> got;
    for (const int end : {0, 1}) {
      for (const auto& [serial, bytes] : sent.records)
        send(*ends.at(end), ends.at(1 - end)->address(), serial, bytes);
      ends.at(end)->flush();
      got.at(1 - end).take_from(*ends.at(1 - end));
    }
    while (got[0].records.size() + got[1].records.size() < 2 * sent.records.size()) {
      for (const int end : {0, 1}) got.at(end).take_from(*ends.at(end));
    }
    EXPECT_TRUE(got[0].records == sent.records && got[1].records == sent.records);
  }
}

TEST_F(SocketLanes, ARecordOnAHeldLaneLeavesWithTheNoteOrWhenNoneIsHeld) {
  for (const bool note_follows : {true, false}) {
    start_over();
    Inbox got;
    const auto await = [&](std::size_t count) {
      while (got.records.size() < count) Inbox{}.take_from(*low), got.take_from(*high);
    };
    std::ignore = high->open(low_address);
    send(*low, high->address(), 1, {});
    low->flush();
    await(1);
    low->hold(low->open(high->address()));
    send(*low, high->address(), 2, pattern(100));
    low->flush();
    high->sleep(std::chrono::milliseconds{20});
    got.take_from(*high);
    ASSERT_EQ(got.records.size(), 1);
    note_follows ? low->send(low->open(high->address()), {LaneRecord::Kind::meeting}, {}) : low->hold_none();
    low->flush();
    await(2);
    EXPECT_EQ(got.records[1].second, pattern(100));
  }
}

// A wake-up that is lost leaves both asleep for an hour.
TEST_F(SocketLanes, NewsInARingWakesRanksThatSleepOnTheirSockets) {
  const std::array rings{start_lanes(1, roster), start_lanes(1, roster)};
  const auto play = [&](int end) {
    RankLanes& own = *rings.at(end);
    std::ignore = own.open(low_address);
    Inbox got;
    for (std::uint64_t round = 1; round <= 2000; ++round) {
      send(own, rings.at(1 - end)->address(), round, {});
      own.flush();
      for (; got.records.size() < round; got.take_from(own)) own.sleep(std::chrono::hours{1});
      EXPECT_EQ(got.records[round - 1].first, round);
    }
  };
  const std::jthread other{play, 1};
  play(0);
}

TEST_F(SocketLanes, TheNetworkSeesNoBytesOfARecord) {
  const Data secret = pattern(64);
  const Data heard = overhear(secret, secret);
  EXPECT_TRUE(std::ranges::search(heard, std::span{secret}.first(8)).empty());
  const auto last = std::span{heard}.last(32).first(8);
  EXPECT_EQ(std::ranges::search(heard, last).data(), last.data()) << "two frames have one nonce";
  EXPECT_EQ(pass_on(heard).records.size(), 2);
}

TEST_F(SocketLanes, NothingArrivesFromAChangedByteOn) {
  for (std::size_t at = 8, size = 9; at < size; ++at) {
    start_over();
    Data heard = overhear(pattern(3), pattern(3));
    size = heard.size();
    heard[at] ^= std::byte{1};
    const std::size_t hello = 16 + wire::Cipher::tag_size;
    EXPECT_EQ(pass_on(heard).records.size(), at < hello + (size - hello) / 2 ? 0 : 1) << at;
  }
}

TEST_F(SocketLanes, AStrangerCannotTakeALanesPlaceOrRepeatItsFrames) {
  Data heard = overhear(pattern(3), pattern(3));
  Data forged = heard;
  forged[8] ^= std::byte{1};
  EXPECT_TRUE(pass_on(forged).records.empty());
  const Data frames{heard.begin() + 16 + wire::Cipher::tag_size, heard.end()};
  heard.insert(heard.end(), frames.begin(), frames.end());
  EXPECT_EQ(pass_on(heard).records.size(), 2);
  EXPECT_TRUE(pass_on(heard).records.empty()) << "a whole connection was repeated";
}

TEST_F(SocketLanes, AConnectionThatIsResetIsMadeAgain) {
  for (std::uint64_t serial = 1; serial <= 3; ++serial) {
    Inbox at_low, at_high;
    while (at_low.records.empty() || at_high.records.empty()) {
      send(*low, high->address(), serial, pattern(5));
      send(*high, low->address(), serial, pattern(7));
      low->flush();
      high->flush();
      at_low.take_from(*low);
      at_high.take_from(*high);
      for (Inbox* inbox : {&at_low, &at_high})
        std::erase_if(inbox->records, [&](const auto& record) { return record.first != serial; });
    }
    EXPECT_TRUE(at_high.records[0].second == pattern(5) && at_low.records[0].second == pattern(7));
    int reset = 0;
    for (int fd = 0; fd < 256; ++fd) {
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      const sockaddr none{.sa_family = AF_UNSPEC};
      if (::getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) == 0 && peer.sin_family == AF_INET &&
          peer.sin_port == static_cast<in_port_t>(high->address().way.back()))
        reset += ::connect(fd, &none, sizeof none) == 0 ? 1 : 0;
    }
    ASSERT_EQ(reset, 1);
  }
}

TEST(Cipher, KeysDifferByDirectionAndChangeBeforeTheyWearOut) {
  const wire::Cipher::Secret one{std::byte{1}};
  const wire::Cipher::Secret other{std::byte{2}};
  const Data plain = pattern(4096);
  wire::Cipher sender{one, other, 3 * plain.size()};
  wire::Cipher receiver{one, other, 3 * plain.size()};
  wire::Cipher with_one_key{one, other};
  for (int count = 0; count < 10; ++count) {
    Data frame(plain.size() + wire::Cipher::tag_size);
    ASSERT_TRUE(sender.encrypt(plain, frame.data()) && sender.seal(&frame[plain.size()]));
    Data opened(plain.size());
    EXPECT_FALSE(wire::Cipher(other, one).open(frame, opened.data()));
    EXPECT_EQ(with_one_key.open(frame, opened.data()), count < 3);
    EXPECT_TRUE(receiver.open(frame, opened.data()) && opened == plain);
  }
}

}  // namespace
}  // namespace fdsm::test
