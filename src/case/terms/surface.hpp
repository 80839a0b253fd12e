// Solid ground. The stages hold the flow to it implicitly, by the rates of case/ground.hpp. The
// formula here only measures that force, for the drag, the work and the budgets.
#pragma once

#include "case/ground.hpp"
#include "case/terms/rotation.hpp"
#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

class Surface {
 public:
  static constexpr Budget kBudget{"surface", 6};

  static KeyTable keys();
  static bool acts(const Case& settings) { return relief_of(settings).exists(); }
  static Traits traits(const Case& settings);
  // Once [flow] is read. Throws BadInput if that cannot go with the ground.
  static void require_fit_to_flow(const Section& flow, const Case& settings);

  template <class Value>
  struct Parts {
    Value own;        // the force on the point itself
    Value passed_on;  // counts in the drag, but does no work
  };

  struct Plane : PlaneDefaults {
    static constexpr bool kPullsWall = true;
    static constexpr bool kIsImplicit = true;

    double weight(int field) const {
      return field >= kComponents || (field == kV && j == 0) ? 0 : -1;
    }

    template <class Cells>
    MILLRACE_FORMULA auto at(const Cells& cells, int c) const {
      const auto parts = parts_at(cells, c);
      return parts.own + parts.passed_on;
    }

    // A solid point takes all the momentum that reaches it, and a cut one its rate times its
    // velocity. The fluid in a solid point's cell passes on as much as the point it counts with.
    template <class Cells>
    MILLRACE_FORMULA auto parts_at(const Cells& cells, int c) const {
      using Value = typename Cells::Value;
      const Ground::Component& own = ground->components[c];
      const Value rate = cells.mapped(own.rates, j);
      const Value solid = rate * (1 / kRateInSolid);
      const Value damping = (1 - solid) * rate * velocity(cells, c, {});
      Value gain =
          (cells.pressure(-along(c)) - cells.pressure({})) * per_width(c, c) + mean_force.of(c);
#pragma GCC unroll 3
      for (int axis = 0; axis < kComponents; ++axis)
        gain = multiply_add(flux(cells, c, axis, {}) - flux(cells, c, axis, along(axis)),
                            per_width(c, axis), gain);
      // The Coriolis force on a solid point is that of the moving fluid around it.
      if (rotation) gain = gain + rotation->at(cells, c);
      return Parts<Value>{multiply_add(solid, gain, damping),
                          (cells.mapped(own.solid_shares, j) - solid) * (gain - damping)};
    }

    // In the walls' frame.
    template <class Cells>
    MILLRACE_FORMULA auto velocity(const Cells& cells, int c, Shift shift) const {
      return c == kV ? cells.at(c, shift) : cells.at(c, shift) + streams[shift.y + 1].of(c);
    }
    // Of component c along `axis`, through the lower side of the volume that is `to` away.
    template <class Cells>
    MILLRACE_FORMULA auto flux(const Cells& cells, int c, int axis, Shift to) const {
      const double behind = c == kV && axis != kV ? share_below : 0.5;
      const auto half_carrier = multiply_add(behind / 2, velocity(cells, axis, to - along(c)),
                                             (1 - behind) / 2 * velocity(cells, axis, to));
      const auto lower = velocity(cells, c, to - along(axis)), upper = velocity(cells, c, to);
      const double per_distance = axis != kV ? per_width(c, axis)
                                  : c == kV  ? per_dy[to.y]
                                             : per_gap[to.y];
      return multiply_add(half_carrier, lower + upper, viscosity * per_distance * (lower - upper));
    }
    // One over the length of component c's volume.
    double per_width(int c, int axis) const {
      return axis != kV ? per_length.of(axis) : c == kV ? per_gap[0] : per_dy[1];
    }

    const Ground* ground = nullptr;
    Index j = 0;
    // The plane's mean Coriolis force. For the budgets it also has the drive, since they need the
    // ground's answer to that, which is no part of the drag.
    Horizontal mean_force;
    double viscosity = 0;
    double share_below = 0;
    Horizontal per_length;
    std::array<double, 2> per_dy{};       // of the plane below, and of this one
    std::array<double, 2> per_gap{};      // across its lower face, and its upper
    std::array<Horizontal, 3> streams{};  // the means below, here and above, in the walls' frame
    std::optional<Rotation::Plane> rotation{};
  };

  explicit Surface(const Case& settings) : settings_(&settings), ground_(ground_of(settings)) {}

  void in_plane(const Where& where, const auto& keep) const {
    if (where.j < ground_->planes) keep(plane_at(where));
  }

 private:
  Plane plane_at(const Where& where) const;

  const Case* settings_;
  std::shared_ptr<const Ground> ground_;
};

}  // namespace millrace::inline cases::terms
