#include <gtest/gtest.h>

#include <condition_variable>

#include "allocations.hpp"
#include "analysis/observed_run.hpp"
#include "analysis/records/records.hpp"
#include "messages/reduction.hpp"

namespace millrace {
namespace {

// Calls `check` with what observing cost each rank, once the buffers are warm.
template <class Check>
void observe_steps(const Case& settings, Index in_x, Index in_z, const Check& check) {
  constexpr Index kSteps = 80;
  const Layout layout =
      Layout::even(settings.grid, in_x, in_z, PressureMethod::surface, Scheme::rk3_one_solve);
  run_in_process(layout, 1, [&](Team& team) {
    Simulation simulation(settings, team);
    Observers observers(settings, team);
    simulation.start();
    simulation.settle();
    // The same field serves for every step, so that nothing else is sent meanwhile.
    Flow flow = simulation.flow();
    flow.dt = 0.5;
    observers.begin(flow);
    const auto run = [&] {
      for (Index step = 0; step < kSteps; ++step) {
        ++flow.step;
        flow.time += flow.dt;
        observers.observe(flow);
      }
    };
    run();
    barrier(team);
    const Index bytes = team.mesh.traffic().bytes_sent, allocations = allocations_on_this_thread;
    run();
    check(allocations_on_this_thread - allocations,
          static_cast<double>(team.mesh.traffic().bytes_sent - bytes) /
              static_cast<double>(kSteps * flow.u.box().size()));
    observers.state(flow);
  });
}

TEST(Observers, AllocateNothingDuringAStep) {
  const Case settings = small_channel(
      "[output]\nprobes = [[1, 0, 1]]\nplanes = [{normal = 'x', position = 1, every_steps = 3}]");
  observe_steps(settings, 2, 2, [](Index allocations, double) { EXPECT_EQ(allocations, 0); });
}

TEST(Observers, SendAFractionOfAByteAPointAStep) {
  Case settings = small_channel();
  settings.grid = {5, 3, 192, 256, tanh_faces(128, 1.7)};
  observe_steps(settings, 2, 3, [](Index, double bytes) { EXPECT_LT(bytes, 0.17); });
  settings.solver.precision = Precision::mixed;
  observe_steps(settings, 2, 3, [](Index, double bytes) { EXPECT_LT(bytes, 0.10); });
}

// The others observe each step only once rank 0 has observed the next.
TEST(Observers, NeverWaitForARankThatIsAStepBehind) {
  constexpr Index kSteps = 100;
  const Case settings = with_everything(false);
  std::mutex mutex;
  std::condition_variable changed;
  Index ahead = 0;
  bool stuck = false;
  run_in_process(
      Layout::even(settings.grid, 2, 2, PressureMethod::surface, Scheme::rk3_one_solve), 1,
      [&](Team& team) {
        Simulation simulation(settings, team);
        Observers observers(settings, team);
        simulation.start();
        simulation.settle();
        Flow flow = simulation.flow();
        flow.dt = 0.5;
        for (Index step = 1; step <= kSteps; ++step) {
          std::unique_lock lock(mutex);
          const auto may_go = [&] { return stuck || ahead > std::min(step, kSteps - 1); };
          if (team.rank() != Rank(0) && !changed.wait_for(lock, std::chrono::seconds(60), may_go))
            stuck = true;
          lock.unlock();
          ++flow.step;
          flow.time += flow.dt;
          observers.observe(flow);
          lock.lock();
          if (team.rank() == Rank(0)) ahead = step;
          changed.notify_all();
        }
        observers.state(flow);
      });
  EXPECT_FALSE(stuck);
}

TEST(Observers, AskForASaveBeforeTheRecordsOverflow) {
  Case settings = small_channel();
  settings.grid = {5, 3, 192, 97, tanh_faces(4, 0)};
  settings.output.planes.assign(32, {"y", -0.9, 1});
  const auto saves = run_observed(settings, {.last_step = 30, .in_x = 2, .in_z = 2});
  EXPECT_GT(saves.size(), 2);
  Index instants = 0;
  for (const auto& [step, save] : saves) {
    instants += RecordsIndex::decoded(save.records_index).instants;
    EXPECT_EQ(instants, step);
  }
}

TEST(Observers, AskForNoSaveWhileRarePlanesLeaveTheBufferToTheProbes) {
  Case settings = small_channel();
  settings.output.planes.assign(31, {"y", -0.9, 500});
  settings.output.probes.assign(1000, {1, 0, 1});
  EXPECT_EQ(run_observed(settings, {.last_step = 70, .in_x = 2}).size(), 1);
}

TEST(Observers, GiveRecordsOnlyOnTheRanksThatKeepSome) {
  const Case settings = small_channel(
      "[output]\nprobes = [[1, 0, 2.9]]\nplanes = [{normal = 'z', position = 1.5, every_steps = "
      "2}]");
  const auto saves =
      run_observed(settings, {.last_step = 2, .in_x = 2, .in_z = 3, .save_every = 1});
  EXPECT_EQ(saves.at(1).ranks_without_records, (std::vector<Range>{{1, 4}, {5, 6}}));
  EXPECT_EQ(saves.at(2).ranks_without_records, (std::vector<Range>{{1, 2}, {5, 6}}));
}

}  // namespace
}  // namespace millrace
