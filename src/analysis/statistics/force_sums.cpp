#include "analysis/statistics/force_sums.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analysis/statistics/force_sums.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "analysis/statistics/plane_total-inl.hpp"
#include "kernels/flow/formula_value-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline analysis::HWY_NAMESPACE {
namespace {

namespace formula = kernels::HWY_NAMESPACE::formula;

HWY_INLINE const SplitView& advanced_field(const Flow& flow, int field) {
  if (field >= kComponents) return flow.scalars[field - kComponents];
  return field == kU ? flow.u : field == kV ? flow.v : flow.w;
}

// The accessor of case/terms/term.hpp.
template <class At>
struct ForceCells : formula::Place<hn::DFromV<typename At::Vector>> {
  using Value = formula::Value<hn::DFromV<typename At::Vector>>;

  Value at(int field, Shift shift = {}) const {
    return Value(cells.of(advanced_field(flow, field))(shift.y, shift.z, shift.x));
  }
  Value pressure(Shift shift) const { return Value(cells.of(flow.p)(shift.y, shift.z, shift.x)); }

  At cells;
  const Flow& flow;
};

struct GroundInPlane {
  const Ground* ground = nullptr;  // null if none reaches plane j
  Index j = 0;
};

GroundInPlane ground_in(const terms::Terms& all, const terms::Where& where) {
  GroundInPlane found{.j = where.j};
  all.in_plane(terms::Surface::kBudget.place, where, [&]<class Plane>(const Plane& plane) {
    if constexpr (std::is_same_v<Plane, terms::Surface::Plane>) found.ground = plane.ground;
  });
  return found;
}

// One part of a force, on the fluctuations. What falls on solid ground moves no fluid, and is no
// part of the ground's drag, so it is left out. But the drag does have the Coriolis force.
template <class Plane>
struct ForceInPlane {
  ForceInPlane(const Plane& given, const Flow& now, const Case& settings, GroundInPlane ground = {})
      : plane(given),
        solid(ground),
        flow(now),
        grid(settings.grid),
        travelled(terms::distance_travelled(settings, now.time)),
        fields(kComponents + static_cast<int>(settings.scalars.size())) {}

  template <template <class> class Accessor = ForceCells, class At>
  HWY_INLINE typename At::Vector on(int field, At at) const {
    if (plane.weight(field) == 0) return At::all(0);
    const Accessor<At> cells{ForceCells<At>{{&grid, travelled, at.k, at.i}, at, flow}};
    const auto force = At::all(plane.weight(field)) * plane.at(cells, field).lanes;
    if (Plane::kIsImplicit || !terms::kWorksInFull<Plane> || solid.ground == nullptr) return force;
    // The mean force on v is balanced by a pressure of its own, everywhere.
    const auto whole = force + At::all(field == kV ? 0 : plane.on_mean(field));
    const MapLines& shares = solid.ground->components.at(field).solid_shares;
    return force - whole * cells.mapped(shares, solid.j).lanes;
  }

  Plane plane;
  GroundInPlane solid;
  const Flow& flow;
  const Grid& grid;
  double travelled;
  int fields;
};

template <class Plane>
struct ForceTerms {
  template <class T>
  using Sums = ForceSums<T>;
  ForceInPlane<Plane> force;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    const Flow& flow = force.flow;
    const auto u = at.of(flow.u), v = at.of(flow.v);
    const auto along_x = force.on(kU, at), along_y = force.on(kV, at);
    sums.u += u() * along_x;
    sums.v += v() * along_y;
    sums.w += at.of(flow.w)() * force.on(kW, at);
    sums.lower_u += At::all(0.5) * (v() + v(0, 0, -1)) * along_x;
    sums.upper_u += At::all(0.5) * (v(1) + v(1, 0, -1)) * along_x;
    sums.u_at_v += At::all(0.25) * (u() + u(0, 0, 1) + u(-1) + u(-1, 0, 1)) * along_y;
    for (int field = kComponents; field < force.fields; ++field) {
      const auto s = at.of(advanced_field(flow, field));
      sums.scalars[field - kComponents] +=
          At::all(0.5) * ((s() + s(-1)) * along_y + v() * force.on(field, at));
    }
  }
};

// What the force on a plane's scalars does to their flux through its upper face.
template <class Plane>
struct UpperFluxTerms {
  template <class T>
  using Sums = ForceSums<T>;
  ForceInPlane<Plane> force;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    for (int field = kComponents; field < force.fields; ++field)
      sums.scalars[field - kComponents] +=
          At::all(0.5) * at.of(force.flow.v)(1) * force.on(field, at);
  }
};

template <class Plane>
struct DragTerms {
  template <class T>
  using Sums = DragSums<T>;
  ForceInPlane<Plane> force;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    sums.x += force.on(kU, at) + At::all(force.plane.on_mean(kU));
    sums.z += force.on(kW, at) + At::all(force.plane.on_mean(kW));
  }
};

template <class Plane>
struct SourceTerms {
  template <class T>
  using Sums = SourceSums<T>;
  ForceInPlane<Plane> force;
  int field;

  template <class At>
  HWY_INLINE void add(At at, Sums<typename At::Vector>& sums) const {
    sums.product += at.of(advanced_field(force.flow, field))() * force.on(field, at);
  }
};

terms::Where where_in(const Flow& flow, const Case& settings, Index j) {
  terms::Where where{settings.grid, j, flow.time};
  for (int field = 0; field < terms::kMostFields; ++field)
    where.means[field] = advanced_field(flow, field).profile;
  return where;
}

template <class Record>
void add_to(Record& sums, Record more) {
  const std::span<double> all = values_of_one(sums);
  std::ranges::transform(all, values_of_one(more), all.begin(), std::plus());
}

// For w's formulas, in cells that may be ghosts along z. The next w follows from continuity.
template <class At>
struct EdgeCells : ForceCells<At> {
  typename ForceCells<At>::Value at(int field, Shift shift = {}) const {
    const auto stored = [&](int c, Shift to = {}) HWY_ATTR { return ForceCells<At>::at(c, to); };
    if (field != kW || shift.z != 1) return stored(field, shift);
    const Grid& own = *this->grid;
    return stored(kW) - (stored(kU, along(kU)) - stored(kU)) * (own.dz() / own.dx()) -
           (stored(kV, along(kV)) - stored(kV)) * (own.dz() / own.dy(this->cells.j));
  }
};

template <class Real, class Plane>
HWY_NOINLINE HWY_FLATTEN void add_pull_along_line(const ForceInPlane<Plane>& force, Index j,
                                                  const Columns& columns, double* into) {
  using Tag = hn::CappedTag<double, kVectorValues<double>>;
  constexpr Index kLanes = hn::MaxLanes(Tag());
  const auto like = std::get<BasicView<const Real>>(force.flow.u.fluctuation);
  const Index line = like.line(j, columns.k) - like.first - like.box.x.begin;
  const double dy = force.grid.dy(j), mean = force.plane.on_mean(columns.component);
  for (Index i = columns.cells.begin; i < columns.cells.end; i += kLanes) {
    const Cells<Tag, Real> at{j, line + i, like.stride_y, like.stride_z, columns.k, i};
    std::array<double, kLanes> values;
    hn::StoreU(columns.component == kW ? force.template on<EdgeCells>(kW, at) : force.on(kU, at),
               Tag(), values.data());
    for (Index n = 0; n < std::min(kLanes, columns.cells.end - i); ++n)
      into[i - columns.cells.begin + n] -= dy * (values[n] + mean);
  }
}

}  // namespace

void drag_along_line(const Flow& flow, const Case& settings, const terms::Terms& all,
                     const terms::Where& where, terms::Holder wall, const Columns& columns,
                     double* into) {
  all.in_plane(where, [&]<class Plane>(const Plane& plane) HWY_ATTR {
    if constexpr (Plane::kPullsWall || Plane::kStandsInPlace)
      if (const auto part = terms::part_held_by(plane, wall))
        (flow.u.form().is_float
             ? add_pull_along_line<float, Plane>
             : add_pull_along_line<double, Plane>)({*part, flow, settings, ground_in(all, where)},
                                                   where.j, columns, into);
  });
}

void force_work(const Flow& flow, const Case& settings, const terms::Terms& all, Index place,
                Index j, ForceSums<>& sums) {
  terms::Where where = where_in(flow, settings, j);
  where.drive = flow.drive;
  all.in_plane(place, where, [&]<class Plane>(const Plane& plane) HWY_ATTR {
    if constexpr (!terms::kIsLocal<Plane>)
      add_to(sums, total_of(ForceTerms<Plane>{{plane, flow, settings, ground_in(all, where)}},
                            flow.u, j));
  });
  if (j == 0) return;
  const auto from_below = [&]<class Plane>(const Plane& plane) HWY_ATTR {
    const ForceInPlane<Plane> force(plane, flow, settings);
    bool acts = false;
    for (int field = kComponents; field < force.fields; ++field) acts |= plane.weight(field) != 0;
    if (acts) add_to(sums, total_of(UpperFluxTerms<Plane>{force}, flow.u, j - 1));
  };
  all.in_plane(place, where_in(flow, settings, j - 1), from_below);
}

void mean_drag(const Flow& flow, const Case& settings, const terms::Terms& all, Index j,
               terms::Holder holder, DragSums<>& sums) {
  const terms::Where where = where_in(flow, settings, j);
  all.in_plane(where, [&]<class Plane>(const Plane& plane) HWY_ATTR {
    if constexpr (Plane::kPullsWall || Plane::kStandsInPlace)
      if (const auto part = terms::part_held_by(plane, holder))
        add_to(sums, total_of(DragTerms<Plane>{{*part, flow, settings, ground_in(all, where)}},
                              flow.u, j));
  });
}

void source_work(const Flow& flow, const Case& settings, const terms::Terms& all, int field,
                 Index j, SourceSums<>& sums) {
  all.in_plane(where_in(flow, settings, j), [&]<class Plane>(const Plane& plane) HWY_ATTR {
    if constexpr (Plane::kStandsInPlace)
      if (plane.weight(field) != 0)
        add_to(sums, total_of(SourceTerms<Plane>{{plane, flow, settings}, field}, flow.u, j));
  });
}

}  // namespace millrace::inline analysis::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline analysis {
namespace {

using HWY_NAMESPACE::ground_in;
using HWY_NAMESPACE::GroundInPlane;

// Calls body(component, k, i, force) for the cells of the block that a part reaches, if it is
// local. As in ForceInPlane, only the force on the fluid counts.
template <class Plane>
void for_each_local_force(const Plane& plane, const Flow& flow, const Grid& grid,
                          GroundInPlane solid, const auto& body) {
  if constexpr (terms::kIsLocal<Plane>)
    for (const int c : {kU, kW})
      terms::for_each_force(
          plane, grid, c, flow.u.box().z, flow.u.box().x, [&](Index k, Index i, double force) {
            if (solid.ground != nullptr)
              force *= 1 - *solid.ground->components.at(c).solid_shares.from(solid.j, k, i);
            body(c, k, i, force);
          });
}

// The solid shares of a point of u or w, and of its neighbours along that component.
std::array<double, 3> solid_around(const Ground& ground, int c, Index j, Index k, Index i) {
  const MapLines& shares = ground.components.at(c).solid_shares;
  const Shift step = along(c);
  return {*shares.from(j, k - step.z, i - step.x), *shares.from(j, k, i),
          *shares.from(j, k + step.z, i + step.x)};
}

double aspect_of(const Grid& grid, int c, Index j) {
  return grid.dy(j) / (c == kU ? grid.dx() : grid.dz());
}

}  // namespace

HWY_EXPORT(force_work);
HWY_EXPORT(mean_drag);
HWY_EXPORT(drag_along_line);
HWY_EXPORT(source_work);

ForceSums<> sum_force(const Flow& flow, const Case& settings, const terms::Terms& all, Index place,
                      Index j) {
  ForceSums<> sums{};
  HWY_DYNAMIC_DISPATCH(force_work)(flow, settings, all, place, j, sums);
  const auto add = [&](int c, Index k, Index i, double force) {
    if (c == kW) {
      sums.w += (flow.w(j, k, i) - flow.w.profile_at(j)) * force;
      return;
    }
    sums.u += (flow.u(j, k, i) - flow.u.profile_at(j)) * force;
    sums.lower_u += (flow.v(j, k, i) + flow.v(j, k, i - 1)) / 2 * force;
    sums.upper_u += (flow.v(j + 1, k, i) + flow.v(j + 1, k, i - 1)) / 2 * force;
  };
  const terms::Where where{settings.grid, j, flow.time};
  const GroundInPlane solid = ground_in(all, where);
  all.in_plane(place, where, [&](const auto& plane) {
    for_each_local_force(plane, flow, settings.grid, solid, add);
  });
  return sums;
}

DragSums<> sum_held(const Flow& flow, const Case& settings, const terms::Terms& all,
                    terms::Holder holder, Index j) {
  DragSums<> sums{};
  HWY_DYNAMIC_DISPATCH(mean_drag)(flow, settings, all, j, holder, sums);
  if (holder != terms::kNoWall) return sums;
  const auto add = [&](int c, Index /*k*/, Index /*i*/, double force) {
    (c == kU ? sums.x : sums.z) += force;
  };
  const terms::Where where{settings.grid, j, flow.time};
  const GroundInPlane solid = ground_in(all, where);
  all.in_plane(where, [&](const auto& plane) {
    for_each_local_force(plane, flow, settings.grid, solid, add);
  });
  return sums;
}

void add_drag_of_columns(const Flow& flow, const Case& settings, const terms::Terms& all,
                         terms::Holder wall, double time, const Columns& columns, double* into) {
  const Grid& grid = settings.grid;
  const int c = columns.component;
  const Shift back = -along(c);
  for (Index j = 0; j < grid.ny(); ++j) {
    terms::Where where = HWY_NAMESPACE::where_in(flow, settings, j);
    where.time = time;
    HWY_DYNAMIC_DISPATCH(drag_along_line)(flow, settings, all, where, wall, columns, into);
    const Ground* const ground = wall == terms::kLowerWall ? ground_in(all, where).ground : nullptr;
    // The formula has the pressure's fall across each solid point. The pressure in the ground means
    // nothing, so this sums that by parts, which leaves the pressure on the surface and the same
    // total.
    for (Index i = columns.cells.begin; ground != nullptr && i < columns.cells.end; ++i) {
      const auto [behind, own, ahead] = solid_around(*ground, c, j, columns.k, i);
      const double before = flow.p(j, columns.k + back.z, i + back.x),
                   after = flow.p(j, columns.k, i);
      into[i - columns.cells.begin] +=
          aspect_of(grid, c, j) * (after * (own + ahead) - before * (own + behind)) / 2;
    }
  }
}

void add_slope_of_ground(const Ground& ground, const Grid& grid, const Columns& columns,
                         double* into) {
  for (Index j = 0; j < ground.planes; ++j)
    for (Index i = columns.cells.begin; i < columns.cells.end; ++i) {
      const auto [behind, own, ahead] = solid_around(ground, columns.component, j, columns.k, i);
      into[i - columns.cells.begin] += aspect_of(grid, columns.component, j) * (ahead - behind) / 2;
    }
}

SourceSums<> sum_sources(const Flow& flow, const Case& settings, const terms::Terms& all,
                         Index scalar, Index j) {
  SourceSums<> sums{};
  const int field = kComponents + static_cast<int>(scalar);
  HWY_DYNAMIC_DISPATCH(source_work)(flow, settings, all, field, j, sums);
  return sums;
}

}  // namespace millrace::inline analysis
#endif
