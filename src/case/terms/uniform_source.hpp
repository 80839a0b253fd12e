// What each scalar gains everywhere in a unit of time: its `source`, a key of [[scalars]].
#pragma once

#include <algorithm>

#include "case/terms/term.hpp"

namespace millrace::inline cases::terms {

class UniformSource {
 public:
  static bool acts(const Case& settings) {
    return std::ranges::any_of(settings.scalars, [](const auto& s) { return s.source != 0; });
  }
  static Traits traits(const Case& /*settings*/) { return Traits::of_nothing(); }

  struct Plane : PlaneDefaults {
    double on_mean(int field) const { return sources[field]; }

    std::array<double, kMostFields> sources{};
  };

  explicit UniformSource(const Case& settings) : settings_(&settings) {}

  void in_plane(const Where& /*where*/, const auto& keep) const {
    Plane plane;
    for (int field = kComponents; const ScalarSettings& scalar : settings_->scalars)
      plane.sources[field++] = scalar.source;
    keep(plane);
  }

 private:
  const Case* settings_;
};

}  // namespace millrace::inline cases::terms
