// What the flow kernels do about a velocity that crosses too much of a cell in a step. Highway
// compiles this once for each target, hence the guard.
#if defined(MILLRACE_FLOW_GUSTS) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_GUSTS
#undef MILLRACE_FLOW_GUSTS
#else
#define MILLRACE_FLOW_GUSTS
#endif

#include "kernels/flow/lanes-inl.hpp"
#include "kernels/flow/projection.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

// The term of GustWeights, in one plane.
template <class Real>
class GustTerm {
 public:
  HWY_INLINE GustTerm(GustWeights weights, double step, const Spacing& spacing)
      : per_length_(per_cell_length<Real>(spacing, weights.share * step / 4)),
        calm_(Spread<Real>()(weights.share * weights.calm / 2)) {}

  // From the projected velocity on the cells' faces, and phi ahead less phi behind along each axis.
  // Another thread may be writing the plane above, so `far` lacks v, which continuity gives.
  HWY_INLINE Vector<Real> operator()(const Triple<Real>& near, const Triple<Real>& far,
                                     const Triple<Real>& rise) const {
    Vector<Real> in_y = per_length_[kV] * (near[kV] + near[kV]);
    Vector<Real> sum = hn::Zero(LanesOf<Real>());
#pragma GCC unroll 2
    for (int c = kU; c <= kW; c += kW - kU) {
      in_y = multiply_add(per_length_[c], near[c] - far[c], in_y);
      sum = multiply_add(beyond(per_length_[c] * (near[c] + far[c]), calm_), rise[c], sum);
    }
    return multiply_add(beyond(in_y, calm_), rise[kV], sum);
  }

 private:
  Triple<Real> per_length_;
  Vector<Real> calm_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
