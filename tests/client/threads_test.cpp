// What programs do with their threads works as it does without the library.
#include <aio.h>

#include <latch>

#include "program.h"

namespace fdsm::test {
namespace {

TEST(Threads, ACancelledOneFinishesItsCallFirst) {
  const LocalCluster cluster;
  Child program{[&] {
    static std::string socket = cluster.socket(0);
    const auto work = [](void*) -> void* {
      ::pthread_cancel(::pthread_self());
      fdsm_t* dsm = nullptr;
      void* base = nullptr;
      REQUIRE(fdsm_attach(socket.c_str(), &dsm) == FDSM_OK && fdsm_map(dsm, &base) == FDSM_OK);
      aiocb request{.aio_fildes = ::memfd_create("out", 0), .aio_buf = base, .aio_nbytes = 8};
      request.aio_sigevent.sigev_notify = SIGEV_NONE;
      REQUIRE(::aio_write(&request) == 0 && ::munmap(base, page) == -1);
      REQUIRE(fdsm_fetch_add(dsm, 0, 1, nullptr) == FDSM_OK && fdsm_detach(dsm) == FDSM_OK);
      ::pthread_testcancel();
      return nullptr;
    };
    pthread_t worker{};
    void* result = nullptr;
    REQUIRE(::pthread_create(&worker, nullptr, work, nullptr) == 0 && ::pthread_join(worker, &result) == 0);
    REQUIRE(result == PTHREAD_CANCELED);
  }};
  EXPECT_SUCCEEDS(program);
  EXPECT_EQ(Program(cluster, 1).read(0), 1);
}

TEST(Threads, ACrowdThatWaitsForASecondLockLetsItsHolderReadAndLock) {
  constexpr std::uint32_t crowd = 1100;
  const LocalCluster cluster{5, "16M", {"--durability", "memory"}};
  Child program{[&] {
    const Program dsm{cluster, 0};
    Program::check(fdsm_lock(dsm, 0));
    std::latch all_hold_one{crowd + 1};
    std::vector<std::jthread> threads;
    for (std::uint32_t own = 1; own <= crowd; ++own) {
      threads.emplace_back([&, own] {
        Program::check(fdsm_lock(dsm, own));
        all_hold_one.arrive_and_wait();
        Program::check(fdsm_lock(dsm, 0));
        Program::check(fdsm_unlock(dsm, 0));
        Program::check(fdsm_unlock(dsm, own));
      });
    }
    all_hold_one.arrive_and_wait();
    std::this_thread::sleep_for(500ms);
    fdsm_set_timeout(dsm, 60'000);
    REQUIRE(dsm.read(5 * page) == 0);
    Program::check(fdsm_lock(dsm, crowd + 1));
    Program::check(fdsm_unlock(dsm, crowd + 1));
    Program::check(fdsm_unlock(dsm, 0));
    threads.clear();
  }};
  EXPECT_SUCCEEDS(program);
}

}  // namespace
}  // namespace fdsm::test
