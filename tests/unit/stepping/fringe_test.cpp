// A flow that enters the box from a precursor, or with a given profile.
#include <gmock/gmock.h>

#include "base/bit_sum.hpp"
#include "base/json.hpp"
#include "base/vector_width.hpp"
#include "case/case_file.hpp"
#include "case/map_keys.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

constexpr Method kDouble = Scheme::rk3_one_solve;
constexpr std::array kMethods{kDouble, kMixed};

constexpr std::string_view kChannel = R"(
    grid = {size = [9, 1, 2.4], cells = [45, 20, 22], stretch = 1.2}
    walls.top = "free-slip"
    time.steps = 1
    )";
constexpr std::string_view kWind = R"(
    flow = {viscosity = 1e-3, geostrophic_wind = [1, 0.2], rotation = [0, 0.05, 0]}
    )";
constexpr std::string_view kTurbine = R"(
    turbines = [{position = [2, -0.5, 1.6], diameter = 0.8, thrust_coefficient = 2, yaw = 10}]
    )";
constexpr std::string_view kScalars = R"(
    scalars = [{name = "heat", bottom_value = 0, top_value = 1, buoyancy = 0.05, noise = 0.1},
               {name = "smoke", bottom_flux = 1e-3, inflow = 2}]
    )";

Case case_from(std::initializer_list<std::string_view> parts, const NamedMaps& maps = {}) {
  const std::string text = fmt::format("{}", fmt::join(parts, "\n"));
  return parse_case(with_maps(text, "case", [&](auto&&...) { return maps; }), "case");
}

Case farm(std::string_view kind) {
  return case_from({kChannel, kWind, kTurbine, kScalars,
                    fmt::format("inflow = {{kind = '{}', x = [6.5, 9], z = [0, 0.9]}}", kind)});
}

CellMap map_of(double lx, double lz, Index nx, Index nz,
               const std::function<double(double, double)>& value) {
  std::vector<float> values;
  for (Index k = 0; k < nz; ++k)
    for (Index i = 0; i < nx; ++i)
      values.push_back(static_cast<float>(value((i + 0.5) * lx / nx, (k + 0.5) * lz / nz)));
  return {{{0, 1}, {0, nz}, {0, nx}}, values};
}

TEST(Fringe, WithNothingInTheBoxTheFlowHasTheBitsOfItsPrecursor) {
  const std::string_view heat = "scalars = [{name = 'heat', bottom_flux = 1e-3, buoyancy = 0.1}]";
  for (const Method method : kMethods)
    for (const std::string_view drive : {kWind, {"flow.re_bulk = 2000"}, {"flow.re_tau = 120"}}) {
      Outcome fed =
          simulate(case_from({kChannel, drive, heat, "inflow.kind = 'precursor'",
                              "inflow.x = [6, 9]", drive == kWind ? "inflow.z = [1, 2]" : ""}),
                   {method, 30, 2, 2});
      const auto& arrays = fed.arrays.values();
      for (const std::string name : {"u", "v", "w", "p", "scalar_heat"})
        EXPECT_TRUE(arrays.at(name) == arrays.at("precursor_" + name)) << name << drive;
      EXPECT_EQ(fed.rows.back()["inflow_re_tau"], fed.rows.back().re_tau);
    }
}

TEST(Fringe, ThePrecursorKnowsNothingOfWhatStandsInTheBox) {
  const std::string_view step = "time.dt = 0.03", drive = "flow.re_bulk = 2000";
  Outcome periodic = simulate(case_from({kChannel, drive, step}), {kDouble, 20});
  Outcome fed = simulate(
      case_from({kChannel, drive, step, kTurbine, "inflow = {kind = 'precursor', x = [6, 9]}"}),
      {kDouble, 20});
  EXPECT_TRUE(periodic.arrays.values().at("u") == fed.arrays.values().at("precursor_u"));
  EXPECT_GT(distance(periodic.arrays, fed.arrays), 0.1);
}

// Without a fringe the flow would slow down, until the gradient balanced the thrust too.
TEST(Fringe, AWakeDoesNotComeRoundAndTheFlowRateIsTheInflows) {
  for (const char* kind : {"precursor", "mean"}) {
    const Case settings = case_from(
        {kChannel, kTurbine, "flow = {viscosity = 0.005, pressure_gradient = 0.015}",
         "initial.kind = 'laminar'", fmt::format("inflow = {{kind = '{}', x = [5, 8]}}", kind)});
    Outcome outcome = simulate_until(settings, kMixed, 25);
    const auto deficit_between = [&](double from, double to) {
      double largest = 0;
      const View u = outcome.arrays["u"];
      const double frame = settings.flow.frame_velocity;
      for (Index i = 0; i < u.box.x.end; ++i) {
        const double x = std::fmod(i * settings.grid.dx() + frame * outcome.rows.back().time, 9);
        for (Index j = 0; j < u.box.y.end && x >= from && x <= to; ++j)
          for (Index k = 0; k < u.box.z.end; ++k)
            largest = std::max(largest, std::abs(u(j, k, i) + frame -
                                                 1.5 * (1 - std::pow(settings.grid.y(j), 2))));
      }
      return largest;
    };
    EXPECT_GT(deficit_between(4, 5), 0.2) << kind;
    EXPECT_LT(deficit_between(8, 9), 0.01) << kind;
    EXPECT_NEAR(outcome.rows.back().bulk_velocity, 1, 0.003) << kind;
  }
}

// Its pressure passes through the moving grid far faster than that of any eddy.
TEST(Fringe, TheNarrowestTakesUnderAThirdMoreSteps) {
  const std::string_view drive = "flow.re_bulk = 2000";
  const auto steps = [&](std::string_view inflow) {
    return simulate_until(case_from({kChannel, drive, inflow}), kMixed, 12).rows.size();
  };
  EXPECT_LT(3 * steps("inflow = {kind = 'mean', x = [7.4, 9]}"), 4 * steps(""));
}

// Each wave along z of a Gaussian line source in a uniform stream decays as exp(rate x), where
// rate = (U - sqrt(U^2 + 4 D^2 k^2)) / (2 D).
TEST(Fringe, ALaminarPlumeEntersCleanAndHasItsClosedForm) {
  static constexpr double kWidth = 0.2, kDiffusivity = 0.04, kX = 2, kZ = 1.5;
  const auto source = [](double x, double z) {
    return std::exp(-(std::pow(x - kX, 2) + std::pow(z - kZ, 2)) / (2 * kWidth * kWidth)) /
           (2 * M_PI * kWidth * kWidth);
  };
  const auto plume = [](double x, double z) {
    double sum = 0;
    for (int mode = -20; mode <= 20; ++mode) {
      const double k = 2 * M_PI * mode / 3, root = std::hypot(1, 2 * kDiffusivity * k);
      const double rate = (1 - root) / (2 * kDiffusivity);
      sum += std::exp(rate * (x - kX) + (rate * rate - k * k) * kWidth * kWidth / 2) *
             std::cos(k * (z - kZ)) / (3 * root);
    }
    return sum;
  };
  for (const auto& [method, kind] : {std::pair(kDouble, "mean"), {kMixed, "precursor"}}) {
    const Case settings =
        case_from({"grid = {size = [8, 2, 3], cells = [128, 2, 48]}", "time.steps = 1",
                   "walls = {bottom_velocity = [1, 0], top_velocity = [1, 0]}",
                   "flow = {viscosity = 0.04, bulk_velocity = 1, frame_velocity = 0.7}",
                   "initial.kind = 'laminar'", "forces = [{path = 'maps'}]",
                   "scalars = [{name = 'smoke', initial = 3, inflow = 0}]",
                   fmt::format("inflow = {{kind = '{}', x = [6, 8]}}", kind)},
                  {{"source", map_of(8, 3, 128, 48, source)}});
    Outcome outcome = simulate_until(settings, method, 20);
    const View smoke = outcome.arrays["scalar_smoke"];
    double upstream = 0, downstream = 0;
    for (Index k = 0; k < 48; ++k)
      for (Index i = 0; i < 128; ++i) {
        const double x = std::fmod((i + 0.5) / 16 + 0.7 * outcome.rows.back().time, 8);
        if (x < 1) upstream = std::max(upstream, std::abs(smoke(0, k, i)));
        if (x > 3 && x < 5.8)
          downstream = std::max(downstream, std::abs(smoke(0, k, i) - plume(x, (k + 0.5) / 16)));
      }
    EXPECT_LT(upstream, 1e-3 * plume(3, kZ)) << kind;
    EXPECT_LT(downstream, 5e-3 * plume(3, kZ)) << kind;
    RecordProperty(kind, fmt::format("{} {}", upstream / plume(3, kZ), downstream / plume(3, kZ)));
  }
}

double hill(double x, double /*z*/) {
  return std::abs(x - 3) < 1.5 ? 0.1 * (1 + std::cos(M_PI * (x - 3) / 1.5)) : 0;
}

TEST(Fringe, AHillStandsInTheFlowOfAFlatWall) {
  const Case settings =
      case_from({"grid = {size = [12, 1, 1], cells = [60, 24, 4]}", "time.steps = 1",
                 "walls.top = 'free-slip'", "flow = {viscosity = 0.01, pressure_gradient = 0.03}",
                 "initial.kind = 'laminar'", "surface.path = 'maps'",
                 "inflow = {kind = 'precursor', x = [8, 11]}"},
                {{"height", map_of(12, 1, 60, 1, hill)}});
  Outcome outcome = simulate_until(settings, kDouble, 15);
  const View u = outcome.arrays["u"], flat = outcome.arrays["precursor_u"];
  for (Index j = 0; j < 24; ++j) EXPECT_NEAR(u(j, 0, 57), flat(j, 0, 57), 0.005) << j;
  EXPECT_GT(u(23, 0, 15), 1.05 * flat(23, 0, 15));
  EXPECT_NEAR(u(1, 0, 15), 0, 1e-3);
  EXPECT_NEAR(outcome.rows.back().bulk_velocity, 1, 0.002);
}

TEST(Fringe, BitsAreTheSameOnAnyThreadsAndVectorsAndAfterARestore) {
  for (const auto& [method, kind] :
       {std::pair(kDouble, "precursor"), {kMixed, "precursor"}, {kMixed, "mean"}}) {
    const Case settings = farm(kind);
    const Outcome first = simulate(settings, {method, 8, 2, 2});
    for (const int bits : {256, 512}) {
      limit_vector_width(bits);
      Plan plan{method, 3, 2, 2, bits / 128 + 1};
      Outcome saved = simulate(settings, plan);
      plan.steps = 5;
      plan.saved = &saved;
      plan.watched = bits == 256;
      plan.settle_every = 2;
      EXPECT_TRUE(same_bits(first, simulate(settings, plan))) << kind << bits;
    }
    EXPECT_LT(distance(first.arrays, simulate(settings, {method, 8, 3, 1}).arrays),
              method.either(1e-11, 1e-5));
  }
}

void with_farm(const char* kind, const std::function<void(Simulation&, Team&)>& body) {
  const Case settings = kMixed.for_case(farm(kind));
  run_in_process(Layout::even(settings.grid, 1, 1, PressureMethod::surface, kMixed.scheme), 1,
                 [&](Team& team) {
                   Simulation simulation(settings, team);
                   simulation.start();
                   for (int step = 0; step < 3; ++step) simulation.advance();
                   body(simulation, team);
                 });
}

// Too long a step is dropped by both flows, and leaves no trace in either.
TEST(Fringe, BothFlowsHalveAStepThatEitherRefuses) {
  const Case settings =
      case_from({kChannel, "flow.re_bulk = 2000", "initial.kind = 'laminar'", "time.cfl = 40",
                 "inflow = {kind = 'precursor', x = [6, 9]}", kTurbine});
  const Outcome halved = simulate(settings, {.scheme = kDouble, .sizes = {1.6}});
  const double dt = halved.rows.back().dt;
  ASSERT_LT(dt, 1);
  EXPECT_TRUE(same_bits(halved, simulate(settings, {.scheme = kDouble, .sizes = {dt}})));
}

void flip(const SplitView& field, Index i) {
  auto& value = const_cast<float&>(std::get<BasicView<const float>>(field.fluctuation)(9, 4, i));
  value = std::bit_cast<float>(bits_of(value) ^ 1U);
}

TEST(Fringe, AFlipInThePrecursorIsFound) {
  for (const bool steps : {true, false})
    for (const auto field : {&Flow::u, &Flow::v, &Flow::p, &Flow::p_before}) {
      const auto damage = [&](Simulation& simulation, Team&) {
        flip(simulation.flow().ambient->*field, 7);
        steps ? static_cast<void>(simulation.advance()) : simulation.verify();
      };
      EXPECT_THAT(
          [&] { with_farm("precursor", damage); },
          testing::ThrowsMessage<WrongBits>(testing::ContainsRegex("the field|the pressure")));
    }
  const auto damage = [](Simulation& simulation, Team&) {
    const_cast<double&>(simulation.flow().ambient->u.profile[5]) *= 1 + 1e-15;
    simulation.advance();
  };
  EXPECT_THAT([&] { with_farm("mean", damage); },
              testing::ThrowsMessage<WrongBits>(testing::HasSubstr("means")));
}

// A lone rank's first message in a step is that of the precursor's totals, and the blend follows.
TEST(Fringe, AFlipInWhatTheBlendReadsIsFound) {
  const auto damage = [](Simulation& simulation, Team& team) {
    const SplitView delivered = simulation.flow().ambient->u;
    simulation.advance();
    team.mesh.trace([delivered, done = false](const MeshEvent&) mutable {
      if (!std::exchange(done, true)) flip(delivered, 38);
    });
    simulation.advance();
  };
  EXPECT_THAT([&] { with_farm("precursor", damage); },
              testing::ThrowsMessage<WrongBits>(testing::HasSubstr("predicted")));
}

TEST(Fringe, ItsSpeedsAreThoseOfTheInflowAndItIsStoredWithANewVersion) {
  const std::string_view drive = "flow.re_tau = 120";
  const Case fed =
      case_from({kChannel, drive, kTurbine, kScalars, "inflow = {kind = 'mean', x = [6, 9]}"});
  EXPECT_EQ(fed.flow, case_from({kChannel, drive}).flow);
  EXPECT_EQ(Json(fed)["version"], 5);
  EXPECT_EQ(Json(fed).get<Case>(), fed);
  EXPECT_FALSE(Json(case_from({kChannel, drive})).contains("inflow"));
}

TEST(Fringe, WhatCannotBeDoneRightlyIsRefused) {
  const std::string usual = "flow.re_bulk = 2000\ninflow = {kind = 'precursor', x = [6, 9]}\n";
  const std::string mean = "inflow = {kind = 'mean', x = [6, 9]}\nflow.viscosity = 1e-3\n";
  const std::vector<std::pair<std::string, std::string>> all{
      {"flow.re_bulk = 2000\ninflow.x = [6, 9]", "kind"},
      {"flow.re_bulk = 2000\ninflow = {kind = 'mean', z = [0, 1]}", "x = [21.0, 24.0]"},
      {"flow.re_bulk = 2000\ninflow = {kind = 'mean', x = [8, 9]}", "at least 8 cells"},
      {"flow.re_bulk = 2000\ninflow = {kind = 'mean', x = [9, 6]}", "at least 8 cells"},
      {"flow.re_bulk = 2000\ninflow = {kind = 'mean', x = [6, 10]}", "the box's 9"},
      {"flow.re_bulk = 2000\ninflow = {kind = 'mean', x = [0, 9]}", "no flow outside"},
      {"flow.re_bulk = 2000\nscalars = [{name = 'a', inflow = 0}]", "no [inflow]"},
      {"flow.re_bulk = 2000\ninflow = {kind = 'mean', x = [0, 2]}" + std::string(kTurbine),
       "on turbine 1"},
      {usual + "solver.scheme = 'rk3'", "rk3"},
      {usual + "statistics.averages = [{keep = ['z']}]", "an average along its fringe"},
      {usual + "surface = {shape = 'sinusoid', height = 0.1, spacing = 0}", "ground is raised"},
      {mean + "scalars = [{name = 'a'}]", "needs a flow through the box"},
      {mean + "flow.bulk_velocity = [[0, 1], [1, 2]]", "cannot follow a drive"},
      {mean + "flow.bulk_velocity = 1\ninitial = {kind = 'job', job = 1}", "add profile"}};
  for (const auto& refused : all)
    EXPECT_THAT(
        [&] {
          case_from({kChannel, refused.first});
        },
        testing::ThrowsMessage<BadInput>(testing::HasSubstr(refused.second)));
}

}  // namespace
}  // namespace millrace
