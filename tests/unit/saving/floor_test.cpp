#include <fcntl.h>
#include <gmock/gmock.h>

#include <latch>
#include <random>

#include "saving/storage_cluster.hpp"
#include "small_disk.hpp"

namespace millrace::inline saving::storage {
namespace {

constexpr Box kBlock{{0, 20}, {0, 20}, {0, 40}};  // its shard takes a quarter of a small disk
constexpr Index kFloorBytes = 320 << 10;

// The first of two nodes sends whole copies to the second, which has a small disk and a floor.
class FloorOnASmallDisk : public testing::Test {
 protected:
  void SetUp() override {
    create_folders(folder_);
    if (!disk_.emplace(folder_).is_mounted()) GTEST_SKIP() << "only root can mount a small disk";
    cluster_.start({"node00"});
    cluster_.start({"node01"});
    holder().hold_floor(kFloorBytes);
    ASSERT_TRUE(holds_its_floor());
  }

  Keeper& holder() { return cluster_.keeper("node01"); }
  static DatasetId save_at(Index step) { return {kSave.job, kSave.attempt, Step(step)}; }
  bool holds_its_floor() {
    return eventually([&] {
      return holder().floor().held == kFloorBytes && bytes_set_aside(folder_) == kFloorBytes;
    });
  }

  ProtectResult send(Index step, WriteClass purpose) {
    std::promise<ProtectResult> result;
    cluster_.keeper("node00").protect(
        {.dataset = save_at(step),
         .record = cluster_.write(save_at(step), Rank(0), kBlock),
         .directory = cluster_.directory,
         .purpose = purpose},
        [&](ProtectResult given) { result.set_value(std::move(given)); });
    return result.get_future().get();
  }

  // As another program would.
  void fill_the_disk() const {
    const File other(folder_ / "other", O_WRONLY | O_CREAT);
    while (allocate(other, other.size() + 4096)) continue;
  }

  StorageCluster cluster_{0};
  Path folder_ = cluster_.folder("node01");
  std::optional<SmallDisk> disk_;
};

TEST_F(FloorOnASmallDisk, OtherProgramsCannotTakeTheRoomOfAnySave) {
  ASSERT_EQ(send(1, WriteClass::save).error, "");
  for (Index step = 2; step < 8; ++step) {
    fill_the_disk();
    // Its own shards and others' copies take turns.
    if (step % 2 == 0)
      cluster_.write(save_at(step), Rank(1), kBlock);
    else
      ASSERT_EQ(send(step, WriteClass::save).error, "");
    holder().remove(save_at(step - 1));
    ASSERT_TRUE(eventually([&] { return !may_exist(folder_ / save_at(step - 1).text()); }));
    ASSERT_TRUE(
        eventually([&] { return bytes_set_aside(folder_) >= kFloorBytes - kRoomBesideAFile; }));
  }
}

TEST_F(FloorOnASmallDisk, AShardThatCodesWorseThanExpectedGrowsIntoIt) {
  const Box box{{0, 40}, {0, 40}, {0, 40}};  // in floats, as much as kBlock
  std::vector<float> noise(box.size());
  std::ranges::generate(noise, [random = std::mt19937(1)]() mutable {
    return std::bit_cast<float>(static_cast<std::uint32_t>(random()));
  });
  fill_the_disk();
  const std::array arrays{NamedArray{"u", BasicView<float>::packed(noise.data(), box)}};
  EXPECT_EQ(write_shard(folder_, {kSave, Rank(1)}, arrays).bytes, std::span(noise).size_bytes());
}

TEST_F(FloorOnASmallDisk, ItsRoomIsNeverFreeForAProgramThatKeepsTrying) {
  const auto save = [&](Index step) {
    ASSERT_EQ(send(step, WriteClass::save).error, "");
    holder().remove(save_at(step - 1));
    ASSERT_TRUE(eventually([&] { return !may_exist(folder_ / save_at(step - 1).text()); }));
  };
  save(1);
  save(2);
  fill_the_disk();
  const std::jthread other([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) fill_the_disk();
  });
  for (Index step = 3; step < 30 && !HasFailure(); ++step) save(step);
}

TEST_F(FloorOnASmallDisk, BackgroundWritesStopAboveItAndMakeNoDiskLookFull) {
  EXPECT_EQ(send(1, WriteClass::other).error, "");
  EXPECT_EQ(send(2, WriteClass::other).error, "");
  const ProtectResult refused = send(3, WriteClass::other);
  EXPECT_THAT(refused.error, testing::HasSubstr("running jobs' saves"));
  EXPECT_THAT(refused.full, testing::ElementsAre("node01"));
  EXPECT_FALSE(holder().is_unwritable());
  EXPECT_TRUE(holds_its_floor());
  EXPECT_EQ(send(4, WriteClass::rescue).error, "");
}

// Logs and etcd need it.
TEST_F(FloorOnASmallDisk, FloorsThatDoNotFitLeaveTheDiskItsReserve) {
  const auto has_its_reserve = [&] {
    const std::filesystem::space_info space = std::filesystem::space(folder_);
    return space.available + 4096 >= space.capacity / 50;
  };
  const std::array<Path, 4> neighbours{folder_ / "a", folder_ / "b", folder_ / "c", folder_ / "d"};
  for (const Path& folder : neighbours) create_folders(folder);
  for (Index round = 0; round < 100; ++round) {
    for (const Path& folder : neighbours) hold_floor(folder, 0);
    std::latch together(std::ssize(neighbours));
    std::vector<std::jthread> workers;
    workers.reserve(neighbours.size());
    for (const Path& folder : neighbours)
      workers.emplace_back([&] {
        together.arrive_and_wait();
        hold_floor(folder, 172 << 10);
      });
    workers.clear();
    ASSERT_TRUE(has_its_reserve()) << "in round " << round;
  }
}

TEST_F(FloorOnASmallDisk, AFloorTakesNoMoreThanARemovalFrees) {
  const Path neighbour = folder_ / "a";
  create_folders(neighbour / "empty");
  const Index held = hold_floor(neighbour, 1 << 20);
  remove_for_floor(neighbour, neighbour / "empty");
  EXPECT_EQ(bytes_set_aside(neighbour), held);
}

TEST_F(FloorOnASmallDisk, AFailedTrialLeavesNothingThatLooksLikeASave) {
  const Path neighbour = folder_ / "a";
  create_folders(neighbour);
  hold_floor(neighbour, 64 << 10);
  EXPECT_FALSE(can_write(neighbour, 1 << 20));
  for (const auto& entry : std::filesystem::directory_iterator(neighbour))
    EXPECT_FALSE(DatasetId::parse(entry.path().filename().string())) << entry.path();
}

TEST_F(FloorOnASmallDisk, ItIsGivenBackOnceNoJobNeedsIt) {
  holder().hold_floor(0);
  EXPECT_TRUE(eventually([&] { return !may_exist(floor_path(folder_)); }));
  for (Index step = 1; step <= 3; ++step) EXPECT_EQ(send(step, WriteClass::other).error, "");
}

}  // namespace
}  // namespace millrace::inline saving::storage
