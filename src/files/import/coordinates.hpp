// What a user's file states of the axes of a map or of a start field.
#pragma once

#include <cmath>

#include "files/import/hdf5_variable.hpp"

namespace millrace::inline files {

inline constexpr double kCoarseRounding = 0.05;  // of a cell
inline constexpr double kSingleRounding = 2e-7;

// What a position may have lost by being written as text, or in single precision.
inline double rounding_of(double cell, double position) {
  return kCoarseRounding * std::abs(cell) + kSingleRounding * std::abs(position);
}

inline constexpr std::string_view kHowToNameAxes =
    "Name its dimensions x, y and z, with y upwards. If x points east, z points south, so put the "
    "northernmost row first";

// As direction_of. Nothing if the axis has no name, or one that a library made up. Throws if it has
// any other, such as lat or time. `owner` is the dataset's name, here and below.
std::optional<Index> stated_direction(const std::string& owner, const Hdf5Variable::Axis& axis);

using Positions = std::optional<std::vector<double>>;

// The dataset `name`, if the file has it. Throws unless it fits an axis of that size.
Positions read_positions(const hdf5::Reader& file, const std::string& name,
                         const std::string& owner, Index size);

// The mean one, of two or more.
double spacing_of(const std::vector<double>& positions);

}  // namespace millrace::inline files
