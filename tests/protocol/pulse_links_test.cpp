// The links of a dozen nodes that all hold leases from each other, with nothing above them. One clock serves
// all, so each lease can be compared with what its giver would wait for.
#include <map>

#include "keeping/common_lease.h"
#include "link/links.h"
#include "story.h"

namespace fdsm::sim {
namespace {

class Mesh {
 public:
  static constexpr std::uint16_t size = 12;
  static constexpr Duration lease = Settings{}.lease;

  class Node final : Network, Programs {
   public:
    Node(Mesh& mesh, NodeId id)
        : context{{.block_pages = 16, .founders = size},
                  Layout{16, size},
                  {id, Incarnation{++mesh.starts_}},
                  mesh.hosts_,
                  {*this, mesh.lender_.host(NodeId{}).memory(), mesh.lender_.host(NodeId{}).disk(), *this},
                  mesh.now,
                  mesh.now,
                  std::mt19937_64{mesh.starts_}},
          mesh_(mesh) {}

    Context context;
    Links links{context};
    Settled settled;
    bool keeping = true;
    Time paused_until{};
    Time next_tick{};
    std::vector<Batch> inbox;

   private:
    void send(NodeId to, Batch batch) override { mesh_.carry(context.self.node, to, std::move(batch)); }
    void send_together(NodeId to, std::vector<Batch> batches) override {
      for (Batch& batch : batches) send(to, std::move(batch));
    }
    void ask_deputy(NodeId /*node*/, Time /*now*/) override {}
    void hold_back(std::vector<LockLimit> /*limits*/) override {}
    void answer(CallId /*call*/, Answer /*answer*/) override {}
    void fence(ProcessId /*process*/, std::string_view /*reason*/) override {}
    void note(Severity /*severity*/, std::string /*text*/) override {}

    Mesh& mesh_;
  };

  explicit Mesh(Story& lender) : lender_(lender) {
    for (std::uint32_t node = 0; node < size; ++node) hosts_.push_back({.domain = node, .machine = node});
    for (std::uint16_t node = 0; node < size; ++node) restart(node);
    run_for(4 * lease);
  }

  Node& operator[](std::uint16_t node) { return *nodes_[node]; }
  void restart(std::uint16_t node) { nodes_[node] = std::make_unique<Node>(*this, NodeId{node}); }

  void run_for(Duration time) {
    for (const Time end = now + time; now < end && !testing::Test::HasFailure();) {
      now += 4ms;
      for (; !wire_.empty() && wire_.begin()->first <= now; wire_.erase(wire_.begin()))
        nodes_[raw(wire_.begin()->second.first)]->inbox.push_back(std::move(wire_.begin()->second.second));
      for (const auto& node : nodes_) turn(*node);
    }
  }

  [[nodiscard]] std::uint64_t total(std::uint64_t Counters::* counter) const {
    std::uint64_t sum = 0;
    for (const auto& node : nodes_) sum += node->context.counters.*counter;
    return sum;
  }

  Time now = 100s;
  /// By its first sender and last receiver. `never` loses it.
  std::function<Duration(NodeId from, NodeId to, const Batch&)> delay = [](NodeId, NodeId, const Batch&) {
    return Duration{};
  };

 private:
  void carry(NodeId /*from*/, NodeId to, Batch batch) {
    const Duration late = delay(batch.from.node, batch.to.node, batch);
    if (late != never) wire_.emplace(now + 1ms + late, std::pair{to, std::move(batch)});
  }

  void turn(Node& node) {
    Context& context = node.context;
    const bool ticks = now >= node.next_tick;
    if (now < node.paused_until || (node.inbox.empty() && !ticks && now < context.wake)) return;
    context.now = now;
    context.wake = never;
    node.links.begin_turn();
    for (Batch& batch : std::exchange(node.inbox, {})) node.links.receive(std::move(batch));
    static_cast<void>(node.links.take_deliveries());
    if (ticks) {
      node.next_tick = now + context.timing.tick;
      for (std::uint16_t other = 0; other < size; ++other) {
        node.links.keep_leased(NodeId{other});
        static_cast<void>(node.links.session(node.links.peer(NodeId{other})));
      }
      node.links.tick();
    }
    node.links.flush(node.settled, node.keeping);
    for (const auto& other : nodes_) {
      if (other.get() == &node) continue;
      check(node, *other);
      check(*other, node);
    }
  }

  void check(const Node& tenant, const Node& keeper) const {
    const Promise promise = tenant.links.promise(keeper.context.self.node);
    if (promise.until <= now) return;
    const Peer self = tenant.context.self;
    const Time waits = promise.incarnation == keeper.context.self.incarnation
                           ? keeper.links.session_end(self, promise.session)
                           : keeper.context.started + lease;
    EXPECT_LE(promise.until, waits) << "node " << raw(self.node) << " from " << raw(keeper.context.self.node);
  }

  Story& lender_;
  std::vector<Host> hosts_;
  std::uint64_t starts_ = 0;
  std::array<std::unique_ptr<Node>, size> nodes_;
  std::multimap<Time, std::pair<NodeId, Batch>> wire_;
};

class PulseLinks : public testing::Test {
 protected:
  static constexpr Duration lease = Mesh::lease;
  /// Two leaves of the tree.
  static constexpr std::uint16_t keeper = 6;
  static constexpr std::uint16_t tenant = 10;

  Story lender{5};
  Mesh mesh{lender};
};

/// Strikes once, somewhere.
void draw_trouble(Mesh& mesh, Random& random) {
  const auto one = static_cast<std::uint16_t>(random.below(random.percent(30) ? 3 : Mesh::size));
  const auto other = static_cast<std::uint16_t>((one + random.between(1, Mesh::size - 1)) % Mesh::size);
  const Duration length = random.up_to(Mesh::lease * random.one_of({1, 4, 12}) / 4);
  const auto hinder = [&](auto matches, bool loses) {
    mesh.delay = [=, &mesh, end = mesh.now + length](NodeId from, NodeId to, const Batch& batch) {
      return mesh.now >= end || !matches(raw(from), raw(to), batch) ? Duration{}
             : loses                                                ? never
                                                                    : end - mesh.now;
    };
  };
  const bool loses = random.percent(50);
  switch (random.below(8)) {
    case 0:
      return mesh.restart(one);
    case 1:
      return void(mesh[one].paused_until = mesh.now + length);
    case 2: {
      const Peer peer = mesh[other].context.self;
      mesh[one].links.close_session(peer, mesh[one].links.session(peer));
      // The tenant may not hear of that.
      return hinder([=](int from, int to,
                        const Batch& batch) { return from == one && to == other && batch.pulse.empty(); },
                    loses);
    }
    case 3:
      return hinder([=](int from, int to, const Batch&) { return from == one && to == other; }, loses);
    case 4:
      return hinder([=](int, int to, const Batch& batch) { return to == one && batch.pulse.empty(); }, loses);
    case 5:
      return hinder([=](int from, int, const Batch& batch) { return from == one && batch.pulse.empty(); },
                    loses);
    case 6:
      return hinder([=](int, int to, const Batch&) { return to == one; }, loses);
    default:
      return hinder([=](int from, int, const Batch&) { return from == one; }, loses);
  }
}

TEST(PulseSeeds, NoLeaseOutlastsWhatItsKeeperWaitsFor) {
  Story lender{5};
  const char* wanted = std::getenv("FDSM_HISTORIES");
  for (std::uint64_t seed = 1; seed <= (wanted != nullptr ? std::stoull(wanted) : 20) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed};
    Mesh mesh{lender};
    for (int round = 0; round < 40; ++round) {
      draw_trouble(mesh, random);
      mesh.run_for(random.up_to(Mesh::lease * random.one_of({1, 4, 12}) / 4));
    }
    mesh.delay = [](NodeId, NodeId, const Batch&) { return Duration{}; };
    mesh.run_for(12 * Mesh::lease);
    const std::uint64_t before = mesh.total(&Counters::heartbeats_sent);
    mesh.run_for(2 * Mesh::lease);
    EXPECT_LE(mesh.total(&Counters::heartbeats_sent) - before, 2U * 20 * Mesh::size)
        << "it is not quiet again";
  }
}

/// Adds to the last trouble: parts with roots of their own, and pulses that overtake each other.
void draw_disorder(Mesh& mesh, Random& random) {
  const std::uint64_t side = random.percent(50) ? random.below(1 << Mesh::size) : 0;
  const std::uint64_t stragglers = random.one_of({0, 2, 20});
  const bool one_way = random.percent(30);
  const Time end = mesh.now + random.up_to(3 * Mesh::lease);
  mesh.delay = [=, &mesh, &random, other = mesh.delay](NodeId from, NodeId to, const Batch& batch) {
    if (mesh.now >= end) return other(from, to, batch);
    const bool leaves = (side >> raw(from) & 1) != 0;
    const bool enters = (side >> raw(to) & 1) != 0;
    if (leaves != enters && (leaves || !one_way) && (batch.pulse.empty() || !one_way)) return Duration{never};
    return random.percent(stragglers) ? random.up_to(Mesh::lease) : other(from, to, batch);
  };
}

TEST(PulseSeeds, NorInSplitsOrAmongStragglers) {
  Story lender{5};
  const char* wanted = std::getenv("FDSM_HISTORIES");
  for (std::uint64_t seed = 1; seed <= (wanted != nullptr ? std::stoull(wanted) : 10) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed};
    Mesh mesh{lender};
    const std::uint64_t before = mesh.total(&Counters::leases_prolonged);
    std::uint64_t most = before;
    for (int round = 0; round < 30; ++round) {
      mesh.delay = [](NodeId, NodeId, const Batch&) { return Duration{}; };
      mesh.run_for(random.up_to(2 * Mesh::lease));
      draw_trouble(mesh, random);
      draw_disorder(mesh, random);
      mesh.run_for(random.up_to(3 * Mesh::lease));
      most = std::max(most, mesh.total(&Counters::leases_prolonged));
    }
    EXPECT_GT(most, before);
  }
}

TEST_F(PulseLinks, ALeaseFromAfterTheRanksCameShowsThatTheKeeperKnowsOfThem) {
  mesh.delay = [](NodeId from, NodeId to, const Batch&) {
    return raw(from) == tenant && raw(to) == keeper ? never : Duration{};
  };
  const Time joined = mesh.now;
  mesh[tenant].context.attempt = 1;
  mesh.run_for(2 * lease);
  ASSERT_EQ(mesh[keeper].links.attempt_of(mesh[tenant].context.self), 0U);
  EXPECT_LT(mesh[tenant].links.promise(NodeId{keeper}).until, joined + lease);
}

TEST_F(PulseLinks, AFailedDiskIsKnownAtOnce) {
  mesh[keeper].keeping = false;
  mesh.run_for(lease / 5);
  EXPECT_FALSE(mesh[tenant].links.can_keep(NodeId{keeper}));
}

TEST_F(PulseLinks, AKeeperHearsThatASaveHasSettledLater) {
  mesh[tenant].links.post(NodeId{keeper}, msg::Save{.number = 7});
  mesh.run_for(8 * lease);
  mesh[tenant].settled.saves = 8;
  mesh.run_for(lease / 4);
  EXPECT_EQ(mesh[keeper].links.settled(mesh[tenant].context.self).saves, 8U);
}

TEST_F(PulseLinks, ACheckpointShortensTheWaitForAQuietTenant) {
  for (std::uint16_t node = 0; node < Mesh::size; ++node) {
    mesh[node].context.attempt = 1;
    mesh[node].context.learn({.exclusive = 1, .started = 1, .lender = 1});
  }
  mesh.run_for(20 * lease);
  ASSERT_GT(mesh[keeper].links.patience(NodeId{tenant}), 15 * lease);
  for (std::uint16_t node = 0; node < Mesh::size; ++node) mesh[node].context.learn({.checkpoint = 1});
  mesh.run_for(lease / 4);
  EXPECT_EQ(mesh[keeper].links.patience(NodeId{tenant}), 3 * lease);
}

// A heartbeat would have renewed it from no later than its death, and the way that it took.
TEST_F(PulseLinks, NoPulseRenewsADeadNodeFromAfterItsDeath) {
  for (int moment = 0; moment < 60; ++moment) {
    for (const Duration held_up : {0ms, 30ms, 600ms}) {
      SCOPED_TRACE(fmt::format("{} ms into a pulse that is held up for {} ms", moment * 4, held_up / 1ms));
      Mesh other{lender};
      other.run_for(moment * 4ms);
      const Peer dead = other[tenant].context.self;
      const std::uint64_t session = other[keeper].links.session(dead);
      other.delay = [=](NodeId from, NodeId to, const Batch& batch) {
        return raw(to) == keeper && raw(from) < keeper && !batch.pulse.empty() && held_up > 100ms ? held_up
                                                                                                  : 0ms;
      };
      other[keeper + 1].paused_until = other.now + held_up;
      other[tenant].paused_until = never;
      const Time died = other.now;
      other.run_for(lease);
      const Links& links = other[keeper].links;
      EXPECT_LE(links.session_end(dead, session) - links.patience(dead.node),
                died + 8ms + other[keeper].context.timing.given_lease);
    }
  }
}

TEST_F(PulseLinks, APulseProlongsOnlyAPromiseThatHasRunSinceItsEntry) {
  Context& context = mesh[tenant].context;
  Lease promised{context};
  const auto answer = [&] {
    return promised.take_answer({.echo = context.now - lease / 2, .session = 1}, {});
  };
  ASSERT_TRUE(answer());
  context.now += lease;
  const Time entered = context.now - lease / 6;
  EXPECT_FALSE(promised.prolong_by_pulse(entered));
  ASSERT_TRUE(answer());
  EXPECT_FALSE(promised.prolong_by_pulse(entered));
  context.now += lease / 4;
  EXPECT_TRUE(promised.prolong_by_pulse(context.now - lease / 6));
}

// It answers again before the common lease is next looked at, but knows nothing of its tenancies.
TEST_F(PulseLinks, AKeeperThatHasStartedAgainFailsTheCommonLease) {
  Mesh::Node& node = mesh[tenant];
  Subscriptions subscriptions{node.context, node.links};
  CommonLease common{node.context, node.links, subscriptions};
  Seats seats;
  for (std::uint16_t seat = 0; seat < keeper_count; ++seat)
    seats[seat].node = static_cast<NodeId>(keeper - seat);
  ASSERT_TRUE(common.join(seats, false, node.links.promise(NodeId{keeper}).until));
  mesh.restart(keeper);
  mesh.run_for(lease / 3);
  ASSERT_GT(node.links.promise(NodeId{keeper}).until, mesh.now + lease / 2);
  const NodeBits failing = common.failing_keepers();
  EXPECT_TRUE(failing.has(NodeId{keeper}));
  EXPECT_FALSE(failing.has(seats[1].node));
}

/// Node 1 of the tree by itself, with the test for its parent and its child.
class InnerNode : public PulseLinks {
 protected:
  static constexpr NodeId self{1};
  static constexpr NodeId child{5};

  /// Its report on the next pulse.
  Pulse enter() {
    context.now += context.timing.pulse + 2 * context.timing.hold;
    tree.advance({});
    return sent[NodeId{0}];
  }
  /// A root that counts all that was reported.
  void come_down(const Pulse& report) {
    Pulse pulse = report;
    pulse.id = {{NodeId{0}, Incarnation{1}}, ++pulses};
    tree.take(NodeId{0}, pulse);
  }
  void settle() {
    for (int count = 0; count < 8; ++count) come_down(enter());
  }

  Context& context = mesh[1].context;
  std::uint64_t pulses = 0;
  std::map<NodeId, Pulse> sent;
  std::optional<Time> renewed_from;
  PulseTree tree{context,
                 {.silent = [](NodeId) { return false; },
                  .ping = [](NodeId) {},
                  .send = [this](NodeId to, Pulse pulse) { sent[to] = std::move(pulse); },
                  .leave = [this](const Pulse&, std::optional<Time> from) { renewed_from = from; },
                  .miss = [this] { renewed_from.reset(); }}};
};

TEST_F(InnerNode, StaysAwayUntilTheLeasesOfItsLastStartAreOver) {
  const Time started = context.now;
  for (Pulse report = enter(); !report.present.has(self); report = enter()) come_down(report);
  EXPECT_GT(context.now - started, lease);
}

TEST_F(InnerNode, RenewsNobodyByALatePulseAndIsAbsentFromTheNext) {
  settle();
  ASSERT_TRUE(renewed_from);
  const Pulse report = enter();
  context.now += lease / 4;
  come_down(report);
  EXPECT_FALSE(renewed_from);
  EXPECT_FALSE(enter().present.has(self));
}

TEST_F(InnerNode, CountsOnlyAChildThatHasLeftTheSamePulse) {
  settle();
  for (const std::uint64_t behind : {0, 1}) {
    Pulse report{.after = {{NodeId{0}, Incarnation{1}}, pulses - behind}, .entry = 1s};
    report.present.add(child);
    tree.take(child, report);
    report = enter();
    EXPECT_EQ(report.present.has(child), behind == 0);
    come_down(report);
    EXPECT_EQ(sent[child].entry, behind == 0 ? 1s : 0s);
  }
}

TEST_F(InnerNode, WaitsForAChildWhoseLastReportCrossedThePulse) {
  settle();
  const auto report_after = [&](std::uint64_t number) {
    Pulse report{.after = {{NodeId{0}, Incarnation{1}}, number}, .entry = 1s};
    report.present.add(child);
    tree.take(child, report);
    tree.advance({});
  };
  report_after(pulses - 1);
  context.now += context.timing.pulse;
  tree.advance({});
  context.now += 1ms;
  report_after(pulses);
  EXPECT_TRUE(sent[NodeId{0}].present.has(child));
}

// That was the entry of its last start, or one that another parent has counted.
TEST_F(InnerNode, TakesNoLeaseFromAnEntryThatIsNotItsOwn) {
  settle();
  Pulse report = enter();
  report.entry -= 1ms;
  come_down(report);
  come_down(enter());
  EXPECT_FALSE(renewed_from);
  come_down(enter());
  EXPECT_TRUE(renewed_from);
}

}  // namespace
}  // namespace fdsm::sim
