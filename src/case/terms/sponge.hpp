// A layer under the top that damps each field's fluctuation about its plane's mean. Its rate rises
// as a squared sine, so that its edge reflects little.
#pragma once

#include <numbers>

#include "base/portable_math.hpp"
#include "base/table.hpp"
#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

class Sponge {
 public:
  struct Settings {
    double depth = 0;
    double rate = 0;  // at the top; 0 if there is no sponge
    bool operator==(const Settings&) const = default;
  };

  static constexpr Budget kBudget{"sponge", 3};

  static KeyTable keys() {
    const auto read_depth = [](const Entry& entry, Case& c) {
      const double depth = c.own.edit<Settings>().depth = thickness(entry, c);
      if (const double least = c.grid.dy(c.grid.ny() - 1) / 2; depth <= least)
        entry.reject(fmt::format("reaches no cell's centre; make it more than {:.3g}", least));
    };
    const auto complete = [](const Section& section, Case& /*settings*/) {
      if (!section.find("depth") && !section.find("rate")) return;
      section.require({{"depth"}, "0.2"});
      section.require({{"rate"}, "2.0"});
    };
    return {.name = "sponge",
            .keys = {{"depth", {OWN_SETTING(sponge, depth)}, read_depth},
                     {"rate", OWN_PLAIN(sponge, rate, number(kNotNegative))}},
            .complete = complete,
            .since_version = 3};
  }

  static bool acts(const Case& settings) { return settings.own.of<Settings>().rate != 0; }
  static Traits traits(const Case& /*settings*/) {
    return Traits::of_uniform(
        {.no_cross_flow = true, .stress_along_x = true, .steady_mean = true, .smooth = true});
  }
  static Limits limits(const Case& settings) {
    return {.damping = settings.own.of<Settings>().rate};
  }

  struct Plane : PlaneDefaults {
    static constexpr bool kDampsOnly = true;

    double weight(int field) const { return field == kV ? -on_face : -at_centre; }
    template <class Cells>
    static MILLRACE_FORMULA auto at(const Cells& cells, int field) {
      return cells.at(field);
    }

    double on_face = 0;
    double at_centre = 0;
  };

  explicit Sponge(const Case& settings) {
    const Grid& grid = settings.grid;
    const Settings own = settings.own.of<Settings>();
    const auto rate_at = [&](double y) {
      const double inside = y - (grid.y_faces.back() - own.depth);
      if (inside <= 0) return 0.0;
      const double sine = portable::sin(std::numbers::pi / 2 * inside / own.depth);
      return own.rate * sine * sine;
    };
    planes_ = tabulate(grid.ny(), [&](Index j) {
      return Plane{{}, rate_at(grid.y_faces[j]), rate_at(grid.y(j))};
    });
  }

  void in_plane(const Where& where, const auto& keep) const {
    if (planes_[where.j].at_centre != 0) keep(planes_[where.j]);
  }

  PlaneRates rates(const Survey& plane) const { return {.damping = planes_[plane.j].at_centre}; }

 private:
  Table<Plane> planes_;
};

}  // namespace millrace::inline cases::terms
