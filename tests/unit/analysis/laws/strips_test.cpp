// A feature whose bits depended on a cell's lane would have sound machines blamed for wrong
// arithmetic.
#include <gtest/gtest.h>

#include "analysis/laws/features.hpp"
#include "stepping/simulation.hpp"

namespace millrace::laws {
namespace {

void repeat_every_strip(const Case& settings) {
  run_in_process(Layout::even(settings.grid, 2, 1, PressureMethod::surface, Scheme::rk3_one_solve),
                 1, [&](Team& team) {
                   team.repeats_all = true;
                   Simulation simulation(settings, team);
                   simulation.start();
                   for (int step = 0; step < 4; ++step) simulation.advance();
                 });
}

TEST(Features, EachPairGivesTheSameBitsInAnotherLane) {
  for (const Feature* first = kFeatures.begin(); first != kFeatures.end(); ++first)
    for (const Feature* second = first; second != kFeatures.end(); ++second) {
      Draft draft({});
      first->add_to(draft);
      if (second != first) second->add_to(draft);
      for (const char* precision : {"'double'", "'mixed'"}) {
        draft.set("solver.precision", "{}", precision);
        std::optional<Case> settings;
        try {
          settings = draft.read();
        } catch (const BadInput&) {
          continue;  // laws_test.cpp lists these
        }
        EXPECT_NO_THROW(repeat_every_strip(*settings))
            << first->name << " and " << second->name << " in " << precision;
      }
    }
}

}  // namespace
}  // namespace millrace::laws
