#include "case/expected_dt.hpp"

#include <gtest/gtest.h>

#include "case/case_file.hpp"
#include "case/step_size.hpp"

namespace millrace {
namespace {

// Viscosity limits this flow's step, so the plan needs no guess about turbulence.
TEST(ExpectedDt, OfALaminarFlowIsWhatTheSolversRuleGivesForItsParabola) {
  const Case settings = parse_case(
      "grid = {size = [2, 2, 1], cells = [64, 32, 64]}\nflow.re_bulk = 100\n"
      "initial.kind = 'laminar'\ntime.end_time = 2",
      "case");
  const Peaks at_the_wall{.speed = settings.flow.frame_velocity / settings.grid.dx()};
  EXPECT_EQ(expected_dt(settings), StepSize(settings).choose(at_the_wall, 0));
}

}  // namespace
}  // namespace millrace
