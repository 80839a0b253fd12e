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

#include <array>
#include <map>
#include <span>

#include "pressure/surface/block_closure.hpp"
#include "pressure/surface/row_exchange.hpp"

namespace millrace::inline pressure {

class RowCoupling {
 public:
  // For the wall-normal modes with these eigenvalues, and the bundles whose lanes have these
  // shifts, which rise. Every rank constructs it at the same point.
  RowCoupling(Team& team, double dz, std::span<const double> eigenvalues,
              std::span<const double> lane_shifts);

  // A bundle's `modes` have an element of two bundles for each eigenvalue: the traces on the way
  // in, and the sheets on the way out, as in waves.hpp. The calls come in this order. `emit` and
  // `absorb` are for each bundle, counted from 0, on any thread.
  void begin() { exchange_.begin(); }
  void emit(Index bundle, const double* modes);
  void send() { exchange_.send(); }
  void receive() { exchange_.receive(); }
  void absorb(Index bundle, double* modes) const;
  void end() { exchange_.release(); }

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

  // A bundle's part of a message: the slowest modes that go one way, and then the other.
  struct Part {
    Index first;  // in doubles
    std::array<Index, 2> modes;

    Index start(Side side) const {
      return first + (side == kFalling ? modes[kRising] * kBundle : 0);
    }
    Index end() const { return start(kFalling) + modes[kFalling] * kBundle; }
  };

  // Everything here is in the order of `order_`.
  struct Bundle {
    std::vector<double> reach;  // the cells over which each mode's slowest lane decays to round-off
    bool has_constant_mode;
    std::vector<Factors> factors;
    std::map<Index, std::vector<double>> decay_across;  // rho^m, by block width
    std::array<Buffer, 2> emitted;
    std::vector<Part> sent, received;  // by column

    // How many modes are still above round-off after crossing `cells`.
    Index reaching(Index cells) const;
  };

  std::vector<Bundle> make_bundles(std::span<const double> eigenvalues,
                                   std::span<const double> lane_shifts) const;
  void tabulate(Bundle& bundle, const std::vector<long double>& rho) const;
  std::vector<Part> parts(Index from, Index to) const;
  const double* emitted_by(const Bundle& bundle, Side side, Index column) const;
  void gather(const Bundle& bundle, Side side, double* modes) const;
  void close_constant_mode(const Bundle& bundle, double* element) const;

  const Layout& layout_;
  Index column_;
  std::vector<BlockClosure> closures_;  // of each column
  double dz_;
  std::vector<Index> order_;  // of the modes, the most slowly decaying first
  std::vector<Bundle> bundles_;
  RowExchange exchange_;
};

}  // namespace millrace::inline pressure
