#include "pressure/surface/row_coupling.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/portable_math.hpp"
#include "pressure/operator.hpp"

namespace millrace::inline pressure {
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

std::vector<Index> slowest_first(std::span<const double> eigenvalues) {
  std::vector<Index> order(eigenvalues.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](Index mode) { return eigenvalues[mode]; });
  return order;
}

std::vector<BlockClosure> closures_of(const Layout& layout) {
  std::vector<BlockClosure> closures;
  for (Index column = 0; column < layout.columns(); ++column)
    closures.emplace_back(layout.z_range(column).size());
  return closures;
}

double reach_of(Wide decay) {
  static const double exponent = portable::log(kNegligible);
  const auto rho = static_cast<double>(decay);
  return rho < 1 ? exponent / portable::log(rho) : std::numeric_limits<double>::infinity();
}

}  // namespace

RowCoupling::RowCoupling(Team& team, double dz, std::span<const double> eigenvalues,
                         std::span<const double> lane_shifts)
    : layout_(team.layout),
      column_(team.column()),
      closures_(closures_of(layout_)),
      dz_(dz),
      order_(slowest_first(eigenvalues)),
      bundles_(make_bundles(eigenvalues, lane_shifts)),
      exchange_(team, [this](Index from, Index to) {
        return from == to || bundles_.empty() ? 0 : parts(from, to).back().end();
      }) {
  for (Index column = 0; column < layout_.columns(); ++column) {
    const std::vector<Part> sent = parts(column_, column), received = parts(column, column_);
    for (std::size_t n = 0; n < bundles_.size(); ++n) {
      bundles_[n].sent.push_back(sent[n]);
      bundles_[n].received.push_back(received[n]);
    }
  }
}

std::vector<RowCoupling::Bundle> RowCoupling::make_bundles(
    std::span<const double> eigenvalues, std::span<const double> lane_shifts) const {
  std::vector<Bundle> bundles;
  for (; !lane_shifts.empty(); lane_shifts = lane_shifts.subspan(kLaneCount)) {
    Bundle& bundle = bundles.emplace_back();
    std::vector<Wide> rho;
    for (const Index mode : order_) {
      for (const double shift : lane_shifts.first(kLaneCount))
        rho.push_back(decay_per_cell(eigenvalues[mode] + shift, dz_));
      bundle.reach.push_back(reach_of(rho[rho.size() - kLaneCount]));
    }
    bundle.has_constant_mode = eigenvalues[0] + lane_shifts[0] == 0;
    for (Buffer& emitted : bundle.emitted) emitted = Buffer(std::ssize(order_) * kBundle);
    tabulate(bundle, rho);
  }
  return bundles;
}

Index RowCoupling::Bundle::reaching(Index cells) const {
  const auto reaches = [&](double length) { return length > static_cast<double>(cells); };
  return std::ranges::partition_point(reach, reaches) - reach.begin();
}

std::vector<RowCoupling::Part> RowCoupling::parts(Index from, Index to) const {
  const auto between = [&](Index lower, Index upper) {
    return wrap(layout_.z_cuts[upper] - layout_.z_cuts[lower + 1], layout_.z_cuts.back());
  };
  std::vector<Part> parts;
  for (const Bundle& bundle : bundles_)
    parts.push_back({parts.empty() ? 0 : parts.back().end(),
                     {bundle.reaching(between(from, to)), bundle.reaching(between(to, from))}});
  return parts;
}

void RowCoupling::tabulate(Bundle& bundle, const std::vector<Wide>& rho) const {
  std::vector<Wide> lap(bundle.reaching(layout_.z_cuts.back()) * kLaneCount, 1);
  for (const BlockClosure& block : closures_) {
    const Index width = block.width;
    std::vector<double>& decay = bundle.decay_across[width];
    while (std::ssize(decay) < bundle.reaching(width) * kLaneCount)
      decay.push_back(static_cast<double>(power(rho[decay.size()], width)));
    for (Index n = 0; n < std::ssize(lap); ++n) lap[n] *= decay[n];
  }
  const BlockClosure& own = closures_[column_];
  bundle.factors.resize(order_.size());
  for (Index n = bundle.has_constant_mode ? 1 : 0; n < std::ssize(rho); ++n) {
    Factors& factors = bundle.factors[n / kLaneCount];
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

void RowCoupling::emit(Index bundle, const double* modes) {
  Bundle& own = bundles_[bundle];
  for (Index n = 0; n < std::ssize(order_); ++n) {
    const Factors& factors = own.factors[n];
    const double* const inside = modes + order_[n] * 2 * kBundle;
    const double* const rise = inside + kBundle;
    double* const rising = &own.emitted[kRising][n * kBundle];
    double* const falling = &own.emitted[kFalling][n * kBundle];
    for_each_double([&](Index at, Index lane) {
      rising[at] = factors.emit[lane] * (rise[at] - factors.loss[lane] * inside[at]);
      falling[at] = factors.emit[lane] * (rise[at] + factors.loss[lane] * (inside[at] - rise[at]));
    });
  }
  if (own.has_constant_mode) {
    own.emitted[kRising][0] = modes[0];
    own.emitted[kFalling][0] = modes[kBundle];
  }
  for (Index column = 0; column < layout_.columns(); ++column)
    for (const Side side : {kRising, kFalling})
      if (const Part& part = own.sent[column]; column != column_ && part.modes[side] > 0)
        std::copy_n(own.emitted[side].data(), part.modes[side] * kBundle,
                    exchange_.to(column) + part.start(side));
}

const double* RowCoupling::emitted_by(const Bundle& bundle, Side side, Index column) const {
  if (column == column_) return bundle.emitted[side].data();
  return exchange_.from(column) + bundle.received[column].start(side);
}

// Into this side's bundle of each element, by Horner's rule from the farthest block to the nearest.
void RowCoupling::gather(const Bundle& bundle, Side side, double* modes) const {
  const Index columns = layout_.columns();
  const auto sum_of = [&](Index n) { return modes + (2 * order_[n] + side) * kBundle; };
  Index started = 0;
  for (Index distance = columns; distance > 0; --distance) {
    const Index column = wrap(column_ + (side == kRising ? -distance : distance), columns);
    const Index count = bundle.received[column].modes[side];
    if (count == 0) continue;
    const double* const emitted = emitted_by(bundle, side, column);
    const double* const decay = bundle.decay_across.at(closures_[column].width).data();
    for (Index n = 0; n < started; ++n) {
      double* const sum = sum_of(n);
      for_each_double([&](Index at, Index lane) {
        sum[at] = decay[n * kLaneCount + lane] * sum[at] + emitted[n * kBundle + at];
      });
    }
    for (; started < count; ++started) copy_bundle(emitted + started * kBundle, sum_of(started));
  }
}

// The correction h brings in what the other blocks emit, and takes out what the block's own images
// did: x from the left and y from the right. The sheets are the sources that make h. Without
// padding, and over m dz^2, they are b = -h(0) - h(m) and a = b + h(-1) + h(m-1).
void RowCoupling::absorb(Index bundle, double* modes) const {
  const Bundle& own = bundles_[bundle];
  gather(own, kRising, modes);
  gather(own, kFalling, modes);
  for (Index n = 0; n < std::ssize(order_); ++n) {
    const Factors& factors = own.factors[n];
    double* const element = modes + order_[n] * 2 * kBundle;
    const auto total = [&](Side side, Index at, Index lane) {
      return factors.accept[lane] * element[side * kBundle + at] +
             factors.echo[lane] * own.emitted[side][n * kBundle + at];
    };
    for_each_double([&](Index at, Index lane) {
      const double x = total(kRising, at, lane), y = total(kFalling, at, lane);
      element[at] = factors.sheet[lane] * factors.loss[lane] * (x - y);
      element[kBundle + at] = -factors.sheet[lane] * (x + y - factors.loss[lane] * x);
    });
  }
  if (own.has_constant_mode) close_constant_mode(own, modes);
}

// With rho = 1, R and L say the same, so this mode's traces travel as they are. Its correction is
// a straight line in each block, which starts from zero in the first and closes round the row.
void RowCoupling::close_constant_mode(const Bundle& bundle, double* element) const {
  struct Line {
    Wide value, slope;  // at a face
  };
  const Index columns = layout_.columns();
  const auto at_first_face = [&](Index column) {
    const Wide slope = Wide{*emitted_by(bundle, kFalling, column)} / closures_[column].gap();
    return Line{*emitted_by(bundle, kRising, column) - slope / 2, slope};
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

}  // namespace millrace::inline pressure
