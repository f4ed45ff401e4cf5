#include "keeping/directory.h"
#include "story.h"

namespace fdsm::sim {
namespace {

constexpr call::Lock lock{{LockSpace::program, 42}};
constexpr call::Unlock unlock{lock.name};

/// Two shards: the lock is on one, and `word` on the other.
struct TwoShards {
  Story story{14, 1, 2};
  const Layout layout = story.cluster().layout();
  const ShardId lock_shard = layout.shard_of(layout.lock_page(lock.name));
  const Address word{PageId{lock_shard == ShardId{0} ? layout.shard_pages() : 0}, 0};
  const Seats lock_seats = story.cluster().witness().view(lock_shard).seats;
  const Seats word_seats = story.cluster().witness().view(layout.shard_of(word.page)).seats;
  const std::vector<NodeId> hosts = story.bystanders();
};

TEST(Locks, PausedHolderKeepsItsLockWhileItsNodeIsHealthy) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& holder = story.map(hosts[0]);
  Process& waiter = story.map(hosts[1]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  ASSERT_TRUE(story.store(holder, 1));
  holder.pause();
  const Pending<Answer> waiting = story.begin(waiter.call(lock));
  story.destroy(story.view().steward.node);
  EXPECT_EQ(story.outcome(waiting, 60s), std::nullopt);

  holder.resume();
  ASSERT_TRUE(story.store(holder, 2));
  EXPECT_EQ(story.outcome(holder.call(unlock)), Outcome::ok);
  EXPECT_EQ(story.outcome(waiting), Outcome::ok);
  EXPECT_EQ(story.load(waiter), 2U);
}

TEST(Locks, HolderPausedWithItsNodeLosesTheLockAndCanWriteNoMore) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& holder = story.attach(hosts[0]);
  Process& heir = story.attach(hosts[1]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  ASSERT_EQ(story.outcome(holder.write(Story::word, 1)), Outcome::ok);
  story.pause(hosts[0]);
  ASSERT_EQ(story.outcome(heir.call(lock)), Outcome::holder_died);
  ASSERT_EQ(story.outcome(heir.write(Story::word, 2)), Outcome::ok);

  story.host(hosts[0]).resume();
  EXPECT_EQ(story.outcome(holder.write(Story::word, 3)), Outcome::fenced);
  EXPECT_EQ(story.outcome(holder.call(unlock)), Outcome::fenced);
  EXPECT_EQ(story.read(hosts[2]), 2U);
}

TEST(Locks, GrantThatItsCallerNeverSawPassesOnTheNewsOfADeath) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_EQ(story.outcome(story.attach(hosts[0]).call(lock)), Outcome::ok);
  story.destroy(hosts[0]);
  Process& impatient = story.attach(hosts[1]);
  ASSERT_EQ(story.outcome(impatient.call(lock), 2 * Story::bound), Outcome::holder_died);
  ASSERT_EQ(story.outcome(impatient.call(call::Unlock{lock.name, true})), Outcome::ok);

  Process& heir = story.attach(hosts[2]);
  EXPECT_EQ(story.outcome(heir.call(lock)), Outcome::holder_died);
  ASSERT_EQ(story.outcome(heir.call(unlock)), Outcome::ok);
  EXPECT_EQ(story.outcome(heir.call(lock)), Outcome::ok);
}

TEST(Locks, ADeathIsCountedOnceAlthoughAWaiterHasMissedItsGrant) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& holder = story.attach(hosts[0]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  holder.kill();
  story.wait(100ms);
  story.lose([&](NodeId, NodeId to, const Batch& batch) {
    return to == hosts[1] && carries<msg::LockReply>(batch);
  });
  const auto missed = story.begin(story.attach(hosts[1]).call(lock, 50ms));
  story.wait(100ms);
  story.lose_nothing();
  ASSERT_EQ(story.outcome(missed), Outcome::unknown);
  EXPECT_EQ(story.outcome(story.attach(hosts[2]).call(lock), 2 * Story::bound), Outcome::holder_died);
  EXPECT_EQ(story.cluster().total(&Counters::locks_broken), 1U);
}

TEST(Locks, DeadHoldersNeverFillTheirPageAndNoDeathGoesUntold) {
  for (const LockSpace space : {LockSpace::control, LockSpace::program}) {
    Story story{8};
    const Layout layout = story.cluster().layout();
    std::vector<LockName> names;
    for (std::uint32_t id = 0; names.size() < 200; ++id) {
      if (layout.lock_page({space, id}) == layout.lock_page({space, 0})) names.push_back({space, id});
    }
    const std::vector<NodeId> hosts = story.bystanders();
    for (const LockName name : names) {
      Process& holder = story.attach(hosts[0]);
      const auto outcome = story.outcome(holder.call(call::Lock{name}));
      ASSERT_TRUE(outcome == Outcome::ok || outcome == Outcome::holder_died) << name.id;
      holder.kill();
    }
    if (space == LockSpace::control) continue;
    story.wait(100ms);
    story.destroy(story.view().steward.node);
    Process& heir = story.attach(hosts[1]);
    for (const LockName name : names) {
      ASSERT_EQ(story.outcome(heir.call(call::Lock{name}), 2 * Story::bound), Outcome::holder_died)
          << name.id;
      ASSERT_EQ(story.outcome(heir.call(call::Unlock{name})), Outcome::ok);
    }
  }
}

TEST(Locks, HolderThatWasCutOffIsNeverToldThatItsSectionWentWell) {
  for (const Call& call : {Call{unlock}, Call{call::Read{Story::word.page}}}) {
    Story story{8};
    const std::vector<NodeId> hosts = story.bystanders();
    Process& holder = story.attach(hosts[0]);
    ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
    story.fabric().isolate({hosts[0]});
    ASSERT_EQ(story.outcome(story.attach(hosts[1]).call(lock), 2 * Story::bound), Outcome::holder_died);
    const Pending<Answer> late = story.begin(holder.call(call));
    story.fabric().heal();
    EXPECT_EQ(story.outcome(late), Outcome::fenced);
  }
}

TEST(Locks, WaiterPausedWhileItsTurnComesAndGoesNeverSharesTheLock) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  Process& first = story.attach(hosts[0]);
  Process& third = story.attach(hosts[2]);
  ASSERT_EQ(story.outcome(first.call(lock)), Outcome::ok);
  const Pending<Answer> sleeper = story.begin(story.attach(hosts[1]).call(lock));
  story.wait(100ms);
  story.pause(hosts[1]);
  const Pending<Answer> behind = story.begin(third.call(lock));
  ASSERT_EQ(story.outcome(first.call(unlock)), Outcome::ok);
  ASSERT_TRUE(story.finish(behind, 2 * Story::bound));

  story.host(hosts[1]).resume();
  EXPECT_EQ(story.outcome(sleeper, 20s), std::nullopt);
  ASSERT_EQ(story.outcome(third.call(unlock)), Outcome::ok);
  EXPECT_EQ(story.outcome(sleeper), Outcome::ok);
}

TEST(Locks, HolderThatOnlyTwoKeepersGaveUpOnKeepsItsLock) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const std::vector<NodeId> keepers = story.keepers();
  Process& holder = story.attach(hosts[0]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  const Pending<Answer> waiting = story.begin(story.attach(hosts[1]).call(lock));
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return from == hosts[0] && (to == keepers[3] || to == keepers[4] || carries<msg::LockRequest>(batch));
  });
  const Generation before = story.view().generation;
  ASSERT_TRUE(story.wait_until([&] { return story.view().generation > before; }, Story::bound));
  EXPECT_EQ(story.outcome(waiting, 300ms), std::nullopt);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(holder.call(unlock)), Outcome::ok);
  EXPECT_EQ(story.outcome(waiting), Outcome::ok);
}

// The holder gives up one generation with most of its lease left. In the next it is known only to two keepers
// that it cannot hear, who soon count its lease as over and have the shard reset again.
TEST(Locks, HolderThatLapsesInAYoungGenerationKeepsTheLeaseFromTheOneBefore) {
  TwoShards shards;
  Story& story = shards.story;
  const std::vector<NodeId>& hosts = shards.hosts;
  const call::Read elsewhere{shards.word.page};
  const std::set<NodeId> unheard{shards.lock_seats[3].node, shards.lock_seats[4].node};
  Process& holder = story.attach(hosts[0]);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  ASSERT_EQ(story.outcome(holder.call(elsewhere)), Outcome::ok);
  const Pending<Answer> heir = story.begin(story.attach(hosts[1]).call(lock));
  // Another waiter's death brings about the first reset.
  story.begin(story.attach(hosts[2]).call(lock));
  story.wait(10ms);
  story.destroy(hosts[2]);
  story.wait(600ms);
  bool released = false;
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    released = released || (from == hosts[0] && carries<msg::Release>(batch));
    if (from == hosts[0]) return released && !unheard.contains(to) && carries<msg::Register>(batch);
    return to == hosts[0] && unheard.contains(from);
  });
  const auto generation = [&] { return story.cluster().witness().view(shards.lock_shard).generation; };
  for (int resets = 0; resets < 2; ++resets) {
    ASSERT_TRUE(story.wait_until([&, before = generation()] { return generation() > before; }, Story::bound));
  }
  story.wait(20ms);
  EXPECT_FALSE(heir->has_value());
  EXPECT_EQ(story.outcome(holder.call(elsewhere), 10ms), Outcome::ok);
  story.lose_nothing();
  EXPECT_EQ(story.outcome(holder.call(unlock)), Outcome::ok);
  EXPECT_EQ(story.outcome(heir), Outcome::ok);
}

// The heir has a copy that the holder's write never invalidated, and the page's shard is slow to reset.
TEST(Locks, DeadHoldersWriteDoesNotLandInsideTheNextSection) {
  TwoShards shards;
  Story& story = shards.story;
  const ShardId word_shard = shards.layout.shard_of(shards.word.page);
  Process& holder = story.attach(shards.hosts[0]);
  Process& heir = story.map(shards.hosts[1]);
  const auto load = [&] {
    const auto mapped = story.finish(story.begin(heir.touch(shards.word.page, Access::read)));
    return mapped ? std::optional{word_of(mapped->bytes, shards.word.word)} : std::nullopt;
  };
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  ASSERT_EQ(story.outcome(holder.write(shards.word, 1)), Outcome::ok);
  ASSERT_EQ(load(), 1U);

  story.lose([&](NodeId, NodeId, const Batch& batch) {
    return carries<msg::Invalidate>(batch) || std::ranges::any_of(batch.casual, [&](const Message& message) {
             const auto* vacate = std::get_if<msg::Vacate>(&message);
             return vacate != nullptr && vacate->shard == word_shard;
           });
  });
  story.begin(holder.write(shards.word, 2));
  story.wait(20ms);
  story.destroy(shards.hosts[0]);
  ASSERT_EQ(story.outcome(heir.call(lock), 2 * Story::bound), Outcome::holder_died);
  const std::optional<std::uint64_t> at_first = load();
  ASSERT_TRUE(at_first);
  story.lose_nothing();
  story.wait(2 * Story::bound);
  EXPECT_EQ(load(), at_first);
}

enum class Look : std::uint8_t { read, read_in_passing, wait, load, load_again };

/// A holder changes the word from 1 to 2, but the save reaches only two keepers while it is `slow`.
struct SlowSave {
  SlowSave(bool heir_is_local, Look way, bool atomic)
      : look(way), heir(story.map(hosts[heir_is_local ? 0 : 1])) {
    // A node whose copies keep being wasted comes to read in passing.
    const Address beside{PageId{raw(word.page) + 1}, 0};
    for (std::uint64_t round = 0; look == Look::read_in_passing && round < 100; ++round) {
      EXPECT_EQ(story.outcome(holder.write(beside, round)), Outcome::ok);
      EXPECT_EQ(story.outcome(heir.read(beside.page)), Outcome::ok);
    }
    EXPECT_EQ(story.host(hosts[0]).engine().counters().reads_in_passing > 0, look == Look::read_in_passing);
    EXPECT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
    EXPECT_EQ(story.outcome(holder.write(word, 1)), Outcome::ok);
    if (look == Look::load_again) {
      EXPECT_EQ(story.finish(begin_look()), 1U);
    }
    story.lose([this](NodeId from, NodeId to, const Batch& batch) {
      if (from != hosts[0]) return false;
      if (const auto seat = seat_of(word_seats, to))
        return slow && *seat < quorum && carries<msg::Save>(batch);
      return split && seat_of(lock_seats, to);
    });
    story.begin(atomic ? holder.fetch_add(word, 1) : holder.write(word, 2));
    story.wait(20ms);
  }

  void pass_lock_to_heir() {
    split = true;
    Process& repairer = story.attach(hosts[2]);
    ASSERT_EQ(story.outcome(repairer.call(lock), 2 * Story::bound), Outcome::holder_died);
    ASSERT_EQ(story.outcome(repairer.call(unlock)), Outcome::ok);
    split = false;
    ASSERT_EQ(story.outcome(heir.call(lock), 2 * Story::bound), Outcome::ok);
  }

  Pending<std::uint64_t> begin_look() {
    const auto seen = std::make_shared<std::optional<std::uint64_t>>();
    const auto note = [this, seen](const auto& result) { *seen = word_of(result.bytes, word.word); };
    if (look == Look::wait) {
      heir.call(call::Wait{word.page, 0, 1}).then([seen](const Answer& answer) { *seen = answer.value; });
    } else if (look == Look::load || look == Look::load_again) {
      heir.touch(word.page, Access::read).then(note);
    } else {
      heir.read(word.page).then(note);
    }
    return seen;
  }

  Story story{24, 1, 4};
  const Layout layout = story.cluster().layout();
  const ShardId lock_shard = layout.shard_of(layout.lock_page(lock.name));
  /// The split must leave this shard alone, so it has few keepers in common with the lock's.
  const ShardId word_shard{raw(lock_shard) < 2 ? 3U : 0U};
  const Address word{PageId{raw(word_shard) * layout.shard_pages()}, 0};
  const Seats lock_seats = story.cluster().witness().view(lock_shard).seats;
  const Seats word_seats = story.cluster().witness().view(word_shard).seats;
  const std::vector<NodeId> hosts = story.bystanders();
  const Look look;
  Process& holder = story.attach(hosts[0]);
  Process& heir;
  bool slow = true;
  bool split = false;
};

void for_each_slow_save(const std::function<void(SlowSave&)>& test) {
  for (const Look look : {Look::read, Look::read_in_passing, Look::wait, Look::load, Look::load_again}) {
    for (const bool local : {false, true}) {
      for (const bool atomic : {false, true}) {
        if (local && look == Look::read_in_passing) continue;
        SCOPED_TRACE(fmt::format("look {}, local {}, atomic {}", raw(look), local, atomic));
        SlowSave save{local, look, atomic};
        test(save);
      }
    }
  }
}

TEST(Locks, SlowWriteOfAFormerHolderDoesNotLandInsideALaterSection) {
  for_each_slow_save([](SlowSave& save) {
    ASSERT_NO_FATAL_FAILURE(save.pass_lock_to_heir());
    const Pending<std::uint64_t> first = save.begin_look();
    save.story.wait(50ms);
    save.slow = false;
    ASSERT_TRUE(save.story.finish(first));
    save.story.wait(Story::bound);
    EXPECT_EQ(save.story.finish(save.begin_look()), *first);
    EXPECT_EQ(save.story.outcome(save.heir.call(unlock)), Outcome::ok);
  });
}

TEST(Locks, SlowWriteOfAFormerHolderIsSettledByAResetOfItsShard) {
  for_each_slow_save([](SlowSave& save) {
    ASSERT_NO_FATAL_FAILURE(save.pass_lock_to_heir());
    const Pending<std::uint64_t> first = save.begin_look();
    save.story.wait(50ms);
    const auto view = [&] { return save.story.cluster().witness().view(save.word_shard); };
    const View before = view();
    save.story.destroy(before.steward.node);
    ASSERT_TRUE(
        save.story.wait_until([&] { return view().generation > before.generation; }, 5 * Story::bound));
    save.slow = false;
    ASSERT_TRUE(save.story.finish(first));
    save.story.wait(Story::bound);
    EXPECT_EQ(save.story.finish(save.begin_look()), *first);
  });
}

TEST(Locks, ReadBehindAHoldersWriteKeepsItsBoundWhenAKeeperStops) {
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    SlowSave save{true, Look::load_again, false};
    save.story.pause(save.word_seats[seat].node);
    save.slow = false;
    EXPECT_EQ(save.story.finish(save.begin_look()), 2U) << seat;
  }
}

Task write_for_ever(Process& process) {
  for (std::uint64_t value = 1;; ++value) co_await process.write(Story::word, value);
}

TEST(Locks, HoldersWritesInARowStarveNoLoadOrStoreOnTheirNode) {
  Story story{8};
  const NodeId host = story.bystanders()[0];
  Process& holder = story.attach(host);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  for (int thread = 0; thread < 3; ++thread) holder.start_thread(write_for_ever(holder));
  Process& other = story.map(host);
  std::uint64_t last = 0;
  for (int round = 0; round < 5; ++round) {
    story.wait(50ms);
    const std::optional<std::uint64_t> value = story.load(other, 100ms);
    ASSERT_GT(value, last);
    last = *value;
    ASSERT_TRUE(story.finish(story.begin(other.touch(Story::word.page, Access::write)), 100ms));
  }
}

// Each reset starts the wait for a silent holder afresh, so its host must not be able to keep causing them.
TEST(Locks, HolderWhoseHostHearsOnlyOneKeeperLosesTheLockWithinTheBound) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  ASSERT_EQ(story.outcome(story.attach(hosts[0]).call(lock)), Outcome::ok);
  const NodeId heard = story.keepers()[4];
  story.lose([&](NodeId from, NodeId to, const Batch&) { return to == hosts[0] && from != heard; });
  EXPECT_EQ(story.outcome(story.attach(hosts[1]).call(lock), 2 * Story::bound), Outcome::holder_died);
  const Generation settled = story.view().generation;
  story.wait(10s);
  EXPECT_EQ(story.view().generation, settled);
}

// Two processes' additions are in one bundle when the owner dies. By the time that the page's shard serves
// again, one of the two holds a lock whose keepers do not answer.
TEST(Locks, LockOnAnUnreachableShardStopsItsHolderAndNoOtherProcess) {
  TwoShards shards;
  Story& story = shards.story;
  const NodeId host = shards.hosts[0];
  Process& holder = story.map(host);
  Process& other = story.map(host);
  ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);
  ASSERT_TRUE(story.finish(story.begin(holder.touch(shards.word.page, Access::read))));
  // Those that keep both shards are a minority of the word's.
  std::set<NodeId> away;
  for (const Seat& seat : shards.lock_seats) {
    if (!seat_of(shards.word_seats, seat.node)) away.insert(seat.node);
  }
  for (const Seat& seat : shards.lock_seats) {
    if (away.size() < quorum) away.insert(seat.node);
  }
  for (const NodeId keeper : away) story.pause(keeper);
  story.wait(5s);
  const Pending<Mapped> held_up = story.begin(holder.touch(shards.word.page, Access::read));
  EXPECT_TRUE(story.finish(story.begin(other.touch(shards.word.page, Access::write)), 100ms));
  EXPECT_FALSE(story.finish(held_up));
  for (const NodeId keeper : away) story.host(keeper).resume();
  EXPECT_TRUE(story.finish(held_up));
}

TEST(Locks, LockInDoubtHoldsUpNoOtherProcessInItsBundle) {
  for (const bool applied : {false, true}) {
    SCOPED_TRACE(applied ? "the owner had applied the bundle" : "the owner never got the bundle");
    TwoShards shards;
    Story& story = shards.story;
    const std::vector<NodeId>& hosts = shards.hosts;
    ASSERT_TRUE(story.finish(story.begin(story.map(hosts[1]).touch(shards.word.page, Access::write))));
    story.lose([&](NodeId, NodeId to, const Batch& batch) {
      return applied ? carries<msg::Results>(batch) : to == hosts[1] && carries<msg::Request>(batch);
    });
    Process& holder = story.attach(hosts[0]);
    const Pending<Answer> held_up = story.begin(holder.fetch_add(shards.word, 1));
    const Pending<Answer> free = story.begin(story.attach(hosts[0]).fetch_add(shards.word, 10));
    story.wait(50ms);
    ASSERT_EQ(story.outcome(holder.call(lock)), Outcome::ok);

    Seats silent = shards.lock_seats;
    std::ranges::partition(silent, [&](const Seat& seat) { return !seat_of(shards.word_seats, seat.node); });
    for (const Seat& seat : std::span(silent).first(quorum)) story.pause(seat.node);
    story.wait(500ms);
    story.destroy(hosts[1]);
    story.lose_nothing();
    ASSERT_EQ(story.outcome(free, 2 * Story::bound), Outcome::ok);
    EXPECT_EQ((*free)->value, applied ? 1 : 0);
    EXPECT_EQ(story.finish(held_up, 100ms).has_value(), applied);

    for (const Seat& seat : silent) story.host(seat.node).resume();
    ASSERT_EQ(story.outcome(held_up), Outcome::ok);
    EXPECT_EQ((*held_up)->value, applied ? 0 : 10);
    EXPECT_EQ(story.finish(story.begin(holder.fetch_add(shards.word, 0))).value().value, 11U);
  }
}

// Additions from two nodes are in flight when the owner dies, at each of its effects in turn.
Task store_beside_word(Process& process, std::uint64_t value) {
  co_await process.touch(Story::word.page, Access::write);
  process.store({Story::word.page, 1}, value);
  co_await process.sleep(1min);
}

TEST(Counters, RetryThatOutlivesItsSenderIsNotAppliedAgain) {
  Story story{8};
  const std::vector<NodeId> hosts = story.bystanders();
  const NodeId adder = hosts[0];
  const auto unanswered = [&](NodeId to, const Batch& batch) {
    return to == adder && carries<msg::Results>(batch);
  };
  const auto retry = [&](NodeId from, const Batch& batch) {
    return from == adder && carries<msg::Request>(batch);
  };

  // The addition is saved, but a reset comes before its answer does.
  ASSERT_EQ(story.outcome(story.attach(hosts[1]).write({PageId{4}, 0}, 1)), Outcome::ok);
  story.lose([&](NodeId, NodeId to, const Batch& batch) { return unanswered(to, batch); });
  const Pending<Answer> addition = story.begin(story.attach(adder).fetch_add(Story::word, 1));
  story.wait(50ms);
  story.lose([&](NodeId from, NodeId to, const Batch& batch) {
    return unanswered(to, batch) || retry(from, batch);
  });
  story.destroy(hosts[1]);
  story.wait(2s);

  // The retry queues at the new owner behind a store with a slow invalidation, and a read that needs a save.
  ASSERT_EQ(story.read(hosts[2]), 1U);
  story.lose([&](NodeId from, NodeId, const Batch& batch) {
    return retry(from, batch) || carries<msg::Invalidated>(batch);
  });
  Process& local = story.map(story.view().steward.node);
  local.start_thread(store_beside_word(local, 1));
  story.wait(5ms);
  const NodeId reader = story.view().seats[keeper_count - 1].node;
  const Pending<Answer> read = story.begin(story.attach(reader).read(Story::word.page));
  story.wait(20ms);
  story.lose([&](NodeId, NodeId, const Batch& batch) { return carries<msg::Invalidated>(batch); });
  story.wait(700ms);

  ASSERT_FALSE(addition->has_value());
  story.host(adder).crash();
  story.host(adder).start();
  story.wait(400ms);
  story.lose_nothing();
  ASSERT_EQ(story.outcome(read), Outcome::ok);
  story.wait(50ms);
  EXPECT_EQ(story.read(hosts[2]), 1U);
}

TEST(Counters, StayExactWhereverTheOwnerDies) {
  constexpr std::uint64_t additions = 10;
  for (std::uint64_t effects = 0; effects < 20; ++effects) {
    SCOPED_TRACE(fmt::format("after {} effects", effects));
    Story story{8};
    const std::vector<NodeId> hosts = story.bystanders();
    ASSERT_TRUE(story.store(story.map(hosts[0]), 0));
    story.host(hosts[0]).crash_after_effects(effects);
    std::vector<Pending<Answer>> pending;
    for (std::uint64_t index = 0; index < additions; ++index) {
      pending.push_back(story.begin(story.attach(hosts[1 + index % 2]).fetch_add(Story::word, 1)));
      story.wait(50us);
    }
    std::set<std::uint64_t> results;
    for (const Pending<Answer>& addition : pending) {
      ASSERT_EQ(story.outcome(addition), Outcome::ok);
      results.insert((*addition)->value);
    }
    EXPECT_EQ(results.size(), additions);
    EXPECT_EQ(story.read(hosts[1]), additions);
  }
}

}  // namespace
}  // namespace fdsm::sim
