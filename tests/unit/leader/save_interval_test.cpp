#include "cluster/leader/jobs/save_interval.hpp"

#include <gmock/gmock.h>

#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using leader::save_interval;

constexpr Index kPoints = 4'000'000;

double settled_interval(double cost, double to_commit, double between_failures) {
  return save_interval(std::vector(8, SaveTiming{to_commit, cost}), kPoints, between_failures);
}

TEST(SaveInterval, SavesTakeUnderTwoPercentWhereFailuresAreRare) {
  for (const double cost : {0.01, 2.0, 40.0, 100.0})
    for (const double to_commit : {cost, 10 * cost})
      EXPECT_LT(cost / settled_interval(cost, to_commit, 1e6), 0.02);
}

TEST(SaveInterval, ItIsTheOneThatLosesLeast) {
  EXPECT_NEAR(settled_interval(23, 23, 432), std::sqrt(2 * 23 * 432), 1);
  for (const double between_failures : {15.0, 60.0, 4e3, 4e4}) {
    const double best = std::sqrt(2 * 3 * between_failures);
    EXPECT_NEAR(settled_interval(3, 15, between_failures), best, 0.05 * best);
  }
  EXPECT_NEAR(settled_interval(3, 12, INFINITY), 600, 10);
  EXPECT_NEAR(settled_interval(0.01, 0.01, 1e9), 10, 2);
}

TEST(SaveInterval, AnOutageIsNotTakenForTheCostOfASave) {
  for (const double outage : {5.0, 20.0, 50.0, 3000.0})
    for (const double lost : {0.0, outage}) {
      std::vector<SaveTiming> timings;
      for (const double longest : {20, 40}) {
        timings.push_back({outage, lost});
        EXPECT_LE(save_interval(timings, 4096, INFINITY), longest) << outage;
      }
      timings.push_back({0.125, 0});
      EXPECT_LE(save_interval(timings, 4096, INFINITY), 25) << outage;
    }
}

// Its saves follow the leader's interval. Each costs 3 s, and commits after 4.
struct Churning : Running {
  static Case settings() {
    Case settings = small_case(4, kEndless);
    settings.checkpoint = {};
    return settings;
  }
  explicit Churning(double calm_seconds) : Running(12, settings()) {
    world.machines.routine_save_seconds = 3;
    for (auto& [name, machine] : world.machines.all) machine.protect_seconds = 4;
    world.run_for(calm_seconds);
  }

  const Directive& directive(Index number = 0) {
    return rank(number).solvers.front().duty.directive;
  }
  void lose_one_each(double seconds, Index count) {
    for (Index loss = 0; loss < count; ++loss) {
      rank(1 + loss % 3).frozen_until = 1e9;
      world.run_for(seconds);
    }
  }
  double saved_seconds() { return 0.25 * status()["saved_step"].get<double>(); }
};

TEST(SaveInterval, JobsLearnFromEachOthersFailuresAndANewLeaderRemembers) {
  Churning run(0);
  const auto interval = [&](double seconds) {
    run.world.run_for(seconds);
    return run.directive().save_interval.value();
  };
  const JobId other = run.world.submit(small_case(1, kEndless));
  const double calm = interval(3000);
  for (Index loss = 0; loss < 25; ++loss) {
    Machine& lost = run.world.machines.all.at(run.world.status(other)["nodes"][0]);
    run.world.crash(lost);
    run.world.run_for(5);
    run.world.machines.start(lost);
    run.world.run_for(15);
  }
  const double wary = interval(0);
  EXPECT_LT(wary, 0.6 * calm);
  run.world.replace_leader(1);
  EXPECT_NEAR(interval(20), wary, 0.01 * wary);
}

TEST(SaveInterval, AfterACalmItFollowsLossesFromTheThirdAndThenRelaxes) {
  Churning run(3000);
  EXPECT_GT(run.directive().save_interval, 500);
  EXPECT_FALSE(run.directive(2).hurries_saves);
  run.lose_one_each(60, 2);
  const double before = run.saved_seconds();
  run.lose_one_each(60, 6);
  EXPECT_LT(run.directive().save_interval, 25);
  EXPECT_GT(run.saved_seconds() - before, 0.6 * 360);
  EXPECT_TRUE(run.directive(2).hurries_saves);
  run.world.run_for(3000);
  EXPECT_GT(run.directive().save_interval, 150);
  EXPECT_FALSE(run.directive(2).hurries_saves);
}

TEST(SaveInterval, ItOutlastsATakeoverOfTheFirstRankAndAChangeOfLeader) {
  Churning run(600);
  run.lose_one_each(60, 4);
  run.world.ask("drain", run.rank(0).info.name);
  run.world.run_until([&] { return !run.status()["takeovers"].empty(); }, 20);
  run.world.replace_leader(1);
  run.world.run_for(10);
  EXPECT_THAT(run.directive().save_interval, testing::Optional(testing::Lt(25)));
  EXPECT_TRUE(run.directive(1).hurries_saves);
}

TEST(SaveInterval, AJobAdvancesAtEveryEvenGapBetweenLosses) {
  for (const double gap : {17, 20, 23, 45, 50, 55, 60, 65}) {
    Churning run(0);
    run.lose_one_each(gap, 3);
    const double before = run.saved_seconds();
    run.lose_one_each(gap, 4);
    EXPECT_GT(run.saved_seconds() - before, (gap < 45 ? 0.05 : 0.4) * 4 * gap) << gap;
  }
}

TEST(SaveInterval, AMemberThatIsToldToEndHasTheSaveInFlightHurried) {
  Running run(1);
  const auto hurries = [&] { return run.rank(3).solvers.front().duty.directive.hurries_saves; };
  EXPECT_FALSE(hurries());
  run.world.machines.handover_seconds = 5;
  run.rank(1).leaving = true;
  run.world.run_until(hurries, 3);
}

TEST(SaveInterval, SoHasAHolderOfItsFragmentsAndAtOnce) {
  Running run(1);
  const Solver& solver = run.rank(3).solvers.front();
  Machine& holder = run.world.machine(4);
  ASSERT_TRUE(holder.solvers.empty());
  holder.leaving = holder.has_news = true;
  run.world.run_until([&] { return solver.duty.directive.hurries_saves; }, 0.75);
}

TEST(LastHour, ItsSharesFollowSavesLossesAndASlowMachine) {
  Churning run(1200);
  const auto share = [&](const char* part) {
    return run.status()["last_hour"][part].get<double>();
  };
  EXPECT_EQ(share("losses"), 0);
  EXPECT_GT(share("computing"), 0.95);
  EXPECT_THAT(share("saves"), testing::AllOf(testing::Gt(0.005), testing::Lt(0.03)));

  const double unsaved = 0.25 * run.status()["unsaved_steps"].get<double>();
  run.lose_one_each(600, 1);
  EXPECT_NEAR(share("losses") * 1800, unsaved + 7, 0.05 * unsaved);
  const double losses = share("losses");
  run.world.replace_leader(1);
  run.world.run_for(10);
  EXPECT_NEAR(share("losses"), losses, 0.1 * losses);

  for (auto& [name, machine] : run.world.machines.all) machine.sending_seconds = 0.25;
  run.world.run_for(3700);
  EXPECT_EQ(share("losses"), 0);
  EXPECT_NEAR(share("waiting"), 0.49, 0.03);
  EXPECT_NEAR(run.status()["last_hour"]["seconds"].get<double>(), 3450, 160);
}

}  // namespace
}  // namespace millrace::model
