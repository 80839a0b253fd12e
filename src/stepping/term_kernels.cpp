#include "stepping/term_kernels.hpp"

#include "physics/seepage.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "stepping/term_kernels.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/formula_value-inl.hpp"
#include "kernels/flow/sheets-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline stepping::HWY_NAMESPACE {

using namespace kernels::HWY_NAMESPACE;
using namespace flow;

// The accessor of case/terms/term.hpp.
template <class Real, bool kAligned = false>
struct TermCells : formula::Place<LanesOf<Real>> {
  using Value = formula::Value<LanesOf<Real>>;

  HWY_INLINE TermCells(const TermSheets<Real>& given, Index at_row, RowPlaces of_row, Index at_cell)
      : formula::Place<LanesOf<Real>>{given.grid, given.travelled, given.k + at_row,
                                      given.i + at_cell},
        sheets(given),
        row(at_row),
        places(of_row),
        cell(at_cell) {}

  Value at(int field, Shift shift = {}) const {
    if (field < kComponents)
      return Value(Cells<Real, kAligned>{sheets.velocity, places, cell}.at(field, shift));
    return Value(
        Cells<Real, kAligned>{sheets.scalars[field - kComponents], places, cell}.at(0, shift));
  }
  Value pressure(Shift shift) const {
    return Value(pressure_at(sheets.pressures, 0, row, cell, shift));
  }

  const TermSheets<Real>& sheets;
  Index row;
  RowPlaces places;
  Index cell;
};

// Calls body(cells, inside) for each vector of some of a tile's own rows, as along_line does.
template <class Real, class Body>
HWY_INLINE void for_each_own_vector(const TermSheets<Real>& sheets, Patch own, const Body& body) {
  for (Index row = own.rows.begin; row < own.rows.end; ++row) {
    const RowPlaces places = own.around(row);
    along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
      body(TermCells<Real>(sheets, row, places, i), inside);
    });
  }
}

// As std::visit, through which GCC would not flatten code for another processor than the plainest.
template <std::size_t kKind = 0, class Body>
HWY_INLINE void with_plane(const terms::Plane& any, const Body& body) {
  if constexpr (kKind < std::variant_size_v<terms::Plane>) {
    if (any.index() == kKind)
      body(*std::get_if<kKind>(&any));
    else
      with_plane<kKind + 1>(any, body);
  }
}

// The three components share most of their loads.
template <class Real, class Plane>
HWY_NOINLINE HWY_FLATTEN void add_to_velocity(const Plane& of_term, const TermSheets<Real>& given,
                                              double step, Sheet<Real> next, Patch patch,
                                              Ledger<Real>& ledger) {
  const Spread<Real> all;
  // No store can touch these copies.
  const Plane plane = of_term;
  const TermSheets<Real> sheets = given;
  const std::array steps{step * plane.weight(kU), sheets.on_wall ? 0 : step * plane.weight(kV),
                         step * plane.weight(kW)};
  Writer<Real> writer(ledger);
  for_each_vector<Real>(
      patch, [&](Index row, RowPlaces places, Index i) HWY_ATTR __attribute__((always_inline)) {
        const TermCells<Real, true> cells(sheets, row, places, i);
        Triple<Real> force;
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c)
          if (plane.weight(c) != 0) force[c] = plane.at(cells, c).lanes;
#pragma GCC unroll 3
        for (int c = 0; c < kComponents; ++c) {
          if (plane.weight(c) == 0) continue;
          const Real* const to = next + c * kSlotValues<Real> + places.here + i;
          const Vector<Real> old = load(to);
          writer.replace(old, multiply_add(all(steps[c]), force[c], old), to);
        }
      });
}

template <class Real, class Plane>
HWY_NOINLINE HWY_FLATTEN void add_to_scalar(const Plane& of_term, const TermSheets<Real>& given,
                                            int field, double step, Sheet<Real> next, Patch patch,
                                            Ledger<Real>& ledger) {
  const Plane plane = of_term;
  const TermSheets<Real> sheets = given;
  if (field < kComponents || plane.weight(field) == 0) return;
  const Vector<Real> factor = Spread<Real>()(step * plane.weight(field));
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index row, RowPlaces places, Index i) HWY_ATTR {
    const Real* const to = next + places.here + i;
    const Vector<Real> force = plane.at(TermCells<Real, true>(sheets, row, places, i), field).lanes;
    const Vector<Real> old = load(to);
    writer.replace(old, multiply_add(factor, force, old), to);
  });
}

template <class Real>
void add_term(const terms::Plane& any, const TermSheets<Real>& sheets, double step,
              const TermResults<Real>& next, Patch patch, Ledger<Real>& ledger) {
  const auto add = [&]<class Plane>(const Plane& plane) HWY_ATTR {
    if (plane.weight(kU) != 0 || plane.weight(kV) != 0 || plane.weight(kW) != 0)
      add_to_velocity(plane, sheets, step, next.velocity, patch, ledger);
    for (int field = kComponents; field < sheets.fields; ++field)
      if (plane.weight(field) != 0)
        add_to_scalar(plane, sheets, field, step, next.scalars[field - kComponents], patch, ledger);
  };
  with_plane(any, [&]<class Plane>(const Plane& plane) HWY_ATTR {
    if constexpr (!Plane::kIsImplicit) add(plane);
  });
}

template <class Real>
HWY_FLATTEN void hold_to_ground(const Holding& given, const TermSheets<Real>& of_stage,
                                Sheet<Real> next, CellDiagonals<Real>& diagonals, Patch patch,
                                Ledger<Real>& ledger) {
  const Spread<Real> all;
  const Holding holding = given;
  const TermSheets<Real> sheets = of_stage;
  const bool seeps = holding.seepage[kU] != 0;
  const Sheet<Real> own = diagonals.values;
  diagonals.chunks.fill(patch.rows, 0);
  Writer<Real> writer(ledger);
  for_each_vector<Real>(patch, [&](Index row, RowPlaces places, Index i) HWY_ATTR {
    const TermCells<Real> cells(sheets, row, places, i);
    Triple<Real> rates;
#pragma GCC unroll 3
    for (int c = 0; c < kComponents; ++c)
      rates[c] = cells.mapped(holding.ground->components[c].rates, holding.j).lanes;
#pragma GCC unroll 3
    for (int c = 0; c < kComponents; ++c) {
      Vector<Real> wanted = all(-holding.mean.of(c));  // of the fluctuation
      if (seeps) {
        const auto fall = [&](int slot) HWY_ATTR {
          return pressure_at(sheets.pressures, slot, row, i, -along(c)) -
                 pressure_at(sheets.pressures, slot, row, i);
        };
        const Vector<Real> change = all(holding.guess.older) * (fall(1) - fall(0));
        const Vector<Real> if_solid =
            hn::IfThenElseZero(rates[c] == all(kRateInSolid), fall(0) + change);
        wanted += all(holding.seepage[c]) *
                  multiply_add(all(kSeepageOfChange), change, all(kSeepageOfPressure) * if_solid);
      }
      const Index at = c * kSlotValues<Real> + places.here + i;
      const Vector<Real> old = load(next + at);
      const Vector<Real> diagonal = all(holding.step) * rates[c];
      Writer<Real>::lay(diagonal, own + at);
      // The solve would keep a negative zero only if nothing else in the tile joins this plane.
      writer.replace(old, multiply_add(diagonal, wanted, old) + all(0), next + at);
    }
    if (!hn::AllTrue(LanesOf<Real>(), rates[kU] + rates[kV] + rates[kW] == all(0)))
      diagonals.chunks[row] |= RowFlags{1} << (i + kMargin) / kChunk<Real>;
  });
}

template <class Real>
HWY_FLATTEN void sum_seepage(const Ground& ground, Index j, const TermSheets<Real>& sheets,
                             double unit, const Spacing& spacing, Patch own, CellWork* groups) {
  constexpr Stage kLast = kStages.back();
  constexpr double kOfChange = kSeepageOfChange * (0.5 + kLast.node);
  const double scale = kLast.rate / unit;
  const Spread<Real> all;
  const std::array per_length{spacing.per_dx, spacing.per_gap, spacing.per_dz};
  for (Index group = groups_of(own).begin; group < groups_of(own).end; ++group) {
    LineSum<Real> squares, fourths;
    for_each_own_vector(
        sheets, group_of(own, group), [&](const TermCells<Real>& cells, auto inside) HWY_ATTR {
          const auto p = [&](int which, Shift shift) HWY_ATTR {
            return pressure_at(sheets.pressures, which, cells.row, cells.cell, shift);
          };
          Triple<Real> square;
#pragma GCC unroll 3
          for (int c = 0; c < kComponents; ++c) {
            const Vector<Real> rise = p(0, {}) - p(0, -along(c));
            const Vector<Real> before = p(1, {}) - p(1, -along(c));
            const Vector<Real> held =
                all(scale * per_length[c]) *
                multiply_add(all(kOfChange), rise - before, all(kSeepageOfPressure) * rise);
            const auto is_solid =
                cells.mapped(ground.components[c].rates, j).lanes == all(kRateInSolid);
            square[c] = inside(hn::IfThenElseZero(is_solid, held * held));
          }
          squares.add(square[kU] + square[kV] + square[kW]);
          fourths.add(square[kU] * square[kU] + square[kV] * square[kV] + square[kW] * square[kW]);
        });
    groups[group].seepage = {squares.total() / spacing.per_dy, fourths.total() / spacing.per_dy};
  }
}

template <class Real>
HWY_FLATTEN double sum_term(const terms::Plane& any, const TermSheets<Real>& sheets, int field,
                            Patch own) {
  double total = 0;
  with_plane(any, [&](const auto& plane) HWY_ATTR {
    if (plane.weight(field) == 0) return;
    LineSum<Real> sum;
    for_each_own_vector(sheets, own, [&](const TermCells<Real>& cells, auto inside) HWY_ATTR {
      sum.add(inside(plane.at(cells, field).lanes));
    });
    total = plane.weight(field) * sum.total();
  });
  return total;
}

// As sum_term, without what falls on solid ground. `solid` is null if the plane has none.
template <class Real>
HWY_FLATTEN double sum_on_fluid(const terms::Plane& any, const terms::Surface::Plane* solid,
                                const TermSheets<Real>& sheets, int field, Patch own) {
  double total = 0;
  with_plane(any, [&]<class Plane>(const Plane& plane) HWY_ATTR {
    if constexpr (Plane::kStandsInPlace) {
      LineSum<Real> sum;
      for_each_own_vector(sheets, own, [&](const TermCells<Real>& here, auto inside) HWY_ATTR {
        auto force = plane.at(here, field);
        if (solid != nullptr)
          force =
              force * (1 - here.mapped(solid->ground->components[field].solid_shares, solid->j));
        sum.add(inside(force.lanes));
      });
      total = plane.weight(field) * sum.total();
    }
  });
  return total;
}

// The sum of some forces along one of a tile's rows.
template <class Real>
class RowOfForces {
 public:
  HWY_INLINE void clear() {
    touched_ = {};
    passes_on_ = false;
  }

  template <class Plane>
  HWY_INLINE void add(const Plane& of_term, const TermSheets<Real>& sheets, Index row, Patch own) {
    const RowPlaces places = own.around(row);
    const Spread<Real> all;
    const Plane plane = of_term;
#pragma GCC unroll 3
    for (int c = 0; c < kComponents; ++c) {
      if (plane.weight(c) == 0) continue;
      const Real* const from = of(c);
      for (Index i = 0; i < round_up(own.cells.size(), kVectorValues<Real>); i += kLanes<Real>) {
        const TermCells<Real> here(sheets, row, places, i);
        Vector<Real> value;
        if constexpr (Plane::kIsImplicit) {
          const auto parts = plane.parts_at(here, c);
          value = parts.own.lanes;
          if (c != kV) store(all(plane.weight(c)) * parts.passed_on.lanes, &passed_on_[c][i]);
          passes_on_ = true;
        } else {
          value = plane.at(here, c).lanes;
        }
        store(load(from + i) + all(plane.weight(c)) * value, &sums_[c][i]);
      }
      touched_[c] = true;
    }
  }

  HWY_INLINE const Real* of(int c) const { return touched_[c] ? sums_[c].data() : kZeros.data(); }
  // What the ground's drag on u or w has besides, which does no work. Null if there is no ground.
  HWY_INLINE const Real* passed_on(int c) const {
    return passes_on_ ? passed_on_[c].data() : nullptr;
  }

 private:
  using Line = std::array<Real, kLongestRow * kVectorValues<Real>>;
  alignas(64) static constexpr Line kZeros{};

  alignas(64) std::array<Line, kComponents> sums_;
  alignas(64) std::array<Line, kComponents> passed_on_;
  std::array<bool, kComponents> touched_{};
  bool passes_on_ = false;
};

// The forces of the scalars are summed first, and then the rest. A plane's mean force on v does no
// work, since v has no mean.
template <class Real>
HWY_FLATTEN void sum_work(std::span<const terms::Plane> planes, const TermSheets<Real>& given,
                          Horizontal mean, const Spacing& spacing, Patch own, CellWork* groups) {
  const Spread<Real> all;
  const TermSheets<Real> sheets = given;
  const double dy = 1 / spacing.per_dy;
  const Vector<Real> v_height = all(spacing.per_dy / spacing.per_gap);
  Horizontal mean_force, mean_pull;
  const auto add_mean = [&]<class Plane>(const Plane& plane) HWY_ATTR {
    const Horizontal whole{plane.on_mean(kU), plane.on_mean(kW)};
    if constexpr (terms::kWorksInFull<Plane>) {
      mean_force.add(whole);
    } else {
      mean_force.add(plane.working_part());
    }
    if (Plane::kPullsWall) mean_pull = mean_pull - whole;
  };
  for (const terms::Plane& plane : planes) with_plane(plane, add_mean);

  RowOfForces<Real> forces;
  for_each_group(own, [&](Range rows, Index group) HWY_ATTR {
    LineSum<Real> work;
    LineSum<Real> along_x;
    LineSum<Real> along_z;
    LineSum<Real> passed_x;
    LineSum<Real> passed_z;
    for (Index row = rows.begin; row < rows.end; ++row) {
      forces.clear();
      for (const bool of_scalars : {true, false}) {
        const auto add = [&]<class Plane>(const Plane& plane) HWY_ATTR {
          if constexpr (terms::kWorksInFull<Plane>)
            if (Plane::kReadsScalars == of_scalars) forces.add(plane, sheets, row, own);
        };
        for (const terms::Plane& plane : planes) with_plane(plane, add);
      }
      const std::array lines{forces.of(kU), forces.of(kV), forces.of(kW)};
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        const TermCells<Real> cells(sheets, row, own.around(row), i);
        const Triple<Real> force{load(lines[kU] + i), load(lines[kV] + i), load(lines[kW] + i)};
        along_x.add(inside(force[kU]));
        along_z.add(inside(force[kW]));
        work.add(inside(
            multiply_add(force[kU] + all(mean_force.u), cells.at(kU).lanes,
                         multiply_add(force[kV] * v_height, cells.at(kV).lanes,
                                      (force[kW] + all(mean_force.w)) * cells.at(kW).lanes))));
      });
      if (forces.passed_on(kU) == nullptr) continue;
      along_line<Real>(own.cells.size(), [&](Index i, auto inside) HWY_ATTR {
        passed_x.add(inside(load(forces.passed_on(kU) + i)));
        passed_z.add(inside(load(forces.passed_on(kW) + i)));
      });
    }
    const auto cells = static_cast<double>(rows.size() * own.cells.size());
    const Horizontal force{along_x.total(), along_z.total()};
    groups[group] = {
        .of_forces = dy * (work.total() + mean.u * (force.u + cells * mean_force.u) +
                           mean.w * (force.w + cells * mean_force.w)),
        .pulls = {Horizontal{dy * (cells * mean_pull.u - force.u - passed_x.total()),
                             dy * (cells * mean_pull.w - force.w - passed_z.total())}}};
  });
}

}  // namespace millrace::inline stepping::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline stepping {
namespace {

// Returns false, and does nothing, unless the part is local.
bool if_local(const terms::Plane& any, const auto& body) {
  const auto visit = [&]<class Plane>(const Plane& plane) {
    if constexpr (terms::kIsLocal<Plane>) body(plane);
    return terms::kIsLocal<Plane>;
  };
  return std::visit(visit, any);
}

// Calls body(component, row, cell, force) for what a local part reaches of a patch.
template <class Real>
void for_each_force(const auto& plane, const TermSheets<Real>& sheets, Patch patch,
                    const auto& body) {
  const Range rows{sheets.k + patch.rows.begin, sheets.k + patch.rows.end};
  const Range cells{sheets.i + patch.cells.begin, sheets.i + patch.cells.end};
  for (const int c : {kU, kW})
    terms::for_each_force(plane, *sheets.grid, c, rows, cells, [&](Index k, Index i, double force) {
      body(c, k - sheets.k, i - sheets.i, force);
    });
}

// Adds to the walls' pulls the parts that they hold of a force which stands in place.
template <class Real>
void add_held_parts(const auto& plane, std::span<const terms::Plane> planes,
                    const TermSheets<Real>& sheets, const Spacing& spacing, Patch own,
                    CellWork* groups) {
  const terms::Surface::Plane* solid = nullptr;
  for (const terms::Plane& other : planes)
    if (const auto* const found = std::get_if<terms::Surface::Plane>(&other)) solid = found;
  for (const terms::Holder wall : {terms::kLowerWall, terms::kUpperWall}) {
    const auto part = terms::part_held_by(plane, wall);
    for (Index group = groups_of(own).begin; part && group < groups_of(own).end; ++group) {
      const auto pull = [&](int c) {
        return -MILLRACE_CHOSEN(sum_on_fluid<Real>)(*part, solid, sheets, c, group_of(own, group)) /
               spacing.per_dy;
      };
      groups[group].pulls.at(wall).add({pull(kU), pull(kW)});
    }
  }
}

}  // namespace

template <class Real>
void add_term(const terms::Plane& plane, const TermSheets<Real>& sheets, double step,
              const TermResults<Real>& next, Patch patch, Ledger<Real>& ledger) {
  const auto add = [&](const auto& local) {
    for_each_force(local, sheets, patch, [&](int c, Index row, Index i, double force) {
      ledger.add(next.velocity[c * kSlotValues<Real> + patch.place(row) + i],
                 static_cast<Real>(step * force));
    });
  };
  if (!if_local(plane, add))
    MILLRACE_CHOSEN(add_term<Real>)(plane, sheets, step, next, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(add_term);

template <class Real>
void hold_to_ground(const Holding& holding, const TermSheets<Real>& sheets, Sheet<Real> next,
                    CellDiagonals<Real>& diagonals, Patch patch, Ledger<Real>& ledger) {
  MILLRACE_CHOSEN(hold_to_ground<Real>)(holding, sheets, next, diagonals, patch, ledger);
}
MILLRACE_IN_BOTH_PRECISIONS(hold_to_ground);

template <class Real>
void sum_seepage(const Ground& ground, Index j, const TermSheets<Real>& sheets, double unit,
                 const Spacing& spacing, Patch own, CellWork* groups) {
  MILLRACE_CHOSEN(sum_seepage<Real>)(ground, j, sheets, unit, spacing, own, groups);
}
MILLRACE_IN_BOTH_PRECISIONS(sum_seepage);

template <class Real>
double sum_term(const terms::Plane& plane, const TermSheets<Real>& sheets, int field, Patch own) {
  return MILLRACE_CHOSEN(sum_term<Real>)(plane, sheets, field, own);
}
MILLRACE_IN_BOTH_PRECISIONS(sum_term);

// The kernel takes the whole force for the lower wall's. A damping has no sum but round-off, and
// what any other force adds is taken out again, but for the parts that the walls hold.
template <class Real>
void sum_work(std::span<const terms::Plane> planes, const TermSheets<Real>& sheets, Horizontal mean,
              const Spacing& spacing, Patch own, CellWork* groups) {
  // A local part gives the kernel nothing but delay.
  std::span<const terms::Plane> wide = planes;
  while (!wide.empty() && if_local(wide.back(), [](const auto& /*local*/) {}))
    wide = wide.first(wide.size() - 1);
  std::fill_n(groups + groups_of(own).begin, groups_of(own).size(), CellWork{});
  if (!wide.empty()) MILLRACE_CHOSEN(sum_work<Real>)(wide, sheets, mean, spacing, own, groups);
  const auto add_work = [&, dy = 1 / spacing.per_dy](const auto& local) {
    for_each_force(local, sheets, own, [&](int c, Index row, Index i, double force) {
      groups[row / kRowsInGroup].of_forces +=
          dy * force *
          (mean.of(c) + sheets.velocity.here[c * kSlotValues<Real> + own.place(row) + i]);
    });
  };
  const auto is_foreign = []<class Plane>(const Plane& plane) {
    return !Plane::kPullsWall && !Plane::kDampsOnly && terms::kWorksInFull<Plane> &&
           (plane.weight(kU) != 0 || plane.weight(kW) != 0);
  };
  const auto add_held = [&]<class Plane>(const Plane& plane) {
    if constexpr (Plane::kStandsInPlace)
      add_held_parts(plane, planes, sheets, spacing, own, groups);
  };
  for (const terms::Plane& plane : planes) {
    if (if_local(plane, add_work) || !std::visit(is_foreign, plane)) continue;
    for (Index group = groups_of(own).begin; group < groups_of(own).end; ++group) {
      const auto sum = [&](int c) {
        return sum_term(plane, sheets, c, group_of(own, group)) / spacing.per_dy;
      };
      groups[group].pulls[terms::kLowerWall].add({sum(kU), sum(kW)});
    }
    std::visit(add_held, plane);
  }
}
MILLRACE_IN_BOTH_PRECISIONS(sum_work);

}  // namespace millrace::inline stepping
#endif
