// Layouts for tests in which only the ranks matter.
#pragma once

#include "grid/layout.hpp"

namespace millrace {

inline Layout layout_of(Index rows, Index columns) {
  return {std::vector<Index>(rows + 1), std::vector<Index>(columns + 1)};
}

}  // namespace millrace
