// The map that removes a scalar.
#include <gmock/gmock.h>

#include "base/json.hpp"
#include "case/case_file.hpp"
#include "case/map_keys.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

constexpr Index kCells = 64;
constexpr double kLength = 8;

CellMap along_x(const std::function<double(double)>& value) {
  std::vector<float> values;
  for (Index i = 0; i < kCells; ++i)
    values.push_back(static_cast<float>(value((static_cast<double>(i) + 0.5) * kLength / kCells)));
  return {{{0, 1}, {0, 1}, {0, kCells}}, values};
}

// A uniform stream of speed 1, in which the scalar's diffusivity is 0.05.
Case stream_with(const NamedMaps& maps, std::string_view scalar = "", double frame = 0) {
  const std::string text = fmt::format(R"(
    grid = {{size = [{}, 2, 1], cells = [{}, 4, 4]}}
    walls = {{bottom_velocity = [1, 0], top_velocity = [1, 0]}}
    flow = {{viscosity = 0.05, bulk_velocity = 1, frame_velocity = {}}}
    initial.kind = "laminar"
    time.steps = 1
    [[forces]]
    path = "maps"
    [[scalars]]
    name = "smoke"
    {})",
                                       kLength, kCells, frame, scalar);
  return parse_case(with_maps(text, "case", [&](auto&&...) { return maps; }), "case");
}

TEST_P(EachMethod, AUniformDecayIsExponential) {
  const Case settings =
      stream_with({{"decay", along_x([](double) { return 0.5; })}}, "initial = 3");
  Row last = simulate_until(settings, GetParam(), 4).rows.back();
  EXPECT_NEAR(last["smoke_mean"] / (3 * std::exp(-0.5 * last.time)), 1, 1e-4);
}

TEST_P(EachMethod, ASourceAndADecayReachTheirSteadyWave) {
  constexpr double kWavenumber = 2 * M_PI / kLength, kRate = 0.5;
  for (const double frame : {0.0, 0.7}) {
    const Case settings =
        stream_with({{"decay", along_x([](double) { return kRate; })},
                     {"source", along_x([](double x) { return 1 + std::cos(kWavenumber * x); })}},
                    "", frame);
    Outcome outcome = simulate_until(settings, GetParam(), 25);
    const double damping = kRate + 0.05 * kWavenumber * kWavenumber;
    const auto steady = [&](double x, double, double) {
      return 1 / kRate + std::cos(kWavenumber * x - std::atan2(kWavenumber, damping)) /
                             std::hypot(kWavenumber, damping);
    };
    EXPECT_LT(error_in(outcome, settings, "scalar_smoke", steady), 3e-3) << frame;
  }
}

// It makes fluctuations out of a scalar that had none, which is no blow-up.
TEST_P(EachMethod, AStrongStripOfDecayClearsAUniformScalar) {
  const auto strip = [](double x) { return x < 2 ? 40 * std::pow(std::sin(M_PI * x / 2), 2) : 0; };
  const Case settings = stream_with({{"decay", along_x(strip)}}, "initial = 300", 0.7);
  Outcome outcome = simulate_until(settings, GetParam(), 16);
  EXPECT_LT(error_in(outcome, settings, "scalar_smoke", [](auto...) { return 0.0; }), 1e-2);
}

TEST(Decay, IsNeverNegativeAndIsStoredWithANewVersion) {
  EXPECT_THAT(
      [] {
        stream_with({{"decay", along_x([](double x) { return x - 1; })}});
      },
      testing::ThrowsMessage<BadInput>(testing::HasSubstr("a decay is 0 or more")));
  const Case settings = stream_with({{"decay", along_x([](double x) { return x; })}});
  EXPECT_EQ(Json(settings)["version"], 5);
  EXPECT_EQ(Json(settings).get<Case>(), settings);
}

}  // namespace
}  // namespace millrace
