#include "base/wrong_bits.hpp"
#include "../../faults/flips/process_memory.hpp"
#include "case/drives.hpp"

#include <cstring>

#include "analysis/observed_run.hpp"
#include "analysis/statistics/pressure_mean.hpp"
#include "case/averages.hpp"
#include "flipped_bit.hpp"

namespace millrace {
namespace {

// Windows are so short that they are joined in pairs within a few steps.
class ObserversChecks : public testing::Test {
 protected:
  ObserversChecks() {
    settings_.statistics = {.start_time = 0, .every_steps = 1, .window = 1e-3};
    settings_.output.planes = {{.normal = "y", .position = 0.5, .every_steps = 1},
                               {.normal = "x", .every_steps = 2, .single_precision = true}};
    settings_.own.edit<LocalAverageSettings>().averages = {
        {.keeps_x = true, .keeps_z = true, .heights = {3, 5}}, {.phases = 4, .heights = {0, 19}}};
    settings_.output.probes = {{1, 0, 1}};
  }

  // Calls body(observers, a function that takes some steps), after a few.
  template <class Body>
  void run(const Body& body) {
    const Layout layout =
        Layout::even(settings_.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve);
    run_in_process(layout, 1, [&](Team& team) {
      Simulation simulation(settings_, team);
      Observers observers(settings_, team);
      simulation.start();
      observers.begin(simulation.flow());
      const auto step = [&](Index count) {
        while (count-- > 0) observers.step_and_observe(simulation, 0);
      };
      step(3);
      body(observers, step);
    });
  }

  static const double& last_value(const NamedArray& array) {
    const auto& view = std::get<ConstView>(array.view.fluctuation);
    return view(view.box.y.end - 1, view.box.z.end - 1, view.box.x.end - 1);
  }

  Case settings_ = with_everything(false);
};

TEST_F(ObserversChecks, AFlipInAnyArrayOfTheirsIsFound) {
  run([](Observers& observers, const auto&) {
    const std::vector<NamedArray> arrays = observers.carry().arrays;
    ASSERT_GT(arrays.size(), 15U);
    for (const NamedArray& array : arrays) {
      ASSERT_NO_THROW(observers.verify());
      const FlippedBit flipped(last_value(array));
      EXPECT_THROW(observers.verify(), WrongBits) << array.name;
    }
  });
}

TEST_F(ObserversChecks, AFlipIsNotForgottenWhenSamplesAreAddedAndWindowsJoined) {
  for (const bool flips : {false, true})
    run([&](Observers& observers, const auto& step) {
      const std::vector<NamedArray> arrays = observers.carry().arrays;
      std::optional<FlippedBit> flipped;
      if (flips) flipped.emplace(last_value(arrays.front()));
      step(12);
      if (flips)
        EXPECT_THROW(observers.verify(), WrongBits);
      else
        EXPECT_NO_THROW(observers.verify());
    });
}

TEST_F(ObserversChecks, NoVerdictOnConvergenceIsMadeFromWrongSums) {
  settings_ = steady_at(settings_, 0);  // or the verdict would wait for the walls' last change
  settings_.time.until_converged = 0.01;
  run([](Observers& observers, const auto& step) {
    const FlippedBit flipped(last_value(observers.carry().arrays.front()));
    EXPECT_THROW(step(5), WrongBits);
  });
}

// Step 6 becomes step 7, so that its sums would pass for those of step 8's older pressure.
TEST(PressureMean, AFlipInTheStepOfItsKeptSumsIsFound) {
  const Case settings = small_channel("");
  const Layout layout =
      Layout::even(settings.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve);
  run_in_process(layout, 1, [&](Team& team) {
    Simulation simulation(settings, team);
    PressureMean mean(settings.grid, team);
    simulation.start();
    const auto flow_at = [&](Step step) {
      while (simulation.flow().step < step) simulation.advance();
      return simulation.flow();
    };
    const Step kept(6);
    mean.own_part(flow_at(kept));
    const void* copy = memmem(&mean, sizeof mean, &kept, sizeof kept);
    ASSERT_NE(copy, nullptr);
    const FlippedBit flipped(*static_cast<const Step*>(copy));
    EXPECT_THROW(mean.later_part(flow_at(kept + 2)), WrongBits);
  });
}

// The flow holds only fluctuations, so a whole value of u is found only where an observer has
// copied it. Those copies are struck in the midst of the next observation, as it sends its first
// message.
void strike_the_copies_of_a_cell(const Case& settings, Index j) {
  const Layout layout =
      Layout::even(settings.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve);
  run_in_process(layout, 1, [&](Team& team) {
    Simulation simulation(settings, team);
    Observers observers(settings, team);
    simulation.start();
    observers.begin(simulation.flow());
    observers.step_and_observe(simulation, 0);
    const double value = simulation.flow().u(j, 3, 4);
    simulation.advance();
    std::vector<std::uint64_t> copies = copies_of(value, getpid(), own_pages(getpid()));
    const auto stack = reinterpret_cast<std::uint64_t>(&copies);
    std::erase_if(copies, [&](std::uint64_t copy) { return copy + (1 << 16) - stack < (1 << 17); });
    team.mesh.trace([&](const MeshEvent&) {
      for (const std::uint64_t copy : std::exchange(copies, {})) flip_bit(getpid(), copy, 0);
    });
    observers.observe(simulation.flow());
    team.mesh.trace({});
    observers.state(simulation.flow());
    observers.verify();
  });
}

class WaitingCopies : public testing::Test {
  void SetUp() override {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    GTEST_SKIP() << "most of the memory is the sanitizer's";
#endif
  }
};

TEST_F(WaitingCopies, APlaneThatIsToBeBinnedIsCheckedAfterThat) {
  const Case settings = small_channel("[statistics]\nstart_time = 0\nevery_steps = 1");
  EXPECT_THROW(strike_the_copies_of_a_cell(settings, 0), WrongBits);
}

TEST_F(WaitingCopies, APlaneThatWasReadAheadIsCheckedAfterItsUse) {
  Case settings = small_channel("dt = 0.01\n[statistics]\nstart_time = 5");
  settings.output.planes = {{.normal = "y", .position = settings.grid.y(5), .every_time = 0.015}};
  settings.output.probes = {{1, 0, 1}};
  settings.flow.frame_velocity = 0;
  EXPECT_THROW(strike_the_copies_of_a_cell(settings, 5), WrongBits);
}

}  // namespace
}  // namespace millrace
