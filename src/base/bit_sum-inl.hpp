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
    return hwy::HWY_NAMESPACE::GetLane(hwy::HWY_NAMESPACE::SumOfLanes(Bits(), lanes_));
  }

 private:
  using Bits = hwy::HWY_NAMESPACE::RebindToUnsigned<Tag>;

  hwy::HWY_NAMESPACE::Vec<Bits> lanes_;
};

}  // namespace millrace::inline base::summing::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
