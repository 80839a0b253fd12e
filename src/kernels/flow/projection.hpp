// The pass that follows a pressure solve.
#pragma once

#include "base/bit_sum.hpp"
#include "kernels/flow/momentum.hpp"

namespace millrace::inline kernels {

// The new pressure gains share times the sum over the axes of c (phi ahead - phi behind) / 2. Here
// c is the Courant number of the new fluctuation at the cell's centre, as far as it is beyond
// +-calm.
struct GustWeights {
  double share = 0;
  double calm = 0;
};

// velocity += shift - step (weight dphi/dx, dphi/dy, weight dphi/dz), and
// p_before = guess + phi + constant - below (phi below - phi) - above (phi above - phi)
//            + swept (phi[i + 1] - phi[i - 1]).
template <class Real>
struct Correction {
  VelocityOf<Real> velocity;  // with u and w on the block's far faces, which are only read
  BasicView<const Real> phi;  // read one cell each way
  double step = 0;
  // Both are read one cell each way in x.
  BasicView<const Real> p;
  BasicView<Real> p_before;
  PressureGuess guess;
  double constant = 0;
  GustWeights gusts;
};

struct PlaneCorrection {
  double weight = 1;
  Horizontal shift;
  double below = 0;
  double above = 0;
  double swept = 0;
  CurvatureWeights curvature;
};

// Of the cells that a correction read, with the far faces and the ghosts of phi.
template <class Real>
struct UncorrectedBits {
  BitSum<Real> fields = 0;  // all together
  BitSum<Real> phi = 0;
  BitSum<Real> p = 0;
  BitSum<Real> p_before = 0;

  void add(const UncorrectedBits& more) {
    fields += more.fields;
    phi += more.phi;
    p += more.p;
    p_before += more.p_before;
  }
};

template <class Real>
struct CorrectionBits {
  UncorrectedBits<Real> read;
  // Of those that it wrote.
  std::array<BitSum<Real>, kComponents> velocity{};
  BitSum<Real> p_before = 0;

  void add(const CorrectionBits& more) {
    read.add(more.read);
    for (int c = 0; c < kComponents; ++c) velocity[c] += more.velocity[c];
    p_before += more.p_before;
  }
};

// The rows of a plane must be corrected in rising order. A whole vector past the end of a line may
// be overwritten.
template <class Real>
CorrectionBits<Real> correct_rows(const Correction<Real>& correction, Index j, Range rows,
                                  const PlaneCorrection& plane, const Spacing& spacing);

}  // namespace millrace::inline kernels
