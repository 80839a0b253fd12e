// A BitSum in a register, for a kernel that has the vectors at hand anyway.
// Highway compiles this once for each target, hence the guard.
#if defined(MILLRACE_BASE_BIT_SUM) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_BASE_BIT_SUM
#undef MILLRACE_BASE_BIT_SUM
#else
#define MILLRACE_BASE_BIT_SUM
#endif

#include <hwy/highway.h>

#include "base/bit_sum.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline base::summing::HWY_NAMESPACE {

// `Tag` is Highway's for the vectors of doubles or floats. Each `add` is one integer instruction.
template <class Tag>
class LaneBitSums {
 public:
  HWY_INLINE LaneBitSums() : lanes_(hwy::HWY_NAMESPACE::Zero(Bits())) {}

  HWY_INLINE void add(hwy::HWY_NAMESPACE::Vec<Tag> values) {
    lanes_ = hwy::HWY_NAMESPACE::Add(lanes_, hwy::HWY_NAMESPACE::BitCast(Bits(), values));
  }
  HWY_INLINE BitSum<hwy::HWY_NAMESPACE::TFromD<Tag>> total() const {
    return folded(Bits(), lanes_);
  }

 private:
  using Bits = hwy::HWY_NAMESPACE::RebindToUnsigned<Tag>;

  // Not SumOfLanes: with AVX-512 that adds the last two as signed integers, which must not wrap.
  template <class Part>
  static HWY_INLINE hwy::HWY_NAMESPACE::TFromD<Part> folded([[maybe_unused]] Part tag,
                                                            hwy::HWY_NAMESPACE::Vec<Part> lanes) {
    namespace hn = hwy::HWY_NAMESPACE;
    if constexpr (hn::MaxLanes(Part()) * sizeof(hn::TFromD<Part>) > 32) {
      const hn::Half<Part> half;
      return folded(half, hn::Add(LowerHalf(half, lanes), UpperHalf(half, lanes)));
    } else {
      return hn::GetLane(hn::SumOfLanes(tag, lanes));
    }
  }

  hwy::HWY_NAMESPACE::Vec<Bits> lanes_;
};

}  // namespace millrace::inline base::summing::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
