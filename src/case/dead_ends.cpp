#include "case/dead_ends.hpp"

#include <optional>

#include "case/ground.hpp"

namespace millrace::inline cases {
namespace {

using Place = std::array<Index, kComponents>;  // along each component's axis, from the first cell

class Faces {
 public:
  Faces(const Box& cells, FaceRates& rates)
      : counts_{cells.x.size(), cells.y.size(), cells.z.size()}, rates_(rates) {}

  // If the cell is a dead end, closes it, and gives the cell that it led from.
  std::optional<Place> close(Place cell) {
    float* only = nullptr;
    Place beyond{};
    for (int c = 0; c < kComponents; ++c)
      for (const Index way : {-1, 1}) {
        const Place face = way < 0 ? cell : moved(cell, c, way);
        if (c == kV && face[kV] == 0) continue;
        if (face[kV] == counts_[kV]) return std::nullopt;
        float& rate = rates_.at(c)[(face[kV] * counts_[kW] + face[kW]) * counts_[kU] + face[kU]];
        if (rate == kRateInSolid || rate == kClosedFace) continue;
        if (only != nullptr) return std::nullopt;
        only = &rate;
        beyond = moved(cell, c, way);
      }
    if (only == nullptr) return std::nullopt;
    *only = kClosedFace;
    return beyond;
  }

 private:
  Place moved(Place place, int axis, Index way) const {
    place.at(axis) += way;
    if (axis != kV) place.at(axis) = wrap(place.at(axis), counts_.at(axis));
    return place;
  }

  Place counts_;
  FaceRates& rates_;
};

}  // namespace

void close_dead_ends(const Box& cells, FaceRates& rates) {
  Faces faces(cells, rates);
  for (Index j = 0; j < cells.y.size(); ++j)
    for (Index k = 0; k < cells.z.size(); ++k)
      for (Index i = 0; i < cells.x.size(); ++i)
        for (std::optional cell = Place{i, j, k}; cell;) cell = faces.close(*cell);
}

}  // namespace millrace::inline cases
