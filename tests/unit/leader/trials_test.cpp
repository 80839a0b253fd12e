// Steps whose layout or build has gone: those of a lost save, and those that were never saved.
#include "leader/weak_saves.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;

TEST_P(WeakSavesEitherWay, WithoutItsArithmeticAJobPausesAndSaysHowToBranch) {
  const bool has_finished = GetParam();
  if (has_finished)
    finish_alone(with_output(200));
  else
    save_alone(with_output(kEndless));
  world_.crash(world_.machine(0));
  const Index step = saved();
  for (Index number = 1; number < 6; ++number) world_.machine(number).info.fingerprint = "other";
  start_others();
  world_.run_for(200);
  EXPECT_EQ(rebuild_attempts(), 0);
  EXPECT_EQ(status()["state"], "paused");
  EXPECT_THAT(status().value("reason", ""), HasSubstr("job = 1 and step = 20"));
  expect_offer_of_branch(20);
  world_.ask("resume", job_, {{"new_realisation", true}});
  world_.run_for(100);
  EXPECT_EQ(saved(), step);
  EXPECT_EQ(status()["breaks"], Json::array());
  world_.machines.start(world_.machine(0));
  if (has_finished) return expect_whole();
  await_a_new_save(60);
}

TEST_P(WeakSavesEitherWay, ABuildThatGivesOtherBitsChangesNothingAndIsTriedOnlyAFewTimes) {
  const bool is_cancelled = GetParam();
  world_.machines.spread = 1e-12;
  save_alone(with_output(kEndless));
  world_.ask(is_cancelled ? "cancel" : "pause", job_);
  world_.run_for(10);
  const auto before = results();
  const Json held = exported();
  lose_own_build();
  world_.run_for(600);
  EXPECT_EQ(world_.store.rebuilds.size(), 3);
  EXPECT_FALSE(has_rebuild());
  EXPECT_EQ(protection(), -1);
  EXPECT_EQ(status()["state"], is_cancelled ? "cancelled" : "paused");
  expect_offer_of_branch(20);

  world_.machine(1).info.build = "a";
  world_.machines.start(world_.machine(1));
  world_.run_for(200);
  EXPECT_EQ(protection(), 3);
  EXPECT_EQ(results(), before);
  EXPECT_EQ(exported().at("records"), held["records"]);
}

TEST_F(WeakSaves, AnotherBuildThatGivesTheSameBitsServesARebuild) {
  finish_alone(with_output(200));
  const auto before = results();
  lose_own_disk();
  for (Index number = 1; number < 6; ++number) world_.machine(number).info.build = "a, patched";
  start_others();
  expect_whole();
  EXPECT_EQ(results(), before);
}

TEST_F(WeakSaves, ATrialGetsPastSnapshotsThatWereNeverCommittedAndIsRepeatedToKeepThem) {
  world_.machines.spread = 1e-12;
  world_.machines.saves_each_snapshot = true;
  Case settings = small_case(1, 100, 20);
  settings.output.snapshot_times = {25, 30};
  start(settings);
  world_.machine(0).protect_seconds = 100;
  world_.run_until([&] { return world_.seen[job_].step >= 35; }, 10);
  ASSERT_EQ(saved(), 20);
  for (auto& [name, machine] : world_.machines.all) {
    machine.info.build = "b";
    machine.protect_seconds = 0.3;
  }
  start_others(0);
  world_.run_until(job_, "finished", 100);
  EXPECT_THAT(status()["history"].dump(), HasSubstr("its trial has passed"));
  EXPECT_EQ(status()["snapshots"], Json({25, 30}));
  EXPECT_EQ(status()["breaks"], Json::array());
}

TEST_F(WeakSaves, ASavedJobThatIsResizedBeyondTheWorkersOfItsBuildTakesAnother) {
  start();
  pause();
  give_others_a_new_build();
  start_others();
  world_.run_for(15);
  ASSERT_EQ(world_.ask("resize", job_, {{"workers", 2}, {"min_workers", 2}}).status, 200);
  world_.ask("resume", job_);
  await_a_new_save(30);
  EXPECT_EQ(status()["build"], "b");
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

}  // namespace
}  // namespace millrace::model
