// Lost saves whose layout or build has gone too.
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST_P(WeakSavesEitherWay, WithoutItsBuildOnlyAUserCanMakeAJobGoBackOverAChangeOfOutput) {
  const bool returns = GetParam();
  Case settings = with_output(200);
  start(settings);
  stop_others();
  world_.run_for(15);
  settings.output.probes = {{2, 0, 1}};
  ASSERT_EQ(world_.ask("amend", job_, {{"settings", settings}}).status, 200);
  world_.run_until(job_, "finished", 100);
  const Json records = exported()["records"];
  world_.crash(world_.machine(0));
  give_others_a_new_build();
  start_others();
  world_.run_for(200);
  EXPECT_EQ(status()["attempt"], 2);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("--new-realisation"));
  if (returns)
    world_.machines.start(world_.machine(0));
  else
    world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_for(100);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(status()["breaks"].size(), returns ? 0 : 1);
  EXPECT_EQ(exported()["records"] == records, returns);
}

TEST_F(WeakSaves, AJobThatIsCancelledJustAfterABreakCanBeExported) {
  start(with_output(kEndless));
  stop_others();
  await_weak_save(40);
  world_.crash(world_.machine(0));
  give_others_a_new_build();
  start_others();
  world_.run_for(20);
  world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_until([&] { return !status()["breaks"].empty(); }, 60);
  world_.ask("cancel", job_);
  world_.run_for(10);
  EXPECT_EQ(exported().at("save").at("step"), 20);
  EXPECT_EQ(protection(), 3);
}

TEST_F(WeakSaves, ACancelledJobWhoseTrialIsRefutedCanGiveItsLostStepsUp) {
  start();
  stop_others();
  await_weak_save(40);
  world_.ask("cancel", job_);
  const Index step = status()["step"];
  lose_own_build();
  world_.run_for(200);
  ASSERT_EQ(world_.ask("hold", job_).status, 503);
  EXPECT_THAT(status()["warnings"].dump(), HasSubstr("--new-realisation"));
  const Json attempt = status()["attempt"];
  world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_for(100);
  EXPECT_EQ(exported().at("save").at("step"), 20);
  EXPECT_EQ(status()["state"], "cancelled");
  EXPECT_EQ(status()["attempt"], attempt);
  EXPECT_EQ(status()["step"], step);
}

TEST_F(WeakSaves, APausedJobWhoseTrialIsRefutedSaysWhatItNeedsAndGoesOnOnceThatIsThere) {
  save_alone();
  pause();
  const auto before = results();
  const std::string build = world_.machine(0).info.build;
  lose_own_build();
  world_.run_for(200);
  EXPECT_THAT(status().value("reason", ""), HasSubstr("--new-realisation"));
  world_.machine(1).info.build = build;
  world_.machines.start(world_.machine(1));
  world_.run_for(200);
  EXPECT_EQ(status()["reason"], "paused on request");
  EXPECT_EQ(results(), before);
}

TEST_P(WeakSavesEitherWay, TheTrialOfAJobThatHasEndedStopsAtItsLostSave) {
  const bool blows_up = GetParam();
  world_.machines.spread = 1e-12;
  world_.machines.saves_each_snapshot = true;
  Case settings = with_output(kEndless);
  settings.output.snapshot_times = {43, 57, 70};
  start(settings);
  stop_others();
  if (blows_up) world_.machines.blow_up_at = Step(108);
  world_.run_until([&] { return world_.seen[job_].step >= 106; }, 60);
  if (!blows_up) world_.ask("cancel", job_);
  world_.run_for(5);
  const Json before = status();
  ASSERT_GT(before["step"], before["saved_step"]);
  lose_own_build();
  world_.run_for(200);
  EXPECT_EQ(exported().at("save").at("step"), before["saved_step"]);
  EXPECT_EQ(protection(), 3);
  for (const char* key : {"state", "step", "snapshots"}) EXPECT_EQ(status()[key], before[key]);
}

TEST_P(WeakSavesEitherWay, ALostSnapshotGoesOnlyIfATrialHasTakenItAStepSooner) {
  const bool is_sooner = GetParam();
  world_.machines.spread = 1e-12;
  world_.machines.saves_each_snapshot = true;
  finish_alone(with_output(100));
  lose_own_disk();
  give_others_a_new_build();
  world_.machines.snapshot_lead = is_sooner ? 1 : 2;
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  world_.run_for(200);
  EXPECT_EQ(status()["snapshots"], is_sooner ? Json({69}) : Json({68, 70}));
  EXPECT_EQ(protection(), is_sooner ? 3 : -1);
}

TEST_P(WeakSavesEitherWay, StepsOfABuildThatHasGoneAreComputedAgainOnTrial) {
  const bool has_drifted = GetParam();
  world_.machines.spread = has_drifted ? 0.1 : 1e-12;
  start();
  stop_others();
  await_weak_save(40);
  lose_own_build();
  expect_to_go_on_after_trial(has_drifted);
}

TEST_P(WeakSavesEitherWay, StepsOfSeveralLayoutsWhoseBuildHasGoneAreComputedAgainOnTrial) {
  const bool has_drifted = GetParam();
  world_.machines.spread = has_drifted ? 0.1 : 1e-12;
  Case settings = small_case(2, kEndless);
  settings.resources.min_workers = 1;
  start(settings);
  fill_others(kForEver);
  world_.ask("resize", job_, {{"workers", 1}});
  world_.run_until([&] { return status()["lineage"] == 2; }, 200);
  world_.run_for(10);
  lose_own_disk();
  stop_others();
  give_others_a_new_build();
  fill_others(0);
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("remove", "w0000").status, 200);
  expect_to_go_on_after_trial(has_drifted);
}

TEST_P(WeakSavesEitherWay, ATrialThatFailsAmongUnsavedStepsKeepsTheSavedOnesThatAgreed) {
  const bool is_ordered_first = GetParam();
  world_.machines.spread = 1e-12;
  start(with_output(kEndless));
  stop_others();
  await_weak_save(40);
  const Index lost = saved();
  world_.machines.drifts_after = Step(lost + 4);
  world_.run_until([&] { return world_.seen[job_].step == lost + 8; }, 10);
  lose_own_build();
  if (!is_ordered_first) world_.run_for(200);
  give_steps_up(job_);
  await_a_new_save(200);
  ASSERT_EQ(status()["breaks"].size(), 1);
  EXPECT_EQ(status()["breaks"][0]["saved_step"], lost);
  EXPECT_EQ(status()["snapshots"], Json({70}));
  EXPECT_EQ(protection(), 3);
}

TEST_P(WeakSavesEitherWay, ATrialThatFailsAmongSavedStepsKeepsAsMuchOutputAsItCan) {
  const bool are_records_left = GetParam();
  world_.machines.spread = 1e-12;
  world_.machines.drifts_after = Step(85);
  finish_alone(with_output(100));
  const Json records = exported()["records"];
  for (Step step(30); step <= Step(100); step = step + 10) {
    lose_copies(DatasetKind::save, step);
    if (!are_records_left) lose_copies(DatasetKind::records, step);
  }
  for (auto& [name, machine] : world_.machines.all) machine.info.build = "b";
  start_others(0);
  world_.run_for(200);
  give_steps_up(job_);
  world_.run_for(200);
  EXPECT_EQ(status()["state"], "finished");
  EXPECT_EQ(status()["breaks"].at(0).at("saved_step"), are_records_left ? 20 : 80);
  EXPECT_EQ(protection(), 3);
  const Json kept = exported()["records"];
  if (are_records_left) {
    EXPECT_THAT(kept, testing::IsSupersetOf(records));
  }
}

class ShownOnTwoOfFour : public WeakSavesEitherWay {
 protected:
  // Leaves every worker stopped. Returns the layout of the unsaved steps.
  Json show_steps_and_upgrade() {
    settings_.resources.min_workers = 1;
    stop_others(2);
    world_.run_for(15);
    job_ = world_.submit(settings_);
    world_.run_until([&] { return world_.seen[job_].step >= 20; }, 100);
    Json shown = status()["layout_id"];
    stop_others(0);
    world_.run_for(15);
    for (auto& [name, machine] : world_.machines.all) machine.info.build = "b";
    return shown;
  }

  Case settings_ = small_case(4, kEndless, 1000);
};

INSTANTIATE_TEST_SUITE_P(Both, ShownOnTwoOfFour, testing::Bool());

TEST_P(ShownOnTwoOfFour, ANewBuildIsTriedWithTheShownLayoutFirstAndWithTheWantedOneOnlyOnce) {
  const bool has_drifted = GetParam();
  world_.machines.spread = has_drifted ? 0.1 : 1e-12;
  const Json shown = show_steps_and_upgrade();
  start_others(0);
  world_.run_for(400);
  const Json history = status()["history"];
  ASSERT_EQ(history.size(), 3);
  EXPECT_EQ(history[1]["layout_id"], shown);
  EXPECT_EQ(history[2]["workers"], 4);
  EXPECT_EQ(status()["state"], has_drifted ? "paused" : "running");
}

TEST_P(ShownOnTwoOfFour, TheShownLayoutIsTriedOnceItGetsRoomAndTheTwoDoNotAlternate) {
  const Json shown = show_steps_and_upgrade();
  const auto restart_with_memory_for = [&](Index ranks) {
    const Index need = estimate(settings_, *choose_layout(settings_, ranks, {}), {}).memory_bytes;
    for (auto& [name, machine] : world_.machines.all) machine.info.memory_bytes = need;
    start_others(0);
    world_.run_for(400);
  };
  restart_with_memory_for(4);
  ASSERT_EQ(status()["history"].size(), 2);
  ASSERT_EQ(status()["state"], "paused");
  restart_with_memory_for(1);
  if (GetParam()) world_.replace_leader(1);
  world_.run_for(400);
  const Json history = status()["history"];
  ASSERT_EQ(history.size(), 4);
  EXPECT_EQ(history[2]["layout_id"], shown);
  EXPECT_EQ(status()["state"], "paused");
}

TEST_F(WeakSaves, SolversOfAnEarlierReleaseEndNoTrialWhereTheJobWouldHaveConverged) {
  world_.machines.spread = 1e-12;
  world_.machines.converges_at = Step(10);
  Case settings = small_case(1, 100, 1000);
  job_ = world_.submit(settings);
  world_.run_until([&] { return world_.seen[job_].step >= 30; }, 100);
  stop_others(0);
  world_.run_for(15);
  settings.time.until_converged = 0.01;
  ASSERT_EQ(world_.ask("amend", job_, {{"settings", settings}}).status, 200);
  for (auto& [name, machine] : world_.machines.all) {
    machine.info.build = "old";
    machine.info.assignment_version = 2;
  }
  start_others(0);
  world_.run_until(job_, "finished", 200);
  EXPECT_EQ(saved(), 100);
}

TEST_P(WeakSavesEitherWay, ALateOrderKeepsWhatAgreedInTheLayoutOfTheLostSteps) {
  const bool has_same_arithmetic = GetParam();
  world_.machines.spread = 1e-12;
  world_.machines.drifts_after = Step(75);
  Case settings = small_case(2, 60);
  settings.resources = {.workers = 1, .min_workers = 1};
  start(settings);
  stop_others(2);
  world_.run_until(job_, "finished", 200);
  world_.ask("resize", job_, {{"workers", 2}, {"min_workers", 1}});
  world_.ask("extend", job_, {{"steps", 100}});
  world_.run_for(200);
  ASSERT_EQ(status()["lineage"], 2);
  for (auto& [name, machine] : world_.machines.all) {
    if (machine.up) world_.machines.wipe(machine);
    machine.info.build = "b";
    if (!has_same_arithmetic) machine.info.fingerprint = "other";
  }
  start_others(0);
  world_.run_for(300);
  ASSERT_EQ(status()["state"], "paused");
  EXPECT_EQ(status()["layout_id"], status()["lineages"][0]["layout_id"]) << "no other was tried";
  give_steps_up(job_);
  world_.run_until(job_, "finished", 400);
  EXPECT_EQ(status()["breaks"].at(0).at("saved_step"), has_same_arithmetic ? 60 : 20);
}

TEST_F(WeakSaves, ACancelWithdrawsTheOrderToGiveStepsUp) {
  start();
  stop_others();
  await_weak_save(40);
  world_.ask("cancel", job_);
  world_.run_for(5);
  const Json before = exported().at("save");
  world_.crash(world_.machine(0));
  give_others_a_new_build();
  start_others();
  world_.run_for(5);
  give_steps_up(job_);
  world_.ask("cancel", job_);
  world_.run_for(200);
  EXPECT_EQ(status()["breaks"], Json::array());
  world_.machines.start(world_.machine(0));
  world_.run_for(60);
  EXPECT_EQ(exported().at("save"), before);
}

}  // namespace
}  // namespace millrace::model
