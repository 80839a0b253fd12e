// Jobs that start from a weak save of another.
#include "leader/weak_saves.hpp"

#include "cluster/leader/data/datasets.hpp"

namespace millrace::model {
namespace {

TEST_F(WeakSaves, ANewJobCanStartFromTheFallbackOfACancelledOne) {
  save_alone();
  world_.ask("cancel", job_);
  swap_own_disk_for_others();
  Case settings = branch(small_case(1, 20));
  settings.initial.step = world_.store.manifests.begin()->second.id.step;
  for (const auto& [key, manifest] : world_.store.manifests)
    settings.initial.step = std::min(*settings.initial.step, manifest.id.step);
  world_.run_until(world_.submit(settings), "finished", 30);
}

TEST_P(WeakSavesEitherWay, AJobThatStartedFromOneThatIsLostGetsItsStartAndItsOwnSaveBack) {
  finish_alone(small_case(1, 105));
  const JobId parent = turn_to_branch(small_case(1, 20));
  world_.run_until(job_, "finished", 30);
  if (GetParam()) world_.ask("extend", parent, {{"steps", 200}});
  world_.run_for(40);
  swap_own_disk_for_others();
  const DatasetId start = start_of(world_.store, job_)->id;
  world_.run_until([&] { return world_.machines.exists(*world_.store.manifest(start)); }, 150);
  world_.run_until([&] { return protection() == 3; }, 60);
  EXPECT_EQ(status()["state"], "finished");
}

TEST_F(WeakSaves, AJobThatWaitsForOneThatIsComputedAgainStartsOnceThatHasFinished) {
  finish_alone(with_output(400));
  begin_rebuild();
  Json body = world_.submission(branch(small_case(1, 20)), "ada").body;
  body["after"] = job_;
  world_.run_until(world_.ask("submit", "", body).body.at("job"), "finished", 200);
}

TEST_F(WeakSaves, AFinishedBranchOfABranchWhoseStartsAreLostPausesAndNamesWhatIsKept) {
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  for (Index depth = 0; depth < 2; ++depth) {
    turn_to_branch(small_case(1, 20));
    world_.run_until(job_, "finished", 30);
  }
  swap_own_build_for_a_new_one();
  world_.run_for(600);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_THAT(status().value("reason", ""), testing::HasSubstr("job = 1 and step = 20"));
}

// No leader can tell that a save is lost for good, since even an emptied disk may be put back.
TEST_F(WeakSaves, ABranchOfASaveThatSeemsLostSaysSoAndRunsOnceTheDisksAreBack) {
  start(small_case(1, 40));
  world_.run_until(job_, "finished", 60);
  world_.run_for(60);
  const auto before = world_.machines.all;
  for (auto& [name, machine] : world_.machines.all) {
    world_.crash(machine);
    world_.machines.wipe(machine);
    world_.machines.start(machine);
  }
  world_.run_for(600);
  turn_to_branch(small_case(1, 20));
  world_.run_for(60);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_THAT(status().value("reason", ""),
              testing::HasSubstr("its start field cannot be made whole: too few"));
  for (auto& [name, machine] : world_.machines.all) {
    world_.crash(machine);
    machine = before.at(name);
    world_.crash(machine);
    world_.machines.start(machine);
  }
  world_.run_until(job_, "finished", 600);
}

TEST_F(WeakSaves, AStartThatMayReturnIsNotReplacedByOneWithOtherBits) {
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  const JobId child = world_.submit(branch(small_case(1, kEndless, 1000)));
  world_.run_for(10);
  const DatasetId start = start_of(world_.store, child)->id;
  swap_own_build_for_a_new_one();
  world_.ask("resume", job_, {{"new_realisation", true}});
  await_rebuild();
  world_.run_for(400);
  EXPECT_FALSE(world_.machines.exists(*world_.store.manifest(start), true));
  EXPECT_THAT(world_.status(child).value("reason", ""),
              testing::HasSubstr("job = 1 and step = 20"));
  EXPECT_EQ(start_of(world_.store, child)->id, start);
  world_.machines.start(world_.machine(0));
  world_.run_until([&, shown = world_.seen[child].step] { return world_.seen[child].step > shown; },
                   60);
}

TEST_F(WeakSaves, ASaveThatARepairLeftOnAWorkerThatIsOffIsAwaitedAndKeepsItsBits) {
  world_.machines.spread = 1e-12;
  start(small_case(1, 105));
  stop_others(4);
  world_.machine(3).full_until = kForEver;
  world_.run_until(job_, "finished", 100);
  const Bytes field = results().first;
  world_.crash(world_.machine(0));
  world_.machine(3).full_until = 0;
  world_.machines.start(world_.machine(4));
  world_.run_for(60);
  const DatasetId save = exported().at("save");
  ASSERT_FALSE(leader::has_copy(*world_.store.manifest(save), "w0000"));
  const JobId child = world_.submit(branch(small_case(1, 200, 1000)));
  world_.run_for(10);
  for (Index number = 1; number < 5; ++number) {
    world_.crash(world_.machine(number));
    std::erase_if(world_.machine(number).disk, [&](auto& copy) { return copy.dataset == save; });
  }
  give_others_a_new_build();
  start_others();
  world_.run_for(300);
  EXPECT_EQ(start_of(world_.store, child)->id, save);
  world_.machines.start(world_.machine(0));
  world_.run_until(child, "finished", 200);
  EXPECT_EQ(results().first, field);
}

TEST_F(WeakSaves, AJobThatStartsFromOneThatIsBeingComputedAgainWaitsForThatVeryOne) {
  save_alone();
  pause();
  swap_own_disk_for_others();
  await_rebuild();
  const JobId child = world_.submit(branch(small_case(1, 10)));
  EXPECT_EQ(world_.status(child)["parent"]["step"], saved());
  world_.run_until(child, "finished", 100);
}

}  // namespace
}  // namespace millrace::model
