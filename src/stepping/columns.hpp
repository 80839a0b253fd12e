// The columns of the diagnostics that only some flows have. docs/research/flows.md lists them.
#pragma once

#include "case/row.hpp"
#include "stepping/totals.hpp"

namespace millrace::inline stepping {

void add_columns(const Case& settings, const Measures& measures, Row& row);

}  // namespace millrace::inline stepping
