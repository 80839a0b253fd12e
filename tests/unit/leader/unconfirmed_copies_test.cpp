// Copies that do not count, but that may well be on their disks. Their holders are not forgotten.
#include "leader/failing_repairs.hpp"
#include "leader/output_oracle.hpp"
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

bool holds(const Machine& machine, const DatasetId& id) {
  return std::ranges::count(machine.disk, id, &CopyId::dataset) > 0;
}

leader::Copies stored_copies(const Store& store, const DatasetId& id) {
  return leader::unpack<leader::DatasetRecord>(store.state.files.at(leader::dataset_key(id)))
      .copies;
}

// The first save after a worker's restart does not count its copy there until that is checked.
TEST(UnconfirmedCopies, ASaveStaysForTheCopyOfAWorkerThatLeftBeforeItWasChecked) {
  World world(4, 1);
  const JobId job = world.submit(small_case(1, kEndless));
  DiskOracle disks(world, job);
  OutputOracle output(world, disks, job);
  world.run_until([&] { return world.seen[job].saved_step >= 20; }, 30);
  Machine& brief = world.machine(3);
  world.crash(brief);
  disks.note_lost_disk();
  world.machines.wipe(brief);
  fail_repairs(world);
  world.run_for(30);
  world.machines.start(brief);
  const auto last_save = [&] { return *progress_of(world.store, job)->save; };
  world.run_until(
      [&] { return stored_copies(world.store, last_save()).is_bad(Rank(0), brief.info.name); }, 30);
  const DatasetId safe = last_save();
  ASSERT_TRUE(holds(brief, safe));
  world.crash(brief);
  world.replace_leader(1);
  world.run_for(200);
  ASSERT_GT(last_save().step, safe.step);
  EXPECT_NE(world.store.manifest(safe), nullptr);
}

// Repairs move the parts to the three workers that are left, and drop the others' names.
TEST(UnconfirmedCopies, RecordsStayUntilTheirJoinIsAsSafeAsAbsentWorkersMakeThem) {
  World world(8, 1);
  Case settings = small_case(1, kEndless, 200);
  settings.output.probes = {{1, 0, 1}};
  const JobId job = world.submit(settings);
  DiskOracle disks(world, job);
  OutputOracle output(world, disks, job);
  world.run_until([&] { return world.store.kept.size() == 4; }, 300);
  const DatasetId part = *world.store.kept.begin();
  for (Index number = 3; number < 8; ++number) world.crash(world.machine(number));
  world.run_for(200);
  EXPECT_TRUE(world.store.kept.contains(part));
  for (Index number = 3; number < 8; ++number) world.machines.start(world.machine(number));
  world.run_until([&] { return !world.store.kept.contains(part); }, 200);
}

TEST(UnconfirmedCopies, ALossIsShownInTimeThoughTheLeaderChanges) {
  World world(4, 1);
  const JobId job = world.submit(small_case(2, 20));
  world.run_until(job, "finished", 30);
  world.run_for(30);
  fail_repairs(world);
  const auto protection = [&] { return world.status(job)["protection"]["workers"]; };
  for (const Index number : {0, 1, 2}) world.crash(world.machine(number));
  Machine& brief = world.machine(3);
  ASSERT_GT(std::erase_if(brief.disk, [](const CopyId& copy) { return copy.rank == Rank(0); }), 0U);
  world.machines.start(brief);
  world.run_until([&] { return world.leader().workers()[3]["pid"] == brief.info.pid; }, 10);
  world.machines.stop(brief);
  world.run_for(10);
  world.replace_leader(1);
  world.run_for(14.5);
  EXPECT_EQ(protection(), -1);
}

class FallbackDeletedForRoom : public WeakSaves {
 protected:
  // Ends when the leader has decided, and the worker has yet to hear.
  void SetUp() override {
    save_alone();
    own_.hides_fullness = true;
    own_.full_until = kForEver;
    leave_room(own_, 0);
    world_.run_until(
        [&] {
          return std::ranges::any_of(world_.notes, [](const std::string& note) {
            return note.find("is deleted from w0000") != std::string::npos;
          });
        },
        60);
  }
  bool is_remembered() const {
    return stored_copies(world_.store, fallback_).is_former_holder(own_.info.name);
  }

  Machine& own_ = world_.machine(0);
  const DatasetId fallback_{"1", Attempt(1), Step(20)};
};

TEST_F(FallbackDeletedForRoom, IsRememberedOnAWorkerThatStopsBeforeItObeys) {
  world_.crash(own_);
  world_.run_for(60);
  ASSERT_TRUE(holds(own_, fallback_));
  EXPECT_TRUE(is_remembered());
}

TEST_F(FallbackDeletedForRoom, IsForgottenThereOnceTheWorkerHasConfirmed) {
  world_.run_until([&] { return !holds(own_, fallback_); }, 10);
  world_.run_for(3);
  EXPECT_FALSE(is_remembered());
}

}  // namespace
}  // namespace millrace::model
