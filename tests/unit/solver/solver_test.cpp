#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "solver/save_schedule.hpp"
#include "solver/stand_in_worker.hpp"

namespace millrace {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;

class Solver : public testing::Test {
 protected:
  Solver() {
    assignment_.settings = parse_case(
        "[grid]\nsize = [6.0, 2.0, 3.0]\ncells = [16, 16, 12]\n"
        "[flow]\nre_bulk = 2800\n[time]\nsteps = 20\n",
        "test.toml");
    assignment_.layout =
        Layout::even(settings().grid, 2, 2, PressureMethod::transpose2, Scheme::rk3);
  }

  Case& settings() { return assignment_.settings; }

  std::unique_ptr<StandInWorkers> start() {
    ++assignment_.id.attempt;
    return std::make_unique<StandInWorkers>(assignment_, folder_.path());
  }

  std::unique_ptr<StandInWorkers> run() {
    auto workers = start();
    workers->run_to_the_end();
    return workers;
  }

  TemporaryFolder folder_;
  Assignment assignment_{.id = {"job"}};
};

auto all_are(SolverPhase phase) { return Each(Field(&SolverStatus::phase, phase)); }

std::vector<Index> saved_steps(const StandInWorkers& workers) {
  std::vector<Index> steps;
  for (const SaveNotice& notice : workers.notices) steps.push_back(notice.step.value);
  return steps;
}

Manifest as_of_an_earlier_release(Manifest save) {
  Bytes& observers = save.header.scalars.at("observers");
  Json stored = parse_cbor(observers);
  stored.erase("was_rounded");
  observers = encode(stored);
  return save;
}

TEST_F(Solver, ReportsEachStepOnceAndSavesTheLast) {
  const auto workers = run();
  EXPECT_THAT(workers->statuses, all_are(SolverPhase::done));
  ASSERT_EQ(workers->rows.size(), 20U);
  for (Index i = 0; i < 20; ++i) EXPECT_EQ(workers->rows[i].step, Step(i + 1));
  EXPECT_EQ(workers->notices.back().step, Step(20));
  EXPECT_TRUE(workers->notices.back().last && workers->notices.back().finished);
  EXPECT_GT(workers->statuses[3].seconds_per_step, 0);
}

TEST_F(Solver, ResumingGivesTheSameBitsAndSavesFallOnMultiples) {
  settings().checkpoint.every_steps = 5;
  const auto whole = run();
  for (const Index step : saved_steps(*whole)) EXPECT_EQ(step % 5, 0);
  assignment_.save = whole->manifest_of(whole->notices.front());
  assignment_.shown = Step(9);
  const auto resumed = run();
  ASSERT_EQ(resumed->statuses[0].reason, "");
  EXPECT_EQ(resumed->rows, std::vector(whole->rows.begin() + 5, whole->rows.end()));
  EXPECT_EQ(resumed->notices.back().header.scalars, whole->notices.back().header.scalars);
}

TEST_F(Solver, ANewRealisationFollowsOnFromTheLastRowShownWithAFlowOfThatAge) {
  const auto whole = run();
  const Row& shown = whole->rows[7];
  assignment_.gap = Break{.step = Step(15), .time = shown.time};
  const auto bridged = run();
  ASSERT_EQ(bridged->rows.size(), 5U);
  for (Index i = 0; i < 5; ++i) {
    Row expected = whole->rows[8 + i];
    expected.step = Step(16 + i);
    EXPECT_EQ(bridged->rows[i], expected);
  }
  assignment_.gap->step = Step(20);
  EXPECT_THAT(saved_steps(*run()), ElementsAre(21));
}

TEST_F(Solver, OnTrialItSavesNothingOptionalBeforeTheLastRowShown) {
  settings().checkpoint.every_steps = 5;
  assignment_.shown = Step(17);
  assignment_.on_trial = true;
  EXPECT_THAT(saved_steps(*run()), ElementsAre(20));
}

TEST_F(Solver, ABeginningAtTheEndIsSavedWithoutAStep) {
  const auto first = run();
  assignment_.save = first->manifest_of(first->notices.back());
  const auto second = run();
  EXPECT_THAT(second->statuses, all_are(SolverPhase::done));
  EXPECT_TRUE(second->rows.empty());
  EXPECT_THAT(saved_steps(*second), ElementsAre(20));
}

TEST_F(Solver, AnUnsettledSavePutsOffOptionalOnesAndHoldsBackTheLast) {
  settings().checkpoint.every_steps = 2;
  const auto workers = start();
  workers->commits = false;
  workers->run_until([&] {
    return workers->statuses[0].step == Step(20) &&
           std::ranges::all_of(workers->statuses, std::mem_fn(&SolverStatus::awaits_save));
  });
  EXPECT_THAT(saved_steps(*workers), ElementsAre(2));
  workers->directive.abandoned = Step(2);
  workers->direct();
  workers->run_to_the_end();
  EXPECT_THAT(saved_steps(*workers), ElementsAre(2, 20));
  EXPECT_FALSE(workers->statuses[0].awaits_save);
}

TEST_F(Solver, EachSnapshotIsTakenAtTheFirstStepAtOrPastItsTime) {
  settings().time.dt = 1.0 / 64;
  settings().output.snapshot_times = {2.0 / 64, 2.5 / 64, 2.7 / 64};
  settings().checkpoint.every_steps = 1000;
  const auto workers = run();
  ASSERT_THAT(saved_steps(*workers), ElementsAre(2, 3, 20));
  EXPECT_TRUE(workers->notices[0].snapshot && workers->notices[1].snapshot);
  EXPECT_FALSE(workers->notices[2].snapshot);
}

TEST_F(Solver, RegularSnapshotsJoinTheListedOnesAndSurviveRounding) {
  settings().time.dt = 0.01;
  settings().output = {.snapshot_times = {0.045}, .snapshot_interval = 0.06, .snapshot_start = 0};
  settings().checkpoint.every_steps = 1000;
  EXPECT_THAT(saved_steps(*run()), ElementsAre(1, 5, 6, 12, 18, 20));
}

TEST_F(Solver, TakesTheSnapshotThatAnEarlierReleaseFellJustShortOf) {
  settings().time = {.steps = Step(10), .dt = 0.01};
  const auto first = run();
  ASSERT_LT(first->rows.back().time, 0.1);
  assignment_.save = first->manifest_of(first->notices.back());
  settings().time.steps = Step(20);
  settings().output.snapshot_times = {0.1};
  EXPECT_THAT(saved_steps(*run()), ElementsAre(20));

  assignment_.save = as_of_an_earlier_release(*assignment_.save);
  EXPECT_THAT(saved_steps(*run()), ElementsAre(11, 20));
  // That release did take a regular one there.
  settings().output = {.snapshot_interval = 0.1};
  EXPECT_THAT(saved_steps(*run()), ElementsAre(20));
}

TEST_F(Solver, GoesOnToAnEndThatAnEarlierReleaseFellJustShortOf) {
  settings().time = {.steps = Step(10), .dt = 0.01};
  const auto first = run();
  assignment_.save = as_of_an_earlier_release(first->manifest_of(first->notices.back()));
  settings().time = {.end_time = 0.1, .dt = 0.01};
  settings().output.snapshot_times = {0.1};
  const auto second = run();
  ASSERT_THAT(saved_steps(*second), ElementsAre(11));
  EXPECT_TRUE(second->notices[0].snapshot && second->notices[0].finished);
}

TEST_F(Solver, SavesByTheClockAndStopsWhenTold) {
  settings().time.steps = Step(1'000'000'000);
  settings().checkpoint.every_seconds = 0.01;
  const auto workers = start();
  workers->run_until([&] { return workers->notices.size() >= 3; });
  workers->directive.save_and_stop = true;
  workers->direct();
  workers->run_to_the_end();
  const SaveNotice& notice = workers->notices.back();
  EXPECT_TRUE(notice.last && !notice.finished);
  EXPECT_EQ(workers->rows.back().step, notice.step);
  EXPECT_THAT(workers->statuses, Each(Field(&SolverStatus::step, notice.step)));
}

TEST_F(Solver, ABlowUpIsNeverSaved) {
  settings().time = {.steps = Step(1000), .dt = 5.0};
  settings().output.snapshot_times.resize(1000);
  std::ranges::generate(settings().output.snapshot_times,
                        [time = 0.0]() mutable { return time += 5; });
  const auto workers = run();
  EXPECT_THAT(workers->statuses, all_are(SolverPhase::blown_up));
  for (const SaveNotice& notice : workers->notices)
    EXPECT_TRUE(std::isfinite(workers->rows.at(notice.step.value - 1).turbulent_energy));
}

TEST_F(Solver, AFailedWriteIsShownAndDelaysOnlyTheSaves) {
  settings().checkpoint.every_steps = 10;
  const Path blocked = folder_.path() / "blocked";
  write_file_durably(blocked, {});
  StandInWorkers workers(assignment_, blocked);
  const auto all_failed_at = [&](Index step) {
    workers.run_until([&] {
      return std::ranges::count(workers.statuses, Step(step), &SolverStatus::save_error_step) == 4;
    });
  };
  all_failed_at(10);
  workers.directive.abandoned = Step(10);
  workers.direct();
  all_failed_at(20);
  std::filesystem::remove(blocked);
  create_folders(blocked);
  workers.run_to_the_end();
  EXPECT_THAT(workers.statuses, all_are(SolverPhase::done));
  EXPECT_THAT(workers.statuses, Each(Field(&SolverStatus::save_error, "")));
}

TEST_F(Solver, AMissingSaveIsUnreadable) {
  const auto first = run();
  assignment_.save = first->manifest_of(first->notices.back());
  const TemporaryFolder empty;
  StandInWorkers workers(assignment_, empty.path());
  workers.run_to_the_end();
  EXPECT_THAT(workers.statuses, all_are(SolverPhase::unreadable));
}

TEST_F(Solver, TheOthersNameALostRank) {
  settings().time.steps = Step(1'000'000'000);
  const auto workers = start();
  workers->run_until([&] { return !workers->rows.empty(); });
  workers->hang_up(Rank(1));
  workers->run_until([&] { return workers->statuses[0].phase == SolverPhase::broken; });
  EXPECT_EQ(workers->statuses[0].suspect, Rank(1));
}

TEST(SaveSchedule, ItFollowsTheLeadersIntervalFromThePredecessorsLastSave) {
  SaveSchedule schedule(std::nullopt, -12, 0);
  EXPECT_FALSE(schedule.take_request({}, 1));
  EXPECT_FALSE(schedule.take_request({.save_interval = 17}, 4));
  EXPECT_TRUE(schedule.take_request({.save_interval = 17}, 5));
  EXPECT_FALSE(schedule.take_request({.save_interval = 17}, 6));
  EXPECT_TRUE(SaveSchedule(3, 0, 0).take_request({}, 3));
}

TEST(SaveSchedule, ASavesCostIsWhatItsStepsWouldNotHaveTaken) {
  SaveSchedule schedule(10, 0, 0);
  for (Index second = 0; second < 10; ++second)
    schedule.take_request({}, static_cast<double>(second));
  schedule.on_save(Step(10), 10);
  for (const double now : {11.0, 13.0, 15.0}) schedule.take_request({}, now);
  EXPECT_FALSE(schedule.timing());
  schedule.take_request({.saved = Step(10)}, 17);
  EXPECT_EQ(schedule.timing(), (SaveTiming{7, 4, Step(10)}));

  schedule.on_save(Step(14), 18);
  schedule.take_request({.saved = Step(10), .abandoned = Step(14)}, 90);
  EXPECT_EQ(schedule.timing()->step, Step(10));
}

}  // namespace
}  // namespace millrace
