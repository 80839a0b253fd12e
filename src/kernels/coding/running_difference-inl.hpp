// Differences between neighbouring integers. Highway compiles this once for each target, hence the
// guard.
#if defined(MILLRACE_KERNELS_RUNNING_DIFFERENCE) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_KERNELS_RUNNING_DIFFERENCE
#undef MILLRACE_KERNELS_RUNNING_DIFFERENCE
#else
#define MILLRACE_KERNELS_RUNNING_DIFFERENCE
#endif

#include <hwy/highway.h>

#include <array>

#include "base/numbers.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Differences along a line, which starts from zero, a vector at a time. Integer arithmetic wraps,
// so every difference can be undone.
template <class Tag>
class RunningDifference {
 public:
  using Words = hn::Vec<Tag>;

  HWY_INLINE RunningDifference() : carried_(hn::Zero(kTag)) {}

#if HWY_TARGET == HWY_AVX2
  // These need no table or mask, for which there are no registers to spare.
  HWY_INLINE Words of(Words numbers) {
    const Words middle = hn::ConcatLowerUpper(kTag, numbers, carried_);
    carried_ = numbers;
    return numbers - hn::CombineShiftRightLanes<kLanes / 2 - 1>(kTag, numbers, middle);
  }

  HWY_INLINE Words undo(Words sums) {
    sums = sums + hn::ShiftLeftLanes<1>(kTag, sums);
    if constexpr (kLanes > 4) sums = sums + hn::ShiftLeftLanes<2>(kTag, sums);
    sums = sums + hn::ConcatLowerLower(kTag, hn::Broadcast<kLanes / 2 - 1>(sums), hn::Zero(kTag));
    const Words numbers = sums + carried_, last = hn::Broadcast<kLanes / 2 - 1>(numbers);
    carried_ = hn::ConcatUpperUpper(kTag, last, last);
    return numbers;
  }
#else
  HWY_INLINE Words of(Words numbers) {
    const Words moved = rotated(numbers, 1);
    const Words before = hn::IfThenElse(hn::FirstN(kTag, 1), carried_, moved);
    carried_ = moved;
    return numbers - before;
  }

  HWY_INLINE Words undo(Words sums) {
#pragma GCC unroll 4
    for (Index by = 1; by < kLanes; by *= 2)
      sums = sums + hn::IfThenZeroElse(hn::FirstN(kTag, by), rotated(sums, by));
    const Words numbers = sums + carried_;
    carried_ = carried_ + lanes(sums, hn::Set(kTag, kLanes - 1));
    return numbers;
  }
#endif

 private:
  static constexpr Tag kTag{};
  static constexpr Index kLanes = hn::MaxLanes(kTag);

  static HWY_INLINE Words lanes(Words from, Words indices) {
    return hn::TableLookupLanes(from, hn::IndicesFromVec(kTag, indices));
  }
  static HWY_INLINE Words rotated(Words from, Index by) {
    static constexpr auto kTwice = [] {
      std::array<hn::TFromD<Tag>, 2 * kLanes> twice{};
      for (Index n = 0; n < 2 * kLanes; ++n) twice[n] = n % kLanes;
      return twice;
    }();
    return lanes(from, hn::LoadU(kTag, kTwice.data() + kLanes - by));
  }

  Words carried_;
};

}  // namespace
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
