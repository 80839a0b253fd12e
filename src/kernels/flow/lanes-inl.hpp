// Vector helpers of the flow kernels. Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_FLOW_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_LANES
#undef MILLRACE_FLOW_LANES
#else
#define MILLRACE_FLOW_LANES
#endif

#include <hwy/highway.h>

#include "base/bit_sum-inl.hpp"
#include "base/dispatch.hpp"
#include "grid/shift.hpp"
#include "kernels/flow/sheet.hpp"
#include "kernels/fused-inl.hpp"

// For the body of a loop that is a lambda. HWY_FLATTEN misses some.
#define MILLRACE_INLINED HWY_ATTR __attribute__((always_inline))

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

// The last lane of `before`, and then all but the last of `value`.
template <class Real>
HWY_INLINE Vector<Real> moved_ahead(Vector<Real> before, [[maybe_unused]] Vector<Real> value) {
#if HWY_TARGET == HWY_SCALAR
  return before;
#elif HWY_TARGET == HWY_AVX3
  const hn::Full512<std::uint32_t> words;
  return hn::BitCast(LanesOf<Real>(), hn::Vec512<std::uint32_t>{_mm512_alignr_epi32(
                                          hn::BitCast(words, value).raw,
                                          hn::BitCast(words, before).raw, 16 - sizeof(Real) / 4)});
#else
  if constexpr (sizeof(value) > 16) before = hn::ConcatLowerUpper(LanesOf<Real>(), value, before);
  return hn::CombineShiftRightBytes<16 - sizeof(Real)>(LanesOf<Real>(), value, before);
#endif
}

// With sixteen registers, a long loop is fast only in the order in which it is written. GCC would
// put off each sum until its end, and load a vector again for each use. These hide a value's origin
// from it, so that it is in a register here and now.
template <class V>
HWY_INLINE V held(V value) {
#if HWY_ARCH_X86_64 && (HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_AVX3) && !HWY_COMPILER_CLANG
  asm volatile("" : "+v"(value.raw));
#endif
  return value;
}
template <class T>
HWY_INLINE T held_scalar(T value) {
  asm("" : "+r"(value));
  return value;
}

// With few registers, a loop's weights are better read from memory than its values spilt to it.
template <class Real, class Weights>
HWY_INLINE void keep_in_memory(const Weights& weights) {
  if constexpr (kLanes<Real> < kVectorValues<Real>) asm volatile("" : : "r"(&weights) : "memory");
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
// lane in 32 bytes. So with AVX2, which has few registers, a sum takes one.
template <class Real>
class LineSum {
 public:
  HWY_INLINE LineSum() {
    for (Part& part : parts_) part = hn::Zero(Tag());
  }

  // Call with consecutive vectors, from i = 0.
  HWY_INLINE void add(Vector<Real> value) {
    in_parts(value, value, [](Part a, Part, Part sum) HWY_ATTR { return sum + a; });
  }
  HWY_INLINE void add_product(Vector<Real> left, Vector<Real> right) {
    in_parts(left, right,
             [](Part a, Part b, Part sum) HWY_ATTR { return multiply_add(a, b, sum); });
  }

  // Adding by halves gives the same bits however far the parts have rotated.
  HWY_INLINE double total() const { return sum_by_halves(every<1>(0)); }
  // The lanes are added in double, whose rounding no longer hides that of their own sums.
  HWY_INLINE double fine_total() const {
    if constexpr (std::is_same_v<Real, double>) return total();
    std::array<Real, kWidth> lanes;
    for (Index part = 0; part < kParts; ++part)
      hn::StoreU(parts_[part], Tag(), &lanes[part * kWidth / kParts]);
    double sum = 0;
#pragma GCC unroll 8
    for (const Real lane : lanes) sum += lane;
    return sum;
  }

 private:
  static constexpr Index kWidth = kVectorValues<Real> / 2;
  using Tag = hn::CappedTag<Real, kWidth>;
  using Part = hn::Vec<Tag>;
  static constexpr Index kParts = kWidth / hn::MaxLanes(Tag());

  // Rotating the parts keeps them in registers.
  template <class Add>
  HWY_INLINE void in_parts(Vector<Real> a, Vector<Real> b, const Add& add_to) {
    if constexpr (kLanes < Real >> kWidth) {
      parts_[0] = add_to(UpperHalf(Tag(), a), UpperHalf(Tag(), b),
                         add_to(LowerHalf(Tag(), a), LowerHalf(Tag(), b), parts_[0]));
    } else {
      const Part sum = add_to(a, b, parts_[0]);
#pragma GCC unroll 8
      for (Index part = 1; part < kParts; ++part) parts_[part - 1] = parts_[part];
      parts_[kParts - 1] = sum;
    }
  }
  template <Index kStride>
  HWY_INLINE Part every(Index first) const {
    if constexpr (kStride == kParts)
      return parts_[first];
    else
      return every<2 * kStride>(first) + every<2 * kStride>(first + kStride);
  }

  Part parts_[kParts];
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

template <class Real>
HWY_INLINE Triple<Real> per_cell_length(const Spacing& spacing, double scale = 1) {
  const Spread<Real> all;
  return {all(scale * spacing.per_dx), all(scale * spacing.per_dy), all(scale * spacing.per_dz)};
}

// Calls body(first, each) for each cache line's worth of a line of `count` cells. each(f) then
// calls f(i, inside) for each of its vectors, where inside(value) has zero in place of the cells
// past the line's end.
template <class Real, class Body>
HWY_INLINE void along_cache_lines(Index count, const Body& body) {
  Index first = 0;
  for (; first + kVectorValues<Real> <= count; first += kVectorValues<Real>) {
    body(first, [first](const auto& call) MILLRACE_INLINED {
#pragma GCC unroll 2
      for (Index n = 0; n < kVectorValues<Real>; n += kLanes<Real>)
        call(first + n, [](Vector<Real> value) HWY_ATTR { return value; });
    });
  }
  if (first == count) return;
  body(first, [first, count](const auto& call) MILLRACE_INLINED {
#pragma GCC unroll 1
    for (Index i = first; i < first + kVectorValues<Real>; i += kLanes<Real>) {
      const auto mask = hn::FirstN(LanesOf<Real>(), std::max<Index>(count - i, 0));
      call(i, [mask](Vector<Real> value) HWY_ATTR { return hn::IfThenElseZero(mask, value); });
    }
  });
}

// Calls body(i, inside) for each of those vectors. So each partial sum of a LineSum gets as many.
template <class Real, class Body>
HWY_INLINE void along_line(Index count, const Body& body) {
  along_cache_lines<Real>(count, [&](Index, const auto& each) MILLRACE_INLINED { each(body); });
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
