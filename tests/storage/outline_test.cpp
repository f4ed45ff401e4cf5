// Wide damage to a log whose outline has met a full disk.
#include "../support/known_issue.h"
#include "samples.h"
#include "simulated_disk.h"

namespace fdsm::storage {
namespace {

/// Whether a start accepts the log. The outline's disk may be full while the first segments are written.
bool survives_wide_damage(bool once_full) {
  SimulatedDisk log_disk;
  SimulatedDisk outline_disk;
  const Geometry geometry{0, test_segment_size};
  const auto open_log = [&] {
    return std::make_unique<Log>(std::make_unique<SimulatedDevice>(log_disk), geometry, Parity{},
                                 Outline{std::make_unique<SimulatedDevice>(outline_disk), geometry});
  };
  bool full = false;
  outline_disk.before = [&full](SimulatedDisk::Call call) {
    if (full && call == SimulatedDisk::Call::write) throw std::system_error(ENOSPC, std::generic_category());
  };
  {
    const auto log = open_log();
    EXPECT_TRUE(log->recover(0).empty());
    for (int entry = 0; entry < 80; ++entry) {
      full = once_full && entry < 40;
      std::ignore = log->append(Image(3000, std::byte{1}));
      log->sync();
      log->store_side_files();
    }
    for (int segment = 0; segment < 20; ++segment) log->scrub_one();
    log->store_side_files();
  }
  write_into(log_disk.image, geometry.start_of(1), Image(32 << 10, std::byte{0xff}));
  try {
    return open_log()->recover(0, Broken::rebuild).size() == 80;
  } catch (const Damage&) {
    return false;
  }
}

TEST(KnownIssues, AnOutlineCatchesUpOnceItsDiskHasRoom) {
  ASSERT_TRUE(survives_wide_damage(false));
  KNOWN_ISSUE("outline-gap-costs-whole-log", survives_wide_damage(true));
}

}  // namespace
}  // namespace fdsm::storage
