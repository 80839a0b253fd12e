// Scalars and buoyancy, against exact solutions and conservation.
#include "case/step_size.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

TEST_P(EachMethod, ModesOfScalarsDecayAtTheirOwnRates) {
  const Case settings = case_of("size = [6.2832, 2, 6.2832]\ncells = [32, 48, 32]\nstretch = 2", R"(
    [flow]
    viscosity = 0.1
    frame_velocity = 0.2
    [[scalars]]
    name = "held"
    prandtl = 0.5
    bottom_value = 1.0
    top_value = 1.0
    [[scalars]]
    name = "insulated"
    prandtl = 2.0)");
  const auto held = [](double x, double y, double time) {
    return 1 + std::sin(x) * std::cos(M_PI * y / 2) * std::exp(-0.2 * (1 + M_PI * M_PI / 4) * time);
  };
  const auto insulated = [](double y, double z, double time) {
    return std::cos(z) * std::cos(M_PI * y) * std::exp(-0.05 * (1 + M_PI * M_PI) * time);
  };
  Arrays start = sample(settings.grid, [](int, double, double, double) { return 0; });
  sample_scalar(settings.grid, start["scalar_held"],
                [&](double x, double y, double) { return held(x, y, 0); });
  sample_scalar(settings.grid, start["scalar_insulated"],
                [&](double, double y, double z) { return insulated(y, z, 0); });
  Outcome outcome = simulate_until(settings, GetParam(), 1, &start);
  const double time = outcome.rows.back().time;
  EXPECT_LT(error_in(outcome, settings, "scalar_held",
                     [&](double x, double y, double) { return held(x, y, time); }),
            2e-3);
  EXPECT_LT(error_in(outcome, settings, "scalar_insulated",
                     [&](double, double y, double z) { return insulated(y, z, time); }),
            4e-3);
}

TEST_P(EachMethod, TheConductingProfileIsSteady) {
  for (const char* walls :
       {"bottom_value = 2\ntop_value = -1", "bottom_flux = 0.3\ntop_value = 1",
        "bottom_value = 1\ntop_flux = 0.2", "bottom_flux = -0.1\ntop_flux = -0.3"}) {
    const Case settings =
        case_of("size = [1, 2, 1]\ncells = [4, 24, 4]\nstretch = 2", fmt::format(R"(
      [flow]
      viscosity = 0.1
      [initial]
      kind = "rest"
      [[scalars]]
      name = "heat"
      source = 0.2
      {})",
                                                                                 walls));
    const Outcome later = simulate(settings, {GetParam(), 20});
    EXPECT_LT(distance(later.arrays, simulate(settings, {GetParam(), 0}).arrays), 1e-12) << walls;
    Row last = later.rows.back();
    EXPECT_NEAR(last["heat_bottom_flux"] + last["heat_top_flux"], -0.4, 1e-12) << walls;
  }
}

TEST_P(EachMethod, AScalarIsConservedToRoundOff) {
  Case settings = case_of("size = [4, 2, 2]\ncells = [20, 160, 18]\nstretch = 2", R"(
    [flow]
    re_bulk = 2000
    [[scalars]]
    name = "heat"
    prandtl = 0.7
    bottom_flux = 0.004
    top_flux = -0.001
    source = 0.002
    buoyancy = 0.5
    noise = 0.5)");
  // The limit at the walls would keep v from crossing a cell. It does not bind `rk3`.
  if (GetParam().scheme != Scheme::rk3) settings.time.cfl = 1.75 * kDefaultCfl;
  Outcome outcome = simulate(settings, {GetParam(), 60, 2, 2});
  EXPECT_GT(largest_cfl_in_y(settings.grid, outcome.arrays, outcome.rows.back().dt),
            kExplicitCflInY);
  const auto made = [](Row from, Row to) {
    return std::abs(to["heat_mean"] - from["heat_mean"] - 0.0035 * (to.time - from.time));
  };
  // A float's rounding adds up as a random walk, of about 3e-10 a step.
  for (std::size_t n = 1; n < outcome.rows.size(); ++n)
    EXPECT_LT(made(outcome.rows[n - 1], outcome.rows[n]), GetParam().either(1e-15, 1.5e-9)) << n;
  Row last = outcome.rows.back();
  EXPECT_LT(made(outcome.rows.front(), last), GetParam().either(1e-15, 1e-8));
  double mean = 0;
  for (Index n = 0; const double value : outcome.arrays.values().at("scalar_heat"))
    mean += value * settings.grid.dy(n++ / (20 * 18)) / (2 * 20 * 18);
  EXPECT_NEAR(mean, last["heat_mean"], GetParam().either(1e-14, 3e-9));
  if (GetParam().precision != Precision::mixed) return;

  // One walk in sixteen passes 3e-9 by chance. A leak would take them all there.
  constexpr Index kWalks = 6;
  double squares = 0;
  for (Index seed = 1; seed <= kWalks; ++seed) {
    settings.initial.seed = seed;
    const std::vector<Row> rows = simulate(settings, {GetParam(), 60, 2, 2}).rows;
    squares += std::pow(made(rows.front(), rows.back()), 2);
  }
  EXPECT_LT(std::sqrt(squares / kWalks), 3e-9);
}

// As when a temperature is in kelvins.
TEST_P(EachMethod, AScalarsZeroMakesNoDifference) {
  const auto run = [&](double zero) {
    return simulate(case_of("size = [4, 2, 2]\ncells = [16, 32, 12]\nstretch = 2",
                            fmt::format(R"(
      [flow]
      re_bulk = 1000
      [[scalars]]
      name = "heat"
      bottom_value = {}
      top_value = {}
      buoyancy = 0.1)",
                                        zero, zero + 1)),
                    {GetParam(), 40, 2})
        .rows.back();
  };
  Row celsius = run(0);
  Row kelvin = run(273);
  // In float the two agree only until one rounding goes the other way.
  const double allowed = GetParam().either(1e-9, 3e-8);
  EXPECT_NEAR(kelvin["heat_top_flux"] / celsius["heat_top_flux"], 1, allowed);
  EXPECT_NEAR(kelvin.turbulent_energy / celsius.turbulent_energy, 1, allowed);
}

// The box holds one wave of the critical length.
TEST_P(EachMethod, ConvectionSetsInAtARayleighNumberOf1708) {
  const auto growth_at = [&](double rayleigh) {
    const Case settings = case_of("size = [4.0316, 2, 4]\ncells = [32, 40, 2]\nstretch = 1",
                                  fmt::format(R"(
      [flow]
      viscosity = 0.1
      [initial]
      kind = "rest"
      [[scalars]]
      name = "heat"
      bottom_value = 1.0
      top_value = 0.0
      buoyancy = {}
      noise = 1e-6)",
                                              rayleigh * 0.1 * 0.1 / 8));
    const std::vector<Row> rows = simulate_until(settings, GetParam(), 40).rows;
    const Row& middle = rows[rows.size() * 3 / 4];
    return std::log(rows.back().turbulent_energy / middle.turbulent_energy) /
           (rows.back().time - middle.time);
  };
  const double below = growth_at(1650);
  const double above = growth_at(1750);
  EXPECT_NEAR(1650 + 100 * below / (below - above), 1707.76, 12);
}

TEST_P(EachMethod, AnInternalWaveHasItsFrequency) {
  const Case settings = case_of("size = [6.2832, 2, 1]\ncells = [48, 48, 2]", R"(
    [flow]
    viscosity = 0
    [[scalars]]
    name = "heat"
    buoyancy = 4.0)");
  constexpr double kAmplitude = 1e-6;
  const double m = M_PI / 2;
  Arrays start = sample(settings.grid, [&](int c, double x, double y, double) {
    return kAmplitude * (c == kU   ? m * std::sin(x) * std::sin(m * y)
                         : c == kV ? std::cos(x) * std::cos(m * y)
                                   : 0);
  });
  sample_scalar(settings.grid, start["scalar_heat"], [](double, double y, double) { return y; });
  // Where v passes through zero, an error in the frequency shows most.
  const double frequency = 2 / std::sqrt(1 + m * m);
  Outcome outcome = simulate_until(settings, GetParam(), 2.5 * M_PI / frequency, &start);
  const double swing = kAmplitude * std::cos(frequency * outcome.rows.back().time);
  EXPECT_LT(
      error_in(outcome, settings, "v",
               [&](double x, double y, double) { return swing * std::cos(x) * std::cos(m * y); }),
      0.02 * kAmplitude);
}

}  // namespace
}  // namespace millrace
