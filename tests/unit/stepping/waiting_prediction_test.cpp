// A precursor's prediction waits for the whole sweep and solve of the flow that it feeds.
#include <gmock/gmock.h>

#include "case/case_file.hpp"
#include "flipped_bit.hpp"
#include "stepping/starting.hpp"

namespace millrace {
namespace {

// It only learns where the solve leaves its solution.
struct Onlooker final : Amendment<double> {
  void amend(const Prediction<double>& prediction) override { phi = prediction.divergence; }
  double shift(const SweepTables&, MeanFlow&) const override { return 0; }
  double reach(Index, std::span<const ScalarPlane>) const override { return 0; }

  View phi;
};

using Target = std::function<const double&(const View& phi, const SweepTotals& totals)>;

void step_with_a_flip(PressureMethod method, const Target& target) {
  const Case settings = parse_case(R"(
      grid = {size = [5, 2, 3], cells = [21, 12, 14], stretch = 1.5}
      flow.re_bulk = 2800
      scalars = [{name = "heat", bottom_value = 0, top_value = 1}]
      time.steps = 9)",
                                   "waiting.toml");
  run_in_process(Layout::even(settings.grid, 2, 1, method, Scheme::rk3_one_solve), 1,
                 [&](Team& team) {
                   Integrator<double> flow(settings, team);
                   start_built_in(flow);
                   Onlooker onlooker;
                   const double dt = flow.begin_step(0, std::nullopt);
                   ASSERT_TRUE(flow.try_step(dt, &onlooker));
                   std::optional<FlippedBit> flipped;
                   if (target && team.rank() == Rank(1))
                     flipped.emplace(target(onlooker.phi, flow.stepper().predicted()));
                   flow.finish_step(dt);
                   flow.settle();
                 });
}

TEST(WaitingPrediction, AFlipInAnyGhostOfTheSolutionIsFound) {
  for (const PressureMethod method : {PressureMethod::surface, PressureMethod::transpose2}) {
    EXPECT_NO_THROW(step_with_a_flip(method, {}));
    for (const int side : {0, 1, 2, 3}) {
      const auto ghost = [side](const View& phi, const SweepTotals&) -> const double& {
        const Range z = phi.box.z, x = phi.box.x;
        return phi(5, std::array{z.begin - 1, z.end, z.begin, z.begin}[side],
                   std::array{x.begin, x.begin, x.begin - 1, x.end}[side]);
      };
      EXPECT_THROW(step_with_a_flip(method, ghost), WrongBits) << side;
    }
  }
}

TEST(WaitingPrediction, AFlipInItsTotalsIsFound) {
  const std::vector<Target> targets{[](auto&, auto& totals) -> auto& {return totals.gathered[3].u;
}
, [](auto&, auto& totals) -> auto& { return totals.drift[3].w; }
, [](auto&, auto& totals) -> auto& { return totals.scalars[0][3].gathered; }
};
for (const Target& target : targets)
  EXPECT_THROW(step_with_a_flip(PressureMethod::surface, target), WrongBits);
}

}  // namespace
}  // namespace millrace
