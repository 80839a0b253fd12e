#include <gtest/gtest.h>

#include "analysis/observers.hpp"
#include "case/case_file.hpp"
#include "grid/routing.hpp"

namespace millrace {
namespace {

// Takes a real step, with statistics, on a thread for each rank.
Index most_peers(Index in_x, Index in_z, PressureMethod pressure) {
  const Case settings = parse_case(
      fmt::format("[grid]\nsize = [6.0, 2.0, 3.0]\ncells = [{}, 4, {}]\n[flow]\nre_bulk = 2800\n"
                  "[time]\nsteps = 1\n[statistics]\nstart_time = 0\nevery_steps = 1\n",
                  kThinnestBlock * in_x, kThinnestBlock * in_z),
      "test.toml");
  const Layout layout = Layout::even(settings.grid, in_x, in_z, pressure, Scheme::rk3_one_solve);
  std::vector<Index> peers(layout.ranks());
  run_in_process(layout, 1, [&](Team& team) {
    Simulation simulation(settings, team);
    Observers observers(settings, team);
    simulation.start();
    simulation.advance();
    observers.observe(simulation.flow());
    simulation.settle();
    observers.state(simulation.flow());
    peers[team.rank().value] = team.mesh.traffic().peers;
  });
  return std::ranges::max(peers);
}

// Set MILLRACE_PEERS_IN_Z=52 for the 4,004 ranks of the largest planned job.
TEST(Peers, NoRankOfAWideJobHasMoreThanTheLimit) {
  const char* setting = std::getenv("MILLRACE_PEERS_IN_Z");
  const Index in_z = setting != nullptr ? std::stol(setting) : 2;
  for (const auto pressure : {PressureMethod::transpose2, PressureMethod::surface}) {
    const Index peers = most_peers(77, in_z, pressure);
    RecordProperty(name_of(pressure), static_cast<int>(peers));
    EXPECT_LE(peers, kMostPeers);
  }
}

}  // namespace
}  // namespace millrace
