// Two nodes' links by themselves, with the clock and the network in the test's hands.
#include "link/links.h"

#include "../support/known_issue.h"
#include "core/messages/runs.h"
#include "link/weight.h"
#include "story.h"
#include "world/show.h"

namespace fdsm::sim {
namespace {

class End final : Network, Programs {
 public:
  End(std::uint16_t node, Machine& lender)
      : context{{.block_pages = 16, .founders = 5},
                Layout{16, 5},
                {NodeId{node}, Incarnation{node + 1U}},
                std::vector<Host>(5),
                {*this, lender.memory(), lender.disk(), *this},
                100s,
                100s,
                std::mt19937_64{node}} {}

  /// Takes what the other has sent, and ticks if that is due.
  void turn(End& other, Duration pause) {
    context.now += pause;
    links.begin_turn();
    for (Batch& batch : std::exchange(other.sent, {})) links.receive(std::move(batch));
    if (pause >= context.timing.tick) links.tick();
    links.flush({}, true);
  }

  Context context;
  Links links{context};
  std::vector<Batch> sent;
  std::vector<Time> questions;

 private:
  void send(NodeId /*to*/, Batch batch) override { sent.push_back(std::move(batch)); }
  void send_together(NodeId /*to*/, std::vector<Batch> /*batches*/) override {}
  void ask_deputy(NodeId /*node*/, Time now) override { questions.push_back(now); }
  void hold_back(std::vector<LockLimit> /*limits*/) override {}
  void answer(CallId /*call*/, Answer /*answer*/) override {}
  void fence(ProcessId /*process*/, std::string_view /*reason*/) override {}
  void note(Severity /*severity*/, std::string /*text*/) override {}
};

class TwoLinks : public testing::Test {
 protected:
  TwoLinks() {
    one.links.keep_in_touch(other.context.self.node);
    for (int trip = 0; trip < 3; ++trip) round_trip(1us);
  }

  void round_trip(Duration pause) {
    one.turn(other, pause);
    other.turn(one, pause);
  }

  /// Posts pages until there is no room. Returns their bytes.
  std::size_t fill_window() {
    const Message page = msg::Copy{.bytes = std::make_shared<PageBytes>()};
    std::size_t pages = 0;
    for (; one.links.room_for_bulk() > 0; ++pages) one.links.post_bulk(other.context.self.node, page);
    return pages * weight(page);
  }

  Story lender{5};
  End one{0, lender.host(NodeId{0})};
  End other{1, lender.host(NodeId{1})};
  const Duration tick = one.context.timing.tick;
};

/// The routes of the first node in a square of nine by nine, with echoes in the test's hands.
class OneNodesRoutes : public testing::Test {
 protected:
  OneNodesRoutes() {
    end.context.hosts.resize(81);
    rounds.follow_hosts();
  }

  /// Returns the batch's number.
  std::uint64_t send(NodeId to, Path path) {
    Batch batch{.to = {to}, .wants_answer = true};
    routes.stamp(batch, path);
    return batch.number;
  }

  bool is_due_a_batch(NodeId peer) {
    end.context.now += end.context.timing.tick;
    return std::ranges::count(routes.tick([](NodeId) { return true; }), peer) != 0;
  }

  Story lender{5};
  End end{0, lender.host(NodeId{0})};
  Rounds rounds{end.context};
  ProbeBudget probes{end.context};
  Routes routes{end.context, rounds, probes};
};

TEST_F(OneNodesRoutes, ARaceSendsNoOthersBatchesDownAWayThatHasLongBeenDead) {
  constexpr NodeId peer{1};
  constexpr Path direct{Way::direct, peer};
  constexpr Path detour{Way::relay, NodeId{2}};
  send(peer, direct);
  end.context.now += end.context.timing.lease;
  Batch answer{.from = {peer}, .echoes = {.relay = detour.hop}};
  answer.echoes.newest[raw(Way::relay)] = send(peer, detour);
  routes.take_echoes(answer);
  ASSERT_EQ(routes.onward(peer), detour.hop);

  send(peer, detour);
  routes.begin_race(peer, {.path = detour, .trials = {direct}, .race = true});
  EXPECT_EQ(routes.onward(peer), detour.hop);
}

TEST_F(OneNodesRoutes, AHeartbeatGoesAgainOnceItsCourierIsLate) {
  constexpr NodeId peer{10};
  constexpr NodeId courier{1};
  send(courier, {Way::direct, courier});
  send(peer, {Way::row, courier});
  while (!is_due_a_batch(peer)) ASSERT_FALSE(routes.late(courier));
  EXPECT_TRUE(routes.late(courier));

  const Path other = routes.plan(peer, {}).path;
  EXPECT_NE(other.hop, courier);
  send(peer, other);
  EXPECT_FALSE(is_due_a_batch(peer));
}

TEST_F(OneNodesRoutes, ACourierStaysLateWhileAWayToItIsSought) {
  constexpr NodeId courier{1};
  end.context.round_trip = 30ms;
  send(courier, {Way::direct, courier});
  while (!routes.late(courier)) end.context.now += 1ms;
  Batch trial{.to = {courier}, .trial = true, .wants_answer = true};
  routes.stamp(trial, {Way::relay, NodeId{2}});
  EXPECT_TRUE(routes.late(courier));
}

TEST_F(TwoLinks, BulkLeavesAfterOtherMessagesAndWaitsUntilItHasBeenRead) {
  one.links.send(other.context.self, msg::Dropped{});
  EXPECT_NEAR(fill_window(), BulkWindow::narrow, 2 * page_size);
  one.links.send(other.context.self, msg::Done{});
  one.turn(other, 1us);
  EXPECT_EQ(one.sent.front().numbered.size(), 2);
  EXPECT_TRUE(one.sent.front().casual.empty());
  EXPECT_EQ(fill_window(), 0);

  other.turn(one, 1us);
  one.turn(other, 1us);
  EXPECT_NEAR(fill_window(), BulkWindow::narrow, 2 * page_size);
}

// These are also the calls of a node that stood still while its only peer was paused, and that one must stop.
TEST_F(TwoLinks, ALeapOfThePeersClockIsNotTakenForAStandstill) {
  ASSERT_TRUE(one.links.obtain_witness(other.context.self.node));  // As for its first lease.
  round_trip(tick);
  ASSERT_EQ(one.links.missed_time(), std::nullopt);
  other.links.ping(one.context.self.node);
  other.turn(one, other.context.timing.lease);
  one.turn(other, 1us);
  EXPECT_FALSE(one.links.missed_time());
  for (int ticks = 0; ticks < 45 && !one.links.missed_time(); ++ticks) round_trip(tick);
  KNOWN_ISSUE("peers-clock-leaps", !one.links.missed_time());
}

TEST_F(TwoLinks, BulkHasAWideWindowWhileNothingElseMoves) {
  EXPECT_NEAR(fill_window(), BulkWindow::wide, 2 * page_size);
}

TEST_F(TwoLinks, BulkThatCanWaitLeavesOnlyInLullsUntilItsTimeIsUp) {
  one.context.bulk_waits_until = one.context.now + 1s;
  one.links.send(other.context.self, msg::Dropped{});
  EXPECT_EQ(fill_window(), 0);
  one.context.now += 500ms;
  EXPECT_NEAR(fill_window(), BulkWindow::modest, 2 * page_size);
  one.context.now += 500ms;
  one.links.send(other.context.self, msg::Dropped{});
  EXPECT_NEAR(fill_window(), BulkWindow::narrow, 2 * page_size);
}

/// Mostly alike but for what a sequel has, so that runs form and break.
Message about_a_page(Random& random, std::uint64_t kind) {
  const auto any = [&] { return random.below(1000); };
  const auto seldom = [&] { return random.percent(5); };
  const Subject subject{PageId{any()}, Generation{seldom() ? 1U : 2U}};
  const Version version{.serial = any()};
  const std::vector<Reader> readers(random.below(3), {.serial = any()});
  const auto bytes = std::make_shared<PageBytes>(PageBytes{static_cast<std::byte>(any())});
  return std::array<Message, 8>{
      msg::Request{.subject = subject,
                   .serial = any(),
                   .epoch = any(),
                   .operations = std::vector<Operation>(seldom() ? 1 : 0),
                   .last_seen = any(),
                   .held = version,
                   .borrows = seldom()},
      msg::Copy{.subject = subject,
                .serial = any(),
                .epoch = any(),
                .bytes = bytes,
                .version = version,
                .unsaved = seldom()},
      msg::Relay{subject, any(), {{.number = any()}, any()}, any(), 0, seldom()},
      msg::Grant{
          subject, any(), any(), 0, version, {bytes}, readers, std::vector<msg::Request>(seldom() ? 1 : 0)},
      msg::Invalidate{subject, any(), any(), {}, any(), readers},
      msg::Invalidated{subject, any(), seldom()},
      msg::Dropped{subject, any()},
      msg::Moved{subject, {}, any()}}
      .at(kind);
}

TEST_F(TwoLinks, RunsArriveAsTheirPagesMessagesInOrderAlthoughBatchesAreLost) {
  Random random{1};
  std::vector<std::string> sent;
  std::vector<std::string> arrived;
  for (std::uint64_t turn = 0; turn < 400; ++turn) {
    const bool busy = turn < 200;
    for (std::uint64_t left = busy ? random.one_of({1, 3, 8, 150}) : 0; left > 0; --left) {
      Message message = about_a_page(random, turn / 5 % 8);
      sent.push_back(show(message));
      one.links.send(other.context.self, std::move(message));
    }
    one.links.keep_in_touch(other.context.self.node);
    one.turn(other, tick);
    if (busy && random.percent(20)) one.sent.clear();
    other.turn(one, tick);
    for (Delivery& delivery : other.links.take_deliveries()) {
      const auto note = [&](auto single) { arrived.push_back(show(Message{std::move(single)})); };
      std::visit([&](auto& run) { msg::expand(std::move(run), note); }, delivery.message);
    }
  }
  EXPECT_EQ(arrived, sent);
  EXPECT_GT(other.context.counters.pages_in_runs, sent.size() / 2);
  EXPECT_GT(other.context.counters.messages_put_off, 0);
}

TEST(NumberedChannel, AMessageThatIsToBeSentAgainCannotBeChanged) {
  NumberedChannel channel;
  channel.push(msg::Dropped{});
  EXPECT_NE(channel.never_sent(), nullptr);
  Batch batch;
  channel.load(batch, 1);
  channel.resend();
  EXPECT_EQ(channel.never_sent(), nullptr);
}

TEST_F(TwoLinks, BatchOfParcelsIsNoLargerThanOneOfSinglePages) {
  constexpr std::size_t parcels = 48;
  const Extent extent{.pages = std::vector(16, ExtentPage{.size = page_size}),
                      .bytes = {.size = 16 * page_size}};
  for (std::size_t parcel = 0; parcel < parcels; ++parcel)
    one.links.post(other.context.self.node, msg::Save{.extent = extent});
  one.turn(other, 1us);
  for (const Batch& batch : one.sent) EXPECT_LE(batch.casual.size(), 3);
  other.turn(one, 1us);
  EXPECT_EQ(other.links.take_deliveries().size(), parcels);
}

TEST_F(TwoLinks, NoOrderOfLateLostAndRepeatedBatchesEndsALeaseAtItsGiverFirst) {
  std::mt19937_64 random{1};
  int leased = 0;
  for (int run = 0; run < 6000; ++run) {
    const std::array contexts{&one.context, &other.context};
    std::array leases{Lease{one.context}, Lease{other.context}};
    std::array<std::vector<Batch>, 2> sent;
    for (const int side : {0, 1}) leases[side].meet(contexts[1 - side]->self.incarnation);
    const Leeway leeway{.slack = run % 3 * one.context.timing.lease};
    for (int step = 0; step < 100; ++step) {
      one.context.now = other.context.now += 1us + tick * static_cast<int>(random() % (1 + run % 16));
      const std::size_t side = random() % 2;
      if (const std::vector<Batch>& theirs = sent[1 - side]; !theirs.empty() && random() % 3 != 0) {
        const Batch& batch = theirs[theirs.size() - 1 - random() % std::min<std::size_t>(theirs.size(), 4)];
        leases[side].take_heartbeat(batch, leeway);
        static_cast<void>(leases[side].take_answer(batch, leeway));
      } else {
        sent[side].push_back({.from = contexts[side]->self,
                              .to = contexts[1 - side]->self,
                              .searching = random() % 3 == 0,
                              .wants_answer = true,
                              .stands_aside = run >= 3000 && random() % 4 == 0});
        leases[side].stamp(sent[side].back(), leeway);
      }
      const Time until = leases[side].promise().until;
      if (until <= one.context.now) continue;
      ++leased;
      ASSERT_LE(until, leases[1 - side].renewed_at() + one.context.timing.lease) << run;
    }
  }
  EXPECT_GT(leased, 10'000);
}

/// `one` has just renewed the lease of `other`.
class OneLease : public TwoLinks {
 protected:
  OneLease() {
    keeper.meet(other.context.self.incarnation);
    tenant.meet(one.context.self.incarnation);
    wait(tick);
    to_keeper({.wants_answer = true});
    to_tenant();
  }

  void wait(Duration time) { one.context.now += time, other.context.now += time; }
  void to_keeper(Batch batch) {
    batch.to = one.context.self;
    tenant.stamp(batch, {});
    keeper.take_heartbeat(batch, {});
    static_cast<void>(keeper.take_answer(batch, {}));
  }
  void to_tenant() {
    Batch batch{.to = other.context.self};
    keeper.stamp(batch, {});
    tenant.take_heartbeat(batch, {});
    static_cast<void>(tenant.take_answer(batch, {}));
  }
  [[nodiscard]] Duration left_at_tenant() const { return tenant.promise().until - other.context.now; }
  [[nodiscard]] Duration left_at_keeper() const { return keeper.renewed_at() + lease - one.context.now; }

  const Duration lease = one.context.timing.lease;
  Lease keeper{one.context};
  Lease tenant{other.context};
};

TEST_F(OneLease, ThatOfAHostWhichStandsAsideIsNotProlongedByBatchesThatRenewedNothing) {
  wait(lease / 2);
  to_tenant();
  wait(tick);
  to_keeper({});
  to_keeper({.stands_aside = true});
  wait(tick);
  to_keeper({.stands_aside = true});
  ASSERT_GT(left_at_tenant(), Duration{});
  EXPECT_EQ(left_at_keeper(), left_at_tenant());
}

TEST_F(OneLease, ALeapOfTheKeepersClockDoesNotEndThatOfATenantWhichCannotHear) {
  wait(tick);
  to_keeper({.wants_answer = true});
  wait(lease / 2);
  one.context.now += 1h;
  keeper.forgive(1h);
  for (const bool aside : {false, true}) {
    wait(tick);
    to_keeper({.searching = true, .stands_aside = aside});
    ASSERT_TRUE(keeper.deaf());
    ASSERT_GT(left_at_tenant(), Duration{});
    EXPECT_GE(left_at_keeper(), left_at_tenant()) << aside;
  }
}

TEST_F(TwoLinks, DeadReceiverDoesNotKeepTheWindow) {
  ASSERT_GT(fill_window(), 0);
  EXPECT_LE(one.context.wake, one.context.now + tick);
  one.turn(other, tick);
  EXPECT_GT(fill_window(), 0);
}

TEST_F(TwoLinks, GapThatOpensJustAfterAnotherIsMendedWithinATick) {
  const auto send_backwards = [this](std::size_t batches) {
    for (; batches > 0; --batches) {
      one.links.send(other.context.self, msg::Dropped{});
      one.turn(other, 1us);
    }
    std::ranges::reverse(one.sent);
    for (int trip = 0; trip < 3; ++trip) round_trip(1us);
  };
  send_backwards(2);
  ASSERT_EQ(other.links.take_deliveries().size(), 2);

  constexpr std::size_t burst = 100;  // Far more than the receiver holds while it waits for the first.
  send_backwards(burst);
  round_trip(tick);
  round_trip(1us);
  EXPECT_EQ(other.links.take_deliveries().size(), burst);
}

TEST_F(TwoLinks, UnhurriedMessageTakesNoBatchOfItsOwnAndComesWithTheNextHeartbeat) {
  one.links.ping(other.context.self.node);
  round_trip(1us);
  const std::uint64_t batches = one.context.counters.batches_sent;
  one.links.post_with_heartbeat(other.context.self.node, msg::Next{});
  round_trip(1us);
  EXPECT_EQ(one.context.counters.batches_sent, batches);
  const Time due = one.context.now + one.context.timing.heartbeat + 2 * tick;
  while (one.context.now < due) round_trip(tick);
  EXPECT_EQ(other.links.take_deliveries().size(), 1);
}

TEST_F(TwoLinks, ReplayedAnswerOfADeputyDoesNotPutOffTheEndOfALease) {
  const Peer tenant = other.context.self;
  const std::uint64_t session = one.links.session(tenant);
  const Duration lease = one.context.timing.lease;
  one.turn(other, tick);
  one.questions.clear();
  while (one.questions.empty()) one.turn(other, tick);

  const DeputyAnswer answer{tenant.node, one.questions.front(), true};
  one.links.deputy_answered(answer);
  EXPECT_GT(one.links.grace(tenant.node), lease);
  const Time died_at = one.context.now;
  while (one.context.now < one.links.session_end(tenant, session)) {
    one.turn(other, tick);
    one.links.deputy_answered(answer);
  }
  EXPECT_LT(one.context.now - died_at, lease * 5 / 4);
}

}  // namespace
}  // namespace fdsm::sim
