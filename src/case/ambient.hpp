// What the rest of the program may ask about a flow that enters the box from outside.
//
// A case's *ambient* flow is the one that the statistics of whole planes describe, and that sets
// its wall units and its speeds. In a periodic box that is the flow itself. Otherwise it is the
// inflow, which case/fringe.hpp brings in.
#pragma once

#include <memory>

#include "case/case.hpp"
#include "grid/gap.hpp"

namespace millrace::inline cases {

bool has_ambient(const Case& settings);  // apart from the flow itself
// Whether it is a profile that never changes, and so need not obey the equations.
bool is_ambient_given(const Case& settings);
// Those that a step advances, and that a save holds: 1, or 2.
Index flows_stepped(const Case& settings);

// It has the same grid and the same scalars, and no ambient of its own.
Case ambient_of(Case settings);

// That case, for as long as `settings` lives. It is copied only if it differs.
class Ambient {
 public:
  explicit Ambient(const Case& settings);

  const Case& settings() const { return twins_ ? twins_->front() : *whole_; }
  // Throws WrongBits if the copy has changed.
  void verify() const;

 private:
  const Case* whole_;
  std::shared_ptr<const std::array<Case, 2>> twins_;
};

// The value with which a scalar enters, if the case gives one.
std::optional<double> value_on_entry(const Case& settings, const ScalarSettings& scalar);

// Those whose centres lie where the ambient flow is brought in, if the first begins at `first_x` in
// the walls' frame. The flow there means nothing.
Gaps artificial_cells(const Case& settings, double first_x);
// Of a column of cells in the walls' frame.
bool is_artificial(const Case& settings, Index k, Index i);

// By then the start has left the box. It is 0 in a periodic one.
double time_to_flush(const Case& settings);

}  // namespace millrace::inline cases
