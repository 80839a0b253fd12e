// What may change a step between its stages and its projection.
#pragma once

#include "stepping/split_fields.hpp"
#include "stepping/totals.hpp"

namespace millrace::inline stepping {

// Those from which the stages took their guesses. Both have their ghosts.
template <class Real>
struct LastPressures {
  BasicView<const Real> p, p_before;
};

// What the stages have made. The fluctuations have u and w on the block's far faces, and no ghosts.
template <class Real>
struct Prediction {
  const FieldsOf<Real>& fields;
  BasicView<Real> divergence;  // over `step`
  double step = 0;
  double time = 0;
  // It has their means, and the surveys that are yet to be summed over the job.
  SweepTables& tables;
  DeliveredBits<Real>& bits;
  LastPressures<Real> pressures;
  PressureGuess guess;  // over the whole step
  // An amendment may set it if it has changed no cell of the fields. The sums cannot prove that.
  bool& is_as_swept;
};

template <class Real>
class Amendment {
 public:
  virtual ~Amendment() = default;

  // It must keep the divergence, the surveys and the bits true to the fields. The step may yet be
  // dropped.
  virtual void amend(const Prediction<Real>& prediction) = 0;
  // Shifts the means of a step that is kept, and returns the velocity that it added along x.
  virtual double shift(const SweepTables& tables, MeanFlow& means) const = 0;
  // The rms that it may have given a scalar, whose planes are these.
  virtual double reach(Index scalar, std::span<const ScalarPlane> planes) const = 0;
  // Whether the projection leaves the pressure's arbitrary constant as it is.
  virtual bool keeps_constant() const { return false; }
};

}  // namespace millrace::inline stepping
