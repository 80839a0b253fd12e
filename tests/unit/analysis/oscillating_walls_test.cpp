// What is measured at walls that oscillate, and when samples are taken over them.
#include <gmock/gmock.h>

#include <numbers>
#include <numeric>

#include "analysis/observed_run.hpp"
#include "base/json.hpp"

namespace millrace {
namespace {

constexpr double kViscosity = 0.01, kAmplitude = 0.7, kPeriod = 2;

// Laminar Couette flow under a Stokes layer. A period has 100 steps.
Case couette(Index every_steps, InPlane sliding = {1, 0}) {
  return parse_case(fmt::format(R"(
      grid = {{size = [4, 2, 2], cells = [4, 64, 4], stretch = 1.8}}
      flow.viscosity = {}
      initial.kind = 'laminar'
      time = {{steps = 1, dt = 0.02}}
      statistics = {{start_time = 40.01, every_steps = {}}}
      [walls]
      bottom_velocity = [{}, {}]
      top_velocity = [{}, {}]
      oscillation = {{amplitude = {}, period = {}}})",
                                kViscosity, every_steps, -sliding[0], -sliding[1], sliding[0],
                                sliding[1], kAmplitude, kPeriod),
                    "couette.toml");
}

// As 78634f5 would have stored it, but for the choice of samples.
MemorySave without_phases(MemorySave save) {
  Json stored = parse_cbor(save.observers);
  for (Json& window : stored["windows"]["all"])
    for (const char* member : {"phase", "phase_weight"}) window.erase(member);
  stored["windows"]["weights"].erase("wall_wave_pdfs");
  save.observers = encode(stored);
  return save;
}

TEST(OscillatingWalls, WallUnitsAreThoseOfTheSteadyFlowWhereverTheSpanEnds) {
  for (const InPlane sliding : {InPlane{1, 0}, InPlane{0.6, -0.8}}) {
    const Case settings = couette(7, sliding);
    for (const auto& [step, save] :
         run_observed(settings, {.last_step = 3000, .in_z = 2, .save_every = 470})) {
      if (step < 2500) continue;
      const Statistics statistics = save.statistics(settings);
      EXPECT_NEAR(statistics.re_tau(), 10, 0.02);
      EXPECT_THAT(values(statistics, "walls/re_tau"), testing::Each(testing::DoubleNear(10, 0.02)));
      const double angle = std::atan2(sliding[1], sliding[0]) * 180 / std::numbers::pi;
      EXPECT_NEAR(values(statistics, "walls/veer")[0], angle, 0.2);
      EXPECT_NEAR(values(statistics, "moments/veer")[0], angle, 0.2);
    }
  }
}

TEST(OscillatingWalls, TheStressInZIsThatOfTheSamples) {
  const Case settings = couette(30);
  const auto saves = run_observed(settings, {.last_step = 2130, .in_x = 2, .save_every = 30});
  double exact = 0;
  for (const Index step : {2010, 2040, 2070, 2100, 2130}) {
    const MemorySave& save = saves.at(step);
    const double wall = kAmplitude * std::sin(2 * std::numbers::pi * save.field.time / kPeriod);
    const double w = Values(*save.arrays, "w", {{0, 1}, {0, 1}, {0, 1}}).all[0];
    exact += kViscosity * (w - wall) / (settings.grid.dy(0) / 2) / 5;
  }
  const auto stress = [&](const MemorySave& save) {
    return values(save.statistics(settings), "walls/stress_z")[0];
  };
  EXPECT_NEAR(stress(saves.at(2130)), exact, 1e-9);
  const double swing = kAmplitude * std::sqrt(2 * std::numbers::pi / kPeriod * kViscosity);
  EXPECT_NEAR(stress(without_phases(saves.at(2130))), exact, 0.02 * swing);
}

TEST(OscillatingWalls, SumsWithoutTheirPhasesStillGiveWallUnits) {
  const Case settings = couette(7);
  const Statistics old =
      without_phases(last_save(settings, {.last_step = 6000, .in_z = 2})).statistics(settings);
  EXPECT_NEAR(old.re_tau(), 10, 0.02);
  EXPECT_NEAR(values(old, "walls/re_tau")[1], old.re_tau(), 1e-6);
  EXPECT_NE(old.find("budgets/ww/production"), nullptr);
  EXPECT_TRUE(std::isnan(values(old, "pdfs/wall_shear/z")[0]));
  EXPECT_FALSE(std::isnan(values(old, "pdfs/wall_shear/x")[0]));
}

TEST(OscillatingWalls, TheDensityOfTheStressInZIsAboutTheMovingWall) {
  for (const double waves : {0, 1}) {
    Case settings = couette(1);
    settings.grid.nx = 16;
    settings.walls.oscillation = {0.1, kPeriod, waves * 2 * std::numbers::pi / settings.grid.lx};
    const Statistics statistics =
        last_save(settings, {.last_step = 2800, .in_x = 2}).statistics(settings);
    const std::vector<double> stress = coordinate_of(Abscissa::stress, settings).values;
    double area = 0, variance = 0;
    for (Index bin = 0; bin < kPdfBins; ++bin) {
      const double share = values(statistics, "pdfs/wall_shear/z")[bin] * (stress[1] - stress[0]);
      area += share;
      variance += share * stress[bin] * stress[bin];
    }
    EXPECT_NEAR(area, 1, 1e-9);
    // A wave is carried along by the flow beside the wall, which raises its frequency by up to
    // half.
    const double exact = 0.1 * 0.1 / 2 * 2 * std::numbers::pi / kPeriod * kViscosity;
    EXPECT_NEAR(variance / exact, waves == 0 ? 1 : 1.45, waves == 0 ? 0.03 : 0.1);
  }
}

TEST(OscillatingWalls, SamplesThatWouldAllFallAtOnePhaseStillGiveTheMean) {
  const double exact =
      kAmplitude * kAmplitude / 2 * std::sqrt(std::numbers::pi / kPeriod * kViscosity) + kViscosity;
  for (const Index every : {50, 100}) {
    const Case settings = couette(every);
    const auto saves = run_observed(settings, {.last_step = 12000, .save_every = 5317});
    const Statistics statistics = saves.at(12000).statistics(settings);
    EXPECT_NEAR(values(statistics, "walls/power")[0], exact, 0.03 * exact);
    EXPECT_NEAR(values(statistics, "moments/w_mean")[0], 0, 0.03 * kAmplitude);
    EXPECT_EQ(last_save(settings, {.last_step = 12000, .resume = &saves.at(5317)}).observers,
              saves.at(12000).observers);
  }
}

// The greatest of the first harmonics of a period, in the mean over the costly samples.
double lean_of_costly_samples(const Case& settings, double period) {
  Windows windows = Windows::for_case(settings);
  windows.length = 1e9;
  std::array<Phasor, 6> sums{};
  for (Index step = 2001; step < 80000; ++step) {
    const double time = 0.02 * static_cast<double>(step);
    if (!windows.samples_step(settings, Step(step), time, 0.02)) continue;
    const bool costly = windows.makes_costly(settings, time, 0.02);
    windows.add(settings, time, 0.02, costly);
    for (double order = 1; Phasor & sum : sums)
      sum += std::polar(costly ? 1.0 : 0.0, order++ * 2 * std::numbers::pi * time / period);
  }
  const auto count = static_cast<double>(windows.total().budget_samples);
  EXPECT_NEAR(count, 78000 / 80.0, 1.5);
  return std::abs(std::ranges::max(sums, {}, [](Phasor sum) { return std::abs(sum); })) / count;
}

TEST(OscillatingWalls, CostlySamplesLockToNoPeriod) {
  Case settings = couette(10);
  for (double steps = 10; steps <= 640; steps += 10) {
    settings.walls.oscillation->period = 0.02 * steps;
    EXPECT_LT(lean_of_costly_samples(settings, 0.02 * steps), 0.03) << steps;
  }
  settings.walls.oscillation.reset();
  settings.scalars = {{.name = "waves", .buoyancy = 1}};
  for (const double steps : {80, 160, 320})
    EXPECT_LT(lean_of_costly_samples(settings, 0.02 * steps), 0.1) << steps;
}

TEST(OscillatingWalls, WhatAnEarlierReleaseSampledAtOnePhaseIsNotShownAsRight) {
  // Over a wave, every tenth step is sampled, as it was over any walls.
  Case settings = couette(10);
  settings.walls.oscillation = {0.1, kPeriod, 2 * std::numbers::pi / settings.grid.lx};
  const MemorySave save = last_save(settings, {.last_step = 11000});
  const auto read_with = [&](double period) {
    settings.walls.oscillation = {0.1, period, 0};
    return save.statistics(settings);
  };
  EXPECT_NE(read_with(1.87).find("budgets/ww/production"), nullptr);
  const Statistics costly_locked = read_with(3.2);
  EXPECT_EQ(costly_locked.total().budget_samples, 0);
  for (const char* name : {"budgets/ww/production", "quadrants/uv_2", "spectrograms/x/ww"})
    EXPECT_EQ(costly_locked.find(name), nullptr);
  EXPECT_THAT(costly_locked.convergence().verdict, testing::Not(testing::HasSubstr("phases")));
  EXPECT_THAT(read_with(0.4).convergence().verdict, testing::HasSubstr("same few phases"));
}

}  // namespace
}  // namespace millrace
