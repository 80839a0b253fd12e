#include "cli/commands.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "base/error.hpp"
#include "cli/text.hpp"
#include "files/turbsim.hpp"

namespace millrace::inline cli {
namespace {

struct InflowRequest {
  Path results, out;
  std::optional<double> height, hub, speed;
  std::optional<Index> plane;
};

// The file holds floats.
double size_of(std::string_view option, std::optional<double> value) {
  constexpr double kLeast = 1e-6, kMost = 1e6;
  if (!(value >= kLeast && value <= kMost))
    fail<BadInput>("{} must be a number from {:g} to {:g}", option, kLeast, kMost);
  return *value;
}

void inflow(const InflowRequest& request) {
  if (request.out.extension() != ".bts")
    fail<BadInput>("--out must name a TurbSim file, such as inflow.bts");
  const InflowFigures wind =
      write_turbsim(request.results, request.plane,
                    {size_of("--height", request.height), size_of("--hub", request.hub),
                     size_of("--speed", request.speed)},
                    request.out);
  fmt::print(
      "Wrote {}: {} x {} points, {:.4g} m wide and from {:.4g} to {:.4g} m up; {} records, {:.4g} "
      "s "
      "apart.\nAt the hub the mean wind is {:.4g} m/s, and points {:.1f} degrees to the {} of x, "
      "looking downwind.\n"
      "It is from planes/{}.\n",
      request.out.string(), wind.columns, wind.rows, wind.width, wind.bottom, wind.top,
      wind.records, wind.interval,
      *request.speed / std::cos(wind.direction * std::numbers::pi / 180), std::abs(wind.direction),
      wind.direction < 0 ? "right" : "left", wind.plane);
  if (wind.crest > 0)
    fmt::print(
        "Heights count from the ground's mean along that plane, which is {:.4g} m above the lower "
        "wall. The file begins above its highest point, which is {:.4g} m up.\n",
        wind.ground, std::max(wind.crest - wind.ground, 0.0));
  if (wind.has_ended_early)
    remark(
        fmt::format("Warning: {} ends before another plane, so the case has dropped or changed it",
                    wind.plane));
}

}  // namespace

Command inflow_command() {
  const auto request = std::make_shared<InflowRequest>();
  return {"inflow",
          "Write an exported plane across x as a TurbSim file, for a turbine code",
          {{"DIR", &request->results, "A folder of results", kRequired},
           {"--out", &request->out, "The .bts file to write", kRequired},
           {"--height", &request->height, "The layer's depth in metres, from y = -1 to y = 0",
            kRequired},
           {"--hub", &request->hub, "The hub's height above the ground, in metres", kRequired},
           {"--speed", &request->speed, "The mean of u at the hub, in metres a second", kRequired},
           {"--plane", &request->plane, "N, for planes/x_N.h5; by default the first still in use"}},
          [request] { inflow(*request); }};
}

}  // namespace millrace::inline cli
