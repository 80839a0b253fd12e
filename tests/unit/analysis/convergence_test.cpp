// The verdict on made-up histories, whose truth is known.
#include "analysis/statistics/convergence.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "analysis/observed_run.hpp"
#include "analysis/statistics/course.hpp"
#include "case/case_file.hpp"
#include "case/terms/forces.hpp"

namespace millrace {
namespace {

using testing::HasSubstr;

constexpr double kFriction = 0.06;  // the true friction velocity
constexpr double kSamplesInTurnover = 10;

// Times are in turnovers, and velocities in wall units.
struct Further {
  double fading = 0;  // a scalar is 1 and -1 in the two halves, less this for each turnover
  std::function<double(double)> vv = [](double) { return 0.5; };
  std::function<double(double)> core = [](double) { return 0.0; };    // added away from the walls
  std::array<double, 2> gap{};                                        // without samples
  std::function<double(double)> warmth = [](double) { return 0.0; };  // added to the scalar's core
};

// A parabola whose wall stress, over the true one, is `stress(turnovers)`.
Convergence verdict_on(const Case& settings, double turnovers, const auto& stress,
                       const Further& further = {}) {
  const double weight =
      1 / (kSamplesInTurnover * kFriction * static_cast<double>(settings.statistics.every_steps));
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
    if (now > further.gap[0] && now <= further.gap[1]) continue;
    while (!windows.can_hold(now / kFriction)) {
      windows.join_pairs();
      sums.join_pairs();
      if (scalars) scalars->join_pairs();
    }
    windows.add(settings, now / kFriction, weight, false);
    const double centre = stress(now) * kFriction * kFriction / (2 * settings.flow.viscosity);
    for (Index j = 0; j < grid.ny(); ++j) {
      const double u = centre * (1 - grid.y_faces[j] * grid.y_faces[j + 1]) +
                       (j > 0 && j + 1 < grid.ny() ? kFriction * further.core(now) : 0);
      MomentSample moments{.u = {u, u * u}, .v = {0, further.vv(now) * kFriction * kFriction}};
      sums.add(j, windows, weight, values_of_one(moments));
      ScalarMomentSums<> scalar{};
      scalar.s.first = 1.001 + std::copysign(1 - further.fading * now, grid.y(j));
      if (j > 0 && j + 1 < grid.ny()) scalar.s.first += further.warmth(now);
      if (scalars) scalars->add(j, windows, weight, values_of_one(scalar));
    }
  }
  const auto own = [&](Statistic wanted) {
    if (scalars && wanted == Statistic::scalar_moments) return scalars->sums(windows);
    return wanted == Statistic::moments ? sums.sums(windows) : ConstView{};
  };
  return judge(settings, windows, own, [](std::span<double>) {});
}

// Scatter of 4%, which is remembered for that many turnovers. In a small box it is a half.
class Noise {
 public:
  explicit Noise(unsigned seed, double turnovers = 0.5)
      : turnovers_(turnovers), random_(seed), value_(normal_(random_)) {}
  double operator()() {
    const double memory = std::exp(-1 / (turnovers_ * kSamplesInTurnover));
    value_ = memory * value_ + std::sqrt(1 - memory * memory) * normal_(random_);
    return 1 + 0.04 * value_;
  }

 private:
  double turnovers_;
  std::mt19937 random_;
  std::normal_distribution<> normal_;
  double value_;
};

double steady(double /*turnovers*/) { return 1; }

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

TEST(Convergence, TwoErrorsCoverTheTruthAsOftenInAJobThatEndsOnceConverged) {
  Case settings = channel();
  settings.statistics.start_time = 0;
  for (const double wanted : {0.004, 0.0027}) {
    settings.time.until_converged = wanted;
    constexpr unsigned kSeeds = 300;
    double covered = 0;
    for (unsigned seed = 0; seed < kSeeds; ++seed) {
      Convergence found;
      for (double turnovers = 15; !found.converged; turnovers *= 1.022) {
        Noise noise(seed);
        found = verdict_on(settings, turnovers, [&](double) { return noise(); });
      }
      const double missed = found.re_tau * settings.flow.viscosity / kFriction - 1;
      covered += std::abs(missed) < 2 * found.friction_error.value() ? 1 : 0;
    }
    EXPECT_NEAR(covered / kSeeds, 0.95, 0.04) << wanted;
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

TEST(Convergence, ASeriesOutlivesTheCourseThatItCameFrom) {
  const std::vector<WindowTotals> totals{{.vv = 2}, {.vv = 10}};
  Course course(channel(), true, {3, 1}, totals);
  const Series kept = course.vv;
  const Course other(channel(), true, {1, 3}, totals);
  course = other;
  EXPECT_EQ(kept.mean({0, 2}), 2);
}

TEST(Convergence, ASlowTrendIsNeverConverged) {
  Case settings = channel();
  const auto trend = [](double now) { return 1 + 1e-4 * now; };
  EXPECT_FALSE(verdict_on(settings, 200, trend).converged);
  settings.statistics.start_time = 0;
  settings.time.until_converged = 0.01;
  const Convergence found = verdict_on(settings, 200, trend);
  EXPECT_LT(found.friction_error, 0.01);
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
  EXPECT_TRUE(verdict_on(settings, 200, steady).converged);
  EXPECT_FALSE(verdict_on(settings, 200, steady, {.fading = 1e-7}).converged);
}

TEST(Convergence, AScalarsMeanMustHaveStoppedRising) {
  Case settings = channel();
  settings.statistics.start_time = 0;
  settings.scalars = {{.name = "s", .values = {-1.001, 1.001}}};
  EXPECT_TRUE(verdict_on(settings, 200, steady).converged);
  // Its profile's spread stays within 1e-4.
  const auto warming = [](double now) { return 1e-4 * (now - 100); };
  EXPECT_THAT(verdict_on(settings, 200, steady, {.warmth = warming}).verdict,
              HasSubstr("the mean of s is rising"));
}

TEST(Convergence, ATrendIsSeenInTheFewestBatchesAndNamed) {
  Case settings = channel();
  settings.statistics.start_time = 0;
  const Convergence found = verdict_on(settings, 16, [](double now) { return 1 - 2e-4 * now; });
  EXPECT_EQ(found.batches(), 5);
  EXPECT_THAT(found.verdict, HasSubstr("the wall stress is falling"));
}

TEST(Convergence, ABulkVelocityMustHaveStoppedRising) {
  Case settings = channel();
  settings.flow.bulk_velocity.reset();
  settings.flow.pressure_gradient = kFriction * kFriction;
  settings.statistics.start_time = 0;
  for (unsigned seed = 0; seed < 20; ++seed) {
    // Its scatter hides the trend from the test for drift.
    Noise noise(seed);
    const auto rising = [&](double now) { return 0.06 * now + 8 * std::sin(now) * (noise() - 1); };
    EXPECT_THAT(verdict_on(settings, 25, steady, {.core = rising}).verdict,
                HasSubstr("the bulk velocity is rising"));
  }
  EXPECT_EQ(verdict_on(settings, 25, steady).verdict, "Converged.");
}

TEST(Convergence, TurbulenceThatFadesOrGrowsIsNeverConverged) {
  Case settings = channel();
  for (const std::optional<double> start : {std::optional(0.0), std::optional<double>()}) {
    settings.statistics.start_time = start;
    const auto verdict = [&](double first, double rate) {
      const auto vv = [&](double now) { return first * std::exp(rate * now); };
      return verdict_on(settings, 40, steady, {.vv = vv}).verdict;
    };
    EXPECT_THAT(verdict(0.5, -1), HasSubstr("Not converged: the turbulence has died away"));
    EXPECT_THAT(verdict(1e-4, -0.1), HasSubstr("the turbulent energy is falling"));
    EXPECT_THAT(verdict(1e-9, 0.25), HasSubstr("the turbulent energy is rising"));
  }
}

TEST(Convergence, ALaminarFlowHasConvergedOnlyIfTheCaseAsksForOne) {
  Case settings = channel();
  const auto verdict = [&] {
    return verdict_on(settings, 40, steady, {.vv = [](double) { return 0.0; }}).verdict;
  };
  settings.initial.kind = StartKind::rest;
  EXPECT_THAT(verdict(), HasSubstr("Not converged: the flow is laminar, and turbulence has not"));
  settings.initial.kind = StartKind::laminar;
  EXPECT_EQ(verdict(), "Converged to a laminar flow.");
  settings.initial.kind = StartKind::turbulent;
  settings.flow.viscosity = 0.01;
  EXPECT_EQ(verdict(), "Converged to a laminar flow.");
}

TEST(Convergence, AFluidThatNothingSetConvectingHasNotConverged) {
  const Case settings = parse_case(R"(
      grid = {size = [4, 2, 4], cells = [4, 8, 4]}
      flow.viscosity = 3e-3
      scalars = [{name = 'b', bottom_value = 1, top_value = 0, buoyancy = 1}]
      initial.kind = 'rest'
      time.steps = 1)",
                                   "test");
  const Convergence found =
      last_save(settings, {.last_step = 600}).statistics(settings).convergence();
  EXPECT_GT(found.turnovers, 15);
  EXPECT_FALSE(found.converged);
  EXPECT_THAT(found.verdict, HasSubstr("convection has not begun"));
}

TEST(Convergence, ErrorsAreWithheldUnlessAShearCanLineUpTheRollsOfConvection) {
  Case settings = channel();
  const auto has_errors = [&](double buoyancy, double vv) {
    settings.scalars = {{.name = "s", .values = {1.001, -1.001}, .buoyancy = buoyancy}};
    const Convergence found = verdict_on(settings, 40, steady, {.vv = [&](double) { return vv; }});
    EXPECT_EQ(found.verdict == "Converged.", found.re_tau_error.has_value()) << found.verdict;
    return found.re_tau_error.has_value();
  };
  EXPECT_FALSE(has_errors(1, 5));
  EXPECT_TRUE(has_errors(1, 2));
  EXPECT_TRUE(has_errors(-1, 5));
  EXPECT_TRUE(has_errors(1e-6, 5));  // as over a forest, whose floor takes little of the drag
}

TEST(Convergence, StepsThatWereGivenUpAreNoTurnovers) {
  const Convergence found = verdict_on(channel(), 40, steady, {.gap = {5, 35}});
  EXPECT_NEAR(found.turnovers, 10, 1e-9);
  EXPECT_FALSE(found.converged);
}

// The bulk velocity gains whatever of the gradient the friction leaves, and the friction follows
// it.
TEST(Convergence, UnderAFixedGradientTheBulkVelocityIsTestedAndItsErrorCoversTheTruth) {
  constexpr double kBulk = 15;
  constexpr unsigned kSeeds = 300;
  Case settings = channel();
  settings.flow.bulk_velocity.reset();
  settings.flow.pressure_gradient = kFriction * kFriction;
  settings.statistics.start_time = 0;
  const double bulk_of_parabola = 0.375 * kFriction / settings.flow.viscosity;
  double covered = 0, refused = 0;
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    Noise noise(seed);
    double bulk = kBulk, stress = 1, sum = 0, samples = 0;
    const auto advance = [&](double) {
      stress = std::pow(bulk / kBulk, 1.75) * noise();
      bulk += (1 - stress) / kSamplesInTurnover;
      sum += bulk;
      ++samples;
      return stress;
    };
    const auto core = [&](double) { return 2 * (bulk - bulk_of_parabola * stress); };
    const Convergence found = verdict_on(settings, 25, advance, {.core = core});
    covered += std::abs(sum / samples / kBulk - 1) < 2 * found.bulk_error.value() ? 1 : 0;
    refused += found.verdict.find("the bulk velocity's error is") != std::string::npos ? 1 : 0;
    EXPECT_THAT(found.verdict, testing::Not(HasSubstr("friction")));
    EXPECT_FALSE(found.converged && found.bulk_error > 0.005);
  }
  EXPECT_GT(covered / kSeeds, 0.92);
  EXPECT_GT(refused, 0);
}

// Its drag grows only half as fast with the speed as a turbine's.
TEST(Convergence, ABulkVelocityWandersTwiceAsFarAgainstALinearDrag) {
  const auto error_with = [](const char* map, double thrust) {
    Case settings = channel();
    settings.flow.bulk_velocity.reset();
    const CellMap uniform({{0, 1}, {0, 1}, {0, 1}}, std::vector{0.5F});
    settings.own.edit<terms::Forces::Settings>().all.push_back({.maps = {{map, uniform}}});
    Noise noise(1);
    std::vector<Window> windows;
    std::vector<WindowTotals> totals;
    for (int time = 0; time < 16; ++time) {
      windows.push_back(Window::of_sample(settings, time, 1));
      totals.push_back(
          {.flow = {2, 0}, .stress = {{{1e-3, 0}}}, .thrust = {thrust + (noise() - 1) / 10, 0}});
    }
    return Wandering(settings, {PulseFit(windows), 16}, totals, windows.back(), 16).speed_error();
  };
  const double usual = error_with("quadratic_drag", 1);
  EXPECT_NEAR(error_with("linear_drag", 1) / usual, 2, 0.02);
  // A map that pushes hides as much of the drags' thrust.
  EXPECT_NEAR(error_with("force_x", 0) / usual, 1, 0.02);
}

// The bulk along z is as it was measured behind a turbine that took 70% of the drive.
TEST(Convergence, ErrorsCoverTheSlowDriftOfAWakeAlongZ) {
  constexpr double kStress = 0.0046, kThrust = 0.0114, kBulk = 0.7, kMemory = 900, kWindow = 50;
  constexpr unsigned kSeeds = 1000;
  const Case settings = channel();
  const double kept = std::exp(-kWindow / kMemory), height = height_of(settings.grid);
  std::mt19937 random(1);
  std::normal_distribution<> normal(0, 0.0066);
  double covered = 0;
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    std::vector<Window> windows;
    std::vector<WindowTotals> totals;
    double drift = normal(random), mean = 0;
    for (int n = 0; n < 16; ++n) {
      const double next = kept * drift + std::sqrt(1 - kept * kept) * normal(random);
      windows.push_back(Window::of_sample(settings, n * kWindow, 1));
      totals.push_back({.flow = {height * kBulk, height * (drift + next) / 2},
                        .stress = {{{height * kStress, height * (drift - next) / kWindow}}},
                        .thrust = {height * kThrust, 0}});
      mean += (drift + next) / 32;
      drift = next;
    }
    const Wandering found(settings, Estimator(PulseFit(windows), 16).steadied(), totals,
                          windows.back(), 16 * kWindow);
    covered += std::abs(mean) < 2 * found.shifts_of_velocity(0, {kBulk, 0})[1][1] ? 1 : 0;
  }
  EXPECT_GT(covered / kSeeds, 0.93);
}

// How often two errors cover a friction that remembers for that many turnovers.
double cover_of(double memory, double rotation) {
  constexpr unsigned kSeeds = 1000;
  Case settings = channel();
  settings.flow.bulk_velocity.reset();
  settings.flow.pressure_gradient = kFriction * kFriction;
  settings.flow.rotation[kV] = rotation;
  settings.statistics.start_time = 0;
  double covered = 0;
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    Noise noise(seed, memory);
    const Convergence found = verdict_on(settings, 80, [&](double) { return noise(); });
    const double missed = found.friction_velocity / kFriction - 1;
    covered += std::abs(missed) < 2 * found.friction_error.value() ? 1 : 0;
  }
  return covered / kSeeds;
}

TEST(Convergence, ErrorsCoverAMemoryThatOutlastsTheBatches) {
  constexpr double kOfEkmanLayer = 0.005;  // its inertial period is 38 turnovers
  EXPECT_GT(cover_of(20, kOfEkmanLayer), 0.93);
  EXPECT_GT(cover_of(5, 0), 0.92);
}

// So short a span often looks just as one without any memory does.
TEST(Convergence, KnownIssueErrorsCoverAnUnforeseenMemoryOfAQuarterOfTheSpan) {
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(cover_of(20, 0), 0.93), "cover_of");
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
  // The mean's variance is 0.02^2 times twice the memory, over the span. Errors allow a third more,
  // for a memory that the batches do not show.
  EXPECT_NEAR(turnovers / (1.33 * 1.33), 400, 80);
}

}  // namespace
}  // namespace millrace
