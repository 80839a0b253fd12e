// The sweeps on either side of a pressure solve, and sums of lines.
#pragma once

#include "kernels/flow/velocity.hpp"

namespace millrace {

struct LineTotals {
  double u = 0;
  double w = 0;
};

// The largest values over some cells.
struct Peaks {
  double speed = 0;       // |u|/dx + |v|/dy + |w|/dz
  double strain = 0;      // |du/dx| + |dv/dy| + |dw/dz|
  double divergence = 0;  // in magnitude
};

struct LineSurvey {
  LineTotals sum;
  Peaks peaks;
};

// out = scale div(velocity), and a survey of each line. Reads v(j + 1) and w(k + 1).
void take_divergence(const Velocity& velocity, double scale, const Spacing& spacing, Strip strip,
                     const View& out, LineSurvey* surveys);

// velocity += shift - step grad(phi). Reads phi(j - 1) and phi(k - 1), but no ghost cell along x.
// On the lower wall, v is left alone.
void subtract_gradient(const Velocity& velocity, const ConstView& phi, double step,
                       LineTotals shift, const Spacing& spacing, Strip strip);

struct Term {
  double weight = 0;
  const double* line = nullptr;
};

// out = constant + the terms, added in order. `out` may be one of them.
void combine_lines(double* out, Index nx, std::span<const Term> terms, double constant = 0);

}  // namespace millrace
