// A block's fields, each as its planes' means in double plus a fluctuation in double or float.
#pragma once

#include "physics/fields.hpp"
#include "stepping/block.hpp"
#include "stepping/mean_flow.hpp"

namespace millrace::inline stepping {

template <class Real>
struct SplitFields {
  SplitView whole(Index field) const {
    return {BasicView<const Real>(fluctuations[field]), means[field].by_plane()};
  }

  FieldsOf<Real> fluctuations;
  MeanFlow means;
};

// Splits whole values, so that a tiny disturbance keeps all its digits. Every rank calls it.
template <class Real>
void split(const Block& block, const ConstView& whole, const BasicView<Real>& fluctuation,
           MeanProfile& mean);

// The same for the velocity of a built-in start, which is made in place.
template <class Real>
void split_built_in_velocity(const Case& settings, const Block& block, SplitFields<Real>& fields);

template <class Real>
void subtract(const Block& block, const ConstView& whole, const MeanProfile& profile,
              const BasicView<Real>& rest);

// The least and the greatest value on any rank.
std::array<double, 2> extremes_of(const Block& block, const ConstView& whole);

// Whether plane j has any value but 0, on any rank.
template <class Real>
bool has_any_in_plane(const Block& block, const BasicView<Real>& field, Index j);

// Whether any has, or may first be given, only fluctuations that its usual rounding would spoil.
bool has_faint_field(const Case& settings, const Block& block, const SplitFields<double>& fields);

}  // namespace millrace::inline stepping
