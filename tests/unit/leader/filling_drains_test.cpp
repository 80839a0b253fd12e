// Drains after uneven growth, on disks that the drain's own fragments fill.
#include <random>

#include "leader/weak_saves.hpp"
#include "leader/wide_job.hpp"

namespace millrace::model {
namespace {

double bytes_on(const World& world, const Machine& machine) {
  double bytes = 0;
  for (const CopyId& copy : machine.disk)
    if (const Manifest* const manifest = world.store.manifest(copy.dataset);
        manifest != nullptr && copy.rank >= Rank(0))
      bytes += static_cast<double>(manifest->shards.at(copy.rank.value).bytes) /
               static_cast<double>(std::max<Index>(copy.data_fragments, 1));
  return bytes;
}

// A finished job takes `share` of the fullest disk, and the first rack has gained `more` workers.
struct Grown : WideJob {
  Grown(std::string_view racks, Index ranks, Index more, double share) : WideJob(racks, ranks) {
    for (const auto& [name, machine] : world.machines.all)
      room = std::max(room, bytes_on(world, machine) / share);
    world.watchers.emplace_back([this](bool /*is_shown*/) {
      for (auto& [name, machine] : world.machines.all) {
        const double bytes = bytes_on(world, machine);
        fullest = std::max(fullest, bytes / room);
        machine.stored_bytes = static_cast<Index>(bytes);
        leave_room(machine, static_cast<Index>(room - bytes));
      }
    });
    for (Index n = 0; n < more; ++n) world.machines.add().info.rack = "a";
    world.run_for(30);
  }

  // Stops those that are `drained` after a while.
  void retire(Range numbers) {
    for (Index n = numbers.begin; n < numbers.end; ++n) {
      world.ask("drain", world.machine(n).info.name);
      world.run_for(0.25);
    }
    world.run_for(120);
    for (Index n = numbers.begin; n < numbers.end; ++n)
      if (world.leader().workers()[n]["state"] == "drained") stop({n, n + 1});
    world.run_for(30);
  }

  double room = 0;     // of each disk
  double fullest = 0;  // the largest share that any disk has had
};

TEST(FillingDrains, DisksThatWereUnderHalfFullKeepRoomForSaves) {
  Grown run("aabbccddeeff", 12, 3, 0.45);
  run.retire({2, 6});
  EXPECT_LT(run.fullest, 0.85);
}

TEST(FillingDrains, TheSecondRackIsKept) {
  Grown run("aaaaabbbbbcccccdddddeeeee", 24, 12, 0.35);
  ASSERT_EQ(run.protection()["racks"], 2);
  run.retire({5, 15});
  EXPECT_EQ(run.protection()["racks"], 2);
}

TEST(FillingDrains, AWorkerIsDrainedAtNoCostOrElseSaysWhyNotAndGoesOnceThereIsRoom) {
  std::mt19937 random(1);
  for (Index trial = 0; trial < 12; ++trial) {
    const bool is_large = trial % 3 == 0;
    const Index rack = is_large ? 5 : 2, more = 1 + random() % (2 * rack);
    const Range drained{rack, rack + 1 + static_cast<Index>(random() % std::min(more, 2 * rack))};
    Grown run(is_large ? "aaaaabbbbbcccccdddddeeeee" : "aabbccddeeff", 8, more,
              0.4 + 0.05 * static_cast<double>(trial));
    const Json before = run.protection();
    run.retire(drained);
    EXPECT_EQ(run.protection(), before) << trial;
    EXPECT_LE(run.fullest, 1) << trial;
    for (const Json& worker : run.world.leader().workers())
      EXPECT_TRUE(worker["state"] != "draining" || !worker.value("note", "").empty()) << trial;
    run.room *= 10;
    run.world.run_for(60);
    EXPECT_THAT(run.world.leader().workers().dump(), testing::Not(testing::HasSubstr("draining")));
    EXPECT_EQ(run.protection(), before) << trial;
  }
}

}  // namespace
}  // namespace millrace::model
