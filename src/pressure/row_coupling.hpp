// Joins the blocks of a row, one streamwise wavenumber and wall-normal mode at a time.
//
// Such a mode obeys p(k+1) - (rho + 1/rho) p(k) + p(k-1) = dz^2 r(k), with 0 < rho <= 1. At the
// face before cell k, R = p(k-1) - rho p(k) measures the part that dies away towards rising k, and
// L = p(k) - rho p(k-1) the part that dies away towards falling k. Across a block of m cells,
//
//   R after = rho^m R before + emitted R,    L before = rho^m L after + emitted L,
//
// and what a block emits follows from the traces of its own anti-periodic solution. So each block
// sends what it emits straight to every block that it reaches above round-off, and sums what comes.
#pragma once

#include <map>

#include "pressure/block_closure.hpp"
#include "pressure/row_exchange.hpp"

namespace millrace {

class RowCoupling {
 public:
  // `shifts` has, for each lane of each element, the sum of its x and y eigenvalues. They rise
  // along the lanes. Every rank constructs it at the same point.
  RowCoupling(Team& team, double dz, const std::vector<double>& shifts);

  // An element is two bundles: the traces on the way in, and the sheets on the way out, as in
  // strip_sweep.hpp.
  void send(const double* elements);
  void receive(double* elements);

 private:
  enum Side { kRising, kFalling };

  // Multipliers for the lanes of one element. M and g are the closure's period and gap.
  struct Factors {
    double loss[kLaneCount];  // 1 - rho^g, which keeps its digits where rho is nearly 1
    double emit[kLaneCount];  // (1 + rho^M) (1 - rho^2) / (1 - rho^2g)
    // (1 + rho^M) / (1 - rho^nz), the second for going round the row again and again
    double accept[kLaneCount];
    double echo[kLaneCount];   // rho^(g-1), the decay on the way to the block's own image
    double sheet[kLaneCount];  // 1 / ((1 - rho^2g) M dz^2)
  };

  Index reaching(Index cells) const;
  Index reaching(Side side, Index from, Index to) const;
  void tabulate(const std::vector<long double>& rho);
  const double* emitted_by(Side side, Index column) const;
  void gather(Side side);
  void close_constant_mode(double* element) const;

  const Layout& layout_;
  Index column_;
  std::vector<BlockClosure> closures_;  // of each column
  double dz_;
  // Everything below is in this order of elements, the most slowly decaying first.
  std::vector<Index> order_;
  std::vector<double> reach_;  // in cells
  bool has_constant_mode_;
  std::vector<Factors> factors_;
  std::map<Index, std::vector<double>> decay_across_;  // rho^m, by block width
  Buffer emitted_[2], incoming_[2];
  RowExchange exchange_;
};

}  // namespace millrace
