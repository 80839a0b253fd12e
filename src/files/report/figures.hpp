// The data of one figure, as page/plots.js draws it.
#pragma once

#include <string_view>
#include <vector>

#include "base/json.hpp"

namespace millrace::inline files {

inline constexpr std::size_t kMostPoints = 500;  // of a curve

// Its band is two errors wide on each side, where they are known.
Json curve(std::string_view name, const std::vector<double>& x, const std::vector<double>& y,
           const std::vector<double>& errors = {});
// A dashed curve to compare with.
Json guide(std::string_view name, const std::vector<double>& x, const std::vector<double>& y);

Json linear(std::string_view label);
// A picture's, from its left or its bottom.
Json spanning(std::string_view label, double first, double last);
Json logarithmic(std::string_view label);

Json figure(std::string_view title, const Json& x, const Json& y, const std::vector<Json>& series);

// A picture of `values`, which run row by row from the top. `label` is its colour bar's.
// NaN stands for solid ground.
Json shaded(const std::vector<double>& values, std::size_t columns, std::string_view label);

// Those whose values are all NaN, as withheld ones are, and each figure that had no others.
void remove_unknown_curves(Json& figures);

}  // namespace millrace::inline files
