// Rounding may leave a velocity exactly 0 in solid ground, where that is no sign of missing data.
#pragma once

#include <limits>

#include "case/relief.hpp"
#include "grid/view.hpp"

namespace millrace::inline files {

inline constexpr double kZeroInGround = std::numeric_limits<double>::min();

// The same velocities, with that for each zero in a cell that the ground reaches.
class FilledGround : public ArraySource {
 public:
  FilledGround(ArraySource& velocity, const Grid& grid, const Relief& relief)
      : velocity_(velocity), grid_(grid), relief_(relief) {}

  void read(std::string_view name, const View& into) override;

 private:
  bool reaches(Index j, Index k, Index i) const;

  ArraySource& velocity_;
  const Grid& grid_;
  const Relief& relief_;
};

}  // namespace millrace::inline files
