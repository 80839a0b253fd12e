#include "solver/new_realisation.hpp"

#include "stepping/history.hpp"

namespace millrace::inline solver {
namespace {

// A simulation's own state. The fields stay where they are.
class OwnArrays final : public ArraySource {
 public:
  explicit OwnArrays(const SimulationState& state) {
    for (const auto& [name, view] : state.arrays) {
      if (view.box == state.arrays.front().view.box) continue;
      std::vector<double>& copy = copies_[name];
      copy.resize(view.box.size());
      copy_overlap(view, View::packed(copy.data(), view.box));
    }
  }

  void read(std::string_view name, const View& into) override {
    if (const auto copy = copies_.find(name); copy != copies_.end())
      copy_overlap(ConstView::packed(copy->second.data(), into.box), into);
  }

 private:
  std::map<std::string, std::vector<double>, std::less<>> copies_;
};

void renumber(Simulation& simulation, Step step, double time) {
  const SimulationState state = simulation.state();
  SavedHistory saved = decode_history(state.scalars);
  saved.history.step = step;
  saved.history.time = time;
  OwnArrays arrays(state);
  simulation.restore(encode(saved), arrays);
}

}  // namespace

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
  renumber(simulation, gap.step, gap.time);
}

}  // namespace millrace::inline solver
