#include "files/report/figures.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::inline files {
namespace {

using Values = std::vector<double>;

// Six digits are more than a picture shows, and a third of the text.
Json thinned(const Values& values) {
  Json kept = Json::array();
  // The first points matter most on a logarithmic axis.
  const std::size_t widest = values.size() / kMostPoints;
  for (std::size_t i = 0; i < values.size(); i += 1 + std::min(i / 32, widest))
    kept.push_back(std::strtod(fmt::format("{:.6g}", values[i]).c_str(), nullptr));
  return kept;
}

}  // namespace

Json curve(std::string_view name, const Values& x, const Values& y, const Values& errors) {
  Json series{{"name", name}, {"x", thinned(x)}, {"y", thinned(y)}};
  if (std::ranges::any_of(errors, [](double error) { return error > 0; }))
    series["error"] = thinned(errors);
  return series;
}

Json guide(std::string_view name, const Values& x, const Values& y) {
  Json series = curve(name, x, y);
  series["guide"] = true;
  return series;
}

Json linear(std::string_view label) { return {{"label", label}}; }

Json spanning(std::string_view label, double first, double last) {
  Json made = linear(label);
  made["range"] = {first, last};
  return made;
}

Json logarithmic(std::string_view label) { return {{"label", label}, {"log", true}}; }

Json figure(std::string_view title, const Json& x, const Json& y, const std::vector<Json>& series) {
  return {{"title", title}, {"x", x}, {"y", y}, {"series", series}};
}

void remove_unknown_curves(Json& figures) {
  const auto is_unknown = [](const Json& series) {
    const Values y = series.at("y");
    return !y.empty() && std::ranges::all_of(y, [](double value) { return std::isnan(value); });
  };
  Json::array_t kept;
  for (Json& own : figures) {
    if (own.contains("series")) {
      auto& series = own["series"].get_ref<Json::array_t&>();
      if (std::erase_if(series, is_unknown) > 0 && series.empty()) continue;
    }
    kept.push_back(std::move(own));
  }
  figures = std::move(kept);
}

Json shaded(const Values& values, std::size_t columns, std::string_view label) {
  constexpr int kLevels = 64;
  Values known = values;
  std::erase_if(known, [](double value) { return std::isnan(value); });
  if (known.empty()) known.push_back(0);
  const auto [low, high] = std::ranges::minmax(known);
  // A uniform flow would otherwise show its rounding errors.
  const double range = std::max({high - low, 1e-9 * std::abs(high), 1e-300});
  std::string pixels;
  for (const double value : values)
    pixels += std::isnan(value)
                  ? '#'
                  : static_cast<char>('0' + std::lround((value - low) / range * (kLevels - 1)));
  return {{"columns", columns}, {"rows", values.size() / columns},
          {"levels", kLevels},  {"low", low},
          {"high", high},       {"pixels", pixels},
          {"label", label}};
}

}  // namespace millrace::inline files
