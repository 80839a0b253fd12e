// A part of a save, moved from the computing frame's grid to that of the walls.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "analysis/variables.hpp"
#include "grid/view.hpp"

namespace millrace::inline files {

// Each line along x is shifted through its Fourier series, so the field stays free of divergence
// and keeps its spectrum. Only the shortest wave, of two cells, cannot be shifted, and is weakened.
void shift_to_walls(std::span<double> lines, const Case& settings, double time);

// Values are as stored: u is still relative to the frame. Each variable is fetched once, if needed.
class AlignedCells : public ArraySource {
 public:
  // It serves every x at the heights and spanwise places of `cells`. `stored` has v on both walls.
  AlignedCells(ArraySource& stored, const FieldInfo& field, const Case& settings, const Box& cells);

  void read(std::string_view name, const View& into) override;
  // The mean of the values on the cell's two faces, or one at its centre itself.
  double at_centre(Variable variable, Index j, Index k, Index i);
  // After their last use. Throws WrongBits if any that it has fetched has changed.
  void verify() const;

 private:
  const View& values_of(Variable variable);

  ArraySource& stored_;
  const FieldInfo& field_;
  const Case& settings_;
  Box cells_;
  std::array<std::vector<double>, kMostVariables> storage_;
  std::array<View, kMostVariables> views_;
  WordSum sum_ = 0;  // of all that is stored
};

}  // namespace millrace::inline files
