// What a program does with its descriptors never harms the block.
#include <fcntl.h>

#include "program.h"

namespace fdsm::test {
namespace {

void close_standard_descriptors() {
  for (int fd = 0; fd <= 2; ++fd) ::close(fd);
}

TEST(Descriptors, TheLibraryLeavesClosedStandardOnesClosed) {
  const LocalCluster cluster;
  Program{cluster, 0}.write(0, 5);
  Child program{[&] {
    close_standard_descriptors();
    Program dsm{cluster, 0};
    REQUIRE(dsm.word(0) == 5);
    for (int fd = 0; fd <= 2; ++fd) REQUIRE(::write(fd, "started\n", 8) == -1 && errno == EBADF);
    REQUIRE(dsm.word(0) == 5 && dsm.read(0) == 5);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Descriptors, AStrayWriteChangesNoneOfTheSharedFiles) {
  const LocalCluster cluster;
  const Program dsm{cluster, 0};
  dsm.write(0, 5);
  int files = 0;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    std::error_code gone;
    if (!std::filesystem::read_symlink(entry, gone).string().starts_with("/memfd:fdsm-")) continue;
    ++files;
    ASSERT_EQ(::write(std::stoi(entry.path().filename()), "started\n", 8), -1);
  }
  EXPECT_GT(files, 0);
  EXPECT_EQ(dsm.read(0), 5);
}

TEST(Descriptors, ALauncherWithNoStandardOnesGivesItsRanksAllThree) {
  const LocalCluster cluster;
  Child launcher{[&] {
    close_standard_descriptors();
    ::execl(FDSM_COMMAND, "fdsm", "run", "-n", "2", "--dir", cluster.folder().c_str(), "--", "sh", "-c",
            "for fd in 0 1 2; do [ /proc/$$/fd/$fd -ef /dev/null ] || exit 1; done; exec true", nullptr);
    ::_exit(2);
  }};
  EXPECT_SUCCEEDS(launcher);
}

TEST(Descriptors, AChildThatOutlivesAnExecDoesNotKeepItsParentsLock) {
  const LocalCluster cluster;
  Shared<std::atomic<bool>> locked;
  const Child program{[&] {
    const Program dsm{cluster, 0};
    const Child helper{[] { ::pause(); }};
    Program::check(fdsm_lock(dsm, 7));
    *locked = true;
    ::execlp("sleep", "sleep", "300", nullptr);
  }};
  wait_until([&] { return locked->load(); });
  const Program next{cluster, 1};
  fdsm_set_timeout(next, 20'000);
  EXPECT_EQ(fdsm_lock(next, 7), FDSM_HOLDER_DIED);
}

TEST(Descriptors, FilesThatHaveTakenTheLibrarysNumbersAreLeftAlone) {
  const LocalCluster cluster;
  Child program{[&] {
    fdsm_t* dsm = nullptr;
    REQUIRE(fdsm_attach(cluster.socket(0).c_str(), &dsm) == FDSM_OK);
    ::closefrom(3);
    std::array<int, 32> files{};
    for (int& file : files) file = ::memfd_create("results", 0);
    fdsm_set_timeout(dsm, 1000);
    for (int count = 0; count < 5; ++count) {
      std::this_thread::sleep_for(20ms);
      fdsm_fetch_add(dsm, 0, 1, nullptr);
    }
    for (const int file : files) REQUIRE(::lseek(file, 0, SEEK_END) == 0);
    fdsm_detach(dsm);
    for (const int file : files) REQUIRE(::lseek(file, 0, SEEK_END) == 0);
  }};
  EXPECT_SUCCEEDS(program);
}

TEST(Descriptors, NorIsAFileClosedThatHasTakenAnyOneOfThem) {
  const LocalCluster cluster;
  for (int taken = 0; taken < 8; ++taken) {
    Child program{[&] {
      const int results = ::memfd_create("results", 0);
      fdsm_t* dsm = nullptr;
      REQUIRE(fdsm_attach(cluster.socket(0).c_str(), &dsm) == FDSM_OK);
      const int number = results + 1 + taken;
      REQUIRE(::dup2(results, number) == number);
      fdsm_detach(dsm);
      REQUIRE(::fcntl(number, F_GETFD) == 0);
    }};
    EXPECT_SUCCEEDS(program);
  }
}

}  // namespace
}  // namespace fdsm::test
