// The transform in z takes strips of adjacent cells, two vectors wide, and leaves the cosines and
// sines of wavenumber l in lines 2 l and 2 l + 1. The transform in x transposes as many of those
// lines, and leaves its results transposed, since the sweeps in y do not mind.
#include "kernels/fft/plane_fft.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/fft/plane_fft.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/bit_sum-inl.hpp"
#include "base/dispatch.hpp"
#include "grid/box.hpp"
#include "kernels/lanes/squares-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using namespace lanes;
template <class Real>
using Direction = typename PlaneFft<Real>::Direction;

// The coefficients of a vector of real lines.
template <class Real>
struct Coefficients {
  Real* first;
  Index step;     // to the next wavenumber
  Index to_sine;  // from a cosine
};

// From the transform of a + i b to twice those of a and b. Returns the sum of their bits.
template <class Real>
HWY_INLINE BitSum<Real> separate(const Direction<Real>& direction, const Real* work,
                                 Coefficients<Real> a, Coefficients<Real> b) {
  summing::HWY_NAMESPACE::LaneBitSums<hn::ScalableTag<Real>> bits;
  const auto put = [&](Vector<Real> value, Real* to) HWY_ATTR {
    bits.add(value);
    store(value, to);
  };
  for (const auto [at, opposite_at] : direction.places) {
#pragma GCC unroll 2
    for (Index lane = 0; lane < kVectorValues<Real>; lane += kWidth<Real>) {
      const Complex<Real> z = load(work + at + lane), w = load(work + opposite_at + lane);
      put(z.re + w.re, a.first + lane);
      put(z.im + w.im, b.first + lane);
      put(z.im - w.im, a.first + a.to_sine + lane);
      put(w.re - z.re, b.first + b.to_sine + lane);
    }
    a.first += a.step;
    b.first += b.step;
  }
  return bits.total();
}

// The other way. It too returns the sum of the bits of a and b.
template <class Real>
HWY_INLINE BitSum<Real> combine(const Direction<Real>& direction, Coefficients<Real> a,
                                Coefficients<Real> b, Real* work) {
  summing::HWY_NAMESPACE::LaneBitSums<hn::ScalableTag<Real>> bits;
  const auto take = [&](const Real* from) HWY_ATTR {
    const Vector<Real> value = load_real(from);
    bits.add(value);
    return value;
  };
  for (const auto [at, opposite_at] : direction.places) {
#pragma GCC unroll 2
    for (Index lane = 0; lane < kVectorValues<Real>; lane += kWidth<Real>) {
      const Complex<Real> first{take(a.first + lane), take(a.first + a.to_sine + lane)};
      const Complex<Real> second{take(b.first + lane), take(b.first + b.to_sine + lane)};
      store(plus_i(first, second), work + at + lane);
      store(Complex<Real>{first.re + second.im, second.re - first.im}, work + opposite_at + lane);
    }
    a.first += a.step;
    b.first += b.step;
  }
  return bits.total();
}

template <class Real>
HWY_INLINE void copy_vector(const Real* from, Real* to) {
  for (Index lane = 0; lane < kVectorValues<Real>; lane += kWidth<Real>)
    store(load_real(from + lane), to + lane);
}

// Shares the fetching of a run of memory evenly among several transforms.
template <class Real>
class Lookahead {
 public:
  Lookahead(const Real* first, Index values, Index transforms)
      : lines_(BundleLinesOf<Real>::dealt({const_cast<Real*>(first)})),
        bundles_{0, first != nullptr ? values / kBundleOf<Real> : 0},
        transforms_(transforms) {}

  Prefetch<Real> next() {
    const Range part = bundles_.part(done_++, transforms_).intersect(bundles_);
    return {&lines_, part.begin, part.size()};
  }

 private:
  BundleLinesOf<Real> lines_;
  Range bundles_;
  Index transforms_, done_ = 0;
};

// Two planes of up to this many bytes stay in the second-level cache.
constexpr Index kLargestCachedPlane = 320'000;

template <class Real>
class Plane {
  static constexpr Index kLanes = kVectorValues<Real>, kPair = kBundleOf<Real>;
  using Lines = typename PlaneFft<Real>::Lines;

 public:
  Plane(const PlaneShape<Real>& shape, const Direction<Real>& x, const Direction<Real>& z,
        Real* first, Real* scratch, const Real* next)
      : shape_(shape),
        x_(x),
        z_(z),
        stride_(shape.line_stride()),
        first_(first),
        spare_line_(scratch),
        work_(scratch + stride_),
        cached_(shape.plane_stride() * Index{sizeof(Real)} <= kLargestCachedPlane),
        next_plane_(cached_ ? next : nullptr, shape.spare_line_at(),
                    ceil_div(shape.x.cells, kPair) + shape.z_groups()) {}

  BitSum<Real> forward() {
    const Index cells = shape_.x.cells, width = round_up(cells, kLanes);
    for (Index k = 0; k < shape_.z.cells && cells < width; ++k)
      for (Index lane = 0; lane < kLanes; lane += kWidth<Real>) {
        Real* const last = line(k) + width - kLanes + lane;
        const Index kept = std::clamp<Index>(cells % kLanes - lane, 0, kWidth<Real>);
        store(hn::IfThenElseZero(hn::FirstN(kTag<Real>, kept), load_real(last)), last);
      }
    std::fill(line(shape_.z.cells), line(shape_.z.period), Real{0});
    for (Index i = 0; i < width; i += kPair) forward_in_z(i, i + kPair <= width);
    if (shape_.folds_highest()) std::copy_n(line(shape_.z.period), width, line(1));
    std::fill_n(spare_line_, stride_, Real{0});
    BitSum<Real> bits = 0;
    for (Index group = 0; group < shape_.z_groups(); ++group) bits += forward_in_x(group);
    return bits;
  }

  BitSum<Real> inverse(const Real* x_jumps) {
    BitSum<Real> bits = 0;
    const Index width = round_up(shape_.x.period, kLanes);
    for (Index group = shape_.z_groups() - 1; group >= 0; --group) {
      Real* const quads = first_ + shape_.quad_at(0, group);
      const Index size = shape_.quad_at(0, 1);
      Lookahead<Real> next_group(group > 0 ? quads - size : nullptr, size, 1);
      bits += transform_back_in_x(quads, cached_ ? next_plane_.next() : next_group.next());
      give_lines(lines_of(group), width);
    }
    if (shape_.folds_highest()) {
      std::copy_n(line(1), width, line(shape_.z.period));
      for (const Index sine : {Index{1}, shape_.z.period + 1})
        std::fill_n(line(sine), width, Real{0});
    }
    for (Index i = 0; i < width; i += kPair) inverse_in_z(i, i + kPair <= width);

    Real* const ghosts = line(-1);
    const Real* const jumps_ahead = first_ + shape_.spare_line_at();
    const Real* const last = line(shape_.z.period - 1);
    for (Index i = 0; i < width; i += kWidth<Real>)
      store(shape_.z.is_periodic() ? load_real(last + i)
                                   : load_real(ghosts + i) - load_real(last + i),
            ghosts + i);
    for (Index i = 0; i < width; i += kWidth<Real>) {
      Real* const ahead = line(shape_.z.cells) + i;
      const auto start = load_real(line(0) + i);
      const auto continued = shape_.z.cells < shape_.z.period ? load_real(ahead) : hn::Neg(start);
      store(shape_.z.is_periodic() ? start : load_real(jumps_ahead + i) + continued, ahead);
    }
    const Closure x = shape_.x;
    Real* cells = first_;
    for (Index k = shape_.z.cells; k > 0;
         --k, cells += stride_, x_jumps += x.is_periodic() ? 0 : kPair) {
      const Real start = cells[0], end = cells[x.period - 1];
      const Real continued = x.cells < x.period ? cells[x.cells] : -start;
      cells[-1] = x.is_periodic() ? end : x_jumps[0] - end;
      cells[x.cells] = x.is_periodic() ? start : x_jumps[kLanes] + continued;
    }
    return bits;
  }

  void inverse_in_x(const Real* quads, Lines lines) {
    std::ranges::replace(lines, static_cast<Real*>(nullptr), spare_line_);
    transform_back_in_x(const_cast<Real*>(quads), {});
    give_lines(lines, round_up(shape_.x.cells, kLanes));
  }

 private:
  Real* line(Index k) const { return first_ + k * stride_; }
  Real* element(Index n) const { return work_ + n * kPair; }

  Lines lines_of(Index group) const {
    Lines lines;
    const Index count = 2 * shape_.z.wavenumbers() - group * kPair;
    Real* next = line(group * kPair);
    for (Index n = 0; n < kPair; ++n, advance(next, stride_))
      lines[n] = n < count ? next : spare_line_;
    return lines;
  }

  Coefficients<Real> in_lines(Index i) const { return {first_ + i, 2 * stride_, stride_}; }
  static Coefficients<Real> in_quads(Real* quads, Index part) {
    return {quads + part * kPair, kQuadOf<Real>, kLanes};
  }

  // What to fetch during the strip at i: part of the next plane, or else of the next strips.
  Prefetch<Real> ahead_of_strip(Index i) {
    if (cached_) return next_plane_.next();
    // Memory gives longer runs faster, so each strip fetches half the lines of the next two.
    const Index turn = i / kPair % 2;
    constexpr Index kLines = BundleLinesOf<Real>::kCount;
    for (Index n = 0; n < kLines; ++n)
      next_strips_.first[n] = line(n / 2) + i + (2 - turn + n % 2) * kPair;
    next_strips_.stride = kLines / 2 * stride_;
    return {&next_strips_, turn * shape_.z.period, shape_.z.period};
  }

  // A strip that is not `whole` is one vector wide.
  void forward_in_z(Index i, bool whole) {
    if (whole) {
      z_.fft.forward({first_ + i, stride_}, {work_}, work_, ahead_of_strip(i));
      separate(z_, work_, in_lines(i), in_lines(i + kLanes));
      return;
    }
    for (Index k = 0; k < shape_.z.period; ++k)
      for (Index lane = 0; lane < kLanes; lane += kWidth<Real>)
        store(Complex<Real>{load_real(line(k) + i + lane), all<Real>(0)}, element(k) + lane);
    z_.fft.forward({work_}, {work_}, work_, ahead_of_strip(i));
    separate(z_, work_, in_lines(i), {spare_line_, 0, 0});
  }

  void inverse_in_z(Index i, bool whole) {
    if (whole) {
      combine(z_, in_lines(i), in_lines(i + kLanes), work_);
      return z_.fft.inverse({work_}, {first_ + i, stride_}, work_, ahead_of_strip(i));
    }
    std::fill_n(spare_line_, kLanes, Real{0});
    combine(z_, in_lines(i), {spare_line_, 0, 0}, work_);
    z_.fft.inverse({work_}, {work_}, work_, ahead_of_strip(i));
    for (Index k = 0; k < shape_.z.period; ++k) copy_vector(element(k), line(k) + i);
  }

  // The quads overwrite only this group's lines, and earlier ones.
  BitSum<Real> forward_in_x(Index group) {
    const Lines lines = lines_of(group);
    for (Index i = 0; i < shape_.x.cells; i += kLanes)
      for (const Index part : {0, 1})
        transpose_square([&](Index n) { return lines[2 * n + part] + i; },
                         [&](Index n) { return element(i + n) + part * kLanes; });
    std::fill(element(shape_.x.cells), element(shape_.x.period), Real{0});
    Lookahead<Real> next_group(line((group + 1) * kPair), kPair * stride_, 1);
    x_.fft.forward({work_}, {work_}, work_, cached_ ? next_plane_.next() : next_group.next());
    Real* const quads = first_ + shape_.quad_at(0, group);
    return separate(x_, work_, in_quads(quads, 0), in_quads(quads, 1));
  }

  BitSum<Real> transform_back_in_x(Real* quads, const Prefetch<Real>& prefetch) {
    const BitSum<Real> bits = combine(x_, in_quads(quads, 0), in_quads(quads, 1), work_);
    x_.fft.inverse({work_}, {work_}, work_, prefetch);
    std::fill(element(shape_.x.period), element(round_up(shape_.x.period, kLanes)), Real{0});
    return bits;
  }

  void give_lines(const Lines& lines, Index width) {
    for (Index i = 0; i < width; i += kLanes)
      for (const Index part : {0, 1})
        transpose_square([&](Index n) { return element(i + n) + part * kLanes; },
                         [&](Index n) { return lines[2 * n + part] + i; });
  }

  const PlaneShape<Real> shape_;
  const Direction<Real>&x_, &z_;
  const Index stride_;
  Real* const first_;
  Real* const spare_line_;  // stands in for lines and strips that the plane does not have
  Real* const work_;
  const bool cached_;
  Lookahead<Real> next_plane_;
  BundleLinesOf<Real> next_strips_;
};

}  // namespace

// These are flattened, since after a call within the file GCC forgets to clear the vectors' upper
// halves, and on Intel's processors the next function that lacks AVX then stalls.
template <class Real>
HWY_FLATTEN BitSum<Real> forward_plane(const PlaneShape<Real>& shape, const Direction<Real>& x,
                                       const Direction<Real>& z, Real* plane, Real* scratch,
                                       const Real* next) {
  return Plane<Real>(shape, x, z, plane, scratch, next).forward();
}

template <class Real>
HWY_FLATTEN BitSum<Real> inverse_plane(const PlaneShape<Real>& shape, const Direction<Real>& x,
                                       const Direction<Real>& z, Real* plane, const Real* x_jumps,
                                       Real* scratch, const Real* next) {
  return Plane<Real>(shape, x, z, plane, scratch, next).inverse(x_jumps);
}

template <class Real>
HWY_FLATTEN void inverse_lines(const PlaneShape<Real>& shape, const Direction<Real>& x,
                               const Direction<Real>& z, const Real* quads,
                               const typename PlaneFft<Real>::Lines& lines, Real* scratch) {
  Plane<Real>(shape, x, z, nullptr, scratch, nullptr).inverse_in_x(quads, lines);
}

template <class Real>
void inverse_strip(const Direction<Real>& z, Real* strip, Real* scratch) {
  constexpr Index kLine = kBundleOf<Real>;
  combine<Real>(z, {strip, 2 * kLine, kLine}, {strip + kVectorValues<Real>, 2 * kLine, kLine},
                scratch);
  z.fft.inverse({scratch}, {strip}, scratch);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
PlaneFft<Real>::Direction::Direction(const Closure& closure) : fft(closure.period, closure.ends) {
  std::vector<std::array<Index, 2>> pairs;
  for (Index l = 0; l < closure.wavenumbers(); ++l) {
    const Index opposite = wrap(closure.is_periodic() ? -l : -l - 1, closure.period);
    pairs.push_back({fft.place(l) * kBundleOf<Real>, fft.place(opposite) * kBundleOf<Real>});
  }
  places = std::move(pairs);
}

template <class Real>
Index PlaneFft<Real>::scratch_size() const {
  const Index stride = shape_.line_stride();
  return stride +
         std::max({stride * kBundleOf<Real>, x_.fft.scratch_size(), z_.fft.scratch_size()});
}

template <class Real>
BitSum<Real> PlaneFft<Real>::forward(Real* plane, Real* scratch, const Real* next) const {
  return MILLRACE_CHOSEN(forward_plane<Real>)(shape_, x_, z_, plane, scratch, next);
}

template <class Real>
BitSum<Real> PlaneFft<Real>::inverse(Real* plane, const Real* x_jumps, Real* scratch,
                                     const Real* next) const {
  return MILLRACE_CHOSEN(inverse_plane<Real>)(shape_, x_, z_, plane, x_jumps, scratch, next);
}

template <class Real>
void PlaneFft<Real>::inverse_in_x(const Real* quads, const Lines& lines, Real* scratch) const {
  MILLRACE_CHOSEN(inverse_lines<Real>)(shape_, x_, z_, quads, lines, scratch);
}

template <class Real>
void PlaneFft<Real>::inverse_in_z(Real* strip, Real* scratch) const {
  MILLRACE_CHOSEN(inverse_strip<Real>)(z_, strip, scratch);
}

template class PlaneFft<double>;
template class PlaneFft<float>;

}  // namespace millrace::inline kernels
#endif
