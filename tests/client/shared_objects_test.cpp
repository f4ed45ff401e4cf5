// Mutexes and their kin in the block, between threads and between nodes, for an ordinary user.
#include <linux/futex.h>
#include <omp.h>
#include <semaphore.h>
#include <sys/syscall.h>
#include <threads.h>

#include <condition_variable>
#include <latch>
#include <list>
#include <mutex>
#include <semaphore>
#include <shared_mutex>

#include "program.h"

namespace fdsm::test {
namespace {

constexpr int nodes = 3;
constexpr int parties = 2 * nodes;
constexpr int rounds = 10;

/// Loses a count unless it runs alone.
void count_slowly(int& count) {
  const int before = count;
  std::this_thread::sleep_for(200us);
  count = before + 1;
}

class Locks : public testing::Test {
 protected:
  /// Makes a `State` in the block, and runs `body(state, party)` on two threads of each of three nodes. Then
  /// one of them runs `holds(state)`.
  template <class State, class Body, class Check>
  void run(Body body, Check holds) {
    std::list<Child> programs;
    for (int node = 0; node < nodes; ++node) {
      programs.emplace_back([&] {
        Program dsm{cluster, node};
        become(User::ordinary);
        auto* const state = reinterpret_cast<State*>(dsm.map() + page);
        if (node == 0) new (state) State{};
        dsm.meet(0, nodes);
        std::thread second{[&] { body(*state, node + nodes); }};
        body(*state, node);
        second.join();
        dsm.meet(0, nodes, 2);
        if (node == 0) REQUIRE(holds(*state));
      });
    }
    for (Child& program : programs) EXPECT_SUCCEEDS(program);
  }

  void run_alone(const std::function<void(char* block)>& body, int status = 0, const char* words = "") {
    Child program{[&] {
      Program dsm{cluster, 0};
      become(User::ordinary);
      body(dsm.map());
    }};
    EXPECT_EQ(program.wait(), status) << program.errors();
    EXPECT_PRED_FORMAT2(testing::IsSubstring, words, program.errors());
  }

  LocalCluster cluster{5, "16M", {"--durability", "memory"}};
};

TEST_F(Locks, EachKindOfLockExcludes) {
  struct State {
    State() { REQUIRE(::sem_init(&semaphore, 1, 1) == 0 && ::mtx_init(&c11, mtx_plain) == thrd_success); }
    std::mutex plain;
    std::recursive_mutex recursive;
    std::shared_mutex shared;
    sem_t semaphore{};
    mtx_t c11{};
    pthread_once_t once{};
    std::array<int, 6> counts{};
  };
  static std::atomic<int*> once_count;
  run<State>(
      [](State& state, int) {
        once_count = &state.counts[5];
        ::pthread_once(&state.once, [] { count_slowly(*once_count); });
        REQUIRE(state.counts[5] == 1);
        for (int round = 0; round < rounds; ++round) {
          std::scoped_lock{state.plain}, count_slowly(state.counts[0]);
          std::scoped_lock{state.recursive}, std::scoped_lock{state.recursive}, count_slowly(state.counts[1]);
          std::scoped_lock{state.shared}, count_slowly(state.counts[2]);
          {
            const std::shared_lock reading{state.shared};
            const int seen = state.counts[2];
            std::this_thread::sleep_for(200us);
            REQUIRE(state.counts[2] == seen);
          }
          REQUIRE(::sem_wait(&state.semaphore) == 0);
          count_slowly(state.counts[3]);
          REQUIRE(::sem_post(&state.semaphore) == 0 && ::mtx_lock(&state.c11) == thrd_success);
          count_slowly(state.counts[4]);
          REQUIRE(::mtx_unlock(&state.c11) == thrd_success);
        }
      },
      [](State& state) { return std::ranges::count(state.counts, parties * rounds) == 5; });
}

TEST_F(Locks, OpenMpLocksExcludeToo) {
  struct State {
    State() { ::omp_init_lock(&lock); }
    omp_lock_t lock{};
    int count = 0;
  };
  run<State>(
      [](State& state, int) {
        for (int round = 0; round < rounds; ++round) {
          ::omp_set_lock(&state.lock);
          count_slowly(state.count);
          ::omp_unset_lock(&state.lock);
        }
      },
      [](State& state) { return state.count == parties * rounds; });
}

TEST_F(Locks, AThreadThatLocksAgainAtOnceStarvesNobody) {
  struct State {
    std::mutex mutex;
    int served = 0;
  };
  run<State>(
      [](State& state, int) {
        std::unique_lock lock{state.mutex};
        for (++state.served; state.served < parties; lock.lock()) {
          std::this_thread::sleep_for(5ms);
          lock.unlock();
        }
      },
      [](State& state) { return state.served == parties; });
}

TEST_F(Locks, ConditionsAndAtomicWaitsPassATurnRound) {
  struct State {
    std::mutex mutex;
    std::condition_variable changed;
    int turn = 0;
    std::atomic<int> narrow{0};
    std::atomic<std::int64_t> wide{0};
  };
  run<State>(
      [](State& state, int party) {
        const auto take_turn = [](auto& turn, int mine) {
          for (auto seen = turn.load(); seen != mine; seen = turn.load()) turn.wait(seen);
          ++turn;
          turn.notify_all();
        };
        std::condition_variable outside;
        for (int mine = party; mine < 4 * parties; mine += parties) {
          {
            std::unique_lock lock{state.mutex};
            (party == 0 ? outside : state.changed).wait(lock, [&] { return state.turn == mine; });
            ++state.turn;
            state.changed.notify_all();
          }
          take_turn(state.narrow, mine);
          take_turn(state.wide, mine);
        }
      },
      [](State& state) {
        return state.turn == 4 * parties && state.wide == state.turn && state.narrow == state.turn;
      });
}

TEST_F(Locks, AWaitForAWideAtomicEndsThoughNobodyInItsProcessNotifies) {
  Child program{[&] {
    const Stranger elsewhere{[&] { Program(cluster, 1).write(0, 1); }};
    Program dsm{cluster, 0};
    auto& wide = *new (dsm.map()) std::atomic<std::int64_t>{0};
    const std::jthread writer{[&] {
      std::this_thread::sleep_for(100ms);  // So that the wait has begun.
      elsewhere.run();
    }};
    wide.wait(0);
    REQUIRE(wide == 1);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST_F(Locks, NobodyPassesABarrierEarly) {
  struct State {
    State() { REQUIRE(::pthread_barrier_init(&barrier, nullptr, parties) == 0); }
    pthread_barrier_t barrier{};
    std::latch latch{parties};
    std::atomic<int> arrivals{0};
    std::atomic<int> chosen{0};
  };
  run<State>(
      [](State& state, int) {
        for (int round = 1; round <= rounds; ++round) {
          ++state.arrivals;
          if (::pthread_barrier_wait(&state.barrier) != 0) ++state.chosen;
          REQUIRE(state.arrivals >= round * parties);
        }
        ++state.arrivals;
        state.latch.arrive_and_wait();
        REQUIRE(state.arrivals == (rounds + 1) * parties);
      },
      [](State& state) { return state.chosen == rounds && ::pthread_barrier_destroy(&state.barrier) == 0; });
}

TEST_F(Locks, WaitsEndOnTimeAndMistakesAreTold) {
  run_alone([](char* block) {
    struct State {
      pthread_mutex_t checked = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
      std::timed_mutex timed;
      std::mutex plain;
      std::condition_variable never;
      std::binary_semaphore empty{0};
      sem_t semaphore{};
      int futex = 0;
    }& state = *new (block) State;
    REQUIRE(::pthread_mutex_unlock(&state.checked) == EPERM && ::pthread_mutex_lock(&state.checked) == 0);
    REQUIRE(::pthread_mutex_lock(&state.checked) == EDEADLK &&
            ::pthread_mutex_destroy(&state.checked) == EBUSY);
    const std::scoped_lock held{state.timed};
    std::thread{[&] { REQUIRE(!state.timed.try_lock() && !state.timed.try_lock_for(5ms)); }}.join();
    std::unique_lock lock{state.plain};
    REQUIRE(state.never.wait_for(lock, 5ms) == std::cv_status::timeout && !state.empty.try_acquire_for(5ms));
    const timespec soon{.tv_nsec = 5'000'000};
    REQUIRE(::sem_init(&state.semaphore, 0, 0) == 0 && ::sem_trywait(&state.semaphore) == -1 &&
            errno == EAGAIN);
    REQUIRE(::sem_timedwait(&state.semaphore, &soon) == -1 && errno == ETIMEDOUT);
    REQUIRE(::syscall(SYS_futex, &state.futex, FUTEX_WAIT, 0, &soon) == -1 && errno == ETIMEDOUT);
    REQUIRE(::syscall(SYS_futex, &state.futex, FUTEX_WAIT, 1, nullptr) == -1 && errno == EAGAIN);
  });
}

TEST_F(Locks, WhatCannotWorkEndsTheProcessWithTheReason) {
  run_alone(
      [](char* block) {
        pthread_mutexattr_t robust{};
        ::pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
        auto* const mutex = reinterpret_cast<pthread_mutex_t*>(block);
        ::pthread_mutex_init(mutex, &robust);
        ::pthread_mutex_lock(mutex);
      },
      Child::killed, "a robust mutex in the block");
  run_alone([](char* block) { ::syscall(SYS_futex, block + page, FUTEX_LOCK_PI, 0, nullptr); }, Child::killed,
            "a futex in the block");
}

}  // namespace
}  // namespace fdsm::test
