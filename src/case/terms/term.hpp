// What a body force, or a scalar's source, is written with. CONTRIBUTING.md shows how to add one.
//
// A term is a class with these members, of which those marked * may be left out:
//
//   static bool acts(const Case&)        whether the case has it
//   static Traits traits(const Case&)
// * static Limits limits(const Case&)
// * static KeyTable keys()                  its own table of the case file
// * static constexpr Budget kBudget      needed if it acts on fluctuations
//   a constructor from the Case, which outlives it. What it works out once goes in a Table
//   struct Plane : PlaneDefaults         its formula in one plane at one time
//   void in_plane(const Where&, keep)    calls keep(Plane) for each part that acts there, if any
// * PlaneRates rates(const Survey&)      what it asks of the next step there
//
// A *field* is numbered kU, kV or kW, or kComponents plus the number of a scalar. Its rate of
// change gains on_mean(field) in the plane's mean, and weight(field) at(cells, field) in the
// fluctuation. Any split between the two is valid, since what gathers in the fluctuation's own mean
// is moved across. The best one leaves the fluctuation nothing where there is none.
//
// `at` serves the step, the work in the diagnostics and the budgets, in both precisions and at any
// vector width. So it is a template over `cells`, a few neighbouring cells of one row, which has
//
//   Value                    a number for each cell. It mixes with doubles in + - * /, and has
//                            multiply_add, negated_multiply_add, sqrt, abs, min and max
//   at(field, shift = {})    the fluctuation, up to one cell away along each axis
//   x(field), z(field)       where the field lives, in the walls' frame and within the box
//   mapped(lines, j)         a map's values at the cells, in plane j (see case/cell_map.hpp)
//   between(lines, j, dk, di, part)   the same, dk rows and di + part cells further on
//   pressure(shift)          the last projection's, here or behind. Only if kIsImplicit
//   kLeast                   the least positive normal Value
//
// Tiles and ranks compute some cells twice, so `at` must depend on nothing else.
//
// A *local* term acts on u and w in few cells, and does not read them. Its Plane has a Reach
// `reach`, and in place of `at` its value is across(z) times along(x + shear z), where x and z
// count from the reach's centre. It may depend on gauges (see reach.hpp), for which the term has
//
//   Index gauges()                       how many
//   void in_gauges(const Where&, keep)   calls keep(gauge, Plane) with each one's weights there
//   void attach(span<const Reading>)     where their latest readings will be
//   void add_columns(values, Row&)       what their values add to a row of the diagnostics
#pragma once

#include <cmath>

#include "case/key_rows.hpp"
#include "case/terms/reach.hpp"
#include "case/terms/traits.hpp"
#include "case/terms/wall_drags.hpp"
#include "grid/horizontal.hpp"
#include "grid/shift.hpp"

// For `at`, and each function that it calls with Values. It then becomes part of the kernel.
#define MILLRACE_FORMULA inline __attribute__((always_inline))

namespace millrace::inline cases::terms {

inline constexpr int kMostFields = kComponents + kMostScalars;

struct Budget {
  std::string_view name;  // of its term in each budget
  Index place = 0;        // of its sums in a saved row of statistics, so it never changes
};

// Plane j of a flow.
struct Where {
  // Of the plane that is `up` planes higher, for up = -1, 0 or 1. It is in the computing frame.
  double mean(int field, Index up = 0) const {
    return means[field] != nullptr ? means[field][j + up] : 0;
  }
  // At the height of one component.
  Horizontal mean_flow(int component) const {
    const auto there = [&](int c) {
      return component == kV ? std::lerp(mean(c), mean(c, -1), share_below()) : mean(c);
    };
    return {there(kU), there(kW)};
  }
  double y(int field) const { return field == kV ? grid.y_faces[j] : grid.y(j); }
  // Of the two cells in a volume of v.
  double share_below() const { return 1 - grid.dy(j) / (2 * grid.gap(j)); }

  const Grid& grid;
  Index j = 0;
  double time = 0;
  std::array<const double*, kMostFields> means{};  // by plane; null if they are all zero
  std::optional<double> drive{};                   // -dp/dx. It is given only for the budgets
  StepSpan step{};                                 // read a table in time with Polyline::in_step
};

struct PlaneDefaults {
  // Only for a force that is weight(field) times the field's own fluctuation. Between projections
  // that gathers a mean, and what the force makes of it is then taken back.
  static constexpr bool kDampsOnly = false;
  static constexpr bool kPullsWall = false;  // the lower wall holds all of it
  static constexpr bool kReadsScalars = false;
  static constexpr bool kStandsInPlace = false;  // its mean counts with that of the local terms
  static constexpr bool kIsImplicit = false;     // the stages do not add `at`, which only measures

  static double on_mean(int /*field*/) { return 0; }
  static double weight(int /*field*/) { return 0; }  // where it is 0, `at` is not called
  template <class Cells>
  static MILLRACE_FORMULA auto at(const Cells& /*cells*/, int /*field*/) {
    return typename Cells::Value(0);
  }
};

// A force that is at right angles to the velocity, but for a uniform part, may say so with a member
// `Horizontal working_part()`. Only that part then counts in its work.
template <class Plane>
inline constexpr bool kWorksInFull = !requires(const Plane& plane) {
  plane.working_part();
};

// The part of a force along the walls whose reaction that holder takes, if it has any. A Plane that
// may have several holders says so with a member `held_by`.
template <class Plane>
std::optional<Plane> part_held_by(const Plane& plane, Holder holder) {
  if constexpr (requires { plane.held_by(holder); }) return plane.held_by(holder);
  if (holder != (Plane::kPullsWall ? kLowerWall : kNoWall)) return std::nullopt;
  return plane;
}

// By the computing frame at some time, less whole lengths of the box.
inline double distance_travelled(const Case& settings, double time) {
  const double rest = std::fmod(first_x_at(settings, time), settings.grid.lx);
  return rest < 0 ? rest + settings.grid.lx : rest;
}

// What a step left in plane j.
struct Survey {
  Index j = 0;
  Horizontal stream;  // its mean flow
  double gusts = 0;   // a bound on the speed of nearly all its fluctuations
  double time = 0;    // at which the step began
  struct Scalar {
    double rise = 0;  // of its mean, from the plane below; 0 in the first plane
    double variance = 0;
  };
  std::array<Scalar, kMostScalars> scalars{};
};

struct PlaneRates {
  double damping = 0;    // that does not depend on the flow
  double drag = 0;       // the rate at which it damps a gust
  double frequency = 0;  // of its waves, or their rate of growth
};

// The fluctuation along `axis`, where component c lives. That is the mean of the four nearest. For
// v these count by their cells' heights, so that rotation does no work on a stretched grid either.
template <class Cells>
MILLRACE_FORMULA auto velocity_at(const Cells& cells, double share_below, int c, int axis) {
  if (axis == c) return cells.at(c);
  const auto behind = cells.at(axis, -along(c)) + cells.at(axis, along(axis) - along(c));
  const auto here = cells.at(axis) + cells.at(axis, along(axis));
  if (c != kV) return 0.25 * (behind + here);
  return multiply_add(share_below / 2, behind, (1 - share_below) / 2 * here);
}

}  // namespace millrace::inline cases::terms
