// The transform in z takes strips of sixteen adjacent cells, and leaves the cosines and sines of
// wavenumber l in lines 2 l and 2 l + 1. The transform in x transposes sixteen of those lines, and
// leaves its results transposed, since the sweeps in y do not mind.
#include "kernels/fft/plane_fft.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/fft/plane_fft.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "grid/box.hpp"
#include "kernels/fft/squares-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using namespace lanes;
using Direction = PlaneFft::Direction;

// The coefficients of eight real lines.
struct Coefficients {
  double* first;
  Index step;     // to the next wavenumber
  Index to_sine;  // from a cosine
};

// From the transform of a + i b to twice those of a and b.
HWY_INLINE void separate(const Direction& direction, const double* tile, Coefficients a,
                         Coefficients b) {
  for (const auto [at, opposite_at] : direction.places) {
    for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
      const Complex z = load(tile + at + lane), w = load(tile + opposite_at + lane);
      store(z.re + w.re, a.first + lane);
      store(z.im + w.im, b.first + lane);
      store(z.im - w.im, a.first + a.to_sine + lane);
      store(w.re - z.re, b.first + b.to_sine + lane);
    }
    a.first += a.step;
    b.first += b.step;
  }
}

HWY_INLINE void combine(const Direction& direction, Coefficients a, Coefficients b, double* tile) {
  for (const auto [at, opposite_at] : direction.places) {
    for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
      const Complex first{load_real(a.first + lane), load_real(a.first + a.to_sine + lane)};
      const Complex second{load_real(b.first + lane), load_real(b.first + b.to_sine + lane)};
      store(plus_i(first, second), tile + at + lane);
      store(Complex{first.re + second.im, second.re - first.im}, tile + opposite_at + lane);
    }
    a.first += a.step;
    b.first += b.step;
  }
}

HWY_INLINE void copy_vector(const double* from, double* to) {
  for (Index lane = 0; lane < kLaneCount; lane += kWidth) store(load_real(from + lane), to + lane);
}

// Shares the fetching of a run of memory evenly among several transforms.
class Lookahead {
 public:
  Lookahead(const double* first, Index doubles, Index transforms)
      : lines_(BundleLines::dealt({const_cast<double*>(first)})),
        bundles_{0, first != nullptr ? doubles / kBundle : 0},
        transforms_(transforms) {}

  Prefetch next() {
    const Range part = bundles_.part(done_++, transforms_).intersect(bundles_);
    return {&lines_, part.begin, part.size()};
  }

 private:
  BundleLines lines_;
  Range bundles_;
  Index transforms_, done_ = 0;
};

// Two planes of up to this many doubles stay in the second-level cache.
constexpr Index kLargestCachedPlane = 40'000;

class Plane {
 public:
  Plane(const PlaneShape& shape, const Direction& x, const Direction& z, double* first,
        double* scratch, const double* next)
      : shape_(shape),
        x_(x),
        z_(z),
        stride_(shape.line_stride()),
        first_(first),
        spare_line_(scratch),
        tile_(scratch + stride_),
        cached_(shape.plane_stride() <= kLargestCachedPlane),
        next_plane_(cached_ ? next : nullptr, shape.plane_stride() - stride_,
                    ceil_div(shape.x.cells, kBundle) + shape.z.groups()) {}

  void forward() {
    const Index cells = shape_.x.cells, width = round_up(cells, kLaneCount);
    for (Index k = 0; k < shape_.z.cells && cells < width; ++k)
      for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
        double* const last = line(k) + width - kLaneCount + lane;
        const Index kept = std::clamp<Index>(cells % kLaneCount - lane, 0, kWidth);
        store(hn::IfThenElseZero(hn::FirstN(kTag, kept), load_real(last)), last);
      }
    std::fill(line(shape_.z.cells), line(shape_.z.period), 0.0);
    for (Index i = 0; i < width; i += kBundle) forward_in_z(i, i + kBundle <= width);
    std::fill_n(spare_line_, stride_, 0.0);
    for (Index group = 0; group < shape_.z.groups(); ++group) forward_in_x(group);
  }

  void inverse(const double* x_jumps) {
    const bool x_periodic = shape_.x.is_periodic();
    const Index width = x_periodic ? round_up(shape_.x.cells, kLaneCount) : stride_;
    for (Index group = shape_.z.groups() - 1; group >= 0; --group) {
      double* const quads = first_ + shape_.quad_at(0, group);
      const Index size = shape_.quad_at(0, 1);
      Lookahead next_group(group > 0 ? quads - size : nullptr, size, 1);
      transform_back_in_x(quads, cached_ ? next_plane_.next() : next_group.next());
      if (!x_periodic) put_ghost_last(x_jumps + group * kBundle);
      give_lines(lines_of(group), width);
    }
    for (Index i = 0; i < width; i += kBundle) inverse_in_z(i, i + kBundle <= width);

    double* const ghosts = line(-1);
    const double* const last = line(shape_.z.period - 1);
    for (Index i = 0; i < width; i += kWidth)
      store(shape_.z.is_periodic() ? load_real(last + i)
                                   : load_real(ghosts + i) - load_real(last + i),
            ghosts + i);
    const Index ghost_from = x_periodic ? shape_.x.cells - 1 : stride_ - 1;
    for (Index k = 0; k < shape_.z.cells; ++k) line(k)[-1] = line(k)[ghost_from];
  }

  void inverse_in_x(const double* quads, PlaneFft::Lines lines) {
    std::ranges::replace(lines, static_cast<double*>(nullptr), spare_line_);
    transform_back_in_x(const_cast<double*>(quads), {});
    give_lines(lines, round_up(shape_.x.cells, kLaneCount));
  }

 private:
  double* line(Index k) const { return first_ + k * stride_; }
  double* element(Index n) const { return tile_ + n * kBundle; }

  PlaneFft::Lines lines_of(Index group) const {
    PlaneFft::Lines lines;
    for (Index n = 0, k = group * kBundle; n < kBundle; ++n, ++k)
      lines[n] = k < 2 * shape_.z.wavenumbers() ? line(k) : spare_line_;
    return lines;
  }

  Coefficients in_lines(Index i) const { return {first_ + i, 2 * stride_, stride_}; }
  static Coefficients in_quads(double* quads, Index part) {
    return {quads + part * kBundle, kQuad, kLaneCount};
  }

  // What to fetch during the strip at i: part of the next plane, or else of the next strips.
  Prefetch ahead_of_strip(Index i) {
    if (cached_) return next_plane_.next();
    // Memory gives longer runs faster, so each strip fetches half the lines of the next two.
    const Index turn = i / kBundle % 2;
    for (Index n = 0; n < kLaneCount; ++n)
      next_strips_.first[n] = line(n / 2) + i + (2 - turn + n % 2) * kBundle;
    next_strips_.stride = kLaneCount / 2 * stride_;
    return {&next_strips_, turn * shape_.z.period, shape_.z.period};
  }

  // A strip that is not `whole` is eight cells wide.
  void forward_in_z(Index i, bool whole) {
    if (whole) {
      z_.fft.forward({first_ + i, stride_}, {tile_}, tile_, ahead_of_strip(i));
      return separate(z_, tile_, in_lines(i), in_lines(i + kLaneCount));
    }
    for (Index k = 0; k < shape_.z.period; ++k)
      for (Index lane = 0; lane < kLaneCount; lane += kWidth)
        store(Complex{load_real(line(k) + i + lane), all(0)}, element(k) + lane);
    z_.fft.forward({tile_}, {tile_}, tile_, ahead_of_strip(i));
    separate(z_, tile_, in_lines(i), {spare_line_, 0, 0});
  }

  void inverse_in_z(Index i, bool whole) {
    if (whole) {
      combine(z_, in_lines(i), in_lines(i + kLaneCount), tile_);
      return z_.fft.inverse({tile_}, {first_ + i, stride_}, tile_, ahead_of_strip(i));
    }
    std::fill_n(spare_line_, kLaneCount, 0.0);
    combine(z_, in_lines(i), {spare_line_, 0, 0}, tile_);
    z_.fft.inverse({tile_}, {tile_}, tile_, ahead_of_strip(i));
    for (Index k = 0; k < shape_.z.period; ++k) copy_vector(element(k), line(k) + i);
  }

  // The quads overwrite only this group's lines, and earlier ones.
  void forward_in_x(Index group) {
    const PlaneFft::Lines lines = lines_of(group);
    for (Index i = 0; i < shape_.x.cells; i += kLaneCount)
      for (const Index part : {0, 1})
        transpose_square([&](Index n) { return lines[2 * n + part] + i; },
                         [&](Index n) { return element(i + n) + part * kLaneCount; });
    std::fill(element(shape_.x.cells), element(shape_.x.period), 0.0);
    Lookahead next_group(line((group + 1) * kBundle), kBundle * stride_, 1);
    x_.fft.forward({tile_}, {tile_}, tile_, cached_ ? next_plane_.next() : next_group.next());
    double* const quads = first_ + shape_.quad_at(0, group);
    separate(x_, tile_, in_quads(quads, 0), in_quads(quads, 1));
  }

  void transform_back_in_x(double* quads, const Prefetch& prefetch) {
    combine(x_, in_quads(quads, 0), in_quads(quads, 1), tile_);
    x_.fft.inverse({tile_}, {tile_}, tile_, prefetch);
    std::fill(element(shape_.x.period), element(stride_), 0.0);
  }

  // The ghost cell goes through the transform in z in the last place of the lines.
  void put_ghost_last(const double* jumps) {
    for (Index lane = 0; lane < kLaneCount; lane += kWidth)
      store(load(jumps + lane) - load(element(shape_.x.period - 1) + lane),
            element(stride_ - 1) + lane);
  }

  void give_lines(const PlaneFft::Lines& lines, Index width) {
    for (Index i = 0; i < width; i += kLaneCount)
      for (const Index part : {0, 1})
        transpose_square([&](Index n) { return element(i + n) + part * kLaneCount; },
                         [&](Index n) { return lines[2 * n + part] + i; });
  }

  const PlaneShape shape_;
  const Direction &x_, &z_;
  const Index stride_;
  double* const first_;
  double* const spare_line_;  // stands in for lines and strips that the plane does not have
  double* const tile_;
  const bool cached_;
  Lookahead next_plane_;
  BundleLines next_strips_;
};

}  // namespace

void forward_plane(const PlaneShape& shape, const Direction& x, const Direction& z, double* plane,
                   double* scratch, const double* next) {
  Plane(shape, x, z, plane, scratch, next).forward();
}

void inverse_plane(const PlaneShape& shape, const Direction& x, const Direction& z, double* plane,
                   const double* x_jumps, double* scratch, const double* next) {
  Plane(shape, x, z, plane, scratch, next).inverse(x_jumps);
}

void inverse_lines(const PlaneShape& shape, const Direction& x, const Direction& z,
                   const double* quads, const PlaneFft::Lines& lines, double* scratch) {
  Plane(shape, x, z, nullptr, scratch, nullptr).inverse_in_x(quads, lines);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(forward_plane);
HWY_EXPORT(inverse_plane);
HWY_EXPORT(inverse_lines);

// Both strides avoid multiples of a large power of two, which would crowd a few sets of the caches.
Index PlaneShape::line_stride() const {
  const Index stride = round_up(std::max(x.cells + 1, 2 * x.wavenumbers()), kLaneCount);
  return stride % (8 * kLaneCount) == 0 ? stride + kLaneCount : stride;
}

Index PlaneShape::plane_stride() const {
  const Index lines = 2 * z.wavenumbers() * line_stride();
  return (line_stride() + std::max(lines, quad_at(0, z.groups()))) | kLaneCount;
}

PlaneFft::Direction::Direction(const Closure& closure) : fft(closure.period, closure.ends) {
  for (Index l = 0; l < closure.wavenumbers(); ++l) {
    const Index opposite = wrap(closure.is_periodic() ? -l : -l - 1, closure.period);
    places.push_back({fft.place(l) * kBundle, fft.place(opposite) * kBundle});
  }
}

Index PlaneFft::scratch_size() const {
  const Index stride = shape_.line_stride();
  return stride + std::max({stride * kBundle, x_.fft.scratch_size(), z_.fft.scratch_size()});
}

void PlaneFft::forward(double* plane, double* scratch, const double* next) const {
  HWY_DYNAMIC_DISPATCH(forward_plane)(shape_, x_, z_, plane, scratch, next);
}

void PlaneFft::inverse(double* plane, const double* x_jumps, double* scratch,
                       const double* next) const {
  HWY_DYNAMIC_DISPATCH(inverse_plane)(shape_, x_, z_, plane, x_jumps, scratch, next);
}

void PlaneFft::inverse_in_x(const double* quads, const Lines& lines, double* scratch) const {
  HWY_DYNAMIC_DISPATCH(inverse_lines)(shape_, x_, z_, quads, lines, scratch);
}

}  // namespace millrace::inline kernels
#endif
