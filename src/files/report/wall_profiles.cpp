#include "files/report/wall_profiles.hpp"

namespace millrace::inline files {

void WallProfiles::keep_lower_part(double re_tau) {
  const auto first = std::ranges::upper_bound(y_plus, 0.0) - y_plus.begin();
  const auto end = std::ranges::upper_bound(y_plus, re_tau * (1 + 1e-9)) - y_plus.begin();
  const auto cut = [&](std::vector<double>& values) {
    values.resize(end);
    values.erase(values.begin(), values.begin() + first);
  };
  cut(y_plus);
  for (auto& [name, values] : columns) cut(values);
}

WallProfiles wall_profiles_of(const Statistics& statistics, const Case& settings) {
  constexpr std::string_view kFolded = "folded/";
  WallProfiles profiles{.y_plus =
                            statistics.in_wall_units(coordinate_of(Abscissa::y, settings)).values};
  for (const Quantity& plain : statistics.quantities()) {
    // The folded ones come later, and replace the others.
    const bool folded = plain.abscissae == std::vector{Abscissa::lower_y};
    if (!folded && plain.abscissae != std::vector{Abscissa::y}) continue;
    std::string name = plain.name.substr(folded ? kFolded.size() : 0);
    std::ranges::replace(name, '/', '_');
    const Quantity quantity = statistics.in_wall_units(plain);
    profiles.columns[name] = quantity.values;
    profiles.columns[name + "_error"] = quantity.errors;
  }
  profiles.keep_lower_part(statistics.re_tau());
  return profiles;
}

}  // namespace millrace::inline files
