// The explicit part of the momentum equations, for one plane of one stage.
#pragma once

#include "kernels/flow/sheet.hpp"

namespace millrace::inline kernels {

class Fetcher;

// A pressure of newer p + older p_before + curved times their curvature.
struct PressureGuess {
  double newer = 1;
  double older = 0;
  double curved = 0;  // a sweep's first stage has too few ghosts for it, and takes it as 0
};

// The pressure's curvature in time is of_change (d[i + 1] - d[i - 1]), where d = p - p_before, plus
// of_p (p[i + 1] - 2 p[i] + p[i - 1]).
struct CurvatureWeights {
  double of_change = 0;
  double of_p = 0;
};

// The weights of a cell's two neighbours along one axis.
struct Sides {
  double behind = 0;
  double ahead = 0;
};

// Each component's fluctuation c has a volume of its own, with a neighbour n beyond each of its six
// sides:
//
//   next = c + carry (c - older) + gradient (q behind - q)
//          + sum over n of ((linear + advect inflow) (n - c) + shear inflow),
//
// where `inflow` is the sum of the two fluctuations that point into the volume through that side.
// With a step h, and a distance d to n, advect = h / (4 d). `linear` is h nu / d^2, plus advect
// times the mean flow's inflow. `shear` is advect times the mean's own n - c, and so acts only in
// y. physics/reference has the same equations in plain form, for whole fields.
struct MomentumWeights {
  // These differ between v, on the cells' faces, and u and w, at the height of their centres.
  struct AtHeight {
    double advect_y = 0;
    std::array<Sides, kComponents> linear;
    Sides older;  // in the band, `next` also gains these times (n - c) of `older`, in y
  };

  double carry = 0;
  double advect_x = 0;
  double advect_z = 0;
  AtHeight centre, face;
  std::array<Sides, kComponents> shear;  // for each component
  // The side of a v volume is part of two cells, whose velocities count by their heights.
  double share_below = 1;
  double share_above = 1;
  std::array<double, kComponents> gradient{};
  double mean_flow = 0;  // u gains this times the sum of advect inflow, which is -h div / 2

  const AtHeight& of(int component) const { return component == kV ? face : centre; }
};

template <class Real>
struct MomentumSheets {
  Stencil<Real> now;
  // Empty in a step's first stage; `below` and `above` are given only in the band.
  Stencil<Real> older;
  Stencil<Real> pressure;  // the stage's guess; `above` is not read
  Sheet<Real> next;
  bool is_third = false;  // of its sweep
  double relaxation = 0;  // a second stage first adds this times div(now) dx to its pressure
};

// Reads `now` one cell each way, and on the edges between two of them. It retires the patch's rows
// of the pressure and of `older`, and in a third stage those of `now`. The pressure below the
// patch, and in the row behind, must have been relaxed already.
template <class Real>
void advance_momentum(const MomentumSheets<Real>& sheets, const MomentumWeights& weights,
                      Patch patch, Ledger<Real>& ledger, Fetcher& fetcher);

// Relaxes the pressure just as that does, where it is only read.
template <class Real>
void relax_pressure(const MomentumSheets<Real>& sheets, const MomentumWeights& weights, Patch patch,
                    Ledger<Real>& ledger);

}  // namespace millrace::inline kernels
