#include "planning/planner.hpp"

#include <gmock/gmock.h>

namespace millrace {
namespace {

Case case_of(Index nx, Index ny, Index nz) {
  Case settings;
  settings.grid = {12.0 * nx / ny, 4.0 * nz / ny, nx, nz, tanh_faces(ny, 1.8)};
  settings.flow = {.viscosity = 1 / 2800.0,
                   .bulk_velocity = 1,
                   .expected_bulk_velocity = 1,
                   .expected_friction_velocity = 0.064};
  return settings;
}

void expect_sound_cuts(const std::vector<Index>& cuts, Index cells) {
  EXPECT_EQ(cuts.front(), 0);
  EXPECT_EQ(cuts.back(), cells);
  for (std::size_t n = 1; n < cuts.size(); ++n) EXPECT_GE(cuts[n] - cuts[n - 1], kThinnestBlock);
}

TEST(Planner, MixedPrecisionGetsOnlyTheSurfaceMethodAndNeedsLessOfEverything) {
  Case full = case_of(64, 512, 16), mixed = full;
  mixed.solver.precision = Precision::mixed;
  // Where messages are free and arithmetic is dear, transposes win in double.
  const MachineFigures fast_links{1, 1e15, 0, 0};
  EXPECT_NE(choose_layout(full, 64, fast_links)->pressure, PressureMethod::surface);
  EXPECT_EQ(choose_layout(mixed, 64, fast_links)->pressure, PressureMethod::surface);

  full.grid = mixed.grid = case_of(3840, 512, 2160).grid;
  const Layout layout = choose_layout(mixed, 960, {}).value();
  const Estimate less = estimate(mixed, layout, {}), more = estimate(full, layout, {});
  for (const auto figure : {&Estimate::memory_bytes, &Estimate::state_bytes, &Estimate::disk_bytes,
                            &Estimate::bytes_per_step})
    EXPECT_LT(less.*figure, 0.7 * more.*figure);
  EXPECT_LT(less.seconds_per_step, 0.65 * more.seconds_per_step);
}

TEST(Planner, EveryWorkerCountThatFitsGetsALayout) {
  const Case settings = case_of(94, 30, 202);
  for (Index workers = 1; workers <= 50; ++workers) {
    const std::optional<Layout> layout = choose_layout(settings, workers, {});
    ASSERT_TRUE(layout) << workers;
    EXPECT_EQ(layout->ranks(), workers);
    expect_sound_cuts(layout->x_cuts, 94);
    expect_sound_cuts(layout->z_cuts, 202);
  }
  EXPECT_FALSE(choose_layout(settings, 53, {}));
}

TEST(Planner, KeepsWhatTheCasePins) {
  Case settings = case_of(1024, 256, 256);
  settings.resources.layout = {2, 8};
  settings.solver = {PressureMethod::transpose4, Scheme::rk3};
  EXPECT_EQ(choose_layout(settings, 16, {}),
            Layout::even(settings.grid, 2, 8, PressureMethod::transpose4, Scheme::rk3));
  EXPECT_FALSE(choose_layout(settings, 12, {}));
  EXPECT_EQ(fewest_workers(settings, wanted_workers(settings, 100)), 16);
}

TEST(Planner, PrefersFewerWorkersToAPrimeCount) {
  Case settings = case_of(544, 256, 512);
  EXPECT_EQ(wanted_workers(settings, 17), 16);
  settings.resources.workers = 17;
  EXPECT_EQ(wanted_workers(settings, 17), 17);
  EXPECT_THAT(worker_count_warning(settings, {}),
              testing::Optional(testing::HasSubstr("16 workers")));
  settings.resources.workers = 16;
  EXPECT_FALSE(worker_count_warning(settings, {}));
}

TEST(Planner, ALargeJobOnAPrimeCountCostsWithinATenthOfAConvenientOne) {
  Case settings = case_of(1152, 256, 672);
  const auto cost = [&](Index wanted) {
    const Layout layout =
        choose_layout(settings, stepping_workers(settings, wanted, {}), {}).value();
    return estimate(settings, layout, {}).seconds_per_step * static_cast<double>(wanted);
  };
  // A point costs more in a smaller block, so each is held to a convenient count that is near it.
  const std::map<Index, Index> near{{13, 12}, {37, 36}, {41, 40}, {43, 42},
                                    {47, 48}, {53, 54}, {59, 60}};
  for (const auto& [prime, convenient] : near)
    EXPECT_LT(cost(prime), 1.1 * cost(convenient)) << prime;
  EXPECT_EQ(stepping_workers(settings, 48, {}), 48);
  settings.resources.min_workers = 47;
  EXPECT_EQ(stepping_workers(settings, 47, {}), 47);
}

TEST(Planner, ASmallJobStepsOnEveryWorker) {
  for (Index workers = 1; workers <= 64; ++workers)
    EXPECT_EQ(stepping_workers(case_of(256, 128, 128), workers, {}), workers);
}

TEST(Planner, LeastWorkersAreThreeQuartersRoundedUp) {
  EXPECT_EQ(fewest_workers(case_of(64, 64, 64), 5), 4);
  EXPECT_EQ(fewest_workers(case_of(64, 64, 64), 8), 6);
}

TEST(Planner, AHundredBillionPointsFitOnFourThousandSmallMachines) {
  const Case settings = case_of(10240, 1536, 6400);
  const Layout layout = choose_layout(settings, 4000, {}).value();
  EXPECT_EQ(layout.pressure, PressureMethod::surface);
  const Estimate cost = estimate(settings, layout, {});
  EXPECT_THAT(cost.memory_bytes, testing::AllOf(testing::Gt(1.6e9), testing::Lt(2.8e9)));
  EXPECT_THAT(cost.disk_bytes, testing::AllOf(testing::Gt(4e9), testing::Lt(5e9)));
}

TEST(Planner, TheDiskItAsksForHoldsEveryPlaneProbeAndSnapshot) {
  Case settings = case_of(64, 64, 64);
  settings.time.steps = Step(1'000'000);
  const Layout layout = choose_layout(settings, 4, {}).value();
  const auto disks_for = [&](const OutputSettings& output) {
    settings.output = output;
    return static_cast<double>(layout.ranks() * estimate(settings, layout, {}).disk_bytes);
  };
  constexpr double kCopies = 4;  // on four workers
  const double bare = disks_for({});
  for (const char* normal : {"x", "y", "z"})
    EXPECT_GT(disks_for({.planes = {{normal, 0, 1}}}), bare + kCopies * 1e6 * 64 * 64 * 32);
  EXPECT_GT(disks_for({.probes = {100, {0, 0, 0}}}), bare + kCopies * 1e6 * 100 * 32);
  EXPECT_GT(disks_for({.snapshot_times = {1, 2}}), bare + kCopies * 2 * 64 * 64 * 64 * 32);
  settings.time = {.end_time = 0.5};
  EXPECT_EQ(disks_for({.snapshot_times = {1, 2}}), bare);
  EXPECT_EQ(disks_for({.snapshot_interval = 0.2}), disks_for({.snapshot_times = {0.2, 0.4}}));
}

TEST(Planner, WarnsOfACoarseGridOnly) {
  Case settings = case_of(256, 128, 128);
  settings.grid.lx = 12;
  EXPECT_THAT(resolution_warnings(settings), testing::IsEmpty());
  settings.grid.nx = 64;
  EXPECT_THAT(resolution_warnings(settings),
              testing::ElementsAre(testing::HasSubstr("cells in x")));
}

TEST(Planner, AsksForSmallerCellsAtAHighPrandtlNumber) {
  Case settings = case_of(256, 128, 128);
  settings.grid.lx = 12;
  settings.scalars = {{"heat", 0.71}, {"salt", 7}};
  EXPECT_THAT(resolution_warnings(settings),
              testing::ElementsAre(testing::HasSubstr("\"salt\" has a Prandtl number of 7")));
  Case fine = case_of(768, 384, 384);
  fine.grid.lx = 12;
  fine.scalars = settings.scalars;
  EXPECT_THAT(resolution_warnings(fine), testing::IsEmpty());
}

TEST(Planner, AsksForNarrowerCellsUnderRotationAboutZ) {
  Case settings = case_of(256, 128, 128);  // dz is 5.6 wall units
  settings.grid.lx = 12;
  settings.flow.rotation = {0, 0.25, 0.01};
  EXPECT_THAT(resolution_warnings(settings), testing::IsEmpty());
  settings.flow.rotation = {0, 0, -0.05};
  EXPECT_THAT(resolution_warnings(settings),
              testing::ElementsAre(testing::HasSubstr("at most 4; add cells in z")));
}

}  // namespace
}  // namespace millrace
