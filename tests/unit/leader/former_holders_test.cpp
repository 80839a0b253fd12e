// Copies that a repair has left out of the manifest, on workers that are off.
#include "leader/weak_saves.hpp"

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/data/drains.hpp"
#include "cluster/leader/data/fallback.hpp"
#include "cluster/leader/data/removal.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;
using testing::Not;

// A paused job's save has been moved to three workers of eight, which have then lost their disks.
class FormerHolders : public testing::Test {
 protected:
  void SetUp() override {
    job_ = world_.submit(small_case(1, kEndless));
    world_.run_until([&] { return world_.seen[job_].saved_step >= 20; }, 30);
    world_.ask("pause", job_);
    world_.run_until(job_, "paused", 10);
    for (Index number = 3; number < 8; ++number) world_.crash(world_.machine(number));
    world_.run_for(60);
    const DatasetId save = *progress_of(world_.store, job_)->save;
    ASSERT_FALSE(leader::has_copy(*world_.store.manifest(save), "w0005"));
    for (Index number = 0; number < 3; ++number) {
      world_.machines.wipe(world_.machine(number));
      world_.machines.start(world_.machine(number));
    }
    world_.ask("resume", job_);
    world_.run_for(30);
  }
  std::string reason() { return world_.status(job_).at("reason"); }

  World world_{8, 1};
  JobId job_;
};

TEST_F(FormerHolders, StatusNamesThemAndNoneCanBeRemoved) {
  for (const bool has_new_leader : {false, true}) {
    if (has_new_leader) world_.replace_leader(1);
    world_.run_for(30);
    EXPECT_THAT(reason(), HasSubstr("until more of these machines return: w0003, w0004"));
    EXPECT_EQ(world_.ask("remove", "w0005").status, 400);
  }
}

TEST_F(FormerHolders, OnceTheyReturnStatusNoLongerSaysThatTheSaveCannotBeMadeWhole) {
  const Index shown = world_.seen[job_].step;
  for (Index number = 3; number < 8; ++number) world_.machines.start(world_.machine(number));
  world_.run_for(0.5);
  for (const double limit = world_.now + 10; world_.seen[job_].step == shown; world_.tick()) {
    if (world_.seen[job_].state == "paused") {
      ASSERT_THAT(reason(), Not(HasSubstr("cannot be made whole")));
    }
    ASSERT_LT(world_.now, limit) << reason();
  }
}

TEST_F(FormerHolders, AReaderIsToldToWaitWhileTheirFilesAreBeingLookedAt) {
  const DatasetId save = *progress_of(world_.store, job_)->save;
  EXPECT_FALSE(world_.leader().may_be_made_again(save));
  for (Index number = 3; number < 8; ++number) world_.machines.start(world_.machine(number));
  world_.run_until([&] { return world_.leader().may_be_made_again(save); }, 5);
}

TEST_F(FormerHolders, EphemeralOnesHandOverTheirFilesBeforeTheyGo) {
  for (Index number = 3; number < 8; ++number) {
    Machine& machine = world_.machine(number);
    world_.machines.start(machine);
    machine.info.is_ephemeral = machine.leaving = true;
  }
  world_.watchers.emplace_back([&](bool /*is_shown*/) {
    for (auto& [name, machine] : world_.machines.all)
      if (machine.up && machine.is_released) world_.machines.wipe(machine);
  });
  const Index shown = world_.seen[job_].step;
  world_.run_until([&] { return world_.seen[job_].step > shown && !world_.machine(3).up; }, 100);
}

// As after a restore, whose manifests name the workers of the backup's day.
TEST(UnknownFiles, KeepTheirWorkerWhileTheNamedHoldersAreUnheardOrTheManifestIsLost) {
  leader::Cluster cluster;
  for (const NodeName name : {"named", "new"}) cluster.workers[name].record.info.name = name;
  const DatasetId id{"1", Attempt(1), Step(1)};
  leader::Worker& worker = cluster.workers.at("new");
  worker.heard = true;
  leader::adopt(cluster, {{id, {}, {{.placement = {"named"}}}}});
  cluster.datasets.at(id).protection.emplace();
  leader::take_inventory(cluster, worker, {id});
  EXPECT_TRUE(leader::is_in_use(cluster, worker));
  cluster.workers.at("named").heard = true;
  EXPECT_FALSE(leader::is_in_use(cluster, worker));
  leader::forget(cluster, id);
  cluster.lost_datasets[id] = false;
  EXPECT_TRUE(leader::is_in_use(cluster, worker));
  worker.record.down = true;
  EXPECT_TRUE(leader::reason_to_keep(cluster, worker));
}

TEST_F(FormerHolders, OneIsNotShownAsDrainedWhileTheSaveMayNeedItsFiles) {
  const auto view = [&] { return world_.leader().workers()[3]; };
  world_.machines.start(world_.machine(3));
  world_.run_for(3);
  world_.ask("drain", "w0003");
  EXPECT_EQ(view()["state"], "draining");
  world_.replace_leader(0);
  for (Index tick = 0; tick < 100; ++tick) {
    world_.tick();
    ASSERT_EQ(view()["state"], "draining");
  }
  EXPECT_THAT(view().value("note", ""), HasSubstr("job 1"));
  for (Index number = 4; number < 8; ++number) world_.machines.start(world_.machine(number));
  world_.run_until([&] { return view()["state"] == "drained"; }, 100);
  world_.machines.wipe(world_.machine(3));
  world_.run_until([&, shown = world_.seen[job_].step] { return world_.seen[job_].step > shown; },
                   60);
}

TEST_F(WeakSaves, TheWorkersOfTheOnlyWayToALostSaveAreNamedAndCannotBeRemoved) {
  save_alone();
  pause();
  lose_own_disk();
  world_.machines.start(world_.machine(0));
  world_.run_for(30);
  EXPECT_THAT(warnings(), HasSubstr("w0001, w0002"));
  EXPECT_EQ(world_.ask("remove", "w0001").status, 400);
}

TEST(NewWorkers, ThatKeepArrivingDoNotKeepWeakDataWeak) {
  World world(2, 1);
  const JobId job = world.submit(small_case(1, 10));
  world.run_until(job, "finished", 30);
  world.run_for(30);
  for (Index turn = 0; turn < 6; ++turn) {
    world.machines.add();
    world.run_for(4);
  }
  EXPECT_EQ(world.status(job)["protection"]["workers"], 3);
}

TEST(CalledOffRepairs, TheirTargetsAreRememberedAsHolders) {
  World world(14, 1);
  const JobId job = world.submit(small_case(1, 10));
  world.run_until(job, "finished", 30);
  const DatasetId save = *progress_of(world.store, job)->save;
  const std::size_t copies = world.store.written.at(save).size();
  Machine& owner = world.machine(0);
  world.crash(world.machine(1));
  world.run_until([&] { return !owner.repairs.empty(); }, 30);
  owner.mute_until = kForEver;
  world.run_until([&] { return world.store.written.at(save).size() > copies; }, 5);
  for (auto& [name, machine] : world.machines.all) world.crash(machine);
  world.run_for(30);
  const auto record =
      leader::unpack<leader::DatasetRecord>(world.store.state.files.at(leader::dataset_key(save)));
  for (const auto& [node, copy] : world.store.written.at(save))
    EXPECT_TRUE(leader::has_copy(record.manifest, node) || record.copies.is_former_holder(node));
}

// The second save was weak, and a repair has only just made it safe.
TEST(Fallbacks, ASaveThatLetsAnEarlierOneGoIsAtOnceKnownToHaveBeenAsSafe) {
  leader::Cluster cluster;
  for (const NodeName name : {"a", "b", "c", "d"}) {
    cluster.workers[name].record.info.name = name;
    cluster.workers[name].heard = true;
  }
  leader::Job& job = cluster.jobs["1"];
  job.id = "1";
  job.next.spec = std::make_shared<leader::JobSpec>();
  const Placement safe{"a", 1, std::vector<NodeName>{"b", "c", "d"}};
  const auto save = [&](Index step, const Placement& placement) -> leader::Dataset& {
    const DatasetId id{job.id, Attempt(1), Step(step)};
    leader::Dataset& dataset = leader::add_dataset(cluster, {{id, {}, {{.placement = placement}}}});
    leader::advance_save(cluster, job, id, {.step = id.step});
    return dataset;
  };
  save(1, safe);
  save(2, {"a"}).next.manifest.shards[0].placement = safe;
  save(3, {"a"});
  ASSERT_EQ(job.progress().fallbacks.size(), 1);
  EXPECT_EQ(job.progress().fallbacks[0].protection, (Protection{3, 3}));
}

}  // namespace
}  // namespace millrace::model
