// A precursor's prediction waits for the whole sweep and solve of the flow that it feeds.
#include <gmock/gmock.h>

#include "case/case_file.hpp"
#include "flipped_bit.hpp"
#include "stepping/starting.hpp"

namespace millrace {
namespace {

using Strike = std::function<void(SweepTables&)>;

// It learns where the solve leaves its solution.
struct Onlooker final : Amendment<double> {
  void amend(const Prediction<double>& prediction) override {
    phi = prediction.divergence;
    if (strike) strike(prediction.tables);
  }
  double shift(const SweepTables&, MeanFlow&) const override { return 0; }
  double reach(Index, std::span<const ScalarPlane>) const override { return 0; }

  View phi;
  Strike strike;
};

using Target = std::function<const double&(const View& phi, const SweepTotals& totals)>;

void step_with_a_flip(PressureMethod method, const Target& target, const Strike& strike = {}) {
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
                   if (team.rank() == Rank(1)) onlooker.strike = strike;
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
  for (const int which : {0, 1, 2}) {
    const auto total = [which](const View&, const SweepTotals& totals) -> const double& {
      return *std::array{&totals.gathered[3].u, &totals.drift[3].w,
                         &totals.scalars[0][3].gathered}[which];
    };
    EXPECT_THROW(step_with_a_flip(PressureMethod::surface, total), WrongBits) << which;
  }
}

// The flip comes between the sweep and the adding up, and a fringe then adds to that group.
TEST(WaitingPrediction, AFlipInASweepsPartialSumsIsFound) {
  for (const int which : {0, 1, 2, 3}) {
    const auto strike = [&](SweepTables& tables) {
      const auto first = []<class T>(GroupSums<T>& sums) -> T& { return *sums.of({}, 3); };
      double& value = *std::array{&first(tables.surveys).sum.u, &first(tables.drift).w,
                                  &first(tables.scalars[0].surveys).squares,
                                  &first(tables.scalars[0].bends).sum}[which];
      value = std::bit_cast<double>(bits_of(value) ^ 1U);
      tables.surveys.add({}, 3, 0, {.lag = 1});
    };
    EXPECT_THAT([&] { step_with_a_flip(PressureMethod::surface, {}, strike); },
                testing::ThrowsMessage<WrongBits>(testing::HasSubstr("partial sums")))
        << which;
  }
}

}  // namespace
}  // namespace millrace
