// A branch under its parent's case goes on with that flow.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "case/case_file.hpp"
#include "case/drives.hpp"
#include "case/map_keys.hpp"
#include "case/scales.hpp"
#include "case/start_report.hpp"

namespace millrace {
namespace {

// A file is named for its one map, which is uniform.
Case with_uniform_maps(const std::string& tables) {
  const auto read = [](const std::string& path, const auto& /*names*/) {
    return NamedMaps{{path, CellMap({{0, 1}, {0, 1}, {0, 1}}, std::array{0.01F})}};
  };
  const std::string text =
      "grid = { size = [6, 2, 3], cells = [16, 8, 12] }\ntime.steps = 1\nflow.viscosity = 1e-3\n";
  return parse_case(with_maps(text + tables, "a.toml", read), "a.toml");
}

// With random pairs for each @ in a form, and with their last value alone.
struct History {
  std::string whole, last;
};

History history_of(std::string_view form, std::mt19937& random) {
  History history;
  for (const char letter : form) {
    std::string pairs{letter}, value{letter};
    if (letter == '@') {
      std::vector<std::string> all;
      for (const double time : {0.0, 3.0, 9.9, 10.0}) {
        value = fmt::to_string(0.25 * static_cast<double>(random() % 6));
        all.push_back(fmt::format("[{}, {}]", time, value));
      }
      pairs = fmt::format("[{}]", fmt::join(all, ", "));
    }
    history.whole += pairs;
    history.last += value;
  }
  return history;
}

TEST(Branches, TakeTheFieldAsItIsWhateverTheTablesDidBefore) {
  constexpr std::array kDrives{"flow.bulk_velocity = @", "flow.pressure_gradient = @",
                               "flow.pressure_gradient = 0",
                               "flow.rotation = [0, 0.05, 0]\nflow.geostrophic_wind = [@, @]"};
  constexpr std::array kWalls{"", "", "walls.top_velocity = [@, @]",
                              "walls = { top_velocity = [@, 0], bottom_velocity = [@, 0] }"};
  constexpr std::array kScalars{"bottom_value = @, top_value = @", "bottom_flux = @, top_value = 0",
                                "top_value = 0"};
  std::mt19937 random(1);
  const auto any_of = [&](const auto& all) { return all.at(random() % all.size()); };
  for (int trial = 0; trial < 300; ++trial) {
    const History history = history_of(
        fmt::format("flow.frame_velocity = 0\n{}\n{}\nforces = [{{ path = '{}', factor = @ }}]\n"
                    "scalars = [{{ name = 'heat', buoyancy = 1, {} }}]",
                    any_of(kDrives), any_of(kWalls), any_of(kMapsOfForces), any_of(kScalars)),
        random);
    const Case parent = with_uniform_maps(history.whole);
    const double time = any_of(std::array{10.0, 11.0, 41.0, 1e4});
    const auto changes_for = [&](const Case& child) {
      return report_on(conversion_between(parent, time, 0, child), parent.grid, child).changes;
    };
    ASSERT_THAT(changes_for(with_uniform_maps(history.last)), testing::IsEmpty()) << history.whole;
    // A flow rate that begins anew at another value leaves no choice.
    if (parent.flow.bulk_velocity && parent.flow.bulk_velocity != bulk_velocity_at(parent, time))
      continue;
    ASSERT_THAT(changes_for(parent), testing::IsEmpty()) << history.whole;
  }
}

TEST(Branches, AreNotMultipliedWhileTheParentSwingsThroughRest) {
  const auto under = [](std::string_view wind) {
    return with_uniform_maps(
        fmt::format("flow.rotation = [0, 0.5, 0]\nflow.geostrophic_wind = [{}, 0]", wind));
  };
  const Case lull = under("[[10, 1], [10.1, 0.5]]"), later = under("0.6");
  const Case reversal = with_uniform_maps("flow.pressure_gradient = [[10, 1], [10.1, -1]]");
  const Case reversed = with_uniform_maps("flow.pressure_gradient = -1.2");
  for (int time = 11; time < 40; time += 2) {
    EXPECT_LT(std::abs(conversion_between(lull, time, 0, later).factor), 1.21) << time;
    EXPECT_LT(std::abs(conversion_between(reversal, time, 0, reversed).factor), 1.21) << time;
  }
}

TEST(Branches, GoByTheDragThatTheParentHadThen) {
  const auto forest = [](std::string_view factor) {
    return with_uniform_maps(fmt::format(
        "flow.pressure_gradient = 1\nforces = [{{ path = 'quadratic_drag', factor = {} }}]",
        factor));
  };
  const Case grown = forest("[[5, 0], [5.001, 20]]"), bare = forest("0");
  EXPECT_NEAR(conversion_between(grown, 5.002, 0, bare).factor, 1, 0.02);
  const Case rate = with_uniform_maps("flow.bulk_velocity = 1");
  EXPECT_EQ(conversion_between(grown, 200, 0, rate), conversion_between(forest("20"), 0, 0, rate));
}

TEST(Branches, AreScaledByTheirDriveAndNotByTheirObstacles) {
  constexpr std::array kObstacles{
      "",
      "forces = [{ path = 'quadratic_drag', factor = 20 }]",
      "forces = [{ path = 'linear_drag', factor = 50 }]",
      "canopy = { height = 0.5, drag = 3 }",
      "turbines = [{ position = [1, 0, 1], diameter = 1.8, thrust_coefficient = 2 }]",
      "surface = { shape = 'sinusoid', height = 0.5, spacing = [6, 0] }"};
  const auto under = [](std::string_view drive, const char* obstacle) {
    return with_uniform_maps(fmt::format("flow.{}\n{}", drive, obstacle));
  };
  for (const char* before : kObstacles)
    for (const char* after : kObstacles) {
      const Case parent = under("pressure_gradient = 0.01", before);
      const Case child = under("pressure_gradient = 0.01", after);
      EXPECT_THAT(report_on(conversion_between(parent, 9, 0, child), parent.grid, child).changes,
                  testing::IsEmpty())
          << before << " to " << after;
      EXPECT_GT(conversion_between(parent, 9, 0, under("pressure_gradient = 1", after)).factor, 9)
          << before << " to " << after;
    }
  const Case rate = under("bulk_velocity = 1", "");
  for (const char* after : kObstacles)
    EXPECT_EQ(conversion_between(rate, 9, 0, under("pressure_gradient = 0.01", after)).factor,
              conversion_between(rate, 9, 0, under("pressure_gradient = 0.01", "")).factor);
}

TEST(Branches, AreHardlyScaledForAPulsationThatHardlyDiffers) {
  for (const char* drive : {"bulk_velocity = 1", "pressure_gradient = 0.01"}) {
    const auto pulsed = [&](double amplitude) {
      return with_uniform_maps(fmt::format(
          "flow.{}\nflow.pulsation = {{ amplitude = {}, period = 8 }}", drive, amplitude));
    };
    for (const double time : {9.0, 10.0, 13.0, 14.5})
      EXPECT_NEAR(conversion_between(pulsed(0.5), time, 0, pulsed(0.501)).factor, 1, 0.01) << time;
  }
}

TEST(Branches, AreNotScaledForSpeedsThatAnEarlierReleaseExpected) {
  const Case child = with_uniform_maps("flow.pressure_gradient = 0.01");
  Case parent = child;
  parent.flow.expected_bulk_velocity *= 1.1;
  EXPECT_EQ(conversion_between(parent, 9, 0, child).factor, 1);
}

TEST(MappedForces, AreExpectedToDriveAFlowWheneverTheyAct) {
  const Case plain = with_uniform_maps("flow.pressure_gradient = 0.01");
  for (const char* map : {"force_x", "force_z"}) {
    const Case ramp = with_uniform_maps(
        fmt::format("forces = [{{ path = '{}', factor = [[0, 0], [1, 1]] }}]", map));
    EXPECT_NEAR(greatest_friction_velocity(ramp), 0.1, 1e-6);
    EXPECT_NEAR(stirring_speed(steady_at(ramp, 1)), stirring_speed(plain), 1e-6);
    EXPECT_EQ(stirring_speed(steady_at(ramp, 0)), 0);
  }
}

}  // namespace
}  // namespace millrace
