// The natural stretching of Pirozzoli and Orlandi (J. Comput. Phys. 439, 2021): even cells at the
// wall, and cells in proportion to the Kolmogorov length further out.
#pragma once

#include <vector>

#include "base/numbers.hpp"

namespace millrace::inline cases {

// Face j from a wall lies at
//   y+ = [0.05 j + (0.9 j)^(4/3) (j/16)^2] / [1 + (j/16)^2],
// scaled so that j = ny/2 is the centreline. Exactly symmetric.
std::vector<double> natural_faces(Index ny);

}  // namespace millrace::inline cases
