#include "case/other_words.hpp"

#include <algorithm>
#include <cctype>
#include <string>
#include <vector>

namespace millrace::inline cases {
namespace {

struct Meaning {
  std::vector<std::string_view> words;
  std::string_view advice;
};

// The first that fits counts.
const std::vector<Meaning>& meanings() {
  static const std::vector<Meaning> all{
      {{"coriolis", "omega", "latitude", "rossby", "fcor"},
       "give rotation = [0, f / 2, 0] under [flow], where f is the Coriolis parameter and y is up"},
      {{"damping", "absorbing"}, "give depth and rate under [sponge]"},
      {{"gravity", "richardson", "ri", "rayleigh", "froude", "boussinesq", "expansion",
        "stratification"},
       "give buoyancy under [[scalars]]: gravity times the expansion coefficient, with y up"},
      {{"cooling", "heating", "surface_temperature", "wall_temperature", "heat_flux"},
       "give bottom_value or bottom_flux under [[scalars]], as a number or pairs of time and "
       "value"},
      {{"inversion", "lapse", "initial_value", "initial_profile"},
       "give initial under [[scalars]], as a number or pairs of y and value"},
      {{"temperature", "theta", "humidity", "salinity", "tracer"},
       "add a table [[scalars]] with that name"},
      {{"schmidt", "diffusivity", "conductivity", "kappa"},
       "give prandtl under [[scalars]]: the viscosity over the diffusivity"},
      {{"roughness", "z0", "forest", "vegetation"}, "give height and drag under [canopy]"},
      {{"terrain", "topography", "hill", "obstacle", "riblets"},
       "give a shape, or the path of a height map, under [surface]"},
      {{"fringe", "precursor", "inlet", "outflow", "recycling"}, "give kind and x under [inflow]"},
      {{"reynolds"}, "give re_bulk or re_tau under [flow]"},
      {{"nu"}, "give viscosity under [flow]"}};
  return all;
}

}  // namespace

std::optional<std::string_view> advice_for_word(std::string_view key) {
  std::string parts = "_";
  for (const unsigned char letter : key) parts += static_cast<char>(std::tolower(letter));
  parts += '_';
  const auto is_part = [&](std::string_view word) {
    return parts.find(std::string("_").append(word).append("_")) != std::string::npos;
  };
  for (const Meaning& meaning : meanings())
    if (std::ranges::any_of(meaning.words, is_part)) return meaning.advice;
  return std::nullopt;
}

}  // namespace millrace::inline cases
