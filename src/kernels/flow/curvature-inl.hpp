// The guess of the pressure, and its curvature in time, for the stages and the correction. Highway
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

// `p` is a vector of cells, between those one cell behind and one cell ahead in x. The next two are
// p_before behind and ahead.
template <class Real>
HWY_INLINE Vector<Real> curvature_of(const Triple<Real>& p, Vector<Real> before_behind,
                                     Vector<Real> before_ahead, const CurvatureWeights& weights) {
  const Spread<Real> all;
  const Vector<Real> change = (p[2] - before_ahead) - (p[0] - before_behind);
  return multiply_add(all(weights.of_change), change,
                      all(weights.of_p) * multiply_add(all(-2), p[1], p[0] + p[2]));
}

// Without the curvature's part.
template <class Real>
HWY_INLINE Vector<Real> guess_of(const PressureGuess& guess, Vector<Real> p,
                                 Vector<Real> p_before) {
  const Spread<Real> all;
  return multiply_add(all(guess.older), p_before, all(guess.newer) * p);
}

template <class Real>
HWY_INLINE Vector<Real> guess_of(const PressureGuess& guess, Vector<Real> p, Vector<Real> p_before,
                                 Vector<Real> curvature) {
  return multiply_add(Spread<Real>()(guess.curved), curvature, guess_of<Real>(guess, p, p_before));
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
