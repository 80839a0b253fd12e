// Arithmetic on whole profiles, and the differences between centres and faces.
#pragma once

#include <span>
#include <valarray>

#include "grid/grid.hpp"

namespace millrace::inline analysis {

// ny values at the centres, or ny + 1 on the faces.
using Column = std::valarray<double>;

template <class Sample, class Value>
Column column_of(std::span<const Sample> samples, const Value& value) {
  Column column(samples.size());
  for (std::size_t j = 0; j < samples.size(); ++j) column[j] = value(samples[j]);
  return column;
}

inline Column without_last(const Column& column) {
  return column[std::slice(0, column.size() - 1, 1)];
}
inline Column without_first(const Column& column) {
  return column[std::slice(1, column.size() - 1, 1)];
}

inline Column appended(const Column& column, double last) {
  Column longer(last, column.size() + 1);
  longer[std::slice(0, column.size(), 1)] = column;
  return longer;
}
inline Column prepended(double first, const Column& column) {
  Column longer(first, column.size() + 1);
  longer[std::slice(1, column.size(), 1)] = column;
  return longer;
}

// Of neighbours.
inline Column means(const Column& column) {
  return (without_first(column) + without_last(column)) / 2.0;
}
inline Column differences(const Column& column) {
  return without_first(column) - without_last(column);
}

// Values at the centres, continued beyond each wall by a sign times their mirror image.
inline Column mirrored(const Column& centres, double below = 1, double above = 1) {
  return prepended(below * centres[0], appended(centres, above * centres[centres.size() - 1]));
}

inline Column zero_at_walls(Column faces) {
  faces[0] = faces[faces.size() - 1] = 0;
  return faces;
}

struct Spacings {
  explicit Spacings(const Grid& grid)
      : dx(grid.dx()),
        dz(grid.dz()),
        dy(differences(Column(grid.y_faces.data(), grid.y_faces.size()))),
        gap(means(mirrored(dy))) {}

  Column slope_at_centres(const Column& faces) const { return differences(faces) / dy; }
  Column slope_on_faces(const Column& centres, double below = 1, double above = 1) const {
    return differences(mirrored(centres, below, above)) / gap;
  }

  double dx, dz;
  Column dy, gap;
};

}  // namespace millrace::inline analysis
