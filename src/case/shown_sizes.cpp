#include "case/shown_sizes.hpp"

#include <cmath>
#include <cstring>

#include "base/json.hpp"

namespace millrace::inline cases {

ShownSizes::ShownSizes(Step first_step, std::span<const double> sizes) : first(first_step) {
  const ByteView bytes = bytes_of(sizes);
  packed.assign(bytes.begin(), bytes.end());
}

std::optional<double> ShownSizes::of(Step step) const {
  double size = 0;
  if (step < first || step - first >= static_cast<Index>(packed.size() / sizeof size))
    return std::nullopt;
  std::memcpy(&size, &packed[(step - first) * sizeof size], sizeof size);
  return size;
}

// A step that was dropped is dropped again, since `rk3` keeps its pressure as the next guess.
double ShownSizes::size_for(Step step, double own) const {
  const std::optional<double> shown = of(step);
  if (!shown) return own;
  const double undropped = std::ldexp(*shown, std::max(std::ilogb(1.5 * own / *shown), 0));
  return std::abs(undropped - own) < 1e-8 * own ? undropped : *shown;
}

MILLRACE_JSON(ShownSizes, first, packed)

}  // namespace millrace::inline cases
