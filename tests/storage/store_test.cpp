// The store as the node uses it, in real folders.
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <xxhash.h>

#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "samples.h"
#include "system/files.h"

namespace fdsm::storage {
namespace {

namespace fs = std::filesystem;

class InFolder : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = fs::temp_directory_path() / "fdsm-store-XXXXXX";
    ASSERT_NE(::mkdtemp(name.data()), nullptr);
    root = name;
    folder = root / "data";
    ASSERT_TRUE(format(folder, me));
  }
  void TearDown() override { fs::remove_all(root); }

  Opened start(Durability durability = Durability::disk) {
    Result<Opened> opened = open(folder, me, durability);
    if (!opened) throw std::runtime_error(opened.error().message);
    return std::move(*opened);
  }
  std::string refusal(const Identity& identity, Durability durability = Durability::disk) {
    const Result<Opened> opened = open(folder, identity, durability);
    return opened ? "it opened" : opened.error().message;
  }

  /// The same writes made the golden folder.
  void write_samples() {
    const auto store = start().store;
    store->put_seal(ShardId{1}, Generation{3}, {.started = 1}, {}, {});
    store->put_record(ShardId{2}, record_of(4, 1));
    for (std::uint64_t serial = 1; serial <= 12; ++serial) {
      put(*store, PageId{serial << 30}, version_of(serial), body_of(serial));
      if (serial % 5 == 0) commit(*store);
    }
    store->put_seal(ShardId{1}, Generation{9}, {.started = 2}, {}, {});
    store->put_record(ShardId{2}, record_of(8, 2500));
    commit(*store);
  }
  void expect_samples(std::uint32_t started = 2) {
    const Opened opened = start();
    EXPECT_TRUE(opened.recovered.intact) << opened.warning;
    expect_samples_in(opened, started);
  }
  /// Returns how many versions have only their names left.
  std::size_t expect_samples_or_their_names() {
    const Opened opened = start();
    EXPECT_TRUE(opened.recovered.intact) << opened.warning;
    expect_samples_in(opened, 2, true);
    return std::ranges::count(opened.recovered.versions, true, &StoredVersion::lost);
  }
  static void expect_samples_in(const Opened& opened, std::uint32_t started = 2, bool may_be_lost = false) {
    const auto& [store, recovered, warning] = opened;
    EXPECT_FALSE(recovered.first_start);
    ASSERT_EQ(recovered.shards.size(), 2);
    EXPECT_EQ(recovered.shards[0].sealed, Generation{9});
    EXPECT_EQ(recovered.shards[0].era.started, started);
    EXPECT_EQ(recovered.shards[0].record.view.generation, Generation{});
    EXPECT_EQ(recovered.shards[1].shard, ShardId{2});
    EXPECT_TRUE(same(recovered.shards[1].record, record_of(8, 2500)));
    ASSERT_EQ(recovered.versions.size(), 12);
    for (std::uint64_t serial = 1; const StoredVersion& stored : recovered.versions) {
      EXPECT_EQ((PageVersion{stored.page, stored.version}),
                (PageVersion{PageId{serial << 30}, version_of(serial)}));
      EXPECT_TRUE(may_be_lost || !stored.lost);
      EXPECT_NE(holds(*store, stored.handle, body_of(serial++)), stored.lost);
    }
  }
  void expect_lost(Durability durability = Durability::disk) {
    const Opened opened = start(durability);
    EXPECT_FALSE(opened.recovered.intact);
    EXPECT_FALSE(opened.recovered.first_start);
    EXPECT_TRUE(opened.recovered.versions.empty());
    EXPECT_NE(opened.warning, "");
  }

  void label_as(const std::string& text) {
    std::ofstream(folder / "identity")
        << fmt::format("{}checksum {:016x}\n", text, XXH3_64bits(text.data(), text.size()));
  }

  void spoil(const char* name, std::streamoff at, int bits, std::size_t length = 1) {
    std::fstream file(folder / name, std::ios::in | std::ios::out | std::ios::binary);
    std::string bytes(length, 0);
    file.seekg(at).read(bytes.data(), std::ssize(bytes));
    for (char& byte : bytes) byte = static_cast<char>(byte ^ bits);
    file.clear();
    file.seekp(at).write(bytes.data(), std::ssize(bytes));
  }

  const Identity me{"5eaf100d", NodeId{3}};
  fs::path root;
  fs::path folder;
};

class EitherDurability : public InFolder, public testing::WithParamInterface<Durability> {};
INSTANTIATE_TEST_SUITE_P(Store, EitherDurability, testing::Values(Durability::disk, Durability::memory));

TEST_P(EitherDurability, OnlyTheVeryFirstStartIsFirst) {
  {
    const Opened opened = start(GetParam());
    EXPECT_TRUE(opened.recovered.first_start);
    EXPECT_TRUE(opened.recovered.intact);
  }
  const Opened again = start(GetParam());
  EXPECT_FALSE(again.recovered.first_start);
  EXPECT_EQ(again.recovered.intact, GetParam() == Durability::disk);
}

TEST_P(EitherDurability, ACopyFromBeforeTheFirstStartIsNoNewCluster) {
  fs::copy(folder, root / "backup");
  start(GetParam());
  fs::remove_all(folder);
  fs::rename(root / "backup", folder);
  const Opened opened = start(GetParam());
  EXPECT_FALSE(opened.recovered.first_start);
  EXPECT_TRUE(opened.recovered.intact);
}

TEST_P(EitherDurability, NorIsAFolderThatHasOutlivedItsFormatterAsASnapshotMay) {
  fs::remove_all(folder);
  const pid_t formatter = ::fork();
  if (formatter == 0) ::_exit(format(folder, me) ? 0 : 1);
  ASSERT_EQ(::waitpid(formatter, nullptr, 0), formatter);
  const Opened opened = start(GetParam());
  EXPECT_FALSE(opened.recovered.first_start);
  EXPECT_TRUE(opened.recovered.intact);
}

TEST_P(EitherDurability, AWipedFolderIsLostAtEveryLaterStart) {
  fs::remove_all(folder);
  EXPECT_TRUE(is_blank(folder));
  expect_lost(GetParam());
  EXPECT_FALSE(is_blank(folder));
  expect_lost(GetParam());
}

TEST_P(EitherDurability, ALoadGetsItsVersionBeforeTheCommitAndDespiteAnErase) {
  const auto store = start(GetParam()).store;
  const Handle first = put(*store, PageId{1}, version_of(64), body_of(64));
  store->load(7, first);
  store->erase(first);
  const Handle second = put(*store, PageId{1}, version_of(2), body_of(2));
  const Completions done = next_completions(*store);
  ASSERT_EQ(done.loads.size(), 1);
  const auto& [token, body] = done.loads.front();
  EXPECT_EQ(token, 7);
  EXPECT_TRUE(body && same(*body, body_of(64)));
  EXPECT_TRUE(holds(*store, second, body_of(2)));
}

TEST_P(EitherDurability, EachPageOfAnExtentIsStoredOnceAndErasedByItself) {
  const auto store = start(GetParam()).store;
  Packer packer;
  for (std::uint64_t serial = 0; serial < Extent::most_pages; ++serial) {
    const Body body = body_of(serial);
    packer.add({PageId{serial}, version_of(serial)}, body.bytes.get(), body.receipts);
  }
  std::vector<Handle> handles(Extent::most_pages);
  const Handle earlier = handles[8] = put(*store, PageId{8}, version_of(8), body_of(8));
  store->put(packer.take(), handles);
  EXPECT_EQ(handles[8], earlier);
  for (std::size_t serial = 1; serial < handles.size(); serial += 2) store->erase(handles[serial]);
  commit(*store);
  for (std::size_t serial = 0; serial < handles.size(); serial += 2)
    EXPECT_TRUE(holds(*store, handles[serial], body_of(serial))) << serial;
}

TEST_P(EitherDurability, EveryTicketComesBackInOrder) {
  const auto store = start(GetParam()).store;
  constexpr std::uint64_t count = 3000;
  for (std::uint64_t ticket = 1; ticket <= count; ++ticket) {
    put(*store, PageId{ticket}, version_of(ticket), body_of(ticket));
    store->commit(ticket);
  }
  for (std::uint64_t expected = 1; expected <= count;) {
    for (const std::uint64_t ticket : next_completions(*store).tickets) ASSERT_EQ(ticket, expected++);
  }
}

TEST_P(EitherDurability, AFolderInUseOrOfAnotherNodeIsRefusedAndLeftAlone) {
  EXPECT_NE(refusal({me.cluster, NodeId{4}}, GetParam()).find("belongs to node 3 of cluster 5eaf100d"),
            std::string::npos);
  EXPECT_NE(refusal({"other", me.node}, GetParam()).find("this is node 3 of cluster other"),
            std::string::npos);
  EXPECT_FALSE(format(folder, me));
  const Opened opened = start(GetParam());
  EXPECT_TRUE(opened.recovered.first_start);
  EXPECT_NE(refusal(me, GetParam()).find("in use"), std::string::npos);
}

TEST_F(InFolder, ABusyLogWastesBoundedSpaceAndGivesItBackWhenIdle) {
  const auto store = start().store;
  const Body passing = full_page(0);
  std::vector<Handle> kept;
  // One page in eight stays, which makes 16 MiB, and every segment costly to empty.
  for (std::uint64_t serial = 1; serial <= 32768; ++serial) {
    const Handle handle =
        put(*store, PageId{serial}, version_of(serial), serial % 8 == 0 ? full_page(serial) : passing);
    serial % 8 == 0 ? kept.push_back(handle) : store->erase(handle);
    if (serial % 256 == 0) commit(*store);
  }
  EXPECT_GT(store->usage().disk_bytes, 38 << 20);
  EXPECT_LT(store->usage().disk_bytes, 56 << 20);

  for (int look = 0; look < 1200 && store->usage().disk_bytes > 34 << 20; ++look)
    std::this_thread::sleep_for(std::chrono::milliseconds{100});
  EXPECT_LE(store->usage().disk_bytes, 34 << 20);
  for (std::uint64_t serial = 0; const Handle handle : kept)
    EXPECT_TRUE(holds(*store, handle, full_page(serial += 8)));
}

TEST_F(InFolder, EverythingCommittedIsThereAfterEachRestart) {
  write_samples();
  expect_samples();
  expect_samples();
}

TEST_F(InFolder, AFolderOfEachFormatOpensWholeAndIsThenOfTheNewest) {
  for (const char* name : {"format-1", "format-2", "format-3", "format-4"}) {
    // Every other version of format 4 has the top bit of its serial set.
    const std::uint32_t started = std::string_view{name} >= "format-3" ? 2 : 0;
    fs::remove_all(folder);
    fs::copy(fs::path{GOLDEN_FOLDERS} / name, folder);
    expect_samples(started);
    EXPECT_TRUE(read_file(folder / "identity").value().starts_with("fdsm store format 6\n"));
    expect_samples(started);
  }
}

TEST_F(InFolder, OnlyAStartAfterAKillLeavesTheLogUnread) {
  write_samples();
  {
    const auto store = start().store;
    store->put_seal(ShardId{1}, Generation{9}, {.started = 2}, {}, {});
    for (int round = 0; round < 2; ++round) commit(*store);
    fs::copy(folder / "witness", root / "as-a-kill-leaves-it");
  }
  spoil("log", 0, 0xff, 512);
  EXPECT_NE(start().warning, "");

  fs::rename(root / "as-a-kill-leaves-it", folder / "witness");
  spoil("log", 0, 0xff, 512);
  const Opened quick = start();
  EXPECT_EQ(quick.warning, "");
  expect_samples_in(quick);
}

TEST_F(InFolder, AnOlderLogKeepsAllThatLayWhereItsRingGoes) {
  for (const int format : {1, 2, 3, 4, 5}) {
    fs::remove_all(folder);
    fs::copy(fs::path{GOLDEN_FOLDERS} / fmt::format("format-{}", std::min(format, 4)), folder);
    label_as(fmt::format("fdsm store format {}\nnode 3 of cluster 5eaf100d\norigin founder\n", format));
    {
      const auto store = start().store;
      for (int count = 0; count < 140; ++count) {
        store->put_seal(ShardId{1}, Generation{9}, {.started = 2}, {}, {});
        commit(*store);
      }
    }
    spoil("log", 0, 0xff, 1 << 20);
    expect_samples();
  }
}

TEST_F(InFolder, ASealKeepsTheStateOfTheBlock) {
  const Era era{.checkpoint = 4, .block = {7, Block::loading}, .skipped = {5, 4, 0, 6}};
  {
    const auto store = start().store;
    store->put_seal(ShardId{1}, Generation{3}, era, {}, {});
    commit(*store);
  }
  EXPECT_EQ(start().recovered.shards.at(0).era, era);
}

TEST_F(InFolder, ARefusedStartLeavesTheFolderToTheOlderVersion) {
  fs::remove_all(folder);
  fs::copy(fs::path{GOLDEN_FOLDERS} / "format-1", folder);
  EXPECT_NE(refusal(me, Durability::memory).find("holds a store on disk"), std::string::npos);
  EXPECT_TRUE(read_file(folder / "identity").value().starts_with("fdsm store format 1\n"));
}

TEST_F(InFolder, ANewerFormatIsRefused) {
  label_as("fdsm store format 7\nwhatever it needs\n");
  EXPECT_NE(refusal(me).find("holds 'fdsm store format 7'"), std::string::npos);
}

TEST_F(InFolder, AChangeOfDurabilityCannotHideSavesThatTheLogLacks) {
  start(Durability::memory);
  expect_lost();
  EXPECT_NE(refusal(me, Durability::memory).find("holds a store on disk"), std::string::npos);
}

TEST_F(InFolder, AReplacementKeepsWhatItIsGivenButIsNeverIntact) {
  fs::remove_all(folder);
  write_samples();
  const Opened opened = start();
  EXPECT_FALSE(opened.recovered.intact);
  EXPECT_EQ(opened.recovered.versions.size(), 12);
}

TEST_F(InFolder, AnotherNodesLogDoesNotPassUnderThisNodesLabel) {
  write_samples();
  fs::rename(folder, root / "ours");
  ASSERT_TRUE(format(folder, {me.cluster, NodeId{4}}));
  for (const char* name : {"log", "witness"}) fs::copy(root / "ours" / name, folder / name);
  const Result<Opened> opened = open(folder, {me.cluster, NodeId{4}}, Durability::disk);
  ASSERT_TRUE(opened);
  EXPECT_FALSE(opened->recovered.intact);
  EXPECT_TRUE(opened->recovered.versions.empty());
}

class EachFile : public InFolder, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Store, EachFile, testing::Values("identity", "witness", "log"));

TEST_F(InFolder, ALogOrWitnessThatIsBeyondRepairIsSetAsideWithTheOther) {
  for (const char* name : {"log", "witness"}) {
    fs::remove_all(folder);
    ASSERT_TRUE(format(folder, me));
    write_samples();
    for (const int at : {10, 20}) spoil(name, at, 0xff);
    fs::remove(folder / "parity");
    fs::remove(folder / "outline");
    const std::string witness = read_file(folder / "witness").value();
    expect_lost();
    EXPECT_TRUE(fs::exists(folder / "log.damaged"));
    EXPECT_EQ(read_file(folder / "witness.damaged").value(), witness);
    expect_lost();
  }
}

TEST_F(InFolder, BadSectorsThatAStartIsFirstToSeeCostNothing) {
  write_samples();
  fs::copy(folder / "log", root / "log");
  for (int first = 0; first < 128 << 10; first += 3584) {
    SCOPED_TRACE(first);
    fs::copy(root / "log", folder / "log", fs::copy_options::overwrite_existing);
    spoil("log", first, 0xff, first % 3 == 0 ? 512 : 12 << 10);
    expect_samples();
  }
  spoil("witness", 0, 0x5a, 24);
  expect_samples();
  EXPECT_FALSE(fs::exists(folder / "log.damaged"));
  EXPECT_EQ(start().warning, "");
}

TEST_F(InFolder, WideDamageThatAStartIsFirstToSeeCostsOnlyWhatLayInIt) {
  write_samples();
  fs::copy(folder, root / "sound");
  for (const int first : {0, 5000, 20 << 10}) {
    for (const int length : {20 << 10, 128 << 10}) {
      fs::remove_all(folder);
      fs::copy(root / "sound", folder);
      spoil("log", first, 0xff, length);
      const std::size_t lost = expect_samples_or_their_names();
      EXPECT_EQ(lost == 12, first == 0);
      EXPECT_EQ(expect_samples_or_their_names(), lost);
    }
  }
}

TEST_F(InFolder, ALogThatIsCutShortKnowsWhatItHasLost) {
  write_samples();
  fs::resize_file(folder / "log", 4096);
  EXPECT_GT(expect_samples_or_their_names(), 0);
}

TEST_F(InFolder, RebuildingALogTakesLittleMoreRoomThanItHad) {
  constexpr std::uint64_t pages = 10000;
  {
    const auto store = start().store;
    for (std::uint64_t page = 0; page < pages; ++page) {
      put(*store, PageId{page}, version_of(1), full_page(page));
      if (page % 200 == 199) commit(*store);
    }
  }
  const std::uintmax_t before = fs::file_size(folder / "log");
  fs::resize_file(folder / "log", 4096);
  {
    const Opened opened = start();
    EXPECT_EQ(opened.recovered.versions.size(), pages);
    put(*opened.store, PageId{pages}, version_of(1), full_page(pages));
    commit(*opened.store);
  }
  EXPECT_LT(fs::file_size(folder / "log"), before * 14 / 10);
  EXPECT_EQ(start().recovered.versions.size(), pages + 1);
}

TEST_F(InFolder, AnOutlineThatLagsDoesNotHideWhatIsLost) {
  write_samples();
  fs::copy(folder / "outline", root / "outline");
  {
    const auto store = start().store;
    for (std::uint64_t page = 0; page < 20; ++page) put(*store, PageId{page}, version_of(1), full_page(page));
    commit(*store);
  }
  fs::rename(root / "outline", folder / "outline");
  spoil("log", 1 << 20, 0xff, 40 << 10);
  expect_lost();
}

class Recycled : public InFolder, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    InFolder::SetUp();
    if (!GetParam()) return;
    const auto store = start().store;
    while (fs::is_empty(folder / "mirror") && !HasFailure()) {
      store->put_seal(ShardId{1}, Generation{9}, {}, {}, {});
      commit(*store);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(WithARing, Recycled, testing::Bool());

TEST_P(Recycled, WideDamageAgainAndAgainToARecycledLogNeverHidesAVersion) {
  constexpr std::uint64_t pages = 600;
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::map<PageId, std::uint64_t> newest;
  std::uint64_t serial = 0;
  std::size_t lost = 0;
  for (int round = 0; round < 7; ++round) {
    SCOPED_TRACE(round);
    std::size_t reach = 0;
    {
      const auto [store, recovered, warning] = start();
      ASSERT_TRUE(recovered.intact) << warning;
      std::map<PageId, Handle> handles;
      for (const StoredVersion& stored : recovered.versions) {
        if (stored.version != version_of(newest[stored.page])) {
          store->erase(stored.handle);
          continue;
        }
        handles[stored.page] = stored.handle;
        EXPECT_NE(holds(*store, stored.handle, full_page(stored.version.serial)), stored.lost);
        lost += stored.lost ? 1 : 0;
      }
      ASSERT_EQ(handles.size(), newest.size());
      for (std::uint64_t left = round % 3 * pages; left > 0; --left) {
        const PageId page{random() % pages};
        newest[page] = ++serial;
        const Handle fresh = put(*store, page, version_of(serial), full_page(serial));
        if (const Handle old = std::exchange(handles[page], fresh); old != Handle{}) store->erase(old);
        if (left % 37 == 0) commit(*store);
      }
      commit(*store);
      reach = fs::file_size(folder / "log");
    }
    if (reach != 0) spoil("log", static_cast<std::streamoff>(random() % reach), 0xff, 1500 << 10);
  }
  EXPECT_GT(lost, 0);
}

TEST_F(InFolder, ALogOfAnOlderFormatGetsItsParityAtTheFirstStart) {
  fs::remove_all(folder);
  fs::copy(fs::path{GOLDEN_FOLDERS} / "format-3", folder);
  expect_samples();
  spoil("log", 0, 0xff, 4096);
  expect_samples();
}

TEST_P(Recycled, ABadSectorInEachSegmentOfARecycledLogCostsNothing) {
  constexpr std::uint64_t pages = 600;
  constexpr std::uint64_t writes = 10 * pages;
  {
    const auto store = start().store;
    std::vector<Handle> handles(pages);
    for (std::uint64_t serial = 0; serial < writes; ++serial) {
      const Handle fresh = put(*store, PageId{serial % pages}, version_of(serial + 1), full_page(serial));
      if (const Handle old = std::exchange(handles[serial % pages], fresh); old != Handle{})
        store->erase(old);
      if (serial % 97 == 0) commit(*store);
    }
    commit(*store);
  }
  for (std::uint64_t at = 0; at < fs::file_size(folder / "log"); at += 1 << 20)
    spoil("log", static_cast<std::streamoff>(at + (at >> 20) * 8192), 0xff, 4096);
  const auto [store, recovered, warning] = start();
  EXPECT_TRUE(recovered.intact) << warning;
  std::uint64_t found = 0;
  for (const StoredVersion& stored : recovered.versions) {
    if (stored.version.serial > writes - pages)
      found += holds(*store, stored.handle, full_page(stored.version.serial - 1)) ? 1 : 0;
  }
  EXPECT_EQ(found, pages);
}

TEST_F(InFolder, AnEmptyLogNeverReplacesOneThatWasSetAside) {
  write_samples();
  fs::remove(folder / "witness");
  expect_lost();
  const auto size = fs::file_size(folder / "log.damaged");
  fs::remove(folder / "witness");
  expect_lost();
  EXPECT_EQ(fs::file_size(folder / "log.damaged"), size);
}

TEST_F(InFolder, OneWrongByteAnywhereInAFrameOrTheWitnessIsCorrectedAtTheStart) {
  write_samples();
  fs::remove(folder / "parity");
  fs::create_directory(folder / "parity");
  // Each field of the first frame's header, its map, and each of its first piece's.
  for (const int at : {3, 8, 16, 24, 33, 40, 44, 46, 48, 50, 58, 65, 67, 69, 71, 80}) {
    SCOPED_TRACE(at);
    spoil("log", at, 0x5a);
    spoil("witness", at % 24, 0x81);
    expect_samples();
  }
  for (const int at : {60, 200, 400}) spoil("log", at, 4);
  expect_samples();
  EXPECT_FALSE(fs::exists(folder / "log.damaged"));
  EXPECT_EQ(start().warning, "");
}

TEST_F(InFolder, ADamagedIdentityCostsNoVersionAndNoRecord) {
  write_samples();
  spoil("identity", 20, 0xff);
  const Opened opened = start();
  EXPECT_FALSE(opened.recovered.intact);
  EXPECT_NE(opened.warning, "");
  expect_samples_in(opened);
}

TEST_F(InFolder, AnIdentityThatIsPutBackAfterAStartFindsItsLog) {
  write_samples();
  fs::rename(folder / "identity", root / "identity");
  start();
  fs::rename(root / "identity", folder / "identity");
  expect_samples();
}

TEST_F(InFolder, AWitnessByItselfIsRefusedAndLeftAlone) {
  write_samples();
  for (const char* name : {"identity", "log"}) fs::rename(folder / name, root / name);
  EXPECT_NE(refusal(me).find("neither its log nor"), std::string::npos);
  for (const char* name : {"identity", "log"}) fs::rename(root / name, folder / name);
  expect_samples();
}

TEST_F(InFolder, ALogOfUnknownOwnerIsRefusedAndLeftAlone) {
  write_samples();
  fs::rename(folder / "identity", root / "identity");
  EXPECT_NE(refusal({me.cluster, NodeId{4}}).find("no identity file"), std::string::npos);
  fs::rename(folder / "witness", root / "witness");
  EXPECT_NE(refusal(me).find("no identity file"), std::string::npos);
  for (const char* name : {"identity", "witness"}) fs::rename(root / name, folder / name);
  expect_samples();
}

// The start of a process's memory is not mapped, so reading it is an I/O error.
TEST_F(InFolder, AFolderThatCannotBeReadIsLeftForTheNextStart) {
  write_samples();
  fs::rename(folder / "witness", root / "witness");
  fs::create_symlink("/proc/self/mem", folder / "witness");
  {
    const Opened opened = start();
    EXPECT_FALSE(opened.recovered.intact);
    EXPECT_TRUE(opened.store->take_completions().failed);
    EXPECT_NE(opened.store->failure().find("cannot read"), std::string::npos);
  }
  fs::rename(root / "witness", folder / "witness");
  expect_samples();
}

TEST_F(InFolder, AnIdentityThatCannotBeReadIsLikeADamagedOne) {
  write_samples();
  fs::remove(folder / "identity");
  fs::create_symlink("/proc/self/mem", folder / "identity");
  expect_samples_in(start());
}

TEST_P(EachFile, ItsLossIsNoticed) {
  write_samples();
  fs::remove(folder / GetParam());
  if (GetParam() != std::string_view{"identity"}) return expect_lost();
  const Opened opened = start();
  EXPECT_FALSE(opened.recovered.intact);
  EXPECT_NE(opened.warning, "");
  expect_samples_in(opened);
}

TEST_P(EachFile, IsPrivate) {
  write_samples();
  EXPECT_EQ(fs::status(folder).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(folder / GetParam()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(InFolder, ASealKeepsItsStarts) {
  const Starts starts{Generation{3}, Generation{9}};
  const Moves moves{Generation{4}, Generation{8}, {NodeId{2}, NodeId{7}}};
  {
    const auto store = start().store;
    store->put_seal(ShardId{1}, Generation{9}, {}, starts, moves);
    commit(*store);
  }
  EXPECT_EQ(start().recovered.shards.at(0).starts, starts);
  EXPECT_EQ(start().recovered.shards.at(0).moves, moves);
}

TEST_F(InFolder, ZeroPagesTakeNoRoom) {
  const auto store = start().store;
  const Body zeros{std::make_shared<PageBytes>()};
  for (std::uint64_t page = 0; page < 4000; ++page) put(*store, PageId{page}, version_of(1), zeros);
  commit(*store);
  EXPECT_LE(fs::file_size(folder / "log"), 256 << 10);
}

TEST_F(InFolder, DiskUseStaysFlatWhilePagesAreRewritten) {
  const auto store = start().store;
  const Body body = full_page(1);
  std::vector<Handle> handles(1000);
  for (std::uint64_t serial = 0; serial < 30'000; ++serial) {
    // The few pages that are seldom rewritten pin every segment until compaction moves them.
    const std::uint64_t page = serial % 30 == 0 ? serial / 30 : serial % 10;
    const Handle old = std::exchange(handles[page], put(*store, PageId{page}, version_of(serial), body));
    if (old != Handle{}) store->erase(old);
    if (serial % 200 == 0) commit(*store);
  }
  commit(*store);
  EXPECT_LT(fs::file_size(folder / "log"), 20 << 20);
  for (const Handle handle : handles) ASSERT_TRUE(holds(*store, handle, body));
}

// A limit on the size of files stands in for a full disk, and gives a real short write.
TEST_F(InFolder, AFullDiskKeepsEveryAcknowledgedWriteForTheNextStart) {
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &limit), 0);
  const rlimit small{600 << 10, limit.rlim_max};
  std::uint64_t acknowledged = 0;
  {
    const auto store = start().store;
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &small), 0);
    for (; acknowledged < 1000; ++acknowledged) {
      put(*store, PageId{acknowledged}, version_of(1), full_page(acknowledged));
      store->commit(acknowledged + 1);
      if (next_completions(*store).tickets.empty()) break;
    }
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
    EXPECT_NE(store->failure().find("cannot write"), std::string::npos);
  }
  const Opened opened = start();
  EXPECT_TRUE(opened.recovered.intact);
  EXPECT_GT(acknowledged, 0);
  EXPECT_GE(opened.recovered.versions.size(), acknowledged);
}

}  // namespace
}  // namespace fdsm::storage
