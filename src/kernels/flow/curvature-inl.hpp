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

// The part of the curvature that comes from a cell's neighbours in x.
template <class Real>
class CurvatureAround {
 public:
  HWY_INLINE explicit CurvatureAround(const CurvatureWeights& weights)
      : behind_(all(weights.of_p - weights.of_change)),
        ahead_(all(weights.of_p + weights.of_change)),
        of_fall_(all(weights.of_change)) {}

  // `fall` is p_before behind, less p_before ahead.
  HWY_INLINE Vector<Real> operator()(const Real* p, Vector<Real> fall) const {
    return multiply_add(of_fall_, fall, multiply_add(ahead_, load(p + 1), behind_ * load(p - 1)));
  }

 private:
  static constexpr Spread<Real> all{};

  Vector<Real> behind_, ahead_, of_fall_;
};

// A PressureGuess for every lane. The cell's own part of the curvature is in the weight of p.
template <class Real>
class Guess {
 public:
  HWY_INLINE Guess(const PressureGuess& guess, const CurvatureWeights& weights)
      : newer_(all(guess.newer - 2 * guess.curved * weights.of_p)),
        older_(all(guess.older)),
        curved_(all(guess.curved)) {}

  // Where the curvature has no weight.
  HWY_INLINE Vector<Real> operator()(Vector<Real> p, Vector<Real> p_before) const {
    return multiply_add(older_, p_before, newer_ * p);
  }
  HWY_INLINE Vector<Real> operator()(Vector<Real> p, Vector<Real> p_before,
                                     Vector<Real> around) const {
    return multiply_add(curved_, around, (*this)(p, p_before));
  }

 private:
  static constexpr Spread<Real> all{};

  Vector<Real> newer_, older_, curved_;
};

}  // namespace millrace::inline kernels::HWY_NAMESPACE::flow
HWY_AFTER_NAMESPACE();

#endif
