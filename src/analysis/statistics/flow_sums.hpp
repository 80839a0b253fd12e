// Sums over one plane of a block, for what only some flows have: scalars, body forces and walls
// that oscillate. The words are those of plane_sums.hpp, and s is a scalar.
#pragma once

#include "analysis/statistics/plane_sums.hpp"
#include "analysis/variables.hpp"
#include "case/terms/traits.hpp"

namespace millrace::inline analysis {

// A scalar is summed about this value, so that one such as 300 K does not drown its fluctuations.
inline double origin_of(const ScalarSettings& scalar) {
  return scalar.values[0].value_or(scalar.values[1].value_or(scalar.initial.value_or(0))).at(0);
}

// u and w are averaged to the cell's centre, and s to v's face.
template <class T = double>
struct ScalarMomentSums {
  Powers<T> s;
  T u, w;
  T u_flux, v_flux, w_flux;
};

// Of each variable, in the computing frame.
using PlaneMeans = std::array<double, kMostVariables>;

// s is about its plane's mean throughout. The rates are the solver's terms, over their distances.
template <class T = double>
struct ScalarBudgetSums {
  // For the variance.
  T square, along_x, along_y, along_z;
  T lower_flux_of_square;  // v(lower) s s(below)
  T production;
  // For the flux: v on either face times a rate of s, and then s on the lower face times one of v.
  T lower_production, upper_production;
  T lower_advection, upper_advection;
  T lower_diffusion, upper_diffusion;
  T v_advection, v_diffusion;
  T lower_pressure, upper_pressure;  // p times s on either face
};

// A stored row has room for three forces at least, if it has any.
inline Index forces_in_row(const Case& settings) {
  const Index places = std::ssize(terms::budget_names(settings));
  return places > 0 ? std::max<Index>(places, 3) : 0;
}

// What a force F does to the covariances about the plane's means.
template <class T = double>
struct ForceSums {
  T u, v, w;                            // each times its own component of F
  T lower_u, upper_u;                   // V times that along x
  T u_at_v;                             // times that along y
  std::array<T, kMostScalars> scalars;  // likewise, and v times F on the scalar
};

// Of the forces that the lower wall holds, or of the local ones.
template <class T = double>
struct DragSums {
  T x, z;
};

// A scalar's fluctuation, times its sources from maps.
template <class T = double>
struct SourceSums {
  T product;
};

// On the lower face: the solver's own flux of momentum along z.
template <class T = double>
struct SpanwiseFluxSums {
  T vw;
};

// b is a wall's w, and a is that of the cell beside it. Both are about the wall's steady velocity.
template <class T = double>
struct WallWaveSums {
  T square, product;  // b b, and b a
};

ScalarMomentSums<> sum_scalar_moments(const Flow& flow, const Case& settings, Index scalar,
                                      Index j);
ScalarBudgetSums<> sum_scalar_budgets(const Flow& flow, const Grid& grid, Index scalar, Index j);
SpanwiseFluxSums<> sum_spanwise_flux(const Flow& flow, Index j);
// `outward` is -1 at the lower wall, and 1 at the upper.
WallWaveSums<> sum_wall_wave(const Flow& flow, Index j, Index outward, double steady);

}  // namespace millrace::inline analysis
