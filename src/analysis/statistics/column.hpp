// Arithmetic on whole profiles, and the differences between centres and faces.
#pragma once

#include <span>
#include <valarray>

#include "grid/grid.hpp"

namespace millrace::inline analysis {

// ny values at the centres, or ny + 1 on the faces.
using WallNormalColumn = std::valarray<double>;

// One of the `count` records that each height has.
struct RecordPlace {
  Index place = 0;
  Index count = 1;
};

template <class Sample, class Value>
WallNormalColumn column_of(std::span<const Sample> samples, RecordPlace at, const Value& value) {
  WallNormalColumn column(samples.size() / at.count);
  for (std::size_t j = 0; j < column.size(); ++j)
    column[j] = value(samples[j * at.count + at.place]);
  return column;
}
template <class Sample, class Value>
WallNormalColumn column_of(std::span<const Sample> samples, const Value& value) {
  return column_of(samples, {}, value);
}

inline WallNormalColumn without_last(const WallNormalColumn& column) {
  return column[std::slice(0, column.size() - 1, 1)];
}
inline WallNormalColumn without_first(const WallNormalColumn& column) {
  return column[std::slice(1, column.size() - 1, 1)];
}

inline WallNormalColumn appended(const WallNormalColumn& column, double last) {
  WallNormalColumn longer(last, column.size() + 1);
  longer[std::slice(0, column.size(), 1)] = column;
  return longer;
}
inline WallNormalColumn prepended(double first, const WallNormalColumn& column) {
  WallNormalColumn longer(first, column.size() + 1);
  longer[std::slice(1, column.size(), 1)] = column;
  return longer;
}

// Of neighbours.
inline WallNormalColumn means(const WallNormalColumn& column) {
  return (without_first(column) + without_last(column)) / 2.0;
}
inline WallNormalColumn differences(const WallNormalColumn& column) {
  return without_first(column) - without_last(column);
}

// Values at the centres, continued beyond each wall by a sign times their mirror image.
inline WallNormalColumn mirrored(const WallNormalColumn& centres, double below = 1,
                                 double above = 1) {
  return prepended(below * centres[0], appended(centres, above * centres[centres.size() - 1]));
}

inline WallNormalColumn zero_at_walls(WallNormalColumn faces) {
  faces[0] = faces[faces.size() - 1] = 0;
  return faces;
}

struct Spacings {
  explicit Spacings(const Grid& grid)
      : dx(grid.dx()),
        dz(grid.dz()),
        dy(differences(WallNormalColumn(grid.y_faces.data(), grid.y_faces.size()))),
        gap(means(mirrored(dy))) {}

  WallNormalColumn slope_at_centres(const WallNormalColumn& faces) const {
    return differences(faces) / dy;
  }
  WallNormalColumn slope_on_faces(const WallNormalColumn& centres, double below = 1,
                                  double above = 1) const {
    return differences(mirrored(centres, below, above)) / gap;
  }

  double dx, dz;
  WallNormalColumn dy, gap;
};

}  // namespace millrace::inline analysis
