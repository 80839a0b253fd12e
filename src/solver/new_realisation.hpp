// Going on from a save when the steps that were shown after it cannot be computed again.
#pragma once

#include <functional>

#include "cluster/protocol/attempt.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline solver {

// Takes steps of the flow's own choice, and shows none, until the flow is as old as the last row
// shown. It then takes that row's step and time as its own, so the next row follows on.
void bridge(Simulation& simulation, const Break& gap, const std::function<void()>& after_step);

}  // namespace millrace::inline solver
