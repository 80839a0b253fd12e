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

#ifndef QUADS
#define QUADS 4
#endif
#ifndef AHEAD
#define AHEAD 6
#endif
// This many quads of each plane are swept together, and stay in cache from the way up to the way
// down.
constexpr Index kQuads = QUADS;
// Planes are far apart in memory, which the processor's own prefetching does not follow.
constexpr Index kPlanesAhead = AHEAD;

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
  HWY_ALIGN static constexpr double kZeros[kQuads * kQuad] = {};
  HWY_ALIGN double leaks[kQuads * kLaneCount] = {};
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
        store(gain, gains + j * kQuads * kLaneCount + single);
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
            substitute(p, gains + (j * kQuads + n) * kLaneCount + lane, p + tile.quads.stride), p);
      }
}

template <bool kXTraces, bool kZTraces>
HWY_NOINLINE void trace_quads(const Tridiagonal& y, const Tile tile, double* gains) {
  const Bundles partials{gains + y.cells * kQuads * kLaneCount, kQuads * kQuad};
  eliminate<false, false>(y, tile, partials, gains);
  HWY_ALIGN double solution[kQuads * kQuad] = {};
  // For each vector of the face at the ends in z, and each quad, the terms of a sum across lanes.
  HWY_ALIGN double terms[4 * kQuads * kLaneCount] = {}, sums[4 * kQuads];
  for (Index j = y.cells - 1; j >= 0; --j) {
    for (Index lane = 0; lane < kLaneCount; lane += kWidth) {
      Quad traces{{all(0), all(0), all(0), all(0)}};
      for (Index n = tile.count - 1; n >= 0; --n) {
        const Index at = n * kQuad + lane;
        const Quad p = substitute(partials[j] + at, gains + (j * kQuads + n) * kLaneCount + lane,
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
                terms + ((2 * e + b) * kQuads + n) * kLaneCount + lane);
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
      for (Index row = 0; row < 4 * kQuads; row += kLaneCount)
        sum_rows(terms + row * kLaneCount, sums + row);
      constexpr hn::CappedTag<double, kQuads> kPiece;
#pragma GCC unroll 4
      for (Index part = 0; part < 4; ++part)
        for (Index n = 0; n < kQuads; n += hn::MaxLanes(kPiece)) {
          double* const face = tile.z_face + j * kQuad + part * kLaneCount + n;
          hn::Store(hn::Load(kPiece, face) + hn::Load(kPiece, sums + part * kQuads + n), kPiece,
                    face);
        }
    }
  }
}

#undef MILLRACE_FOR_EACH_PART

using Sweep = void (*)(const Tridiagonal&, Tile, double*);

// `sweeps` are for no face, x alone, z alone and both.
void sweep_in_pieces(const std::array<Sweep, 4>& sweeps, const Tridiagonal& y, const Tile& tile,
                     double* scratch) {
  const Sweep sweep = sweeps[(tile.x_face != nullptr ? 1 : 0) + (tile.z_face != nullptr ? 2 : 0)];
  for (Index first = (tile.count - 1) / kQuads * kQuads; first >= 0; first -= kQuads) {
    Tile piece = tile;
    piece.quads.first += first * kQuad;
    piece.count = std::min(kQuads, tile.count - first);
    piece.x = {tile.x.shifts + first, tile.x.ends + first};
    if (tile.z_face != nullptr) piece.z_face += first;
    sweep(y, piece, scratch);
  }
}

}  // namespace

void trace_pieces(const Tridiagonal& y, const Tile& tile, double* scratch) {
  sweep_in_pieces(
      {nullptr, trace_quads<true, false>, trace_quads<false, true>, trace_quads<true, true>}, y,
      tile, scratch);
}

void solve_pieces(const Tridiagonal& y, const Tile& tile, double* scratch) {
  sweep_in_pieces({solve_quads<false, false>, solve_quads<true, false>, solve_quads<false, true>,
                   solve_quads<true, true>},
                  y, tile, scratch);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(trace_pieces);
HWY_EXPORT(solve_pieces);

void trace_tile(const Tridiagonal& y, const Tile& tile, double* scratch) {
  HWY_DYNAMIC_DISPATCH(trace_pieces)(y, tile, scratch);
}

void solve_tile(const Tridiagonal& y, const Tile& tile, double* scratch) {
  HWY_DYNAMIC_DISPATCH(solve_pieces)(y, tile, scratch);
}

}  // namespace millrace::inline kernels
#endif
