#include "analysis/statistics/old_drags.hpp"

#include <set>

#include "case/terms/terms.hpp"

namespace millrace::inline analysis {

OldDrags::OldDrags(const Case& settings) {
  if (!terms::Forces::acts(settings) || !terms::wall_survey_of(settings).covers.empty()) return;
  Case surveyed = settings;
  terms::survey_walls(surveyed);
  if (terms::wall_survey_of(surveyed).covers.empty()) return;
  const terms::Terms all(surveyed);
  for (Index j = 0; j < settings.grid.ny(); ++j) {
    std::set<terms::Holder> found;
    all.in_plane({settings.grid, j}, [&]<class Plane>(const Plane& plane) {
      if constexpr (terms::kIsLocal<Plane> || Plane::kStandsInPlace)
        for (const terms::Holder holder : terms::kHolders)
          if (terms::part_held_by(plane, holder)) found.insert(holder);
    });
    are_mixed_ |= found.size() > 1;
    holders_.push_back(found.size() == 1 ? *found.begin() : terms::kNoWall);
  }
}

HeldForces OldDrags::sorted(Index j, HeldForces stored) const {
  if (!has_any()) return stored;
  const auto [x, z] = std::exchange(stored[terms::kNoWall], {});
  stored.at(holders_[j]).x += x;
  stored.at(holders_[j]).z += z;
  return stored;
}

}  // namespace millrace::inline analysis
