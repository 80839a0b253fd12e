// The sizes of steps that another layout or build has shown, and that must be computed again.
// Round-off or another rule could choose other sizes, and the rows would then be of other times.
#pragma once

#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline cases {

struct ShownSizes {
  ShownSizes() = default;
  ShownSizes(Step first_step, std::span<const double> sizes);

  std::optional<double> of(Step step) const;
  // The size that a step tries first, if the solver's `own` choice is this.
  double size_for(Step step, double own) const;

  Step first;
  Bytes packed;  // doubles; the leader sends them to every rank
};

MILLRACE_HAS_JSON(ShownSizes);

}  // namespace millrace::inline cases
