// The variables of a flow, and where each sits in its cell.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "case/scales.hpp"

namespace millrace::inline analysis {

// The values after these stand for the case's scalars.
enum class Variable { u, v, w, p };
inline constexpr std::array kVariables{Variable::u, Variable::v, Variable::w, Variable::p};
inline constexpr Index kVariableCount = kVariables.size();
inline constexpr Index kMostVariables = kVariableCount + kMostScalars;

constexpr Index index_of(Variable variable) { return static_cast<Index>(variable); }
constexpr const char* name_of(Variable variable) {
  return std::array{"u", "v", "w", "p"}[index_of(variable)];
}

constexpr Variable scalar_variable(Index number) {
  return static_cast<Variable>(kVariableCount + number);
}
constexpr bool is_scalar(Variable variable) { return index_of(variable) >= kVariableCount; }
constexpr Index scalar_number(Variable variable) { return index_of(variable) - kVariableCount; }

// The four, and then the case's scalars.
inline std::vector<Variable> variables_of(const Case& settings) {
  std::vector<Variable> variables(kVariables.begin(), kVariables.end());
  for (Index number = 0; number < std::ssize(settings.scalars); ++number)
    variables.push_back(scalar_variable(number));
  return variables;
}

// In results, and in saves.
inline std::string name_of(Variable variable, const Case& settings) {
  return is_scalar(variable) ? settings.scalars[scalar_number(variable)].name : name_of(variable);
}
inline std::string array_of(Variable variable, const Case& settings) {
  return is_scalar(variable) ? settings.scalars[scalar_number(variable)].array_name()
                             : name_of(variable);
}

// `flow` is a Flow.
const auto& field_of(const auto& flow, Variable variable) {
  if (is_scalar(variable)) return flow.scalars[scalar_number(variable)];
  return *std::array{&flow.u, &flow.v, &flow.w, &flow.p}[index_of(variable)];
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
