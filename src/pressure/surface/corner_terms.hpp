// What the joins in x and in z leave out, because each is made as if the other way were closed.
//
// For one wall-normal mode with eigenvalue m, let X and Z be minus the second differences. The
// solution operator is an integral of products of one-dimensional ones:
//
//   1 / (X + Z + m) = 1/pi Re integral over t > 0 of 1 / ((X + m/2 + i t) (Z + m/2 - i t)).
//
// Each factor is the closed block's plus its join's, so what is left out is the integral of the
// product of the two joins. A join sees only two traces of a line, and so each point t of a
// quadrature needs only four numbers of a block: a *corner term*. Zolotarev's points make the
// quadrature exact to round-off over the whole spectrum, with about thirteen for a typical mode.
#pragma once

#include <span>

#include "kernels/poisson/corner_sums.hpp"
#include "pressure/surface/axis.hpp"

namespace millrace::inline pressure {

// The corner terms of all the modes. They are the same on every rank.
//
// The constant mode's integral would pass through the zero eigenvalues of both X and Z. It goes
// beside them instead, which loses the part that is constant in x. Term 0, whose shifts are all
// zero, stands for that part.
struct CornerTerms {
  CornerTerms() = default;
  CornerTerms(std::span<const double> eigenvalues, const Axis& x, const Axis& z, int bits);

  Index size() const { return std::ssize(shifts); }

  Table<CornerShifts> shifts;
  Table<double> weights;
  Table<Range> of_mode;
};

}  // namespace millrace::inline pressure
