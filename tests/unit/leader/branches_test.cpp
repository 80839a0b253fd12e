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

TEST_P(WeakSavesEitherWay, AJobThatStartedFromOneThatIsLostTakesTheNewOne) {
  finish_alone(small_case(1, 105));
  const JobId parent = turn_to_branch(small_case(1, 20));
  world_.run_until(job_, "finished", 30);
  if (GetParam()) world_.ask("extend", parent, {{"steps", 200}});
  world_.run_for(40);
  swap_own_disk_for_others();
  await_replay();
  world_.run_until(job_, "finished", 30);
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, AJobThatWaitsForOneThatIsComputedAgainStartsOnceThatHasFinished) {
  finish_alone(with_output(400));
  begin_replay();
  Json body = world_.submission(branch(small_case(1, 20)), "ada").body;
  body["after"] = job_;
  world_.run_until(world_.ask("submit", "", body).body.at("job"), "finished", 200);
}

TEST_F(WeakSaves, AStartThatMayReturnIsNotReplacedByOneWithOtherBits) {
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  const JobId child = world_.submit(branch(small_case(1, kEndless, 1000)));
  world_.run_for(10);
  const DatasetId start = start_of(world_.store, child)->id;
  swap_own_build_for_a_new_one();
  world_.ask("resume", job_, {{"new_realisation", true}});
  await_replay();
  world_.run_until(job_, "finished", 100);
  world_.run_for(100);
  EXPECT_EQ(start_of(world_.store, child)->id, start);
  world_.machines.start(world_.machine(0));
  world_.run_until([&, shown = world_.seen[child].step] { return world_.seen[child].step > shown; },
                   60);
}

TEST_P(WeakSavesEitherWay, ABranchFollowsAParentThatCameBackOnTrial) {
  const bool is_removed = GetParam();
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  // The branch's own build stays, so only its start keeps it from the same bits.
  Machine& own = world_.machine(0);
  own.info.build = "b";
  world_.machines.start(own);
  const JobId parent = turn_to_branch(small_case(1, 40));
  world_.run_until(job_, "finished", 60);
  lose_own_disk();
  give_others_a_new_build();
  start_others();
  world_.run_for(20);
  if (is_removed) {
    ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  } else {
    for (const JobId& job : {parent, job_}) world_.ask("resume", job, {{"new_realisation", true}});
  }
  world_.run_for(200);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["breaks"], Json::array());
  EXPECT_EQ(status()["lineage"], 2) << "it was a trial";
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

// The parent's lost saves are of steps 105, where the branch starts, and 130.
class BranchOfAnExtendedParent : public WeakSaves {
 protected:
  void lose_both() {
    world_.machines.spread = 1e-12;
    finish_alone(small_case(1, 105));
    parent_ = turn_to_branch(small_case(1, 40));
    world_.run_until(job_, "finished", 60);
    world_.ask("extend", parent_, {{"steps", 130}});
    world_.run_for(100);
    lose_own_build();
    world_.run_for(400);
  }
  void expect_branch_whole() {
    EXPECT_EQ(status()["state"], "finished");
    EXPECT_EQ(protection(), 3);
    EXPECT_EQ(status()["breaks"], Json::array());
    EXPECT_EQ(exported().at("save").at("step"), 40);
  }

  JobId parent_;
};

TEST_F(BranchOfAnExtendedParent, ComesBackWithItOnTrial) {
  lose_both();
  EXPECT_EQ(world_.status(parent_)["state"], "finished");
  EXPECT_EQ(world_.status(parent_)["protection"]["workers"], 3);
  expect_branch_whole();
}

TEST_F(BranchOfAnExtendedParent, ComesBackOnlyOnceTheParentsLaterStepsAreGivenUpIfThoseDiffer) {
  world_.machines.drifts_after = Step(115);
  lose_both();
  EXPECT_EQ(progress_of(world_.store, parent_)->saved(), Step(20)) << "the old build may return";
  give_steps_up(parent_);
  world_.run_for(400);
  EXPECT_EQ(world_.status(parent_)["breaks"].at(0).at("saved_step"), 105);
  expect_branch_whole();
}

TEST_F(WeakSaves, NoJobStartsFromAnOlderOneWhileTheLatestIsComputedAgain) {
  save_alone();
  swap_own_disk_for_others();
  world_.run_until([&] { return status()["attempt"] > 1; }, 40);
  const Case child = branch(small_case(1, 10));
  EXPECT_EQ(world_.ask("submit", "", world_.submission(child, "ada").body).status, 503);
}

TEST_F(WeakSaves, ABranchThatHasNeverSavedCanBeToldToTakeAStartWithOtherBits) {
  world_.machines.spread = 1e-12;
  finish_alone(small_case(1, 105));
  const JobId parent = turn_to_branch(small_case(1, 200, 1000));
  world_.run_for(10);
  swap_own_build_for_a_new_one();
  give_steps_up(parent);
  world_.run_for(200);
  ASSERT_EQ(status()["state"], "paused");
  EXPECT_THAT(status()["warnings"].dump(), testing::HasSubstr("--new-realisation"));
  give_steps_up(job_);
  world_.run_until(job_, "finished", 200);
}

}  // namespace
}  // namespace millrace::model
