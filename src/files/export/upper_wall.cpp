#include "files/export/upper_wall.hpp"

#include "analysis/regrid.hpp"
#include "base/wrong_bits.hpp"
#include "case/walls/wall_facts.hpp"
#include "grid/view_sums.hpp"

namespace millrace::inline files {

WordSum WithUpperWall::read_summed(std::string_view name, const View& into) {
  const Box& box = into.box;
  const Index ny = settings_.grid.ny();
  if (box.y.end <= ny) return stored_.read_summed(name, into);
  const Box below{{box.y.begin, ny}, box.z, box.x}, wall{{ny, ny + 1}, box.z, box.x};
  const WordSum sum = below.empty() ? 0 : stored_.read_summed(name, into.sub(below));
  const bool is_blown = blows(settings_, kUpperWall);
  const std::vector<double> v = is_blown ? from_continuity(wall) : std::vector<double>(wall.size());
  copy_overlap(ConstView::packed(v.data(), wall), into);
  // No sum outlasts the arithmetic, so that is done twice.
  return sum + (is_blown ? word_sum(from_continuity(wall)) : 0);
}

std::vector<double> WithUpperWall::from_continuity(const Box& wall) {
  const Grid& grid = settings_.grid;
  const Index j = grid.ny() - 1;
  const Box cells{{j, j + 1}, {wall.z.begin, wall.z.end + 1}, {wall.x.begin, wall.x.end + 1}};
  std::vector<double> values(3 * cells.size());
  const auto read = [&](const char* name, Index place) {
    const View view = View::packed(&values[place * cells.size()], cells);
    read_periodically(stored_, name, grid, view);
    return view;
  };
  const View u = read("u", 0), v = read("v", 1), w = read("w", 2);
  std::vector<double> on_wall;
  on_wall.reserve(wall.size());
  for (Index k = wall.z.begin; k < wall.z.end; ++k)
    for (Index i = wall.x.begin; i < wall.x.end; ++i)
      on_wall.push_back(v(j, k, i) - grid.dy(j) * ((u(j, k, i + 1) - u(j, k, i)) / grid.dx() +
                                                   (w(j, k + 1, i) - w(j, k, i)) / grid.dz()));
  return on_wall;
}

}  // namespace millrace::inline files
