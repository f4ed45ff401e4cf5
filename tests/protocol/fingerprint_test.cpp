// A page whose fingerprint has not changed is not saved.
#include "coherence/fingerprint.h"

#include "story.h"

namespace fdsm::sim {
namespace {

TEST(Fingerprints, TransferThatLeavesAPlainXxh3UnchangedIsSavedAllTheSame) {
  // Two records of a count and an id. The ids are those words of xxHash's published key that they meet.
  const Address from = Story::word;
  const Address to{from.page, 8};
  constexpr std::uint64_t from_id = 0xbe4ba423'00000000;
  constexpr std::uint64_t to_id = 0x1cad21f7'00000000;

  Story story{7};
  const std::vector<NodeId> others = story.bystanders();
  Process& writer = story.map(others[0]);
  for (const std::uint64_t moved : {0, 10}) {
    writer.touch(from.page, Access::write).then([&, moved](const Mapped&) {
      writer.store(from, from_id + 100 - moved);
      writer.store(to, to_id + 50 + moved);
    });
    story.wait(100ms);
    ASSERT_EQ(story.outcome(writer.call(call::Sync{})), Outcome::ok);
  }
  story.destroy(others[0]);
  EXPECT_EQ(story.read(others[1], 2 * Story::bound), from_id + 90);
}

TEST(Fingerprints, EachHalfHasAKeyOfItsOwnAndSoHasEachNode) {
  const PageBytes page{std::byte{1}};
  const Fingerprint here = Fingerprinter{std::mt19937_64{1}}(page);
  const Fingerprint there = Fingerprinter{std::mt19937_64{2}}(page);
  EXPECT_EQ(std::set({here.low, here.high, there.low, there.high}).size(), 4U);
}

}  // namespace
}  // namespace fdsm::sim
