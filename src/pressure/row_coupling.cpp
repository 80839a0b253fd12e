#include "pressure/row_coupling.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/portable_math.hpp"
#include "pressure/operator.hpp"

namespace millrace {
namespace {

using Wide = long double;

// In extended precision, because a rounding error in rho grows m-fold across a block.
Wide decay_per_cell(double shift, double dz) {
  const Wide half = Wide{shift} * dz * dz / 2;
  return 1 / (1 + half + std::sqrt(half * (half + 2)));
}

Wide power(Wide base, Index exponent) {
  Wide result = 1;
  // Stopping early keeps clear of underflow, which is very slow in extended precision.
  for (; exponent > 0; exponent /= 2, base *= base) {
    if (base < 1e-100L) return 0;
    if (exponent % 2 == 1) result *= base;
  }
  return result;
}

std::vector<Index> slowest_first(const std::vector<double>& shifts) {
  std::vector<Index> order(shifts.size() / kLaneCount);
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(), [&](Index a, Index b) {
    return shifts[a * kLaneCount] < shifts[b * kLaneCount];
  });
  return order;
}

// The cells over which each element's slowest lane decays to round-off.
std::vector<double> reaches(const std::vector<double>& shifts, const std::vector<Index>& order,
                            double dz) {
  const double exponent = portable::log(kNegligible);
  std::vector<double> cells;
  for (const Index element : order) {
    const auto rho = static_cast<double>(decay_per_cell(shifts[element * kLaneCount], dz));
    cells.push_back(rho < 1 ? exponent / portable::log(rho)
                            : std::numeric_limits<double>::infinity());
  }
  return cells;
}

}  // namespace

RowCoupling::RowCoupling(Team& team, double dz, const std::vector<double>& shifts)
    : layout_(team.layout),
      column_(team.column()),
      dz_(dz),
      order_(slowest_first(shifts)),
      reach_(reaches(shifts, order_, dz)),
      has_constant_mode_(!shifts.empty() && shifts[0] == 0),
      exchange_(team, [this](Index from, Index to) {
        return from == to ? 0
                          : (reaching(kRising, from, to) + reaching(kFalling, from, to)) * kBundle;
      }) {
  for (Index column = 0; column < layout_.columns(); ++column)
    closures_.emplace_back(layout_.z_range(column).size());
  for (const Side side : {kRising, kFalling}) {
    emitted_[side] = Buffer(std::ssize(order_) * kBundle);
    incoming_[side] = Buffer(std::ssize(order_) * kBundle);
  }
  std::vector<Wide> rho;
  for (const Index element : order_)
    for (Index lane = 0; lane < kLaneCount; ++lane)
      rho.push_back(decay_per_cell(shifts[element * kLaneCount + lane], dz));
  tabulate(rho);
}

// How many elements are still above round-off after crossing `cells`.
Index RowCoupling::reaching(Index cells) const {
  const auto reaches = [&](double reach) { return reach > static_cast<double>(cells); };
  return std::partition_point(reach_.begin(), reach_.end(), reaches) - reach_.begin();
}

Index RowCoupling::reaching(Side side, Index from, Index to) const {
  if (side == kFalling) std::swap(from, to);
  return reaching(wrap(layout_.z_cuts[to] - layout_.z_cuts[from + 1], layout_.z_cuts.back()));
}

void RowCoupling::tabulate(const std::vector<Wide>& rho) {
  std::vector<Wide> lap(reaching(layout_.z_cuts.back()) * kLaneCount, 1);
  for (const BlockClosure& block : closures_) {
    const Index width = block.width;
    std::vector<double>& decay = decay_across_[width];
    while (std::ssize(decay) < reaching(width) * kLaneCount)
      decay.push_back(static_cast<double>(power(rho[decay.size()], width)));
    for (Index n = 0; n < std::ssize(lap); ++n) lap[n] *= decay[n];
  }
  const BlockClosure& own = closures_[column_];
  factors_.resize(order_.size());
  for (Index n = has_constant_mode_ ? 1 : 0; n < std::ssize(rho); ++n) {
    Factors& factors = factors_[n / kLaneCount];
    const Index lane = n % kLaneCount;
    const Wide echo = power(rho[n], own.gap() - 1), loss = 1 - echo * rho[n];
    const Wide images = 1 + power(rho[n], own.period), spread = loss * (2 - loss);
    factors.loss[lane] = static_cast<double>(loss);
    factors.emit[lane] = static_cast<double>(images * (1 - rho[n]) * (1 + rho[n]) / spread);
    factors.accept[lane] =
        static_cast<double>(n < std::ssize(lap) ? images / (1 - lap[n]) : images);
    factors.echo[lane] = static_cast<double>(echo);
    factors.sheet[lane] = static_cast<double>(1 / (spread * own.period * dz_ * dz_));
  }
}

void RowCoupling::send(const double* elements) {
  for (Index n = 0; n < std::ssize(order_); ++n) {
    const Factors& factors = factors_[n];
    const double* const inside = elements + order_[n] * 2 * kBundle;
    const double* const rise = inside + kBundle;
    double* const rising = &emitted_[kRising][n * kBundle];
    double* const falling = &emitted_[kFalling][n * kBundle];
    for_each_double([&](Index at, Index lane) {
      rising[at] = factors.emit[lane] * (rise[at] - factors.loss[lane] * inside[at]);
      falling[at] = factors.emit[lane] * (rise[at] + factors.loss[lane] * (inside[at] - rise[at]));
    });
  }
  if (has_constant_mode_) {
    emitted_[kRising][0] = elements[0];
    emitted_[kFalling][0] = elements[kBundle];
  }
  exchange_.send([&](Index column, double* values) {
    for (const Side side : {kRising, kFalling})
      values =
          std::copy_n(emitted_[side].data(), reaching(side, column_, column) * kBundle, values);
  });
}

const double* RowCoupling::emitted_by(Side side, Index column) const {
  if (column == column_) return emitted_[side].data();
  return exchange_.from(column) +
         (side == kFalling ? reaching(kRising, column, column_) * kBundle : 0);
}

// Horner's rule, from the farthest block to the nearest.
void RowCoupling::gather(Side side) {
  const Index columns = layout_.columns();
  double* const sums = incoming_[side].data();
  Index started = 0;
  for (Index distance = columns; distance > 0; --distance) {
    const Index column = wrap(column_ + (side == kRising ? -distance : distance), columns);
    const Index count = reaching(side, column, column_);
    if (count == 0) continue;
    const double* const emitted = emitted_by(side, column);
    const double* const decay = decay_across_.at(closures_[column].width).data();
    for (Index n = 0; n < started; ++n)
      for_each_double([&](Index at, Index lane) {
        double& sum = sums[n * kBundle + at];
        sum = decay[n * kLaneCount + lane] * sum + emitted[n * kBundle + at];
      });
    std::copy(emitted + started * kBundle, emitted + count * kBundle, sums + started * kBundle);
    started = count;
  }
}

// The correction h brings in what the other blocks emit, and takes out what the block's own images
// did: x from the left and y from the right. The sheets are the sources that make h. Without
// padding, and over m dz^2, they are b = -h(0) - h(m) and a = b + h(-1) + h(m-1).
void RowCoupling::receive(double* elements) {
  exchange_.receive();
  gather(kRising);
  gather(kFalling);
  for (Index n = 0; n < std::ssize(order_); ++n) {
    const Factors& factors = factors_[n];
    double* const sheets = elements + order_[n] * 2 * kBundle;
    const auto total = [&](Side side, Index at, Index lane) {
      return factors.accept[lane] * incoming_[side][n * kBundle + at] +
             factors.echo[lane] * emitted_[side][n * kBundle + at];
    };
    for_each_double([&](Index at, Index lane) {
      const double x = total(kRising, at, lane), y = total(kFalling, at, lane);
      sheets[at] = factors.sheet[lane] * factors.loss[lane] * (x - y);
      sheets[kBundle + at] = -factors.sheet[lane] * (x + y - factors.loss[lane] * x);
    });
  }
  if (has_constant_mode_) close_constant_mode(elements);
  exchange_.release();
}

// With rho = 1, R and L say the same, so this mode's traces travel as they are. Its correction is
// a straight line in each block, which starts from zero in the first and closes round the row.
void RowCoupling::close_constant_mode(double* element) const {
  struct Line {
    Wide value, slope;  // at a face
  };
  const Index columns = layout_.columns();
  const auto at_first_face = [&](Index column) {
    const Wide slope = Wide{*emitted_by(kFalling, column)} / closures_[column].gap();
    return Line{*emitted_by(kRising, column) - slope / 2, slope};
  };
  const auto at_last_face = [&](Index column) {
    const Line first = at_first_face(column);
    return Line{first.slope * (closures_[column].gap() - 1) - first.value, -first.slope};
  };
  const auto march = [&](Line h, Index blocks) {
    for (Index column = 0; column < blocks; ++column) {
      const Line here = at_last_face(column), next = at_first_face((column + 1) % columns);
      h = {h.value + h.slope * closures_[column].width + here.value - next.value,
           h.slope + here.slope - next.slope};
    }
    return h;
  };
  const Line h = march({0, -march({0, 0}, columns).value / layout_.z_cuts.back()}, column_);
  const BlockClosure& own = closures_[column_];
  const Wide slope_in_gap = (2 * h.value + h.slope * own.width) / own.gap();
  const Wide scale = 1 / (Wide{dz_} * dz_ * own.period);
  element[0] = static_cast<double>(-2 * scale * h.slope);
  element[kBundle] = static_cast<double>(-scale * (slope_in_gap + h.slope));
}

}  // namespace millrace
