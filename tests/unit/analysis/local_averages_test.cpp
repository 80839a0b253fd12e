#include <gmock/gmock.h>

#include "analysis/averaged.hpp"

namespace millrace {
namespace {

using testing::HasSubstr;

Case with_every_average(std::string_view more = "") {
  return small_channel(fmt::format(R"(
    {}
    [walls]
    oscillation = {{ amplitude = 0.3, period = 1.0, wavenumber = 1.2566 }}
    [[scalars]]
    name = "heat"
    bottom_value = 300.0
    top_value = 301.0
    noise = 0.1
    [statistics]
    start_time = 0
    every_steps = 1
    window = 0.004
    averages = [{{ keep = ["x", "z"], y = [-1, -0.5] }}, {{ keep = ["x"] }}, {{ keep = "z" }},
                {{ phases = 4 }}, {{ keep = ["x"], phases = 4, y = [0.3, 0.3] }},
                {{ keep = ["z"], phases = 4 }}, {{ phases = 4, period = 0.7, y = [0, 0.9] }}])",
                                   more));
}

// With the variance of their means along the kept axes, they are the planes' own statistics. Those
// of a scalar are about each instant's mean, and so agree only for one sample. Their p lags.
TEST(LocalAverages, AddUpToThoseOfWholePlanes) {
  for (int trial = 0; trial < 6; ++trial) {
    const bool mixed = trial % 2 == 1, at_rest = trial < 2;
    const Index steps = trial < 4 ? 1 : 30;
    Case settings = with_every_average(mixed ? "[solver]\nprecision = 'mixed'" : "");
    settings.walls.oscillation.reset();
    if (at_rest) settings.flow.frame_velocity = 0;
    const double tolerance = mixed ? 1e-7 : 1e-9;
    const MemorySave save =
        last_save(settings, {.last_step = steps, .scheme = Scheme::rk3_one_solve});
    const Statistics planes = save.statistics(settings);
    for (const Index number : {0, 1, 2}) {
      const Averaged local(settings, save, number);
      const Box places = local.part.places;
      const auto mean = [&](Index j, const std::string& a, const std::string& b = "") {
        double sum = 0;
        for (Index k = 0; k < places.z.end; ++k)
          for (Index i = 0; i < places.x.end; ++i)
            sum += local.of(a)(j, k, i) * (b.empty() ? 1 : local.of(b)(j, k, i));
        return sum / static_cast<double>(places.z.end * places.x.end);
      };
      const std::string heat = "scalars/heat/";
      for (Index j = 0; j < places.y.end; ++j) {
        const auto expect_sum = [&](const std::string& name, const auto& a, const auto& b) {
          EXPECT_NEAR(mean(j, name) + mean(j, a, b) - mean(j, a) * mean(j, b),
                      values(planes, name)[j], tolerance)
              << name << " of average " << number;
        };
        EXPECT_NEAR(mean(j, "u_mean"), values(planes, "u_mean")[j], tolerance);
        EXPECT_NEAR(mean(j, "p_mean"), values(planes, "moments/p_mean")[j], 1e-3);
        if (number == 1) expect_sum("ww", "w_mean", "w_mean");
        if (number == 2) expect_sum("uu", "u_mean", "u_mean");
        if (steps > 1) continue;
        expect_sum(heat + "variance", heat + "mean", heat + "mean");
        expect_sum(heat + "flux_x", heat + "mean", "u_mean");
      }
    }
  }
}

TEST(LocalAverages, KeepTheirBitsThroughASaveAndSurviveAChangeOfLayout) {
  const Case settings = with_every_average();
  const auto saves =
      run_observed(settings, {.last_step = 30, .in_x = 3, .in_z = 2, .save_every = 15});
  const auto expect_like = [&](const ObservedRun& run, double tolerance) {
    const MemorySave other = last_save(settings, run);
    for (Index number = 0; number < 7; ++number) {
      const Averaged a(settings, saves.at(30), number), b(settings, other, number);
      for (std::size_t n = 0; n < a.part.quantities.size(); ++n)
        ASSERT_THAT(a.part.quantities[n].values,
                    testing::Pointwise(testing::DoubleNear(tolerance), b.part.quantities[n].values))
            << a.average.quantities()[n].name << " of average " << number;
    }
  };
  expect_like({.last_step = 30, .in_x = 3, .in_z = 2, .threads = 2, .resume = &saves.at(15)}, 0);
  expect_like({.last_step = 30, .in_x = 5, .in_z = 3, .resume = &saves.at(15)}, 1e-9);
  expect_like({.last_step = 30}, 1e-9);
}

// The flow is laminar, so nothing differs from the mean at its phase. Plain bins would leave a ww
// of 6e-3 of the amplitude's square beside the wall.
TEST(LocalAverages, DoNotCountATravellingWaveAsTurbulence) {
  const Case settings = parse_case(R"(
    [grid]
    size = [6.283185307179586, 2, 3]
    cells = [32, 24, 4]
    stretch = 2.5
    [flow]
    re_bulk = 10
    [walls]
    oscillation = { amplitude = 1.0, period = 3.0, wavenumber = 1.0 }
    [initial]
    kind = "laminar"
    [time]
    steps = 1
    dt = 0.04
    [statistics]
    start_time = 30
    every_steps = 1
    averages = [{ phases = 16 }, { phases = 16, keep = ["x"], y = [-1, -1] }, { keep = ["x"] }])",
                                   "wave.toml");
  const MemorySave save = last_save(settings, {.last_step = 1000, .in_x = 2});
  const Averaged by_phase(settings, save, 0), with_x(settings, save, 1), plain(settings, save, 2);
  for (Index phase = 0; phase < 16; ++phase) {
    const double mean = by_phase.of("w_mean", phase)(0, 0, 0);
    EXPECT_NEAR(mean, std::sin(M_PI * static_cast<double>(phase) / 8), 0.02);
    EXPECT_LT(by_phase.of("ww", phase)(0, 0, 0), 1e-6);
    for (Index i = 0; i < 32; ++i) {
      EXPECT_NEAR(with_x.of("w_mean", phase)(0, 0, i), mean, 2e-4);
      EXPECT_LT(with_x.of("ww", phase)(0, 0, i), 2e-5);
    }
  }
  EXPECT_THAT(by_phase.average.verdict(), testing::Not(HasSubstr("include")));
  EXPECT_THAT(plain.average.verdict(), HasSubstr("include the walls' oscillation"));
}

TEST(LocalAverages, SayWhenAPhaseHasNoSample) {
  const Case settings = small_channel("[[statistics.averages]]\nphases = 8\nperiod = 100");
  const Averaged local(settings, last_save(settings, {.last_step = 20}), 0);
  EXPECT_TRUE(std::isnan(local.of("u_mean", 4)(0, 0, 0)));
  EXPECT_THAT(local.average.verdict(), HasSubstr("do not cover every phase"));
}

// Womersley's flow, whose bulk velocity swings by seven times its mean of 0.1.
Case pulsating(std::string_view step, std::string_view averages) {
  return parse_case(fmt::format(R"(
    grid = {{ size = [8, 2, 8], cells = [4, 16, 4] }}
    flow = {{ viscosity = 0.1, pressure_gradient = 0.03, pulsation = {{ amplitude = 1, period = 5 }} }}
    initial.kind = "laminar"
    time = {{ steps = 1, dt = {} }}
    statistics = {{ start_time = 60, averages = [{}] }})",
                                step, averages),
                    "pulsating.toml");
}

// Every tenth step would meet only ten phases.
TEST(LocalAverages, CoverEveryPhaseThoughTheStepDividesThePeriod) {
  Case settings = pulsating("0.05", "{ phases = 16 }");
  const Averaged sparse(settings, last_save(settings, {.last_step = 3200}), 0);
  settings.statistics.every_steps = 1;
  const Averaged dense(settings, last_save(settings, {.last_step = 1600}), 0);
  for (Index phase = 0; phase < 16; ++phase)
    EXPECT_NEAR(sparse.of("u_mean", phase)(8, 0, 0), dense.of("u_mean", phase)(8, 0, 0), 1e-3);

  settings.statistics.every_steps = 10;
  settings.own.edit<Drives>() = {};
  const Averaged steady(settings, last_save(settings, {.last_step = 3200}), 0);
  for (Index phase = 0; phase < 16; ++phase)
    EXPECT_NEAR(steady.of("u_mean", phase)(8, 0, 0), 0.15, 1e-3);
}

// A period has 20 steps, and the only one near the phase 1 of 16 is well off its middle.
TEST(LocalAverages, GiveNoMeanOfAnotherPhase) {
  Case settings = pulsating("0.25", "{ phases = 16 }");
  settings.statistics.every_steps = 1;
  const Averaged local(settings, last_save(settings, {.last_step = 400}), 0);
  EXPECT_FALSE(std::isnan(local.of("u_mean", 0)(8, 0, 0)));
  EXPECT_TRUE(std::isnan(local.of("u_mean", 1)(8, 0, 0)));
}

TEST(Pulsations, AreNeitherAnErrorNorADrift) {
  const Case settings = pulsating("0.13", "");
  const Statistics statistics = last_save(settings, {.last_step = 1985}).statistics(settings);
  const Convergence& found = statistics.convergence();
  EXPECT_TRUE(found.converged) << found.verdict;
  EXPECT_NEAR(found.friction_velocity, std::sqrt(0.03), 1e-4);
  EXPECT_LT(found.friction_error.value(), 1e-3);
  EXPECT_LT(found.stress_balance_error.value(), 1e-3);
  EXPECT_NEAR(values(statistics, "u_mean")[8], 0.15, 1e-4);
  EXPECT_LT(largest(statistics.find("u_mean")->errors), 1e-4);
  EXPECT_NEAR(values(statistics, "walls/stress_x")[0], 0.03, 3e-5);
}

// journal/bugs/error-of-the-mean-along-z.md has the check against seeds.
TEST(LocalAverages, AllowForTheSlowWanderingOfTheFlowAlongZ) {
  const Case settings = parse_case(R"(
    grid = { size = [4, 1, 2], cells = [16, 16, 16], stretch = 1.5 }
    walls.top = "free-slip"
    flow.re_bulk = 1800
    time.steps = 1
    statistics = { start_time = 50, averages = [{ keep = ["x"] }] })",
                                   "open.toml");
  const MemorySave save = last_save(settings, {.last_step = 4000, .scheme = Scheme::rk3_one_solve});
  const Statistics planes = save.statistics(settings);
  const double least = planes.convergence().wandering.shifts_of_velocity(
      -0.1, {values(planes, "u_mean")[15], 0})[1][1];
  EXPECT_GT(least, 0.001);
  // The floor is a difference of two means, so it is rounded.
  EXPECT_GE(planes.find("moments/w_mean")->errors[15], least * (1 - 1e-12));
  LocalAverage local(settings, 0, ObservedSummary::decoded(save.observers).windows,
                     planes.convergence());
  local.read(*save.arrays, [&](const LocalPart& part) {
    EXPECT_GT(part.quantities[kOfW].errors.back(), 0.9 * least);
  });
}

TEST(LocalAverages, AreRefusedWithTheCause) {
  const auto expect_refusal = [](std::string_view keys, const char* cause) {
    EXPECT_THAT([&] { small_channel(fmt::format("[[statistics.averages]]\n{}", keys)); },
                testing::ThrowsMessage<BadInput>(HasSubstr(cause)));
  };
  expect_refusal("keep = []", "only repeat");
  expect_refusal("keep = ['y']", "\"z\"");
  expect_refusal("phases = 8", "a period of its own");
  expect_refusal("phases = 2\nperiod = 1", "at least 4");
  expect_refusal("keep = ['x']\nperiod = 1", "only with phases");
}

// The walls of this Couette flow reach their speed long before its average begins.
TEST(ChangingWalls, HaveTheStressOfTheirVelocityWhileTheyAreAveraged) {
  const Case settings = parse_case(R"(
    [grid]
    size = [8, 2, 8]
    cells = [4, 8, 4]
    [flow]
    viscosity = 1
    [walls]
    top_velocity = [[0, [0, 0]], [1, [3, 4]]]
    [initial]
    kind = "rest"
    [time]
    steps = 1
    dt = 0.1
    [statistics]
    start_time = 0
    every_steps = 1)",
                                   "ramp.toml");
  const MemorySave save = last_save(settings, {.last_step = 300});
  const Statistics late = save.statistics(settings, 15);
  EXPECT_NEAR(values(late, "walls/stress_x")[1], -1.5, 1e-9);
  EXPECT_NEAR(values(late, "walls/power")[1], 12.5, 1e-9);
  EXPECT_NEAR(late.friction_velocity(), std::sqrt(2.5), 1e-9);
  EXPECT_LT(late.convergence().stress_balance_error.value(), 1e-9);
  EXPECT_THAT(save.statistics(settings).convergence().verdict, HasSubstr("the drive changes"));
}

TEST(ChangingWinds, GiveTheVeerFromTheWindWhileItIsAveraged) {
  const auto veer = [](std::string_view wind, const std::string& name) {
    const Case settings = parse_case(fmt::format(R"(
      grid = {{ size = [8, 1, 8], cells = [4, 8, 4] }}
      walls.top = "free-slip"
      flow = {{ viscosity = 0.5, rotation = [0, 1, 0], geostrophic_wind = {} }}
      initial.kind = "laminar"
      time = {{ steps = 1, dt = 0.1 }}
      statistics.start_time = 20)",
                                                 wind),
                                     "ekman.toml");
    return values(last_save(settings, {.last_step = 250}).statistics(settings), name)[0];
  };
  for (const char* name : {"walls/veer", "moments/veer"})
    EXPECT_NEAR(veer("[[0, [1, 0]], [1, [0, 1]]]", name), veer("[0, 1]", name), 1e-6);
}

TEST(SlidingWalls, LeaveTheErrorOfAFreeBulkVelocityAsItIs) {
  const auto error = [](double speed) {
    const Case settings = parse_case(fmt::format(R"(
      grid = {{ size = [8, 1, 8], cells = [4, 8, 4] }}
      walls = {{ top = "free-slip", bottom_velocity = [{}, 0] }}
      flow = {{ viscosity = 0.1, pressure_gradient = [[0, 0.3], [1, 0.6]] }}
      initial.kind = "laminar"
      time = {{ steps = 1, dt = 0.1 }}
      statistics = {{ start_time = 2, window = 1 }})",
                                                 speed),
                                     "belt.toml");
    const MemorySave save = last_save(settings, {.last_step = 400});
    return save.statistics(settings).convergence().bulk_error.value();
  };
  EXPECT_NEAR(error(-3), error(0), 1e-9);
}

}  // namespace
}  // namespace millrace
