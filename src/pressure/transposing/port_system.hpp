// The reduced systems of the partitioned tridiagonal solve.
//
// Each slab eliminates all its cells but its *ports*, those that touch another slab. The ports
// form a short tridiagonal system of their own. Port 2 i is just below cut i, and port 2 i + 1 just
// above it, where cut i is the one above slab i.
#pragma once

#include <span>

#include "pressure/operator.hpp"

namespace millrace::inline pressure {

class PortSystem {
 public:
  // Keeps a reference to `y`. `cuts` rise from 0 to ny, at least two cells apart.
  PortSystem(const WallNormalOperator& y, std::vector<Index> cuts)
      : y_(y), cuts_(std::move(cuts)) {}

  Index slabs() const { return std::ssize(cuts_) - 1; }

  Index ports() const { return 2 * slabs() - 2; }
  Range ports_of(Index slab) const {
    return Range{2 * slab - 1, 2 * slab + 1}.intersect({0, ports()});
  }
  Index cell_of(Index port) const { return cuts_[port / 2 + 1] - 1 + port % 2; }
  // The cells of a slab that are not ports.
  Range interior_of(Index slab) const;

  // Whether the slabs on both sides of a cut pass on nothing above round-off, so that its two
  // ports can be solved alone. If it holds for one shift, it holds for all larger ones.
  bool is_isolated(Index cut, double shift) const;

  // A port of an isolated cut has p = both * (the sum of the two right-hand sides) + own * (its
  // own).
  struct PairWeights {
    double both, own;
  };
  PairWeights pair_weights(Index port, double shift) const;

  // Fills one lane of a bundle for each port, with its inverse pivot and its gain to the next.
  void factorise(double shift, Bundles factors, Index lane) const;
  // Replaces a bundle of right-hand sides for each port by the solution.
  void solve(BundlesOf<const double> factors, Bundles values) const;

 private:
  Condensed condensed(Index slab, double shift) const;

  const WallNormalOperator& y_;
  std::vector<Index> cuts_;
};

}  // namespace millrace::inline pressure
