// The verdict on made-up histories, whose truth is known.
#include "analysis/statistics/convergence.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "analysis/observed_run.hpp"
#include "case/case_file.hpp"

namespace millrace {
namespace {

constexpr double kFriction = 0.06;  // the true friction velocity
constexpr double kSamplesInTurnover = 10;

// A parabola whose wall stress, over the true one, is `stress(turnovers)`. If the case has a
// scalar, that is 1 and -1 in the two halves, less `fading` for each turnover.
Convergence verdict_on(const Case& settings, double turnovers, const auto& stress,
                       double fading = 0) {
  const Grid& grid = settings.grid;
  const StatisticKind& kind = kind_of(Statistic::moments);
  Windows windows = Windows::for_case(settings);
  WindowSums sums(kind, arrays_of(kind, settings).front(), settings);
  const StatisticKind& scalar_kind = kind_of(Statistic::scalar_moments);
  std::optional<WindowSums> scalars;
  if (!settings.scalars.empty())
    scalars.emplace(scalar_kind, arrays_of(scalar_kind, settings).front(), settings);
  for (Index sample = 1; sample <= std::lround(turnovers * kSamplesInTurnover); ++sample) {
    const double now = static_cast<double>(sample) / kSamplesInTurnover;
    while (!windows.can_hold(now / kFriction)) {
      windows.join_pairs();
      sums.join_pairs();
      if (scalars) scalars->join_pairs();
    }
    windows.add(settings, now / kFriction, 1, false);
    const double centre = stress(now) * kFriction * kFriction / (2 * settings.flow.viscosity);
    for (Index j = 0; j < grid.ny(); ++j) {
      const double u = centre * (1 - grid.y_faces[j] * grid.y_faces[j + 1]);
      MomentSample moments{.u = {u, u * u}};
      sums.add(j, windows, 1, values_of_one(moments));
      ScalarMomentSums<> scalar{};
      scalar.s.first = 1.001 + std::copysign(1 - fading * now, grid.y(j));
      if (scalars) scalars->add(j, windows, 1, values_of_one(scalar));
    }
  }
  const auto own = [&](Statistic wanted) {
    if (scalars && wanted == Statistic::scalar_moments) return scalars->array(windows).view;
    return wanted == Statistic::moments ? sums.array(windows).view : ConstView{};
  };
  return judge(settings, windows, own, [](std::span<double>) {});
}

// Scatter of 4%, which is remembered for half a turnover, as in a small box.
class Noise {
 public:
  explicit Noise(unsigned seed) : random_(seed), value_(normal_(random_)) {}
  double operator()() {
    const double memory = std::exp(-2 / kSamplesInTurnover);
    value_ = memory * value_ + std::sqrt(1 - memory * memory) * normal_(random_);
    return 1 + 0.04 * value_;
  }

 private:
  std::mt19937 random_;
  std::normal_distribution<> normal_;
  double value_;
};

Case channel() {
  Case settings = small_channel();
  settings.grid.y_faces = tanh_faces(4, 0);
  return settings;
}

TEST(Convergence, TwoErrorsCoverTheTruthNineteenTimesInTwenty) {
  const Case settings = channel();
  for (const double turnovers : {24.0, 100.0}) {
    double covered = 0, judged = 0;
    for (unsigned seed = 0; seed < 500; ++seed) {
      Noise noise(seed);
      const Convergence found = verdict_on(
          settings, turnovers, [&](double now) { return noise() + 0.5 * std::exp(-2 * now); });
      if (!found.friction_error) continue;
      const double missed = found.re_tau * settings.flow.viscosity / kFriction - 1;
      covered += std::abs(missed) < 2 * *found.friction_error ? 1 : 0;
      ++judged;
    }
    EXPECT_GT(judged, 400);
    EXPECT_NEAR(covered / judged, 0.95, 0.04) << turnovers;
  }
}

TEST(Convergence, AShortAverageHasNoErrorBarAndSaysHowMuchIsMissing) {
  Case settings = channel();
  settings.statistics.start_time = 0;
  const Convergence found = verdict_on(settings, 10, [](double) { return 1.0; });
  EXPECT_FALSE(found.converged);
  EXPECT_FALSE(found.friction_error);
  EXPECT_NEAR(found.time_needed.value() * kFriction, 5.1, 1e-6);
}

TEST(Convergence, ATransientIsLeftOutUnlessTheCaseGivesAStart) {
  Case settings = channel();
  const auto burst = [](double now) { return now < 3 ? 2.0 : 1.0; };
  const Convergence found = verdict_on(settings, 40, burst);
  EXPECT_TRUE(found.converged) << found.verdict;
  EXPECT_NEAR(found.re_tau * settings.flow.viscosity, kFriction, 1e-12);
  EXPECT_NEAR(found.transient_end.value() * kFriction, 6, 2);
  settings.statistics.start_time = 0;
  EXPECT_EQ(verdict_on(settings, 40, burst).total.samples, 400);
}

TEST(Convergence, ASlowTrendIsNeverConverged) {
  Case settings = channel();
  const auto trend = [](double now) { return 1 + 1e-4 * now; };
  EXPECT_FALSE(verdict_on(settings, 200, trend).converged);
  settings.statistics.start_time = 0;
  const Convergence found = verdict_on(settings, 200, trend);
  EXPECT_LT(found.friction_error, 0.005);
  EXPECT_FALSE(found.converged);
  EXPECT_NEAR(found.drift.value(), 0.005, 5e-4);
}

TEST(Convergence, ADriftingFluxOfBuoyancyCountsThoughFrictionAndProfilesAreSteady) {
  Case settings = channel();
  settings.statistics.start_time = 0;
  settings.scalars = parse_case(R"(
      grid = {size = [1, 2, 1], cells = [8, 8, 8]}
      flow.re_bulk = 1000
      time.steps = 1
      scalars = [{name = 's', prandtl = 1, bottom_value = -1.001, top_value = 1.001, buoyancy = 1}])",
                                "test")
                         .scalars;
  const auto steady = [](double) { return 1.0; };
  EXPECT_TRUE(verdict_on(settings, 200, steady).converged);
  EXPECT_FALSE(verdict_on(settings, 200, steady, 1e-7).converged);
}

TEST(Convergence, TheTimeStillNeededIsAboutRight) {
  Case settings = channel();
  settings.statistics.start_time = 0;
  settings.time.until_converged = 0.001;
  double turnovers = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    Noise noise(seed);
    const Convergence found = verdict_on(settings, 60, [&](double) { return noise(); });
    turnovers += (60 + found.time_needed.value() * kFriction) / 40;
  }
  // The mean's variance is 0.02^2 times twice the memory, over the span.
  EXPECT_NEAR(turnovers, 400, 80);
}

}  // namespace
}  // namespace millrace
