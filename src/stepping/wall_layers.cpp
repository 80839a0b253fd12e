#include "stepping/wall_layers.hpp"

#include "case/scales.hpp"

namespace millrace::inline stepping {
namespace {

// The face next to the wall's own.
Index first_mended(const Wall& wall) { return wall.side() == kLowerWall ? 1 : wall.inside; }

}  // namespace

template <class Real>
WallLayers<Real>::WallLayers(const Block& block, const Case& settings, RestingSums<Real>& sums)
    : block_(block),
      sums_(sums),
      walls_(walls_of(settings)),
      fields_(kComponents + std::ssize(settings.scalars)),
      conditions_(settings, with_margins(block.box.x)) {}

template <class Real>
void WallLayers<Real>::complete(const FieldsOf<Real>& fields, double time, bool projected) {
  conditions_.set_time(time);
  const Range z = with_margins(block_.box.z);
  block_.team.threads.for_each(z.size(), [&](Index row, int) {
    for (const Wall& wall : walls_) {
      const Index k = z.begin + row;
      if (projected && k + 1 < z.end)
        for (Index face = first_mended(wall); mends(wall, face); face += wall.inwards())
          take_v_from_continuity(fields, face, wall.inwards(), k);
      mirror(fields, wall, k);
      if (wall.blows()) blow(fields, wall, k, projected);
    }
  });
  take_sums(fields, projected);
}

template <class Real>
void WallLayers<Real>::take_sums(const FieldsOf<Real>& fields, bool projected) {
  block_.team.threads.for_each(std::ssize(walls_) * fields_, [&](Index task, int) {
    const Wall& wall = walls_[task / fields_];
    ArraySums<Real>& sums = sums_.of(fields[task % fields_]);
    sums.take_plane(wall.beyond);
    if (!projected && task % fields_ == kV && wall.blows()) sums.take_plane(wall.face());
    if (!projected || task % fields_ != kV) return;
    for (Index face = first_mended(wall); mends(wall, face); face += wall.inwards())
      sums.take_plane(face);
  });
}

template <class Real>
void WallLayers<Real>::mirror(const FieldsOf<Real>& fields, const Wall& wall, Index k) const {
  const Range cells = with_margins({0, block_.box.x.size()});
  for (Index n = 0; n < fields_; ++n) {
    const Real* inside = fields[n].line(wall.inside, k);
    Real* beyond = fields[n].line(wall.beyond, k);
    const auto sign = static_cast<Real>(wall.ghost(n).mirror);
    for (Index i = cells.begin; i < cells.end; ++i) beyond[i] = sign * inside[i];
    conditions_.add_patterns<Real>(wall.side(), n, {beyond, k, block_.box.x.begin, cells});
  }
}

template <class Real>
void WallLayers<Real>::blow(const FieldsOf<Real>& fields, const Wall& wall, Index k,
                            bool projected) const {
  const bool is_upper = wall.side() == kUpperWall;
  if (conditions_.feedback(wall.side())) {
    if (is_upper && projected && k + 1 < with_margins(block_.box.z).end)
      take_v_from_continuity(fields, wall.face(), 1, k);
  } else if (is_upper || !projected) {
    const Range cells = with_margins({0, block_.box.x.size()});
    Real* const v = fields[kV].line(wall.face(), k);
    std::fill_n(v + cells.begin, cells.size(), Real{0});
    conditions_.add_blowing<Real>(wall.side(), {v, k, block_.box.x.begin, cells});
  }
}

template <class Real>
void WallLayers<Real>::clear(const FieldsOf<Real>& fields, Index j, Range rows) const {
  if (!mends(j)) return;
  for (Index k = rows.begin; k < rows.end; ++k)
    std::fill_n(fields[kV].line(j, k), block_.box.x.size(), Real{0});
  sums_.of(fields[kV]).set_cells(j, 0);
}

// Near a wall that does not blow, v is tiny, and its correction is the difference of two nearly
// equal values of phi over a tiny gap. In float that would be mostly round-off.
template <class Real>
bool WallLayers<Real>::mends(const Wall& wall, Index face) const {
  const Grid& grid = block_.grid;
  const double distance = std::abs(grid.y_faces[face] - grid.y_faces[wall.face()]);
  return std::is_same_v<Real, float> && !wall.blows() &&
         4 * distance < std::min({grid.dx(), grid.dz(), height_of(grid) / 16});
}

// From the face before it, on the way `towards`.
template <class Real>
void WallLayers<Real>::take_v_from_continuity(const FieldsOf<Real>& fields, Index face,
                                              Index towards, Index k) const {
  const Grid& grid = block_.grid;
  const Index j = std::min(face, face - towards);
  const auto in_x = static_cast<Real>(static_cast<double>(towards) * grid.dy(j) / grid.dx());
  const auto in_z = static_cast<Real>(static_cast<double>(towards) * grid.dy(j) / grid.dz());
  const Real *u = fields[kU].line(j, k), *w = fields[kW].line(j, k),
             *w_ahead = fields[kW].line(j, k + 1);
  const Real* nearer = fields[kV].line(face - towards, k);
  Real* v = fields[kV].line(face, k);
  for (Index i = -kMargin; i < block_.box.x.size() + kMargin; ++i)
    v[i] = nearer[i] - (in_x * (u[i + 1] - u[i]) + in_z * (w_ahead[i] - w[i]));
}

template class WallLayers<double>;
template class WallLayers<float>;

}  // namespace millrace::inline stepping
