// Elimination leaves p(j) = partial(j) + gain(j) p(j + 1). The four vectors of a quad have the same
// shifts, and so share their divisions.
#include "kernels/poisson/tile_sweep.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/poisson/tile_sweep.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "kernels/fft/squares-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using namespace lanes;

// Planes are far apart in memory, which the processor's own prefetching does not follow.
constexpr Index kPlanesAhead = 6;
// A vector for each quad of a tile's plane.
constexpr Index kSquare = kLaneCount * kLaneCount;

struct Quad {
  Real part[4];

  HWY_INLINE Real& operator()(Index a, Index b) { return part[2 * a + b]; }
  HWY_INLINE const Real& operator()(Index a, Index b) const { return part[2 * a + b]; }
};

// Calls body(a, b) for a and b in {0, 1}.
#define MILLRACE_FOR_EACH_PART(a, b)                    \
  _Pragma("GCC unroll 2") for (Index a = 0; a < 2; ++a) \
      _Pragma("GCC unroll 2") for (Index b = 0; b < 2; ++b)

HWY_INLINE Quad load_quad(const double* from) {
  return {{load_real(from), load_real(from + kLaneCount), load_real(from + 2 * kLaneCount),
           load_real(from + 3 * kLaneCount)}};
}
// One lane of a quad, in every lane.
HWY_INLINE Quad spread_lane(const double* from) {
  return {
      {all(from[0]), all(from[kLaneCount]), all(from[2 * kLaneCount]), all(from[3 * kLaneCount])}};
}
HWY_INLINE void store_quad(const Quad& quad, double* to) {
  MILLRACE_FOR_EACH_PART(a, b) store(quad(a, b), to + (2 * a + b) * kLaneCount);
}

template <bool kXSheets, bool kZSheets>
HWY_INLINE void eliminate(const Tridiagonal y, const Tile tile, Bundles partials, double* gains) {
  HWY_ALIGN static constexpr double kZeros[kLaneCount * kQuad] = {};
  HWY_ALIGN double leaks[kSquare] = {};
  for (Index j = 0; j < y.cells; ++j) {
    const Real mass = all(y.mass[j]), weight = all(-tile.scale * y.dy[j]);
    const Real below = all(y.link[j]), above = all(y.link[j + 1]);
    // Only the last pivot of the mean mode is zero.
    const bool may_be_zero = j + 1 == y.cells;
    const double* const source = tile.quads[j];
    const double* const earlier = j > 0 ? partials[j - 1] : kZeros;
    double* const partial = partials[j];
    for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
      const Real z_shift = load_real(tile.z.shifts + lane);
      for (Index n = 0; n < tile.count; ++n) {
        const Index at = n * kQuad + lane, single = n * kLaneCount + lane;
        if (lane == 0) {
          prefetch_bundle(source + kPlanesAhead * tile.quads.stride + at);
          prefetch_bundle(source + kPlanesAhead * tile.quads.stride + at + kBundle);
        }
        const Real leak =
            multiply_add(mass, z_shift + all(tile.x.shifts[n]), load_real(leaks + single));
        Real inverse = all(1) / (leak + above);
        if (HWY_UNLIKELY(may_be_zero)) inverse = hn::IfThenZeroElse(leak == all(0), inverse);
        const Real gain = above * inverse;
        store(gain, gains + j * kSquare + single);
        store(gain * leak, leaks + single);

        Quad sum = load_quad(source + at);
        MILLRACE_FOR_EACH_PART(a, b) sum(a, b) = weight * sum(a, b);
        if constexpr (kXSheets) {
          const Quad sheets = load_quad(tile.x_face + j * kQuad + lane),
                     ends = spread_lane(tile.x.ends + n);
          MILLRACE_FOR_EACH_PART(a, b)
          sum(a, b) = multiply_add(sheets(1, a), ends(1, b),
                                   multiply_add(sheets(0, a), ends(0, b), sum(a, b)));
        }
        if constexpr (kZSheets) {
          const Quad sheets = spread_lane(tile.z_face + j * kQuad + n),
                     ends = load_quad(tile.z.ends + lane);
          MILLRACE_FOR_EACH_PART(a, b)
          sum(a, b) = multiply_add(sheets(1, b), ends(1, a),
                                   multiply_add(sheets(0, b), ends(0, a), sum(a, b)));
        }
        const Quad before = load_quad(earlier + at);
        MILLRACE_FOR_EACH_PART(a, b)
        sum(a, b) = inverse * multiply_add(below, before(a, b), sum(a, b));
        store_quad(sum, partial + at);
      }
    }
  }
}

// `next` holds p(j + 1), and gets p(j).
HWY_INLINE Quad substitute(const double* partial, const double* gains, double* next) {
  const Real gain = load_real(gains);
  const Quad above = load_quad(next);
  Quad p = load_quad(partial);
  MILLRACE_FOR_EACH_PART(a, b) p(a, b) = multiply_add(gain, above(a, b), p(a, b));
  return p;
}

template <bool kXSheets, bool kZSheets>
HWY_NOINLINE void solve_quads(const Tridiagonal& y, const Tile tile, double* gains) {
  eliminate<kXSheets, kZSheets>(y, tile, tile.quads, gains);
  for (Index j = y.cells - 2; j >= 0; --j)
    for (Index n = 0; n < tile.count; ++n)
      for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
        double* const p = tile.quads[j] + n * kQuad + lane;
        store_quad(
            substitute(p, gains + j * kSquare + n * kLaneCount + lane, p + tile.quads.stride), p);
      }
}

template <bool kXTraces, bool kZTraces>
HWY_NOINLINE void trace_quads(const Tridiagonal& y, const Tile tile, double* gains) {
  const Bundles partials{gains + y.cells * kSquare, kLaneCount * kQuad};
  eliminate<false, false>(y, tile, partials, gains);
  HWY_ALIGN double solution[kLaneCount * kQuad] = {};
  // For each vector of the face at the ends in z, and each quad, the terms of a sum across lanes.
  HWY_ALIGN double terms[4 * kSquare] = {}, sums[kQuad];
  for (Index j = y.cells - 1; j >= 0; --j) {
    for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
      Quad traces{{all(0), all(0), all(0), all(0)}};
      for (Index n = tile.count - 1; n >= 0; --n) {
        const Index at = n * kQuad + lane;
        const Quad p = substitute(partials[j] + at, gains + j * kSquare + n * kLaneCount + lane,
                                  solution + at);
        store_quad(p, solution + at);
        if constexpr (kXTraces) {
          const Quad ends = spread_lane(tile.x.ends + n);
          MILLRACE_FOR_EACH_PART(e, a)
          traces(e, a) =
              multiply_add(ends(e, 1), p(a, 1), multiply_add(ends(e, 0), p(a, 0), traces(e, a)));
        }
        if constexpr (kZTraces) {
          const Quad ends = load_quad(tile.z.ends + lane);
          MILLRACE_FOR_EACH_PART(e, b)
          store(multiply_add(ends(e, 1), p(1, b), ends(e, 0) * p(0, b)),
                terms + (2 * e + b) * kSquare + n * kLaneCount + lane);
        }
      }
      if constexpr (kXTraces) {
        const Quad earlier = load_quad(tile.x_face + j * kQuad + lane);
        MILLRACE_FOR_EACH_PART(e, a) traces(e, a) += earlier(e, a);
        store_quad(traces, tile.x_face + j * kQuad + lane);
      }
    }
    if constexpr (kZTraces) {
#pragma GCC unroll 4
      for (Index part = 0; part < 4; ++part)
        sum_rows(terms + part * kSquare, sums + part * kLaneCount);
      double* const face = tile.z_face + j * kQuad;
      for (Index n = 0; n < kQuad; n += kWidth)
        store(load_real(face + n) + load_real(sums + n), face + n);
    }
  }
}

#undef MILLRACE_FOR_EACH_PART

}  // namespace

void trace_lanes(const Tridiagonal& y, const Tile& tile, double* scratch) {
  if (tile.z_face == nullptr) return trace_quads<true, false>(y, tile, scratch);
  (tile.x_face == nullptr ? trace_quads<false, true> : trace_quads<true, true>)(y, tile, scratch);
}

void solve_tile_lanes(const Tridiagonal& y, const Tile& tile, double* scratch) {
  if (tile.z_face == nullptr)
    return (tile.x_face == nullptr ? solve_quads<false, false> : solve_quads<true, false>)(y, tile,
                                                                                           scratch);
  (tile.x_face == nullptr ? solve_quads<false, true> : solve_quads<true, true>)(y, tile, scratch);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(trace_lanes);
HWY_EXPORT(solve_tile_lanes);

void trace_tile(const Tridiagonal& y, const Tile& tile, double* scratch) {
  HWY_DYNAMIC_DISPATCH(trace_lanes)(y, tile, scratch);
}

void solve_tile(const Tridiagonal& y, const Tile& tile, double* scratch) {
  HWY_DYNAMIC_DISPATCH(solve_tile_lanes)(y, tile, scratch);
}

}  // namespace millrace::inline kernels
#endif
