// The reduced systems of the partitioned tridiagonal solve.
//
// Each block eliminates all its cells but its *ports*, those that touch another block. The ports of
// a column form a short ladder of their own. Port 2 i is just below cut i, and port 2 i + 1 just
// above it, where cut i is the one above row i.
#pragma once

#include <span>

#include "grid/layout.hpp"
#include "pressure/operator.hpp"

namespace millrace::inline pressure {

class PortSystem {
 public:
  // Keeps both references.
  PortSystem(const WallNormalOperator& y, const Layout& layout) : y_(y), layout_(layout) {}

  Index ports() const { return 2 * layout_.rows() - 2; }
  Range ports_of(Index row) const {
    return Range{2 * row - 1, 2 * row + 1}.intersect({0, ports()});
  }
  Index cell_of(Index port) const { return layout_.y_cuts[port / 2 + 1] - 1 + port % 2; }
  // The cells of a block that are not ports.
  Range interior_of(Index row) const;

  // Whether the blocks on both sides of a cut pass on nothing above round-off, so that its two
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
  void solve(Bundles factors, Bundles values) const;

 private:
  Condensed block(Index row, double shift) const;

  const WallNormalOperator& y_;
  const Layout& layout_;
};

}  // namespace millrace::inline pressure
