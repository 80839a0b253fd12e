#include "solver/new_realisation.hpp"

namespace millrace::inline solver {

void bridge(Simulation& simulation, const Break& gap, const std::function<void()>& after_step) {
  const auto drop_rows = [&] {
    while (simulation.take_row()) {
    }
  };
  while (simulation.flow().time + simulation.flow().dt / 2 < gap.time) {
    simulation.advance();
    drop_rows();
    after_step();
  }
  simulation.settle();
  drop_rows();
  simulation.renumber(gap.step, gap.time);
}

}  // namespace millrace::inline solver
