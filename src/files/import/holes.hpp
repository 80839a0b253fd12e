// Finding the zeros that a writer leaves where it wrote nothing. A field may rightly be 0 in parts,
// but it then fades to that, steps from a level value, or changes its sign.
#pragma once

#include <functional>
#include <span>

#include "grid/view.hpp"

namespace millrace::inline files {

struct Zeros {
  // Values that vary break off into zeros, which are a small part of the field.
  bool are_a_hole = false;
  // They do so at one place along an axis, over half a section of the channel.
  bool cut_across = false;
  // Zeros in a row lie among eddies: values that are smoother than noise, and not rounded to 0.
  bool lie_among_eddies = false;
  // Hardly a value is that of its neighbour along x, as in turbulence.
  bool varies_throughout = false;
};

using SeeValues = std::function<void(std::span<const double>)>;

// Reads an array once, in rising y, and shows each plane to `see` too. `cells` has whole planes.
Zeros zeros_of(ArraySource& arrays, std::string_view name, const Box& cells,
               const SeeValues& see = {});

}  // namespace millrace::inline files
