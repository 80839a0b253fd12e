// Vector helpers of the flow kernels. Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_FLOW_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_LANES
#undef MILLRACE_FLOW_LANES
#else
#define MILLRACE_FLOW_LANES
#endif

#include <hwy/highway.h>

#include <numeric>

#include "base/bit_sum-inl.hpp"
#include "base/dispatch.hpp"
#include "grid/shift.hpp"
#include "kernels/flow/sheet.hpp"
#include "kernels/fused-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

namespace hn = hwy::HWY_NAMESPACE;

template <class Real>
using LanesOf = hn::CappedTag<Real, kVectorValues<Real>>;
template <class Real>
using Vector = hn::Vec<LanesOf<Real>>;
template <class Real>
using Triple = std::array<Vector<Real>, kComponents>;
template <class Real>
inline constexpr Index kLanes = hn::MaxLanes(LanesOf<Real>());

template <class Real>
using Bits = base::summing::HWY_NAMESPACE::LaneBitSums<LanesOf<Real>>;

// Weights are doubles, which this rounds for every lane.
template <class Real>
struct Spread {
  HWY_INLINE Vector<Real> operator()(double value) const {
    return hn::Set(LanesOf<Real>(), static_cast<Real>(value));
  }
};

template <class Real>
HWY_INLINE Vector<Real> load(const Real* from) {
  return hn::LoadU(LanesOf<Real>(), from);
}
template <class Real>
HWY_INLINE void store(Vector<Real> value, Real* to) {
  hn::StoreU(value, LanesOf<Real>(), to);
}

// load(aligned + by), for a shift of at most one cell. A vector as wide as a cache line would
// straddle two, which costs two loads. So it is cut from the aligned ones, since a kernel mostly
// holds one of those already.
template <class Real>
HWY_INLINE Vector<Real> load_shifted(const Real* aligned, int by) {
#if HWY_TARGET == HWY_AVX3
  constexpr int kWords = sizeof(Real) / 4;  // in a cell
  const auto words = [&](int vector) HWY_ATTR {
    return hn::BitCast(hn::Full512<std::uint32_t>(), load(aligned + vector * kLanes<Real>)).raw;
  };
  if (by != 0)
    return hn::BitCast(
        LanesOf<Real>(),
        hn::Vec512<std::uint32_t>{by > 0 ? _mm512_alignr_epi32(words(1), words(0), kWords)
                                         : _mm512_alignr_epi32(words(0), words(-1), 16 - kWords)});
#endif
  return load(aligned + by);
}

// What is left of `value` after clamping it to +-limit.
template <class V>
HWY_INLINE V beyond(V value, V limit) {
  return value - hn::Min(hn::Max(value, hn::Neg(limit)), limit);
}

template <class V>
HWY_INLINE double largest_lane(V value) {
  return hn::GetLane(hn::MaxOfLanes(hn::DFromV<V>(), value));
}

// Adds the upper half to the lower, until one lane is left.
template <class V>
HWY_INLINE double sum_by_halves(V value) {
  if constexpr (hn::MaxLanes(hn::DFromV<V>()) == 1) {
    return hn::GetLane(value);
  } else {
    const hn::Half<hn::DFromV<V>> half;
    return sum_by_halves(LowerHalf(half, value) + UpperHalf(half, value));
  }
}

// A sum along a line with the same bits at every width: each cell goes to the partial sum of its
// lane in the widest vector.
template <class Real>
class LineSum {
 public:
  HWY_INLINE LineSum() {
    for (Vector<Real>& part : parts_) part = hn::Zero(LanesOf<Real>());
  }

  // Call with consecutive vectors, from i = 0. Rotating the parts keeps them in registers.
  HWY_INLINE void add(Vector<Real> value) {
    const Vector<Real> sum = parts_[0] + value;
#pragma GCC unroll 16
    for (Index part = 1; part < kParts; ++part) parts_[part - 1] = parts_[part];
    parts_[kParts - 1] = sum;
  }

  // Adding by halves gives the same bits however far the parts have rotated.
  HWY_INLINE double total() const { return sum_by_halves(every<1>(0)); }
  // The lanes are added in double, whose rounding no longer hides that of their own sums.
  HWY_INLINE double fine_total() const {
    if constexpr (std::is_same_v<Real, double>) return total();
    std::array<Real, kVectorValues<Real>> lanes;
    for (Index part = 0; part < kParts; ++part)
      hn::StoreU(parts_[part], LanesOf<Real>(), &lanes[part * kLanes<Real>]);
    return std::accumulate(lanes.begin(), lanes.end(), 0.0);
  }

 private:
  static constexpr Index kParts = kVectorValues<Real> / kLanes<Real>;

  template <Index kStride>
  HWY_INLINE Vector<Real> every(Index first) const {
    if constexpr (kStride == kParts)
      return parts_[first];
    else
      return every<2 * kStride>(first) + every<2 * kStride>(first + kStride);
  }

  Vector<Real> parts_[kParts];
};

// Writes over values in main memory, and keeps count of how that changes the sum of their bits.
template <class Real>
class Overwriter {
 public:
  HWY_INLINE Overwriter() {}  // NOLINT(modernize-use-equals-default): that would have no target

  HWY_INLINE void replace(Vector<Real> old, Vector<Real> value, Real* at) {
    lost_.add(old);
    gained_.add(value);
    store(value, at);
  }
  HWY_INLINE BitSum<Real> growth() const { return gained_.total() - lost_.total(); }

 private:
  Bits<Real> lost_, gained_;
};

// A kernel has too many streams in main memory for the processor to fetch them all by itself. So it
// asks for each this many values ahead, into the second cache.
template <class Real>
inline constexpr Index kFetchedAhead = 32 * kVectorValues<Real>;

HWY_INLINE void fetch(const void* address) { __builtin_prefetch(address, 0, 2); }
// GCC drops a call that only fetches, unless it has been told to inline it.
template <class Real, class... Pointer>
HWY_INLINE void fetch_ahead(const Real* of, Pointer... more) {
  fetch(of + kFetchedAhead<Real>);
  (fetch(more + kFetchedAhead<Real>), ...);
}
// Of the vector at place i.
template <class Real>
HWY_INLINE bool begins_cache_line(Index i) {
  return kLanes<Real> == kVectorValues<Real> || i % kVectorValues<Real> == 0;
}

template <class Real>
HWY_INLINE Triple<Real> per_cell_length(const Spacing& spacing, double scale = 1) {
  const Spread<Real> all;
  return {all(scale * spacing.per_dx), all(scale * spacing.per_dy), all(scale * spacing.per_dz)};
}

// Calls body(i, inside) for each vector of a line of `count` cells, and a few more, so that each
// partial sum of a LineSum gets as many. inside(value) has zero in place of the cells past the
// line's end.
template <class Real, class Body>
HWY_INLINE void along_line(Index count, const Body& body) {
  Index i = 0;
  for (; i + kLanes<Real> <= count; i += kLanes<Real>)
    body(i, [](Vector<Real> value) HWY_ATTR { return value; });
  for (; i < round_up(count, kVectorValues<Real>); i += kLanes<Real>) {
    const auto mask = hn::FirstN(LanesOf<Real>(), std::max<Index>(count - i, 0));
    body(i, [mask](Vector<Real> value) HWY_ATTR { return hn::IfThenElseZero(mask, value); });
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
