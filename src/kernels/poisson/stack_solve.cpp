// Elimination leaves p(j) = partial(j) + gain(j) p(j + 1). The four vectors of a quad have the same
// shifts, and so share their divisions.
#include "kernels/poisson/stack_solve.hpp"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/poisson/stack_solve.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/bit_sum-inl.hpp"
#include "base/dispatch.hpp"
#include "kernels/lanes/squares-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

using namespace lanes;

// Planes are far apart in memory, which the processor's own prefetching does not follow.
constexpr Index kPlanesAhead = 8;
// A vector for each quad of a slice's plane.
template <class Real>
constexpr Index kRow = kSliceQuads* kVectorValues<Real>;

template <class Real>
struct Quad {
  Vector<Real> part[4];

  HWY_INLINE Vector<Real>& operator()(Index a, Index b) { return part[2 * a + b]; }
  HWY_INLINE const Vector<Real>& operator()(Index a, Index b) const { return part[2 * a + b]; }
};

// Loops over a and b in {0, 1}.
#define MILLRACE_FOR_EACH_PART(a, b)                    \
  _Pragma("GCC unroll 2") for (Index a = 0; a < 2; ++a) \
      _Pragma("GCC unroll 2") for (Index b = 0; b < 2; ++b)

template <class Real>
HWY_INLINE Quad<Real> load_quad(const Real* from) {
  return {{load_real(from), load_real(from + kVectorValues<Real>),
           load_real(from + 2 * kVectorValues<Real>), load_real(from + 3 * kVectorValues<Real>)}};
}
// One lane of a quad, in every lane.
template <class Real>
HWY_INLINE Quad<Real> spread_lane(const Real* from) {
  return {{all(from[0]), all(from[kVectorValues<Real>]), all(from[2 * kVectorValues<Real>]),
           all(from[3 * kVectorValues<Real>])}};
}
template <class Real>
HWY_INLINE void store_quad(const Quad<Real>& quad, Real* to) {
  MILLRACE_FOR_EACH_PART(a, b) store(quad(a, b), to + (2 * a + b) * kVectorValues<Real>);
}

template <class Real>
using QuadSum = summing::HWY_NAMESPACE::LaneBitSums<hn::ScalableTag<Real>>;
template <class Real>
HWY_INLINE void add_quad(const Quad<Real>& quad, QuadSum<Real>& sum) {
  MILLRACE_FOR_EACH_PART(a, b) sum.add(quad(a, b));
}

// Loops over the vectors of a plane's quads, from the highest wavenumber. It is unrolled so that
// what passes from plane to plane can stay in registers, where one vector is a whole group.
#define MILLRACE_FOR_EACH_QUAD(n) \
  _Pragma("GCC unroll 4") for (Index n = kSliceQuads - 1; n >= 0; --n) if (n < stack.count)

template <class Real>
constexpr Index kTurns = kVectorValues<Real> / kWidth<Real>;

// With two kShifts, the sines in z have their own, and their own row of gains in each plane.
// Returns the sum of what it read.
template <class Real, bool kXCharges, bool kZCharges, Index kShifts>
HWY_INLINE BitSum<Real> eliminate(const TridiagonalOf<Real> y, const Stack<Real> stack,
                                  BundlesOf<Real> partials, Real* gains) {
  Quad<Real> before[kTurns<Real>][kSliceQuads] = {};
  Vector<Real> leaks[kTurns<Real>][kSliceQuads][kShifts] = {};
  QuadSum<Real> read;
  for (Index j = 0; j < y.cells; ++j, gains += kShifts * kRow<Real>) {
    const Vector<Real> mass = all(y.mass[j]), weight = all(-stack.scale * y.dy[j]);
    const Vector<Real> below = all(y.link[j]), above = all(y.link[j + 1]);
    // Only the last pivot of the mean mode is zero.
    const bool may_be_zero = j + 1 == y.cells;
    const Real* const source = stack.quads[j];
    Real* const partial = partials[j];
    for (Index turn = 0; turn < kTurns<Real>; ++turn) MILLRACE_FOR_EACH_QUAD(n) {
        const Index lane = turn * kWidth<Real>, at = n * kQuadOf<Real> + lane;
        if (lane == 0) {
          prefetch_bundle(source + kPlanesAhead * stack.quads.stride + at);
          prefetch_bundle(source + kPlanesAhead * stack.quads.stride + at + kBundleOf<Real>);
        }
        Vector<Real> inverses[kShifts];
#pragma GCC unroll 2
        for (Index a = 0; a < kShifts; ++a) {
          const Vector<Real> z_shift =
              load_real((a == 0 ? stack.z.shifts : stack.sine_shifts) + lane);
          const Vector<Real> leak =
              multiply_add(mass, z_shift + all(stack.x.shifts[n]), leaks[turn][n][a]);
          inverses[a] = all<Real>(1) / (leak + above);
          if (HWY_UNLIKELY(may_be_zero))
            inverses[a] = hn::IfThenZeroElse(leak == all<Real>(0), inverses[a]);
          const Vector<Real> gain = above * inverses[a];
          store(gain, gains + a * kRow<Real> + n * kVectorValues<Real> + lane);
          leaks[turn][n][a] = gain * leak;
        }

        Quad<Real> sum = load_quad(source + at);
        add_quad(sum, read);
        MILLRACE_FOR_EACH_PART(a, b) sum(a, b) = weight * sum(a, b);
        if constexpr (kXCharges) {
          const Quad<Real> charges = load_quad(stack.x_face + j * kQuadOf<Real> + lane),
                           ends = spread_lane(stack.x.ends + n);
          MILLRACE_FOR_EACH_PART(a, b)
          sum(a, b) = multiply_add(charges(1, a), ends(1, b),
                                   multiply_add(charges(0, a), ends(0, b), sum(a, b)));
        }
        if constexpr (kZCharges) {
          const Quad<Real> charges = spread_lane(stack.z_face + j * kQuadOf<Real> + n),
                           ends = load_quad(stack.z.ends + lane);
          MILLRACE_FOR_EACH_PART(a, b)
          sum(a, b) = multiply_add(charges(1, b), ends(1, a),
                                   multiply_add(charges(0, b), ends(0, a), sum(a, b)));
        }
        Quad<Real>& kept = before[turn][n];
        MILLRACE_FOR_EACH_PART(a, b)
        kept(a, b) = inverses[a % kShifts] * multiply_add(below, kept(a, b), sum(a, b));
        store_quad(kept, partial + at);
      }
  }
  return read.total();
}

// Takes `p` from plane j + 1 to plane j.
template <Index kShifts, class Real>
HWY_INLINE void substitute(const Real* partials, const Real* gains, Quad<Real>& p) {
  const Vector<Real> gain[] = {load_real(gains), load_real(gains + (kShifts - 1) * kRow<Real>)};
  const Quad<Real> partial = load_quad(partials);
  MILLRACE_FOR_EACH_PART(a, b) p(a, b) = multiply_add(gain[a % kShifts], p(a, b), partial(a, b));
}

template <class Real, bool kXCharges, bool kZCharges, Index kShifts = 1>
HWY_NOINLINE void solve_slice(const TridiagonalOf<Real>& y, const Stack<Real> stack, Real* gains,
                              PassSums<Real>& sums) {
  sums.read += eliminate<Real, kXCharges, kZCharges, kShifts>(y, stack, stack.quads, gains);
  QuadSum<Real> written;
  Quad<Real> p[kTurns<Real>][kSliceQuads] = {};
  for (Index j = y.cells - 1; j >= 0; --j)
    for (Index turn = 0; turn < kTurns<Real>; ++turn) MILLRACE_FOR_EACH_QUAD(n) {
        const Index lane = turn * kWidth<Real>;
        Real* const quad = stack.quads[j] + n * kQuadOf<Real> + lane;
        substitute<kShifts>(quad, gains + j * kShifts * kRow<Real> + n * kVectorValues<Real> + lane,
                            p[turn][n]);
        store_quad(p[turn][n], quad);
        add_quad(p[turn][n], written);
      }
  sums.written += written.total();
}

// `terms` has a row for each vector of the face. Each quad's lanes in it are summed.
template <class Real>
HWY_INLINE void add_across_lanes(const Real* terms, Real* face) {
  HWY_ALIGN Real sums[4 * kSliceQuads];
#pragma GCC unroll 4
  for (Index n = 0; n < 4 * kSliceQuads; n += kWidth<Real>)
    store(sum_runs<kVectorValues<Real>>(terms + n * kVectorValues<Real>), sums + n);
  constexpr hn::CappedTag<Real, kSliceQuads> kSlice;
#pragma GCC unroll 4
  for (Index part = 0; part < 4; ++part)
    for (Index n = 0; n < kSliceQuads; n += hn::MaxLanes(kSlice)) {
      Real* const at = face + part * kVectorValues<Real> + n;
      hn::Store(hn::Load(kSlice, at) + hn::Load(kSlice, sums + part * kSliceQuads + n), kSlice, at);
    }
}

template <class Real, bool kXTraces, bool kZTraces>
HWY_NOINLINE void trace_slice(const TridiagonalOf<Real>& y, const Stack<Real> stack, Real* gains) {
  const BundlesOf<Real> partials{gains + y.cells * kRow<Real>, 4 * kRow<Real>};
  eliminate<Real, false, false, 1>(y, stack, partials, gains);
  Quad<Real> solution[kTurns<Real>][kSliceQuads] = {};
  HWY_ALIGN Real terms[4 * kRow<Real>] = {};
  for (Index j = y.cells - 1; j >= 0; --j) {
    for (Index turn = 0; turn < kTurns<Real>; ++turn) {
      const Index lane = turn * kWidth<Real>;
      Quad<Real> traces{{all<Real>(0), all<Real>(0), all<Real>(0), all<Real>(0)}};
      MILLRACE_FOR_EACH_QUAD(n) {
        const Index at = n * kQuadOf<Real> + lane, single = n * kVectorValues<Real> + lane;
        Quad<Real>& p = solution[turn][n];
        substitute<1>(partials[j] + at, gains + j * kRow<Real> + single, p);
        if constexpr (kXTraces) {
          const Quad<Real> ends = spread_lane(stack.x.ends + n);
          MILLRACE_FOR_EACH_PART(e, a)
          traces(e, a) =
              multiply_add(ends(e, 1), p(a, 1), multiply_add(ends(e, 0), p(a, 0), traces(e, a)));
        }
        if constexpr (kZTraces) {
          const Quad<Real> ends = load_quad(stack.z.ends + lane);
          MILLRACE_FOR_EACH_PART(e, b)
          store(multiply_add(ends(e, 1), p(1, b), ends(e, 0) * p(0, b)),
                terms + (2 * e + b) * kRow<Real> + single);
        }
      }
      if constexpr (kXTraces) {
        const Quad<Real> earlier = load_quad(stack.x_face + j * kQuadOf<Real> + lane);
        MILLRACE_FOR_EACH_PART(e, a) traces(e, a) += earlier(e, a);
        store_quad(traces, stack.x_face + j * kQuadOf<Real> + lane);
      }
    }
    if constexpr (kZTraces) add_across_lanes(terms, stack.z_face + j * kQuadOf<Real>);
  }
}

#undef MILLRACE_FOR_EACH_PART
#undef MILLRACE_FOR_EACH_QUAD

// From the highest wavenumbers, whose terms in the traces are the smallest.
template <class Real, class Kernel>
void by_slices(Kernel kernel, const TridiagonalOf<Real>& y, const Stack<Real>& stack, Real* scratch,
               auto&... more) {
  for (Index first = (stack.count - 1) / kSliceQuads * kSliceQuads; first >= 0;
       first -= kSliceQuads) {
    Stack<Real> slice = stack;
    slice.quads.first += first * kQuadOf<Real>;
    slice.count = std::min(kSliceQuads, stack.count - first);
    slice.x = {stack.x.shifts + first, stack.x.ends + first};
    if (stack.z_face != nullptr) slice.z_face += first;
    kernel(y, slice, scratch, more...);
  }
}

}  // namespace

template <class Real>
void trace_lanes(const TridiagonalOf<Real>& y, const Stack<Real>& stack, Real* scratch) {
  by_slices(stack.z_face == nullptr   ? trace_slice<Real, true, false>
            : stack.x_face == nullptr ? trace_slice<Real, false, true>
                                      : trace_slice<Real, true, true>,
            y, stack, scratch);
}

template <class Real>
PassSums<Real> solve_stack_lanes(const TridiagonalOf<Real>& y, const Stack<Real>& stack,
                                 Real* scratch) {
  constexpr std::array kKernels{solve_slice<Real, false, false>, solve_slice<Real, false, true>,
                                solve_slice<Real, true, false>, solve_slice<Real, true, true>};
  PassSums<Real> sums;
  by_slices(stack.sine_shifts != nullptr
                ? solve_slice<Real, false, false, 2>
                : kKernels[2 * (stack.x_face != nullptr) + (stack.z_face != nullptr)],
            y, stack, scratch, sums);
  return sums;
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
void trace_stack(const TridiagonalOf<Real>& y, const Stack<Real>& stack, Real* scratch) {
  MILLRACE_CHOSEN(trace_lanes<Real>)(y, stack, scratch);
}

template <class Real>
PassSums<Real> solve_stack(const TridiagonalOf<Real>& y, const Stack<Real>& stack, Real* scratch) {
  return MILLRACE_CHOSEN(solve_stack_lanes<Real>)(y, stack, scratch);
}

MILLRACE_IN_BOTH_PRECISIONS(trace_stack);
MILLRACE_IN_BOTH_PRECISIONS(solve_stack);

}  // namespace millrace::inline kernels
#endif
