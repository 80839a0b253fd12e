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

// A wide vector that began in a narrow strip of ghosts would touch a second cache line.
constexpr Index kNarrow = 4;
template <class Real>
using NarrowBits = base::summing::HWY_NAMESPACE::LaneBitSums<hn::CappedTag<Real, kNarrow>>;

template <class Real>
HWY_FLATTEN BitSum<Real> plane_bits(const BasicView<Real>& array, Index j,
                                    std::span<const Box> boxes) {
  Bits<Real> wide;
  NarrowBits<Real> narrow;
  for (const Box& box : boxes) {
    if (box.z.empty() || box.x.empty()) continue;
    const Real* const first = &array(j, box.z.begin, box.x.begin);
    if (box.x.size() <= kNarrow)
      add_lines(first, array.stride_z, box.z.size(), box.x.size(), narrow);
    else
      add_lines(first, array.stride_z, box.z.size(), box.x.size(), wide);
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
    add_lines(line - before, 0, 1, std::clamp<Index>(before, 1, kNarrow), sides);
    add_lines(line, 0, 1, count, cells);
    add_lines(line + count, 0, 1, std::clamp<Index>(after, 1, kNarrow), sides);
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
