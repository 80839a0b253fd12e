// A processor that rounds the wrong way stands for one that computes slightly wrongly.
#include <gmock/gmock.h>

#include <cfenv>
#include <thread>

#include "base/vector_width.hpp"
#include "stepping/harness.hpp"
#include "stepping/starting.hpp"

namespace millrace {
namespace {

using testing::HasSubstr, testing::ThrowsMessage;

void take_steps(const Case& settings, Method method, Index in_x, int threads, Index steps,
                const std::function<void(Team&)>& once_started = {}, bool repeats_all = true) {
  const Layout layout =
      Layout::even(settings.grid, in_x, 1, PressureMethod::surface, method.scheme);
  run_in_process(layout, threads, [&](Team& team) {
    team.repeats_all = repeats_all;
    Simulation simulation(method.for_case(settings), team);
    simulation.start();
    if (once_started) once_started(team);
    for (Index step = 0; step < steps; ++step) {
      std::fesetround(FE_TONEAREST);
      simulation.advance();
    }
  });
}

Case turbulent(Index nx, Index ny, Index nz) {
  Case settings = channel({4, 2, nx, nz, tanh_faces(ny, 2.5)}, 1e-3);
  settings.initial.kind = StartKind::synthetic;
  return settings;
}

// Long rows are cut in x, and a laminar flow is full of zeros.
TEST_P(EachMethod, ASoundProcessorRepeatsEveryStripAtEveryWidth) {
  Case laminar = turbulent(19, 12, 7);
  laminar.initial.kind = StartKind::laminar;
  for (const int bits : {128, 256, 512}) {
    limit_vector_width(bits);
    EXPECT_NO_THROW(take_steps(laminar, GetParam(), 2, 1, 2)) << bits;
    if (bits == 128) continue;  // which is slow
    EXPECT_NO_THROW(take_steps(every_flow_at_once(), GetParam(), 2, 1, 2)) << bits;
    EXPECT_NO_THROW(take_steps(turbulent(35, 24, 37), GetParam(), 1, 2, 8)) << bits;
    EXPECT_NO_THROW(take_steps(turbulent(530, 6, 5), GetParam(), 1, 1, 2)) << bits;
  }
}

TEST_P(EachMethod, RepeatingStripsChangesNoBit) {
  Plan plan{.scheme = GetParam(), .steps = 4, .in_x = 2};
  const Outcome usual = simulate(every_flow_at_once(), plan);
  plan.repeats_all = true;
  EXPECT_TRUE(same_bits(simulate(every_flow_at_once(), plan), usual));
}

// Only while it waits, so that nothing but a strip can show it.
TEST_P(EachMethod, ARankThatWaitsFindsItsWrongArithmetic) {
  const auto spoil = [](Team& team) {
    team.mesh.trace([rank = team.rank(), own = std::this_thread::get_id()](const MeshEvent& event) {
      using enum MeshEvent::Kind;
      if (std::this_thread::get_id() != own) return;
      if (rank == Rank(1) && event.kind == sent) std::this_thread::sleep_for(Seconds(0.01));
      if (rank == Rank(0) && event.kind == wait_began) std::fesetround(FE_UPWARD);
      if (event.kind == wait_ended) std::fesetround(FE_TONEAREST);
    });
  };
  EXPECT_THAT([&] { take_steps(turbulent(24, 12, 8), GetParam(), 2, 1, 200, spoil, false); },
              ThrowsMessage<WrongBits>(HasSubstr("its arithmetic")));
}

// A lone rank's first message in a step is that of its totals, which follows the sweep.
TEST(StripRepeater, ARankThatNeverWaitsStillRepeatsAStripNowAndThen) {
  const auto spoil = [](Team& team) {
    team.mesh.trace([](const MeshEvent& event) {
      if (event.kind == MeshEvent::Kind::sent) std::fesetround(FE_UPWARD);
    });
  };
  EXPECT_THAT([&] { take_steps(turbulent(16, 12, 8), kMixed, 1, 1, 512, spoil, false); },
              ThrowsMessage<WrongBits>(HasSubstr("its arithmetic")));
}

// Its changes cancel in the sums of the bits, as those of a fringe's faint edge may.
struct Swap final : Amendment<double> {
  void amend(const Prediction<double>& prediction) override {
    std::swap(prediction.fields[kU](3, 2, 5), prediction.fields[kU](3, 30, 5));
  }
  double shift(const SweepTables&, MeanFlow&) const override { return 0; }
  double reach(Index, std::span<const ScalarPlane>) const override { return 0; }
};

TEST(StripRepeater, AnAmendedBlockIsNotRepeatedEvenIfItKeepsItsSums) {
  const Case settings = turbulent(16, 12, 40);
  run_alone(Layout::even(settings.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve),
            [&](Team& team) {
              team.repeats_all = true;
              Integrator<double> flow(settings, team);
              start_built_in(flow);
              Swap swap;
              const double dt = flow.begin_step(0, std::nullopt);
              ASSERT_TRUE(flow.try_step(dt, &swap));
              EXPECT_NO_THROW(flow.finish_step(dt, &swap));
            });
}

}  // namespace
}  // namespace millrace
