// The four variables of a field, and where each sits in its cell.
#pragma once

#include <array>
#include <string_view>

#include "grid/grid.hpp"

namespace millrace::inline analysis {

enum class Variable { u, v, w, p };
inline constexpr std::array kVariables{Variable::u, Variable::v, Variable::w, Variable::p};
inline constexpr Index kVariableCount = kVariables.size();

constexpr Index index_of(Variable variable) { return static_cast<Index>(variable); }
constexpr const char* name_of(Variable variable) {
  return std::array{"u", "v", "w", "p"}[index_of(variable)];
}

// In cells from the lower face.
constexpr double offset_in_x(Variable variable) { return variable == Variable::u ? 0 : 0.5; }
constexpr double offset_in_z(Variable variable) { return variable == Variable::w ? 0 : 0.5; }

// The cell that holds the height y.
inline Index cell_at_height(const Grid& grid, double y) {
  return std::upper_bound(grid.y_faces.begin() + 1, grid.y_faces.end() - 1, y) -
         grid.y_faces.begin() - 1;
}

}  // namespace millrace::inline analysis
