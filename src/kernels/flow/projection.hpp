// The sweeps on either side of a pressure solve, and sums of lines.
#pragma once

#include "grid/peaks.hpp"
#include "kernels/flow/velocity.hpp"

namespace millrace::inline kernels {

struct LineTotals {
  double u = 0;
  double w = 0;

  void add(const LineTotals& more) {
    u += more.u;
    w += more.w;
  }
};

struct LineSurvey {
  LineTotals sum;
  Peaks peaks;

  void add(const LineSurvey& more) {
    sum.add(more.sum);
    peaks.add(more.peaks);
  }
};

// out = scale div(velocity), without ghost cells. Adds to the survey of each line. Reads v(j + 1)
// and w(k + 1).
void take_divergence(const Velocity& velocity, double scale, const Spacing& spacing, Strip strip,
                     const View& out, LineSurvey* surveys);

// A pressure of newer p + older p_before.
struct PressureGuess {
  double newer = 1;
  double older = 0;
};

// p_next = the guess + phi + constant.
struct PressureUpdate {
  ConstView p, p_before;
  View p_next;  // may be either of them
  PressureGuess guess;
  double constant = 0;
};

// velocity += shift - step grad(phi), and the pressure's update.
struct Correction {
  Velocity velocity;
  View phi;
  double step = 1;
  PressureUpdate pressure;
};

// Reads phi(j - 1) and phi(k - 1), and fills phi's ghost cell at i = -1. On the lower wall, v is
// left alone.
void correct_lines(const Correction& correction, LineTotals shift, const Spacing& spacing,
                   Strip strip);
// The pressure's part alone, with the same bits.
void update_pressure(const Correction& correction, Strip strip);

// Another plane of a velocity, with a weight for each component.
struct PlaneTerm {
  Index j = 0;
  std::array<double, kComponents> weights{};
};

// Adds one or two terms to the strip, in order.
void add_planes(const Velocity& velocity, Strip strip, std::span<const PlaneTerm> terms);

struct Term {
  double weight = 0;
  const double* line = nullptr;
};

// out = constant + the terms, added in order. `out` may be one of them.
void combine_lines(double* out, Index nx, std::span<const Term> terms, double constant = 0);

}  // namespace millrace::inline kernels
