// Samples favour no phase of any period that a case has.
#include <gtest/gtest.h>

#include <numbers>

#include "analysis/statistics/windows.hpp"
#include "case/case_file.hpp"

namespace millrace {
namespace {

constexpr double kStep = 0.02, kTurn = 2 * std::numbers::pi;
constexpr Index kEvery = 20, kSamples = 600;
constexpr double kSpacing = kStep * kEvery;

enum class Steps { fixed, free, following_the_period };

Case case_with(std::string_view keys, Steps steps) {
  return parse_case(
      fmt::format(R"(
      grid = {{size = [4, 2, 2], cells = [16, 12, 12]}}
      flow.viscosity = 0.01
      initial.kind = 'laminar'
      time.steps = 1
      {}
      statistics.every_steps = {}
      {})",
                  steps == Steps::fixed ? fmt::format("time.dt = {}", kStep) : "", kEvery, keys),
      "tones.toml");
}

struct Leans {
  double plain, costly;
};

// The size of the samples' mean of a wave with that frequency.
Leans leans_at(double frequency, const Case& settings, Steps steps, Index samples = kSamples) {
  Windows windows = Windows::for_case(settings);
  windows.length = 1e9;
  std::array<Phasor, 2> sums{};
  std::array<double, 2> weights{};
  // A step that follows the flow locks to its period.
  const auto size_at = [&](double time) {
    return kStep * (steps == Steps::following_the_period
                        ? 1 + 0.05 * std::sin(kTurn * frequency * time)
                        : 1);
  };
  double time = 0;
  for (Index step = 1; step <= samples * kEvery; ++step) {
    const double dt = size_at(time), weight = (dt + size_at(time + dt)) / 2;
    if (!windows.samples_step(settings, Step(step), time += dt, weight)) continue;
    const bool costly = windows.makes_costly(settings, time, weight);
    windows.add(settings, time, weight, costly);
    for (std::size_t kind = 0; kind < (costly ? 2U : 1U); ++kind) {
      sums.at(kind) += std::polar(weight, kTurn * frequency * time);
      weights.at(kind) += weight;
    }
  }
  EXPECT_NEAR(static_cast<double>(windows.total().samples), static_cast<double>(samples), 1);
  return {std::abs(sums[0]) / weights[0], std::abs(sums[1]) / weights[1]};
}

void expect_no_lean(double frequency, std::string_view keys, Leans most = {0.04, 0.2},
                    Index samples = kSamples) {
  for (const Steps steps : {Steps::fixed, Steps::free, Steps::following_the_period}) {
    const Leans found = leans_at(frequency, case_with(keys, steps), steps, samples);
    SCOPED_TRACE(fmt::format("at {} in {}, steps {}", frequency, keys, static_cast<int>(steps)));
    EXPECT_LT(found.plain, most.plain);
    EXPECT_LT(found.costly, most.costly);
  }
}

std::string both_periods(double of_walls, double of_pulsation, double wavenumber) {
  return fmt::format(R"(
      flow.bulk_velocity = 1.0
      flow.pulsation = {{amplitude = 0.1, period = {}}}
      walls.oscillation = {{amplitude = 0.1, period = {}, wavenumber = {}}})",
                     of_pulsation, of_walls, wavenumber);
}

TEST(Samples, FavourNoPhaseOfEitherForcingPeriod) {
  for (const double wavenumber : {0.0, kTurn / 4})
    for (const double other : {1.0, 2.7})
      for (const double harmonic : {1, 3}) {
        const double locked = harmonic * kSpacing;
        expect_no_lean(1 / kSpacing, both_periods(other * kSpacing, locked, wavenumber));
        expect_no_lean(1 / kSpacing, both_periods(locked, other * kSpacing, wavenumber));
      }
}

TEST(Samples, FavourNoPhaseOfABeatBetweenThem) {
  const double of_walls = 0.3137 / kSpacing;
  for (const double harmonic : {1, 2})
    expect_no_lean(1 / kSpacing,
                   both_periods(1 / of_walls, 1 / (1 / kSpacing - harmonic * of_walls), 0));
}

TEST(Samples, FavourNoPhaseOfTheGridsPassage) {
  const auto moving = [](double distance, std::string_view more) {
    return fmt::format("flow.bulk_velocity = 1.0\nflow.frame_velocity = {}\n{}",
                       distance / kSpacing, more);
  };
  const Leans plain_only{0.04, 2};  // the costly statistics are of whole planes
  expect_no_lean(1 / kSpacing, moving(2, "statistics.averages = [{keep = ['x']}]"), plain_only);
  expect_no_lean(
      1 / kSpacing,
      moving(0.25, "turbines = [{position = [1, 0, 1], diameter = 1.2, thrust_coefficient = 1.0}]"),
      plain_only);
}

TEST(Samples, FavourNoPhaseOfATimetableThatRepeats) {
  constexpr Index kFewer = 240;  // a table has at most a thousand pairs
  for (const double period : {kSpacing / 2, kSpacing, 4 * kSpacing}) {
    std::string pairs;
    for (Index n = 0; static_cast<double>(n) * period / 2 < kSpacing * kFewer; ++n)
      pairs += fmt::format("[{}, {}], ", static_cast<double>(n) * period / 2, 1 + n % 2);
    const Leans by_chance{0.18, 0.35};
    expect_no_lean(1 / period, fmt::format("flow.bulk_velocity = [{}]", pairs), by_chance, kFewer);
    expect_no_lean(1 / period,
                   fmt::format("{}\nscalars = [{{name = 'c', bottom_value = [{}]}}]",
                               both_periods(1.7, 2.3, 0), pairs),
                   by_chance, kFewer);
  }
}

TEST(Samples, ThatFellAtTwoPhasesOfThePulsationAreKnownToBeLocked) {
  const Case settings = case_with(both_periods(1.1, 2 * kSpacing, 0), Steps::fixed);
  for (const double spacing : {kSpacing, 1.13 * kSpacing}) {
    Windows windows = Windows::for_case(settings);
    windows.length = 1e9;
    for (Index n = 0; n < 40; ++n)
      windows.add(settings, spacing * static_cast<double>(n), kStep, false);
    EXPECT_EQ(windows.are_locked_to_forcing(settings, {0, 1}), spacing == kSpacing);
  }
}

TEST(Samples, OfAFixedStepAreSteeredFromTheFirst) {
  const Case settings = case_with(both_periods(1.1, kSpacing, 0), Steps::fixed);
  EXPECT_LT(leans_at(1 / kSpacing, settings, Steps::fixed, 12).plain, 0.2);
}

}  // namespace
}  // namespace millrace
