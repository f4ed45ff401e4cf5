// Real transports on loopback, all driven by the test's one thread.
#include "transport/transport.h"
#include "system/mercy.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <malloc.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "../support/known_issue.h"
#include "../wire/samples.h"
#include "channel/handshake.h"
#include "scratch.h"
#include "wire/frame.h"

namespace fdsm::net {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Batch batch_from(std::uint16_t node, std::uint64_t serial, std::size_t pages = 0) {
  Batch batch{.from = {NodeId{node}}, .first = serial};
  auto page = std::make_shared<PageBytes>();
  page->fill(static_cast<std::byte>(serial | 1));
  batch.casual.assign(pages, msg::Copy{.bytes = page});
  return batch;
}

std::uint16_t unused_port() {
  const Fd socket = listen_on(*Address::numeric("127.0.0.1", 0), 0).value();
  sockaddr_in address{};
  socklen_t size = sizeof address;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

/// This process's sockets on that port, and those that they accept, drop all UDP and larger packets of TCP.
void narrow_port(std::uint16_t port, std::uint32_t largest) {
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    const int socket = std::stoi(entry.path().filename());
    sockaddr_in address{};
    socklen_t size = sizeof address;
    if (::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) != 0 ||
        address.sin_family != AF_INET || ntohs(address.sin_port) != port)
      continue;
    int type = 0;
    size = sizeof type;
    ASSERT_EQ(::getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size), 0);
    std::array<sock_filter, 4> code{{{BPF_LD | BPF_W | BPF_LEN, 0, 0, 0},
                                     {BPF_JMP | BPF_JGT | BPF_K, 0, 1, type == SOCK_DGRAM ? 0 : largest},
                                     {BPF_RET | BPF_K, 0, 0, 0},
                                     {BPF_RET | BPF_K, 0, 0, UINT32_MAX}}};
    const sock_fprog filter{code.size(), code.data()};
    if (::setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0) continue;
    ASSERT_EQ(errno, EPERM);
    GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
  }
}

struct Endpoint {
  Poller poller = Poller::create().value();
  std::unique_ptr<Transport> transport;
  std::vector<Batch> received;
  std::vector<NodeId> lost;
  std::vector<NodeId> refusing;
  std::vector<DeputyAnswer> answers;
  std::string log;
  bool paused = false;

  [[nodiscard]] bool logged(std::string_view text) const { return log.find(text) != std::string::npos; }
};

std::ptrdiff_t rings_mapped() {
  std::ifstream maps{"/proc/self/maps"};
  std::ptrdiff_t count = 0;
  for (std::string line; std::getline(maps, line);)
    count += line.find("fdsm-ring") != std::string::npos ? 1 : 0;
  return count;
}

class Transports : public ScratchCluster,
                   public StreamListener,
                   public testing::WithParamInterface<Stream::Way> {
 protected:
  Transports() { config.tuning.shared_memory = GetParam() == Stream::Way::shortcut; }

  Endpoint& start(std::uint16_t node) {
    Endpoint& end = endpoints_.emplace_back();
    TransportHooks hooks{.receive = [&](Batch batch) { end.received.push_back(std::move(batch)); },
                         .connection_lost = [&](NodeId peer) { end.lost.push_back(peer); },
                         .deputy_answered = [&](DeputyAnswer answer) { end.answers.push_back(answer); },
                         .connection_refused = [&](NodeId peer) { end.refusing.push_back(peer); },
                         .log = [&](Severity, const std::string& text) { end.log += text + "\n"; }};
    end.transport = Transport::start(end.poller, config, key, NodeId{node}, "", hooks).value();
    return end;
  }

  [[nodiscard]] bool eventually(const std::function<bool()>& condition) {
    const Time deadline = boot_time() + 60s;
    while (!condition() && boot_time() < deadline) {
      poller_.poll(20us);
      if (context_) context_->bell->collect();
      for (Endpoint& end : endpoints_) {
        if (!end.transport || end.paused) continue;
        end.poller.poll({});
        end.transport->collect();
        end.transport->tend(boot_time());
      }
    }
    return condition();
  }

  Fd dial_node_zero() {
    return dial(*Address::numeric(config.hosts[0].address, config.hosts[0].port), {}).value();
  }

  wire::Greeting greeting_for_node_zero() {
    wire::Greeting greeting = StreamContext{poller_, *this, {}, config, NodeId{2}}.greeting;
    greeting.to = NodeId{0};
    return greeting;
  }

  /// A faulty node 1, which has the key and sends whatever the test likes.
  Stream& start_faulty_peer(std::uint16_t version = wire::protocol_version) {
    faulty_.reset();
    context_.emplace(poller_, *this, TlsContext::create(key).value(), config, NodeId{1});
    context_->greeting.version = version;
    context_->bell = Bell::create().value();
    context_->ring_bytes = ring_size(1);
    Fd socket = GetParam() == Stream::Way::tcp ? dial_node_zero() : dial_shortcut(config.hosts[0]).value();
    faulty_ = Stream::start(*context_, std::move(socket), NodeId{0}, GetParam()).value();
    EXPECT_TRUE(eventually([&] { return faulty_->state() >= Stream::State::open; }));
    return *faulty_;
  }

  void expect_refused(Endpoint& end, wire::Bytes frames, std::string_view cause) {
    Stream& stream = start_faulty_peer();
    stream.send(frames);
    EXPECT_TRUE(eventually([&] { return stream.state() == Stream::State::closed; }));
    EXPECT_THAT(end.log, HasSubstr(cause));
    EXPECT_TRUE(end.received.empty());
  }

  void expect_delivery(Endpoint& from, std::uint16_t sender, Endpoint& to, std::uint16_t receiver) {
    to.received.clear();
    from.transport->send(NodeId{receiver}, batch_from(sender, 77));
    EXPECT_TRUE(eventually([&] { return !to.received.empty() && to.received.back().first == 77; }));
  }

  std::string faulty_peers_cause;

 private:
  void on_open(Stream& /*stream*/) override {}
  Result<> on_frame(Stream& /*stream*/, wire::Bytes /*payload*/) override { return {}; }
  void on_broken(Stream& /*stream*/, const Error& cause) override { faulty_peers_cause = cause.message; }

  std::list<Endpoint> endpoints_;
  Poller poller_ = Poller::create().value();
  std::optional<StreamContext> context_;
  std::unique_ptr<Stream> faulty_;
};

INSTANTIATE_TEST_SUITE_P(, Transports, testing::Values(Stream::Way::tcp, Stream::Way::shortcut),
                         [](const auto& way) { return way.param == Stream::Way::tcp ? "Tcp" : "Shortcut"; });

TEST_P(Transports, PagesArriveAlthoughLargePacketsAndUdpVanish) {
  config.hosts[1].address = "127.0.0.2";
  config.tuning.compress = false;
  Endpoint& sender = start(0);
  Endpoint& receiver = start(1);
  narrow_port(config.hosts[1].port, 1000);
  if (IsSkipped()) return;
  sender.transport->send(NodeId{1}, batch_from(0, 1, 2));
  EXPECT_TRUE(eventually([&] {
    if (!std::exchange(sender.lost, {}).empty()) sender.transport->send(NodeId{1}, batch_from(0, 1, 2));
    return !receiver.received.empty();
  }));
  EXPECT_THAT(sender.log, HasSubstr("check the MTU"));
}

TEST_P(Transports, OnlyNodesOfOneAddressShareMemory) {
  config.hosts[2].address = "127.0.0.1";
  config.hosts[2].port = unused_port();
  Endpoint& a = start(0);
  expect_delivery(a, 0, start(2), 2);
  EXPECT_EQ(rings_mapped(), 0);
  expect_delivery(a, 0, start(1), 1);
  EXPECT_EQ(rings_mapped(), GetParam() == Stream::Way::shortcut ? 4 : 0);
}

TEST_P(Transports, OnlyBatchesForOtherAddressesAreCompressed) {
  config.hosts[2].address = "127.0.0.1";
  config.hosts[2].port = unused_port();
  Endpoint& a = start(0);
  auto page = std::make_shared<PageBytes>();
  page->fill(std::byte{7});
  for (const std::uint16_t node : {1, 2}) {
    Endpoint& other = start(node);
    expect_delivery(a, 0, other, node);
    const std::uint64_t before = a.transport->traffic().bytes_sent;
    Batch batch = batch_from(0, 78);
    batch.numbered.emplace_back(msg::Copy{.bytes = page});
    a.transport->send(NodeId{node}, batch);
    ASSERT_TRUE(eventually([&] { return other.received.back().first == 78; }));
    EXPECT_EQ(*std::get<msg::Copy>(other.received.back().numbered.back()).bytes, *page);
    EXPECT_EQ(a.transport->traffic().bytes_sent - before < page_size, node == 2);
  }
}

TEST_P(Transports, ANodeThatTakesNoShortcutsIsReachedByTcp) {
  Endpoint& a = start(0);
  config.tuning.shared_memory = false;
  Endpoint& b = start(1);
  expect_delivery(a, 0, b, 1);
  expect_delivery(b, 1, a, 0);
  EXPECT_EQ(rings_mapped(), 0);
}

TEST_P(Transports, ABatchEndsTheSleepOfItsReceiver) {
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  expect_delivery(a, 0, b, 1);
  for (std::size_t serial = 1; serial <= 3; ++serial) {
    ASSERT_TRUE(eventually([&] { return b.transport->may_sleep(); }));
    a.transport->send(NodeId{1}, batch_from(0, serial));
    ASSERT_GT(b.poller.poll(60s), 0);
    b.transport->woke();
    b.transport->collect();
    EXPECT_EQ(b.received.back().first, serial);
  }
}

TEST_P(Transports, WhatAPeerSentBeforeItEndedStillArrives) {
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  expect_delivery(a, 0, b, 1);
  a.transport->send(NodeId{1}, batch_from(0, 2));
  a.transport.reset();
  ASSERT_TRUE(eventually([&] { return !b.lost.empty(); }));
  EXPECT_EQ(b.received.back().first, 2);
}

TEST_P(Transports, DeputyVouchesForANodeThatRunsAndTakesNoTurn) {
  Endpoint& asker = start(0);
  Endpoint& starved = start(1);
  starved.transport->tend(boot_time());
  starved.paused = true;
  EXPECT_TRUE(eventually([&] {
    if (!asker.answers.empty() && asker.answers.back().held_up) return true;
    asker.transport->ask_deputy(NodeId{1}, Time{7s});
    return false;
  }));
  EXPECT_EQ(asker.answers.back().node, NodeId{1});
  EXPECT_EQ(asker.answers.back().asked_at, Time{7s});
}

// A node reads its log before its first turn, and peers who ask then are asking about its last start.
TEST_P(Transports, DeputyIsSilentUntilItsNodesFirstTurn) {
  Endpoint& asker = start(0);
  Endpoint& starting = start(1);
  starting.paused = true;
  const Time until = boot_time() + config.lease / 5;
  EXPECT_TRUE(eventually([&] {
    asker.transport->ask_deputy(NodeId{1}, boot_time());
    return boot_time() > until;
  }));
  EXPECT_EQ(asker.answers.size(), 0);
  starting.paused = false;
  EXPECT_TRUE(eventually([&] {
    asker.transport->ask_deputy(NodeId{1}, boot_time());
    return !asker.answers.empty();
  }));
}

TEST_P(Transports, DeputyVouchesForABlockedNodeOnlyIfAProgramHoldsItUp) {
  Endpoint& asker = start(0);
  std::promise<void> started;
  std::promise<void> freed;
  std::promise<void> released;
  const std::jthread blocked{[&] {
    Poller poller = Poller::create().value();
    const auto transport = Transport::start(poller, config, key, NodeId{1}, "", {}).value();
    transport->tend(boot_time());
    {
      const AtProgramsMercy waiting;
      started.set_value();
      freed.get_future().wait();
    }
    released.get_future().wait();
  }};
  const auto comes_to_say = [&](bool held_up) {
    const Time late = boot_time() + config.lease / 10;
    return eventually([&] {
      if (!asker.answers.empty() && asker.answers.back().asked_at > late &&
          asker.answers.back().held_up == held_up)
        return true;
      asker.transport->ask_deputy(NodeId{1}, boot_time());
      return false;
    });
  };
  started.get_future().wait();
  EXPECT_TRUE(comes_to_say(true));
  freed.set_value();
  EXPECT_TRUE(comes_to_say(false));
  released.set_value();
}

TEST_P(Transports, DeputyReportsHeadwayOnlyWhileTheProgramsMemoryChanges) {
  constexpr std::size_t step = 1 << 20;
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const pid_t program = ::fork();
  for (char order = 0; program == 0;) {
    ::close(std::exchange(ends[0], -1));
    if (::read(ends[1], &order, 1) != 1) ::_exit(0);
    std::ignore = ::mmap(nullptr, step, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  }
  ::close(ends[1]);
  Endpoint& asker = start(0);
  std::promise<void> freed;
  const std::jthread blocked{[&] {
    Poller poller = Poller::create().value();
    const auto transport = Transport::start(poller, config, key, NodeId{1}, "", {}).value();
    transport->tend(boot_time());
    const Fd statm{::open(("/proc/" + std::to_string(program) + "/statm").c_str(), O_RDONLY | O_CLOEXEC)};
    const AtProgramsMercy waiting{statm.get()};
    freed.get_future().wait();
  }};
  const auto comes_to_say = [&](bool headway) {
    Time next = boot_time();
    return eventually([&] {
      const auto& answers = asker.answers;
      if (!answers.empty() && answers.back().held_up && answers.back().headway == headway) return true;
      if (boot_time() < next) return false;
      next = boot_time() + 50ms;
      if (headway) std::ignore = ::write(ends[0], "", 1);
      asker.transport->ask_deputy(NodeId{1}, boot_time());
      return false;
    });
  };
  EXPECT_TRUE(comes_to_say(true));
  EXPECT_TRUE(comes_to_say(false));
  freed.set_value();
  ::close(ends[0]);
  ::waitpid(program, nullptr, 0);
}

TEST_P(Transports, DeputyIgnoresQuestionsWithAnotherKey) {
  start(0).transport->tend(boot_time());
  Endpoint& member = start(1);
  key[0] ^= 1;
  Endpoint& stranger = start(2);
  // The deputy takes its questions in order, so an answer to the stranger would come first.
  stranger.transport->ask_deputy(NodeId{0}, boot_time());
  member.transport->ask_deputy(NodeId{0}, boot_time());
  ASSERT_TRUE(eventually([&] { return !member.answers.empty(); }));
  EXPECT_EQ(stranger.poller.poll({}), 0);
  EXPECT_TRUE(stranger.answers.empty());
}

TEST_P(Transports, BatchesSentTogetherArriveOneByOne) {
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  a.transport->send_together(NodeId{1}, {batch_from(0, 1), batch_from(0, 2, 1), batch_from(0, 3)});
  ASSERT_TRUE(eventually([&] { return b.received.size() == 3; }));
  for (std::uint64_t index = 0; index < 3; ++index) EXPECT_EQ(b.received[index].first, index + 1);
}

TEST_P(Transports, BatchesOfAnySizeArriveWholeAndInOrder) {
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  expect_delivery(a, 0, b, 1);
  const std::array<std::size_t, 8> sizes{0, 1, 4, 3000, 0, 63, 1500, 1};
  for (std::size_t i = 0; i < sizes.size(); ++i) b.transport->send(NodeId{0}, batch_from(1, i, sizes[i]));
  ASSERT_TRUE(eventually([&] { return a.received.size() == sizes.size(); }));
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    EXPECT_TRUE(wire::samples::encoded(a.received[i]) == wire::samples::encoded(batch_from(1, i, sizes[i])))
        << i;
  }
  EXPECT_EQ(a.transport->counters().handshakes, 1) << "the replies did not share the connection";
}

TEST_P(Transports, NodesThatDialEachOtherAtOnceLoseNothingAndKeepOneConnection) {
  const auto descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator{"/proc/self/fd"});
  };
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  const auto before = descriptors();
  a.transport->send(NodeId{1}, batch_from(0, 1));
  b.transport->send(NodeId{0}, batch_from(1, 1));
  ASSERT_TRUE(eventually([&] { return a.received.size() == 1 && b.received.size() == 1; }));
  // Each end has a socket, and with a shortcut the other's eventfd.
  const int for_one = GetParam() == Stream::Way::tcp ? 2 : 4;
  EXPECT_TRUE(eventually([&] { return descriptors() == before + for_one; }));
  expect_delivery(a, 0, b, 1);
  expect_delivery(b, 1, a, 0);
  EXPECT_TRUE(a.lost.empty() && b.lost.empty());
}

TEST_P(Transports, APeerThatRestartsIsReportedAndReachedAgain) {
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  expect_delivery(a, 0, b, 1);
  b.transport.reset();
  ASSERT_TRUE(eventually([&] { return !a.lost.empty(); }));
  a.transport->send(NodeId{1}, batch_from(0, 2));
  ASSERT_TRUE(eventually([&] { return a.logged("cannot reach node 1"); }));
  expect_delivery(a, 0, start(1), 1);
  EXPECT_THAT(a.log, HasSubstr("connected to node 1"));
}

TEST_P(Transports, ARefusedDialIsProofOfDeathButABrokenConnectionIsNot) {
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  expect_delivery(a, 0, b, 1);
  b.transport.reset();
  ASSERT_TRUE(eventually([&] { return !a.lost.empty(); }));
  EXPECT_TRUE(a.refusing.empty());
  EXPECT_TRUE(eventually([&] {
    if (!std::exchange(a.lost, {}).empty()) a.transport->send(NodeId{1}, batch_from(0, 2));
    return !a.refusing.empty();
  }));
  EXPECT_THAT(a.refusing, testing::Each(NodeId{1}));
}

TEST_P(Transports, AHostIsFoundByItsName) {
  for (HostConfig& host : config.hosts) host.address = "localhost";
  // Unlike the cluster's own address, this one is shared with whatever else runs here.
  config.hosts[0].port = unused_port();
  Endpoint& a = start(0);
  config.hosts[1].port = unused_port();
  a.transport->set_hosts(config.hosts);
  expect_delivery(a, 0, start(1), 1);
}

TEST_P(Transports, APeerThatStopsReadingFillsOnlyItsOwnBoundedQueue) {
  Endpoint& a = start(0);
  Endpoint& slow = start(1);
  expect_delivery(a, 0, slow, 1);
  slow.paused = true;
  for (int i = 0; i < 100; ++i) a.transport->send(NodeId{1}, batch_from(0, 1, 256));
  EXPECT_GT(a.transport->counters().batches_dropped, 0);
  EXPECT_LT(a.transport->traffic().backlog_bytes, Transport::peer_queue_limit + (2 << 20));
  expect_delivery(a, 0, start(2), 2);

  slow.paused = false;
  EXPECT_TRUE(eventually([&] { return !a.lost.empty() && a.transport->traffic().backlog_bytes == 0; }));
  expect_delivery(a, 0, slow, 1);
}

TEST_P(Transports, AReportOfMillionsOfVersionsArrives) {
  Endpoint& a = start(0);
  Endpoint& b = start(1);
  expect_delivery(a, 0, b, 1);
  constexpr std::size_t versions = 2'200'000;
  Batch batch = batch_from(0, 5);
  batch.casual.emplace_back(msg::Sealed{.held = std::vector<VersionRun>(versions, {.pages = 1})});
  a.transport->send(NodeId{1}, std::move(batch));
  ASSERT_EQ(a.transport->counters().batches_dropped, 0);
  ASSERT_TRUE(eventually([&] { return b.received.back().first == 5; }));
  EXPECT_EQ(std::get<msg::Sealed>(b.received.back().casual.front()).held.size(), versions);
}

TEST_P(Transports, AWrongKeyIsNamedAtBothEnds) {
  Endpoint& a = start(0);
  key[0] ^= 1;
  Endpoint& b = start(1);
  b.transport->send(NodeId{0}, batch_from(1, 1));
  ASSERT_TRUE(eventually([&] { return !a.log.empty() && !b.log.empty(); }));
  EXPECT_THAT(a.log, HasSubstr("different cluster key"));
  EXPECT_THAT(b.log, HasSubstr("different cluster key"));
  EXPECT_TRUE(a.received.empty());
}

TEST_P(Transports, ANodeOfAMovedCopyThatListsThisHostIsRefused) {
  Endpoint& a = start(0);
  config.hosts[1].port = config.hosts[2].port;
  config.hosts[2].port = unused_port();
  Endpoint& b = start(1);
  b.transport->send(NodeId{0}, batch_from(1, 1));
  ASSERT_TRUE(eventually([&] { return !a.received.empty() || (!a.log.empty() && !b.log.empty()); }));
  EXPECT_TRUE(a.received.empty());
  EXPECT_THAT(a.log, HasSubstr("another address"));
  EXPECT_THAT(b.log, HasSubstr("another address"));
}

TEST_P(Transports, SoIsOneOnAHostThatBothList) {
  Endpoint& a = start(0);
  for (std::size_t other = 2; other < config.hosts.size(); ++other) config.hosts[other].port = unused_port();
  config.move = 7;
  Endpoint& b = start(1);
  b.transport->send(NodeId{0}, batch_from(1, 1));
  ASSERT_TRUE(eventually([&] { return !a.received.empty() || (!a.log.empty() && !b.log.empty()); }));
  EXPECT_TRUE(a.received.empty());
  EXPECT_THAT(a.log, HasSubstr("a copy of this cluster"));
  EXPECT_THAT(b.log, HasSubstr("a copy of this cluster"));
}

TEST_P(Transports, AndOneWhoseOtherAddressesWereEditedByHand) {
  Endpoint& a = start(0);
  for (std::size_t other = 2; other < config.hosts.size(); ++other) config.hosts[other].port = unused_port();
  Endpoint& b = start(1);
  b.transport->send(NodeId{0}, batch_from(1, 1));
  ASSERT_TRUE(
      eventually([&] { return !a.received.empty() || a.log.find("a copy of") != std::string::npos; }));
  EXPECT_TRUE(a.received.empty());
}

TEST_P(Transports, AWrongVersionIsNamedAtBothEnds) {
  const Endpoint& a = start(0);
  EXPECT_EQ(start_faulty_peer(99).state(), Stream::State::closed);
  EXPECT_THAT(a.log, HasSubstr("protocol version 99"));
  EXPECT_THAT(faulty_peers_cause, HasSubstr("not 99"));
}

TEST_P(Transports, BadFramesEndTheirConnectionAndNothingElse) {
  Endpoint& a = start(0);
  wire::Buffer frames;
  wire::append_frame(frames, [](wire::Buffer& out) { out.append("nonsense", 8); });
  expect_refused(a, frames.bytes(), "malformed frame");

  const std::array<wire::FrameLength, 1> length{UINT32_MAX};
  expect_refused(a, std::as_bytes(std::span{length}), "oversized frame");

  frames.clear();
  wire::append_frame(frames, [](wire::Buffer& out) { wire::encode_batch(batch_from(3, 1), out); });
  expect_refused(a, frames.bytes(), "in the name of node 3");
  expect_delivery(start(2), 2, a, 0);
}

TEST_P(Transports, SilentAndForeignClientsHoldNothingUp) {
  Endpoint& a = start(0);
  const Fd silent = dial_node_zero();
  const Fd foreign = dial_node_zero();
  const std::string request = "GET / HTTP/1.1\r\nHost: the.wrong.port\r\nAccept: */*\r\n\r\n";
  ASSERT_TRUE(
      eventually([&] { return ::send(foreign.get(), request.data(), request.size(), MSG_NOSIGNAL) > 0; }));
  EXPECT_TRUE(eventually([&] { return a.logged("does not speak fdsm's protocol"); }));
  expect_delivery(start(1), 1, a, 0);
}

// The kernel lets a user have only so many files in flight, and programs need to pass one to map the block.
TEST_P(Transports, NoFilesWaitForANodeThatHasNotAccepted) {
  config.tuning.shared_memory = true;
  const Fd paused = listen_for_shortcuts(config.hosts[1]).value();
  start(0).transport->send(NodeId{1}, batch_from(0, 1));
  Fd queued;
  ASSERT_TRUE(eventually([&] {
    if (!queued) queued = Fd{::accept(paused.get(), nullptr, nullptr)};
    return static_cast<bool>(queued);
  }));
  std::array<std::byte, 4> bytes{};
  const auto received = receive_with_files(queued.get(), bytes);
  EXPECT_EQ(received ? received->files.size() : 0, 0);
}

bool hung_up(const Fd& socket) {
  std::array<char, 4096> bytes{};
  const ssize_t count = ::recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  return count == 0 || (count < 0 && errno != EAGAIN);
}

TEST_P(Transports, StrangersWhoStopInTheirHandshakeHoldLittleMemory) {
  constexpr std::size_t count = 100;
  Endpoint& a = start(0);
  expect_delivery(start(1), 1, a, 0);
  const wire::Greeting greeting = greeting_for_node_zero();
  // The start of a long hello: in a record that is cut short, and in a whole one.
  for (const std::string_view hello :
       {std::string_view{"\x16\3\1\1\0\1\0\xff\xff", 9}, std::string_view{"\x16\3\1\0\4\1\0\xff\xff", 9}}) {
    const std::string start =
        std::string{reinterpret_cast<const char*>(&greeting), sizeof greeting}.append(hello);
    const std::size_t before = ::mallinfo2().uordblks;
    const std::uint64_t expected = a.transport->traffic().bytes_received + count * start.size();
    std::vector<Fd> strangers;
    while (strangers.size() < count) {
      const Fd& stranger = strangers.emplace_back(dial_node_zero());
      ssize_t sent = 0;
      ASSERT_TRUE(eventually([&] {
        return sent > 0 || (sent = ::send(stranger.get(), start.data(), start.size(), MSG_NOSIGNAL)) > 0;
      }));
    }
    ASSERT_TRUE(eventually([&] { return a.transport->traffic().bytes_received >= expected; }));
    EXPECT_LT(::mallinfo2().uordblks, before + count * 2 * page_size);
  }
}

TEST_P(Transports, StrangersGetOnlyAShareOfTheDescriptors) {
  const auto check = [&] {
    constexpr rlimit limit{400, 400};
    ::setrlimit(RLIMIT_NOFILE, &limit);
    start(0);
    std::vector<Fd> strangers;
    while (strangers.size() < limit.rlim_max * 3 / 8) strangers.push_back(dial_node_zero());
    // The last is refused, which shows that the node has accepted them all.
    const std::string nonsense(sizeof(wire::Greeting), 'x');
    const bool accepted = eventually([&] {
      ::send(strangers.back().get(), nonsense.data(), nonsense.size(), MSG_NOSIGNAL);
      return hung_up(strangers.back());
    });
    const auto held = strangers.size() - static_cast<std::size_t>(std::ranges::count_if(strangers, hung_up));
    return accepted && held <= limit.rlim_max / 3;
  };
  EXPECT_EXIT(std::_Exit(check() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace fdsm::net
