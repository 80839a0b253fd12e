// What is done to a stored field to make a job's start of it, as users are told.
#pragma once

#include "case/conversion.hpp"

namespace millrace::inline cases {

struct StartReport {
  // Of the velocities, whether initial.scale gave it or not. Nothing if only the solvers know it.
  std::optional<double> scale = 1;
  std::vector<std::string> changes;  // sentences without a full stop; none if it is taken as it is
  bool is_converted = false;  // its velocities change by more than initial.scale and the grid ask
  Inheritance inherited;
  bool operator==(const StartReport&) const = default;
};

MILLRACE_HAS_JSON(StartReport);

// For a field on the grid `from`.
StartReport report_on(const Conversion& conversion, const Grid& from, const Case& child);

// For a field of a job, which the solvers also hold to the child's flow rate. What that takes is
// known only from the field's `bulk_velocity`.
StartReport report_on_branch(const Conversion& conversion, const Case& parent, const Case& child,
                             std::optional<double> bulk_velocity = {});

// One line, which begins in lower case.
std::string text_of(const StartReport& report);

}  // namespace millrace::inline cases
