// What a pulsation leaves in the mean flow of a window that does not cover its phases evenly.
#pragma once

#include "analysis/statistics/own_heights.hpp"

namespace millrace::inline analysis {

// Takes that out of the totals, so that it counts neither as an error nor as a drift. It is fitted
// to the mean phases of those that are `kept`. `places` has each total's place among the windows.
std::vector<WindowTotals> without_pulse(std::vector<WindowTotals> totals, const Case& settings,
                                        const Windows& windows, std::span<const Index> places,
                                        Range kept);

}  // namespace millrace::inline analysis
