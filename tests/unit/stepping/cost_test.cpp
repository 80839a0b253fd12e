#include "allocations.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

TEST_P(EachMethod, AStepAllocatesNothing) {
  std::vector cases{channel({4, 2, 20, 18, tanh_faces(36, 3)}, 1e-3), every_flow_at_once()};
  for (const char* kind : {"precursor", "mean"})
    if (GetParam().scheme != Scheme::rk3)
      cases.push_back(
          case_of("size = [4, 2, 2]\ncells = [20, 12, 18]",
                  fmt::format("[flow]\nre_bulk = 1000\n[inflow]\nkind = '{}'\nx = [1, 3]", kind)));
  for (const Case& settings : cases) {
    const Layout layout =
        Layout::even(settings.grid, 4, 2, PressureMethod::surface, GetParam().scheme);
    run_in_process(layout, 1, [&](Team& team) {
      Simulation simulation(GetParam().for_case(settings), team);
      simulation.start();
      for (int step = 0; step < 20; ++step) {
        const Index before = allocations_on_this_thread;
        simulation.advance();
        EXPECT_TRUE(step < 3 || allocations_on_this_thread == before) << step;
        while (simulation.take_row()) continue;
      }
    });
  }
}

// Of the rank that sends the most.
Traffic traffic_of_a_step(const Case& settings, const Layout& layout) {
  std::vector<Traffic> each(layout.ranks());
  run_in_process(layout, 1, [&](Team& team) {
    Simulation simulation(settings, team);
    simulation.start();
    simulation.advance();
    const Traffic before = team.mesh.traffic();
    simulation.advance();
    each[team.rank().value].bytes_sent = team.mesh.traffic().bytes_sent - before.bytes_sent;
  });
  return *std::max_element(each.begin(), each.end(), [](const Traffic& a, const Traffic& b) {
    return a.bytes_sent < b.bytes_sent;
  });
}

// The blocks are those of Re_tau 1000 on 960 machines, but with a quarter of the cells in y. That
// is the harder case, since prediction along y gains less.
TEST(Traffic, AStepSendsAtMostThreeBytesAPointInDoubleAndFourFifthsInMixed) {
  Case settings = channel({1.26, 0.79, 192, 180, tanh_faces(128, 2)}, 5e-5);
  settings.initial.kind = StartKind::synthetic;
  for (const Method method : {Method(Scheme::rk3_one_solve), kMixed}) {
    const Layout layout = Layout::even(settings.grid, 2, 2, PressureMethod::surface, method.scheme);
    EXPECT_LE(traffic_of_a_step(method.for_case(settings), layout).bytes_sent / (96.0 * 128 * 90),
              method.either(3.0, 0.8));
  }
}

}  // namespace
}  // namespace millrace
