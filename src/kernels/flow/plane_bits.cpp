#include "kernels/flow/plane_bits.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/plane_bits.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

// The other lanes are zero, and are not read, since another thread may be writing those ghosts.
template <class Tag, class Real>
HWY_INLINE hn::Vec<Tag> load_lanes(Tag tag, const Real* from, Index begin, Index end) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2 && !HWY_IS_TSAN  // which does not see masked loads
  return hn::MaskedLoad(hn::AndNot(hn::FirstN(tag, begin), hn::FirstN(tag, end)), tag, from);
#else
  std::array<Real, hn::MaxLanes(Tag())> lanes{};
  for (Index lane = begin; lane < end; ++lane) lanes[lane] = from[lane];
  return hn::LoadU(tag, lanes.data());
#endif
}

template <class Tag, class Real>
HWY_INLINE void add_lines(const Real* line, Index stride, Index lines, Index count,
                          base::summing::HWY_NAMESPACE::LaneBitSums<Tag>& sums) {
  constexpr Index kWidth = hn::MaxLanes(Tag());
  const Index last = (count - 1) / kWidth * kWidth;
  for (; lines > 0; --lines, line += stride) {
#pragma GCC unroll 4
    for (Index i = 0; i < last; i += kWidth) sums.add(hn::LoadU(Tag(), line + i));
    sums.add(load_lanes(Tag(), line + last, 0, count - last));
  }
}

// For a narrow strip of ghosts, which is read without touching the cache lines of the cells beside
// it.
template <class Real>
class NarrowBits {
 public:
  static constexpr Index kWidest = 4;

  HWY_INLINE NarrowBits() {}  // NOLINT(modernize-use-equals-default): that would have no target

  HWY_INLINE void add(const Real* line, Index stride, Index lines, Index count) {
    add_lines(line, stride, lines, std::clamp<Index>(count, 1, kWidest), sums_);
  }
  // Of lines that end at `end`.
  HWY_INLINE void add_before(const Real* end, Index stride, Index lines, Index count) {
    for (; lines > 0; --lines, end += stride) {
#pragma GCC unroll 4
      for (Index back = kWidest; back > 0; back -= kWidth)
        sums_.add(load_lanes(Tag(), end - back, std::max<Index>(back - count, 0), kWidth));
    }
  }
  HWY_INLINE BitSum<Real> total() const { return sums_.total(); }

 private:
  using Tag = hn::CappedTag<Real, kWidest>;
  static constexpr Index kWidth = hn::MaxLanes(Tag());

  base::summing::HWY_NAMESPACE::LaneBitSums<Tag> sums_;
};

template <class Real>
HWY_FLATTEN BitSum<Real> plane_bits(const BasicView<Real>& array, Index j,
                                    std::span<const Box> boxes) {
  Bits<Real> wide;
  NarrowBits<Real> narrow;
  for (const Box& box : boxes) {
    if (box.z.empty() || box.x.empty()) continue;
    const Real* const first = &array(j, box.z.begin, box.x.begin);
    const Index count = box.x.size();
    if (count > NarrowBits<Real>::kWidest)
      add_lines(first, array.stride_z, box.z.size(), count, wide);
    else if (box.x.begin < array.box.x.begin)
      narrow.add_before(first + count, array.stride_z, box.z.size(), count);
    else
      narrow.add(first, array.stride_z, box.z.size(), count);
  }
  return wide.total() + narrow.total();
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

template <class Real>
BitSum<Real> plane_bits(const BasicView<Real>& array, Index j, std::span<const Box> boxes) {
  return MILLRACE_CHOSEN(plane_bits<Real>)(array, j, boxes);
}
MILLRACE_IN_BOTH_PRECISIONS(plane_bits);

}  // namespace millrace::inline kernels
#endif
