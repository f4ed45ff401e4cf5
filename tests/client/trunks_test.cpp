// Ranks of several machines, whose records go as changes, and by trunks. The model is a queue for each lane.
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <thread>

#include "lanes.h"

namespace fdsm::test {
namespace {

using namespace std::chrono_literals;
using Kind = LaneRecord::Kind;

struct Traffic {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
};

std::vector<int> connections() {
  std::vector<int> all;
  for (int fd = 0; fd < 1024; ++fd) {
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    if (::getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &size) == 0 && peer.sin_family == AF_INET)
      all.push_back(fd);
  }
  return all;
}

/// All that this process has sent, and not sent again, as the kernel's tcp_info counts it.
Traffic traffic() {
  constexpr std::size_t bytes_received = 32, data_segs_out = 39, total_retrans = 25;
  Traffic sum;
  for (const int fd : connections()) {
    std::array<std::uint32_t, data_segs_out + 1> info{};
    socklen_t size = sizeof info;
    ::getsockopt(fd, IPPROTO_TCP, TCP_INFO, info.data(), &size);
    sum.packets += info[data_segs_out] - info[total_retrans];
    sum.bytes += info[bytes_received];
  }
  return sum;
}

class Machines {
 public:
  struct Rank {
    std::unique_ptr<Roster> roster = std::make_unique<Roster>();
    std::size_t machine = 0;
    std::unique_ptr<RankLanes> lanes{};
    std::vector<Data> strips{};
    std::uint64_t edition = 0;
  };

  /// `distance` decides how long a porter waits for a rank.
  Machines(const std::vector<std::size_t>& sizes, Duration distance) {
    for (std::size_t machine = 0; machine < sizes.size(); ++machine) {
      for (std::size_t more = sizes[machine]; more > 0; --more) {
        Rank& rank = ranks.emplace_back(Rank{.machine = machine});
        rank.roster->distance = distance;
        rank.lanes = start_lanes(machine + 1, *rank.roster);
        for (const std::size_t pages : {1, 1, 4, 5}) rank.strips.emplace_back(pages * page_size);
      }
    }
    for (Rank& rank : ranks) {
      for (Rank* other : afar(rank)) ways_[{other, &rank}].lane = rank.lanes->open(other->lanes->address());
    }
  }

  std::vector<Rank*> afar(const Rank& rank) {
    std::vector<Rank*> others;
    for (Rank& other : ranks) {
      if (other.machine != rank.machine && other.lanes && rank.lanes) others.push_back(&other);
    }
    return others;
  }

  void send(Rank& from, Rank& to, Kind kind, std::uint64_t serial, const Data& bytes = {}) {
    Way& way = ways_.at({&from, &to});
    const LaneRecord record{
        kind, serial, ++way.count, {Gate::Kind::word, 8, PageId{serial << 20}, ~way.count}};
    way.sent.push_back({record, bytes});
    from.lanes->send(from.lanes->open(to.lanes->address()), record,
                     {bytes, bytes.empty() ? 0 : from.edition});
  }

  /// Checks each record that has come against the model.
  void receive(Rank& rank) {
    std::vector<Lanes::Arrival> arrivals;
    rank.lanes->receive(arrivals);
    for (const auto& [lane, record, bytes] : arrivals) {
      Way& way = std::ranges::find_if(ways_, [&, from = lane](const auto& one) {
                   return one.first.second == &rank && one.second.lane == from;
                 })->second;
      while (lossy && !way.sent.empty() && way.sent.front().record.beat < record.beat) way.sent.pop_front();
      ASSERT_FALSE(way.sent.empty()) << "a record came twice, or out of order";
      const Sent sent = std::move(way.sent.front());
      way.sent.pop_front();
      ASSERT_TRUE(record.beat == sent.record.beat && record.kind == sent.record.kind &&
                  record.serial == sent.record.serial && record.gate == sent.record.gate);
      const bool lacks_base = bytes.empty() && !sent.bytes.empty();
      bases_lacked += lacks_base ? 1 : 0;
      ASSERT_TRUE(lacks_base ? lossy : std::ranges::equal(bytes, sent.bytes));
    }
    rank.lanes->flush();
  }

  /// False if some records have not come by then.
  bool settle(Duration patience = 60s) {
    const auto waits = [](const auto& one) {
      return one.first.first->lanes && one.first.second->lanes && !one.second.sent.empty();
    };
    for (const auto began = std::chrono::steady_clock::now(); std::ranges::any_of(ways_, waits);) {
      if (testing::Test::HasFailure() || std::chrono::steady_clock::now() - began > patience) return false;
      for (Rank& rank : ranks) rank.lanes ? receive(rank) : void();
      std::this_thread::sleep_for(50us);
    }
    return true;
  }

  /// Each rank changes so many words of a strip of one page, and sends it to all of the other machines.
  Traffic exchange(std::size_t words, Duration patience = 60s) {
    const Traffic before = traffic();
    for (Rank& rank : ranks) {
      ++rank.roster->beat, ++rank.edition;
      std::fill_n(rank.strips[0].begin(), 8 * words, static_cast<std::byte>(rank.edition));
      for (Rank* other : afar(rank)) send(rank, *other, Kind::data, 0, rank.strips[0]);
      if (rank.lanes) rank.lanes->flush();
    }
    settled = settle(patience);
    const Traffic after = traffic();
    return {after.packets - before.packets, after.bytes - before.bytes};
  }

  /// True once an exchange takes so few packets, twice in a row.
  bool comes_down_to(std::uint64_t packets, Duration patience = 60s) {
    for (int tries = 0, in_a_row = 0; tries < 2000 && !testing::Test::HasFailure(); ++tries) {
      in_a_row = exchange(1, patience).packets == packets && settled ? in_a_row + 1 : 0;
      if (in_a_row == 2) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  }

  std::deque<Rank> ranks;
  bool lossy = false;
  bool settled = false;
  int bases_lacked = 0;

 private:
  struct Sent {
    LaneRecord record;
    Data bytes;
  };
  struct Way {
    Lanes::Lane lane{};  ///< At its reader.
    std::uint64_t count = 0;
    std::deque<Sent> sent;
  };

  std::map<std::pair<const Rank*, const Rank*>, Way> ways_;
};

void reset(int connection) {
  const sockaddr none{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(connection, &none, sizeof none);
}

TEST(Trunks, OnePacketCarriesAMachinesBeatWithEachStripOnceAndOnlyItsChanges) {
  Machines machines{{4, 3, 2}, 20s};
  ASSERT_TRUE(machines.comes_down_to(6));
  const std::size_t strips = 2 * machines.ranks.size();
  for (const std::size_t words : {512, 100, 0}) {
    const Traffic beat = machines.exchange(words);
    EXPECT_EQ(beat.packets, 6);
    EXPECT_GT(beat.bytes, strips * 8 * words);
    EXPECT_LT(beat.bytes, strips * (8 * words + 300));
  }
}

TEST(Trunks, ARankThatStaysAwayHoldsNoOthersRecordsForGood) {
  Machines machines{{3, 3}, 50ms};
  ASSERT_TRUE(machines.comes_down_to(2));
  Machines::Rank& writer = machines.ranks[1];
  Machines::Rank& reader = machines.ranks[4];
  for (int beat = 0; beat < 40; ++beat) {
    ++writer.roster->beat;
    machines.send(writer, reader, Kind::want, 1);
    writer.lanes->flush();
    std::vector<Lanes::Arrival> arrivals;
    while (arrivals.empty()) reader.lanes->sleep(1s), reader.lanes->receive(arrivals);
    ASSERT_EQ(arrivals.size(), 1);
  }
}

TEST(Trunks, AnotherRankBecomesThePorterWhenItsProcessGoes) {
  for (std::size_t leaver = 0; leaver < 3; ++leaver) {
    Machines machines{{3, 2}, 50ms};
    ASSERT_TRUE(machines.comes_down_to(2));
    machines.ranks[leaver].lanes.reset();
    machines.lossy = true;
    EXPECT_TRUE(machines.comes_down_to(2, 200ms));
  }
}

TEST(Trunks, AReaderThatLacksAVersionGetsNoBytesAndThenTheWholeStrip) {
  Machines machines{{1, 1}, {}};
  machines.exchange(100);
  machines.lossy = true;
  std::ranges::for_each(connections(), reset);
  machines.exchange(200, {});
  while (machines.bases_lacked == 0 && !HasFailure()) machines.exchange(1, 50ms);
  ASSERT_TRUE(machines.comes_down_to(2, 50ms));
  machines.exchange(1);
  machines.lossy = false;
  for (int beat = 0; beat < 3; ++beat) machines.exchange(1);
}

// FDSM_SEED moves the draws.
TEST(Trunks, DrawnRecordsComeInOrderAndWholeOrAfterAFailureNotAtAll) {
  const char* const chosen = std::getenv("FDSM_SEED");
  const std::uint64_t first = chosen != nullptr ? std::strtoull(chosen, nullptr, 10) : 0;
  for (std::uint64_t seed = first; seed < first + 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE("FDSM_SEED=" + std::to_string(seed));
    std::mt19937_64 random{seed};
    const auto below = [&](std::uint64_t limit) { return random() % limit; };
    Machines machines{{2 + below(2), 2 + below(2), 1 + below(2)}, below(2) == 0 ? 0ms : 2ms};
    machines.lossy = seed % 3 == 0;
    for (int step = 0; step < 3000 && !HasFailure(); ++step) {
      Machines::Rank& rank = machines.ranks[below(machines.ranks.size())];
      rank.roster->beat += below(2);
      ++rank.edition;
      const std::size_t number = below(20) == 0 ? 3 : below(3);
      Data& strip = rank.strips[number];
      const std::size_t from = below(strip.size());
      for (std::size_t at = from; at < strip.size() && below(400) != 0; at += 1 + below(20))
        strip[at] = static_cast<std::byte>(below(3));
      if (below(50) == 0) rank.lanes->forget(strip);
      for (Machines::Rank* other : machines.afar(rank)) {
        if (below(10) == 0) rank.lanes->hold(rank.lanes->open(other->lanes->address()));
        if (below(2) == 0) machines.send(rank, *other, below(2) == 0 ? Kind::want : Kind::done, random());
        if (below(3) != 0) machines.send(rank, *other, Kind::data, number + (below(20) == 0 ? 4 : 0), strip);
      }
      if (below(3) == 0) rank.lanes->hold_none();
      below(2) == 0 ? rank.lanes->flush() : machines.receive(rank);
      if (below(10) == 0) std::this_thread::sleep_for(100us);
      if (const std::vector all = machines.lossy && below(100) == 0 ? connections() : std::vector<int>{};
          !all.empty())
        reset(all[below(all.size())]);
    }
    for (Machines::Rank& rank : machines.ranks) rank.lanes->hold_none();
    // Lanes that have failed carry records again.
    for (int tries = 0; tries < 100 && !machines.settled; ++tries)
      machines.exchange(1, machines.lossy ? 200ms : 60s);
    EXPECT_TRUE(machines.settled);
  }
}

TEST(Trunks, NoCutOrChangedPouchIsReadPastItsEnd) {
  const Data bytes(40, std::byte{7});
  Pouch pouch{.from = 5, .to = {{1, 2}, {3, 4, true}}};
  for (const std::size_t to : {0, 1})
    pouch.items.push_back({Pouch::Item::Form::change, {Kind::data, 9}, {1, 0, 1, bytes}, to});
  wire::Buffer out;
  out.append(pouch.encode(out));
  ASSERT_LT(out.size(), 2 * bytes.size());
  ASSERT_TRUE(Pouch{}.decode(out.bytes()));
  std::mt19937_64 random{1};
  for (int tries = 0; tries < 20000; ++tries) {
    Data changed{out.bytes().begin(), out.bytes().end() - static_cast<int>(random() % 3 * random() % 8)};
    changed[random() % changed.size()] = static_cast<std::byte>(random());
    if (!pouch.decode(changed)) continue;
    ReceivedStrips strips;
    for (const Pouch::Item& item : pouch.items) {
      const wire::Bytes words = item.change.words;
      ASSERT_LT(item.to, pouch.to.size());
      ASSERT_TRUE(words.empty() || (words.data() >= changed.data() && &words.back() <= &changed.back()));
      ASSERT_EQ(strips.apply({}, 1, item.change).size() % page_size, 0);
    }
  }
}

}  // namespace
}  // namespace fdsm::test
