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

// It is made of differences. Its weights vary with height, so their rounding would otherwise turn
// the pressure's mean into a gradient in y, the same in every cell of a plane.
template <class Real>
class Curvature {
 public:
  HWY_INLINE explicit Curvature(const CurvatureWeights& weights)
      : behind_(all(weights.of_change - weights.of_p)),
        ahead_(all(-weights.of_change - weights.of_p)),
        of_fall_(all(weights.of_change)) {}

  // `here` is what `p` points to, and `fall` is p_before behind, less p_before ahead.
  HWY_INLINE Vector<Real> operator()(const Real* p, Vector<Real> here, Vector<Real> fall) const {
    return multiply_add(of_fall_, fall,
                        multiply_add(ahead_, here - load(p + 1), behind_ * (here - load(p - 1))));
  }

 private:
  static constexpr Spread<Real> all{};

  Vector<Real> behind_, ahead_, of_fall_;
};

// A PressureGuess for every lane.
template <class Real>
class Guess {
 public:
  HWY_INLINE explicit Guess(const PressureGuess& guess)
      : newer_(all(guess.newer)), older_(all(guess.older)), curved_(all(guess.curved)) {}

  // Without the curvature's part.
  HWY_INLINE Vector<Real> operator()(Vector<Real> p, Vector<Real> p_before) const {
    return multiply_add(older_, p_before, newer_ * p);
  }
  HWY_INLINE Vector<Real> operator()(Vector<Real> p, Vector<Real> p_before,
                                     Vector<Real> curvature) const {
    return multiply_add(curved_, curvature, (*this)(p, p_before));
  }

 private:
  static constexpr Spread<Real> all{};

  Vector<Real> newer_, older_, curved_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
