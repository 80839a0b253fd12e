#include "kernels/flow/plane_bits.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/flow/plane_bits.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {

using namespace flow;

template <class Tag, class Real>
HWY_INLINE void add_lines(const Real* line, Index stride, Index lines, Index count,
                          base::summing::HWY_NAMESPACE::LaneBitSums<Tag>& sums) {
  constexpr Index kWidth = hn::MaxLanes(Tag());
  const Index last = (count - 1) / kWidth * kWidth;
  const auto inside = hn::FirstN(Tag(), count - last);
  for (; lines > 0; --lines, line += stride) {
#pragma GCC unroll 4
    for (Index i = 0; i < last; i += kWidth) sums.add(hn::LoadU(Tag(), line + i));
    sums.add(hn::IfThenElseZero(inside, hn::LoadU(Tag(), line + last)));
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
      for (Index back = kWidest; back > 0; back -= kWidth) {
        const auto outside = hn::FirstN(Tag(), std::max<Index>(back - count, 0));
        sums_.add(hn::IfThenZeroElse(outside, hn::LoadU(Tag(), end - back)));
      }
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

template <class Real>
HWY_FLATTEN FramedBits<Real> framed_bits(const BasicView<Real>& array, Index j, const Box& inner,
                                         const Box& outer) {
  const Index stride = array.stride_z, count = inner.x.size();
  const Index before = inner.x.begin - outer.x.begin, after = outer.x.end - inner.x.end;
  Bits<Real> cells, rows;
  NarrowBits<Real> sides;
  const auto add_rows = [&](Range z) HWY_ATTR {
    add_lines(&array(j, z.begin, outer.x.begin), stride, z.size(), outer.x.size(), rows);
  };
  add_rows({outer.z.begin, inner.z.begin});
  const Real* line = &array(j, inner.z.begin, inner.x.begin);
  for (Index left = inner.z.size(); left > 0; --left, line += stride) {
    sides.add_before(line, 0, 1, before);
    add_lines(line, 0, 1, count, cells);
    sides.add(line + count, 0, 1, after);
  }
  add_rows({inner.z.end, outer.z.end});
  return {cells.total(), rows.total() + sides.total()};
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

template <class Real>
FramedBits<Real> framed_bits(const BasicView<Real>& array, Index j, const Box& inner,
                             const Box& outer) {
  return MILLRACE_CHOSEN(framed_bits<Real>)(array, j, inner, outer);
}
MILLRACE_IN_BOTH_PRECISIONS(framed_bits);

}  // namespace millrace::inline kernels
#endif
