// The pressure's curvature in time, for the kernels that guess and correct the pressure. Highway
// compiles this once for each target, hence the guard.
#if defined(MILLRACE_FLOW_CURVATURE) == defined(HWY_TARGET_TOGGLE)
#ifdef MILLRACE_FLOW_CURVATURE
#undef MILLRACE_FLOW_CURVATURE
#else
#define MILLRACE_FLOW_CURVATURE
#endif

#include "kernels/flow/lanes-inl.hpp"
#include "kernels/flow/momentum.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::flow {

// Each triple is a vector of cells, between those one cell behind and one cell ahead in x.
template <class Real>
HWY_INLINE Vector<Real> curvature_of(const Triple<Real>& p, const Triple<Real>& p_before,
                                     const CurvatureWeights& weights) {
  const Spread<Real> all;
  const Vector<Real> change = (p[2] - p_before[2]) - (p[0] - p_before[0]);
  return multiply_add(all(weights.of_change), change,
                      all(weights.of_p) * multiply_add(all(-2), p[1], p[0] + p[2])) + all(weights.of_b) * multiply_add(all(-2), p_before[1], p_before[0] + p_before[2]);
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
