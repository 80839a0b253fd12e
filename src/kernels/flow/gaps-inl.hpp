// Leaves a gap's cells out of a kernel's sums. Highway compiles this once for each target, hence
// the guard.
#if defined(MILLRACE_FLOW_GAPS) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_GAPS
#undef MILLRACE_FLOW_GAPS
#else
#define MILLRACE_FLOW_GAPS
#endif

#include "grid/gap.hpp"
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

template <class Real>
class Counted {
 public:
  HWY_INLINE explicit Counted(const Gaps& gaps)
      : gaps_(gaps), into_gap_(wrap(-gaps.x.first, gaps.x.period)) {}

  HWY_INLINE bool has_row(Index k) const { return gaps_.z.cells == 0 || !gaps_.z.holds(k); }
  // Of the vector that begins at cell i, with zeros in the gap.
  HWY_INLINE Vector<Real> operator()(Index i, Vector<Real> value) const {
    if (gaps_.x.cells == 0) return value;
    const Spread<Real> all;
    const Vector<Real> place = hn::Iota(LanesOf<Real>(), static_cast<Real>(into_gap_ + i));
    const Vector<Real> again = place - all(gaps_.x.period);
    return hn::IfThenZeroElse(hn::IfThenElse(again < all(0), place, again) < all(gaps_.x.cells),
                              value);
  }

 private:
  Gaps gaps_;
  Index into_gap_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
