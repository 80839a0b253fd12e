// Cutting a layout to suit machines of unequal speed.
#pragma once

#include "planning/planner.hpp"
#include "planning/step_work.hpp"

namespace millrace::inline planning {

// The seconds in a step for which a block keeps a machine of speed 1 busy: its arithmetic, and the
// core's part in moving its messages. For any cuts with the shape and methods of one layout.
class BusyModel {
 public:
  BusyModel(const Case& settings, const Layout& layout, const MachineFigures& machine,
            bool one_host);

  double of(Range heights, Index width) const { return price(model_.of(heights, width)); }
  std::vector<double> of(const Layout& layout) const;  // by rank

 private:
  double price(const Work& work) const;

  StepModel model_;
  MachineFigures machine_;
  double core_share_;
};

// Moves the cuts so that the rank that is busy longest is so for as short a time as it can be.
// `costs` are the ranks' seconds for a second of the model's. It finds a local best, which depends
// on whether heights or widths move first.
Layout cut_by_cost(Layout layout, const BusyModel& model, std::span<const double> costs,
                   bool heights_first);

}  // namespace millrace::inline planning
