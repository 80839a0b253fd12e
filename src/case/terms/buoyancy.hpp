// The force on v of each scalar: its `buoyancy`, a key of [[scalars]], times its value.
#pragma once

#include "case/scales.hpp"
#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

class Buoyancy {
 public:
  static constexpr Budget kBudget{"buoyancy", 2};

  static bool acts(const Case& settings) { return is_buoyant(settings); }
  // A mirror turns over gravity.
  static Traits traits(const Case& settings) {
    Traits traits = Traits::of_uniform({.mirrors = true,
                                        .no_cross_flow = true,
                                        .stress_along_x = true,
                                        .steady_mean = true,
                                        .smooth = !(convective_speed(settings) > 0)});
    for (std::size_t n = 0; n < settings.scalars.size(); ++n)
      traits.odd_scalars[n] = settings.scalars[n].buoyancy != 0;
    return traits;
  }
  static Limits limits(const Case& settings) {
    double squared = 0;
    for (const ScalarSettings& scalar : settings.scalars)
      squared +=
          std::abs(scalar.buoyancy) * scalar_spread(settings, scalar) / height_of(settings.grid);
    return {.expected_frequency = std::sqrt(squared)};
  }

  // Of one scalar.
  struct Plane : PlaneDefaults {
    static constexpr bool kReadsScalars = true;

    double on_mean(int field) const { return field == kV ? mean_force : 0; }
    static double weight(int field) { return field == kV ? 1 : 0; }
    template <class Cells>
    MILLRACE_FORMULA auto at(const Cells& cells, int /*field*/) const {
      return buoyancy / 2 * (cells.at(scalar) + cells.at(scalar, -along(kV)));
    }

    int scalar = 0;  // its field
    double buoyancy = 0;
    double mean_force = 0;
  };

  explicit Buoyancy(const Case& settings) : settings_(&settings) {}

  void in_plane(const Where& where, const auto& keep) const {
    for (int field = kComponents; const ScalarSettings& scalar : settings_->scalars) {
      if (const double b = scalar.buoyancy; b != 0)
        keep(Plane{{}, field, b, b * (where.mean(field, -1) + where.mean(field)) / 2});
      ++field;
    }
  }

  // The frequency's square is a gradient of the buoyancy: the mean one on the plane's lower face,
  // and that of a usual fluctuation over one cell.
  PlaneRates rates(const Survey& plane) const {
    const Grid& grid = settings_->grid;
    double gradient = 0;
    for (std::size_t n = 0; n < settings_->scalars.size() && plane.j > 0; ++n)
      gradient += std::abs(settings_->scalars[n].buoyancy) *
                  (std::abs(plane.scalars[n].rise) / grid.gap(plane.j) +
                   std::sqrt(plane.scalars[n].variance) / std::min(grid.dx(), grid.dz()));
    return {.frequency = std::sqrt(gradient)};
  }

 private:
  const Case* settings_;
};

}  // namespace millrace::inline cases::terms
