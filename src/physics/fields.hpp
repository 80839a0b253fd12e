// The table of the fields that make up a flow. Halos, saves and the memory that a job needs all
// follow from it.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "grid/velocity.hpp"

namespace millrace::inline physics {

struct FieldKind {
  std::string_view name;  // in saves
  // The axis across which it sits on its cell's lower face; nothing for the cell's centre.
  std::optional<int> face;
};

// The fields that the stages advance, in the order of kU, kV and kW.
inline constexpr std::array<FieldKind, kComponents> kAdvancedFields{
    {{"u", kU}, {"v", kV}, {"w", kW}}};

// The pressures of the last two projections.
inline constexpr FieldKind kPressure{"p"};
inline constexpr FieldKind kPressureBefore{"p_before"};

}  // namespace millrace::inline physics
