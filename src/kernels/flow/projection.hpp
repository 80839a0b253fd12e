// The sweeps on either side of a pressure solve, and sums of lines.
#pragma once

#include "kernels/flow/velocity.hpp"

namespace millrace {

struct LineTotals {
  double u = 0;
  double w = 0;
};

// out = scale div(velocity), and the sum of u and of w along each line. Reads v(j + 1) and
// w(k + 1).
void take_divergence(const Velocity& velocity, double scale, const Spacing& spacing, Strip strip,
                     const View& out, LineTotals* totals);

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
