#include "case/thin_fences.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "case/relief.hpp"
#include "grid/velocity.hpp"

namespace millrace::inline cases {
namespace {

// A fence is a row of sharp crests, which may be oblique. Random roughness has such crests too, but
// they do not line up. The sharper they are, the shorter a row tells them from it.
struct Fence {
  Index crests;
  // The ground falls from each this many times as steeply as it does a cell further on.
  double sharpness;
};
constexpr std::array kFences{Fence{8, 4}, Fence{3, 20}};
// Only across the stream. Along it, such a shape is the tip of a scalloped riblet.
constexpr Fence kOnAFooting{16, 1.5};

// `height` is of the cells from the crest. A drop of less than a cell's height does not count.
bool is_sharp_crest(const Grid& grid, double sharpness, const auto& height) {
  const double drop = height(0) - std::max(height(-1), height(1));
  const double beyond =
      std::max(std::abs(height(-1) - height(-2)), std::abs(height(1) - height(2)));
  if (drop <= sharpness * beyond) return false;
  const auto above = std::ranges::upper_bound(grid.y_faces, grid.y_faces.front() + height(0));
  return drop > grid.dy(above - grid.y_faces.begin() - 1);
}

// `component` is the velocity that would cross the fence.
void require_none_across(const Grid& grid, const CellMap& map, int component, Fence fence) {
  const bool in_x = component == kU;
  const Box& period = map.period();
  const Index width = (in_x ? period.x : period.z).size();
  const Index length = (in_x ? period.z : period.x).size();
  // The crests in the longest row that ends in each cell of a line, and of the line before it.
  std::vector<Index> rows(width), before(width);
  for (Index along = 0; along < length + fence.crests; ++along) {
    for (Index across = 0; across < width; ++across) {
      const auto height = [&](Index ahead) -> double {
        return in_x ? map.at(0, along, across + ahead) : map.at(0, across + ahead, along);
      };
      const Index longest = std::max(
          {before[(across + width - 1) % width], before[across], before[(across + 1) % width]});
      rows[across] = is_sharp_crest(grid, fence.sharpness, height) ? longest + 1 : 0;
      if (rows[across] == fence.crests)
        fail<BadInput>(
            "surface.path names a file with a fence that is one cell thick along {}, at "
            "height[{}, {}]. The flow would pass through its upper half; make it two cells thick",
            in_x ? 'x' : 'z', in_x ? along % length : across, in_x ? across : along % length);
    }
    std::swap(rows, before);
  }
}

}  // namespace

void require_no_thin_fence(const Case& settings) {
  const auto& map = relief_of(settings).map;
  if (!map) return;
  for (const int component : {kU, kW})
    for (const Fence fence : kFences) require_none_across(settings.grid, *map, component, fence);
  require_none_across(settings.grid, *map, kU, kOnAFooting);
}

}  // namespace millrace::inline cases
