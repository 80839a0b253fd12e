// Counts what each rank does in one step.
#pragma once

#include <vector>

#include "case/case.hpp"
#include "planning/pressure_work.hpp"

namespace millrace::inline planning {

// For any cuts with the shape and methods of one layout. It refers to the case's grid.
class StepModel {
 public:
  StepModel(const Case& settings, const Layout& layout);

  Work of(Range heights, Index width) const;
  // One entry for each rank.
  std::vector<Work> of(const Layout& layout) const;

 private:
  const Grid& grid_;
  Index rows_;
  Index columns_;
  Scheme scheme_;
  SolveModel solve_;
  Index band_cells_;  // at each wall
};

}  // namespace millrace::inline planning
