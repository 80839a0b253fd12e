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

// `flow` is a Flow.
const auto& field_of(const auto& flow, Variable variable) {
  return *std::array{&flow.u, &flow.v, &flow.w, &flow.p}[index_of(variable)];
}

// In cells from the lower face.
constexpr double offset_in_x(Variable variable) { return variable == Variable::u ? 0 : 0.5; }
constexpr double offset_in_z(Variable variable) { return variable == Variable::w ? 0 : 0.5; }

inline double height_of(const Grid& grid) { return grid.y_faces.back() - grid.y_faces.front(); }

// The cell that holds the height y.
inline Index cell_at_height(const Grid& grid, double y) {
  return std::upper_bound(grid.y_faces.begin() + 1, grid.y_faces.end() - 1, y) -
         grid.y_faces.begin() - 1;
}

}  // namespace millrace::inline analysis
