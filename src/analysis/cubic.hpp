// Cubic interpolation along one axis.
#pragma once

#include <array>
#include <cmath>

#include "grid/box.hpp"

namespace millrace::inline analysis {

// Lagrange's weight of one of `nodes` at `position`. Each lies at place(node).
double lagrange_weight(Index node, Range nodes, double position, const auto& place) {
  double weight = 1;
  for (Index other = nodes.begin; other < nodes.end; ++other)
    if (other != node) weight *= (position - place(other)) / (place(node) - place(other));
  return weight;
}

// The value is the sum of weights[n] times node first + n.
struct Cubic {
  static constexpr Index kNodes = 4;
  Index first = 0;
  std::array<double, kNodes> weights{};

  // At `position`, from `count` nodes at place(first), place(first + 1), ...
  template <class Place>
  static Cubic through(Index first, Index count, double position, const Place& place) {
    Cubic cubic{first};
    for (Index node = 0; node < count; ++node)
      cubic.weights[node] = lagrange_weight(first + node, {first, first + count}, position, place);
    return cubic;
  }

  // With node n at position n.
  static Cubic evenly_spaced(double position) {
    return through(static_cast<Index>(std::floor(position)) - 1, kNodes, position,
                   [](Index node) { return static_cast<double>(node); });
  }

  // What the nodes of `part` give, where `values` begins with its first.
  double of_part(const double* values, Range part) const {
    double value = 0;
    for (Index node = first; node < first + kNodes; ++node)
      if (part.contains(node)) value += weights[node - first] * values[node - part.begin];
    return value;
  }
};

}  // namespace millrace::inline analysis
