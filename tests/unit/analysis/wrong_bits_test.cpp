#include "base/wrong_bits.hpp"
#include "case/drives.hpp"

#include "analysis/observed_run.hpp"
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

}  // namespace
}  // namespace millrace
