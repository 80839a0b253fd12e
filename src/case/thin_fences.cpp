#include "case/thin_fences.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "case/relief.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline cases {
namespace {

// A fence is a row of thin crests, which may be oblique. Random roughness has such crests too, but
// they do not line up, and do not stand on smooth ground. The sharper they are, the shorter a row
// tells them from it.
struct Fence {
  Index crests;
  // The ground falls from each this many times as steeply as it does a cell further on.
  double sharpness;
  double least_drop = 0;  // over the map's range
};
// A lower post or short row may be the tip of a hump that a level floor has cut off.
constexpr double kLeastShortDrop = 0.2;
constexpr Fence kBluntest{16, 1.1};  // a ridge with straight sides has 1
constexpr std::array kFences{Fence{3, 20, kLeastShortDrop}, Fence{8, 4}, kBluntest};

// A map, by cells along a fence and across it.
class Crests {
 public:
  // `component` is the velocity that would cross the fence.
  Crests(const Grid& grid, const CellMap& map, int component)
      : grid_(grid),
        map_(map),
        in_x_(component == kU),
        along_(in_x_ ? map.window().z : map.window().x),
        across_(in_x_ ? map.window().x : map.window().z) {}

  void require_no_row(Fence fence) const {
    const Index width = across_.size();
    const Index period = (in_x_ ? map_.period().x : map_.period().z).size();
    // The crests in the longest row that ends in each cell of a line, and of the line before it.
    std::vector<Index> rows(period), before(period);
    for (Index along = along_.begin; along < along_.end + fence.crests; ++along) {
      for (Index n = 0; n < width; ++n) {
        const Index across = across_.begin + n;
        const Index longest =
            std::max({before[wrap(n - 1, period)], before[n], before[wrap(n + 1, period)]});
        const bool counts =
            drops_by(along, across, fence.least_drop) && is_thin(along, across, fence.sharpness);
        rows[n] = counts ? longest + 1 : 0;
        if (rows[n] == fence.crests) refuse(along, across);
      }
      std::swap(rows, before);
    }
  }

  void require_no_post() const {
    for (Index along = along_.begin; along < along_.end; ++along)
      for (Index across = across_.begin; across < across_.end; ++across)
        if (drops_by(along, across, kLeastShortDrop) && stands_free(along, across, -1) &&
            stands_free(along, across, 1) && is_on_smooth_ground(along, across))
          refuse(along, across);
  }

 private:
  double height(Index along, Index across) const {
    return in_x_ ? map_.at(0, along, across) : map_.at(0, across, along);
  }

  // To the higher side, that many cells away.
  double drop(Index along, Index across, Index cells = 1) const {
    return height(along, across) -
           std::max(height(along, across - cells), height(along, across + cells));
  }

  bool drops_by(Index along, Index across, double share_of_range) const {
    return drop(along, across) > share_of_range * (map_.greatest() - map_.least());
  }

  // The flow misses half of a crest's drop. One of less than a cell's height does not count.
  bool is_thin(Index along, Index across, double sharpness) const {
    // Along the stream, a blunter crest is the tip of a scalloped riblet.
    constexpr double kSharpAlongStream = 4, kSharpAcrossStream = 2;
    const auto at = [&](Index ahead) { return height(along, across + ahead); };
    const double fall = drop(along, across);
    const double beyond = std::max(std::abs(at(-1) - at(-2)), std::abs(at(1) - at(2)));
    if (fall <= sharpness * beyond) return false;
    const auto above = std::ranges::upper_bound(grid_.y_faces, grid_.y_faces.front() + at(0));
    if (fall <= grid_.dy(above - grid_.y_faces.begin() - 1)) return false;
    if (!in_x_) return fall > kSharpAlongStream * beyond;
    const bool is_most_of_ridge =
        2 * fall > std::max(drop(along, across, 2), drop(along, across, 3));
    return is_most_of_ridge || fall > kSharpAcrossStream * beyond;
  }

  // Whether thin crests lead from there to an end, and not to a thicker body whose edge they are.
  bool stands_free(Index along, Index across, Index step) const {
    const double waist = height(along, across) - drop(along, across) / 2;
    for (Index n = 0; n < kBluntest.crests && is_thin(along, across, kBluntest.sharpness); ++n) {
      along += step;
      across = std::max({across, across - 1, across + 1},
                        [&](Index a, Index b) { return height(along, a) < height(along, b); });
      if (height(along, across) < waist) return true;
    }
    return false;
  }

  // Whether most cells around it lie nearly in line with their neighbours.
  bool is_on_smooth_ground(Index along, Index across) const {
    constexpr Index kReach = 5;
    constexpr double kSlightBend = 0.03;  // of its drop
    const double slight = kSlightBend * drop(along, across);
    Index majority = 0;
    for (Index a = along - kReach; a <= along + kReach; ++a)
      for (Index b = across - kReach; b <= across + kReach; ++b)
        majority +=
            std::abs(height(a, b) - (height(a, b - 1) + height(a, b + 1)) / 2) < slight ? 1 : -1;
    return majority > 0;
  }

  [[noreturn]] void refuse(Index along, Index across) const {
    fail<BadInput>(
        "surface.path names a file with a fence or a post that is one cell thick along {}, at "
        "height[{}, {}]. The flow would pass through its upper part; make it two cells thick",
        in_x_ ? 'x' : 'z', wrap(in_x_ ? along : across, map_.period().z.size()),
        wrap(in_x_ ? across : along, map_.period().x.size()));
  }

  const Grid& grid_;
  const CellMap& map_;
  bool in_x_;
  Range along_, across_;  // beyond which the map is 0
};

}  // namespace

void require_no_thin_fence(const Case& settings) {
  const auto& map = relief_of(settings).map;
  if (!map) return;
  for (const int component : {kU, kW}) {
    const Crests crests(settings.grid, *map, component);
    for (const Fence fence : kFences) crests.require_no_row(fence);
    crests.require_no_post();
  }
}

}  // namespace millrace::inline cases
