#include "files/report/average_figures.hpp"

#include "analysis/variables.hpp"
#include "case/terms/turbines.hpp"
#include "files/export/labels.hpp"
#include "files/export/writers.hpp"
#include "files/report/figures.hpp"
#include "files/report/slices.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostPixelsAlong = 480;
constexpr Index kMostPixelsUp = 128;
constexpr Index kPhasesDrawn = 4;

// Of a view from above.
Index plane_to_show(const Case& settings, Range heights) {
  if (!terms::Turbines::acts(settings)) return heights.begin + heights.size() / 2;
  const double hub = terms::Turbines::of(settings).front().position[kV];
  return std::clamp(cell_at_height(settings.grid, hub), heights.begin, heights.end - 1);
}

}  // namespace

AverageFigures::AverageFigures(const Case& settings, const LocalAverage& average, Index number)
    : settings_(settings), average_(average), title_(fmt::format("Average {}: ", number + 1)) {
  const Grid& grid = settings.grid;
  const Range heights = wanted_.heights;
  if (!wanted_.keeps_x && !wanted_.keeps_z) {
    const std::vector<double> zeros((wanted_.phases + 1) * heights.size());
    profiles_.assign(average.quantities().size(), {zeros, zeros});
    return;
  }
  const bool from_above = wanted_.keeps_x && wanted_.keeps_z;
  const Index along = wanted_.keeps_x ? grid.nx : grid.nz;
  const Index rows = from_above ? std::min(grid.nz, kMostPixelsUp) : kMostPixelsUp;
  columns_ = std::min(along, kMostPixelsAlong);
  for (Index row = 0; row < rows; ++row) {
    const double y = std::lerp(grid.y_faces[heights.end], grid.y_faces[heights.begin],
                               (static_cast<double>(row) + 0.5) / kMostPixelsUp);
    const Index j = from_above ? plane_to_show(settings, heights) : cell_at_height(grid, y);
    for (Index column = 0; column < columns_; ++column) {
      const Index cell = column * along / columns_;
      if (wanted_.keeps_x)
        cells_.push_back({j, from_above ? row * grid.nz / rows : 0, cell});
      else
        cells_.push_back({j, cell, 0});
    }
  }
  pixels_.resize(cells_.size());
}

void AverageFigures::take(const LocalPart& part) {
  const Box& places = part.places;
  const ConstView u =
      ConstView::packed(std::span(part.quantities[kOfU].values).last(places.size()).data(), places);
  for (std::size_t n = 0; n < cells_.size(); ++n)
    if (const auto [j, k, i] = cells_[n];
        places.y.contains(j) && places.z.contains(k) && places.x.contains(i))
      pixels_[n] = u(j, k, i);

  for (std::size_t quantity = 0; quantity < profiles_.size(); ++quantity) {
    const auto& [values, errors] = part.quantities[quantity];
    for (Index n = 0; n < std::ssize(values); ++n) {
      const Index place = n / places.size() * wanted_.heights.size() + n % places.size() +
                          places.y.begin - wanted_.heights.begin;
      profiles_[quantity].values[place] = values[n];
      profiles_[quantity].errors[place] = errors[n];
    }
  }
}

void AverageFigures::add_to(Json& figures) const {
  if (!profiles_.empty())
    add_profiles(figures);
  else if (std::ranges::any_of(pixels_, [](double u) { return std::isfinite(u); }))
    add_picture(figures);
}

void AverageFigures::add_picture(Json& figures) const {
  const Grid& grid = settings_.grid;
  const bool from_above = wanted_.keeps_x && wanted_.keeps_z;
  const double length = wanted_.keeps_x ? grid.lx : grid.lz;
  const double bottom = from_above ? grid.lz : grid.y_faces[wanted_.heights.begin];
  const double top = from_above ? 0 : grid.y_faces[wanted_.heights.end];
  std::vector<double> pixels = pixels_;
  std::map<std::pair<Index, Index>, double> ground;
  for (std::size_t n = 0; n < pixels.size(); ++n) {
    const auto [j, k, i] = cells_[n];
    const auto [under, is_new] = ground.try_emplace({k, i});
    if (is_new)
      under->second = ground_under(settings_, wanted_.keeps_z ? Range{k, k + 1} : grid.cells().z,
                                   wanted_.keeps_x ? Range{i, i + 1} : grid.cells().x);
    if (grid.y(j) < under->second) pixels[n] = std::nan("");
  }
  Json slice = shaded(pixels, columns_, with_units("u", {1}, settings_));
  slice["aspect"] = length / std::abs(top - bottom);
  const std::string where = from_above ? fmt::format(" at y = {:.3g} h", grid.y(cells_[0][0])) : "";
  figures.push_back({{"title", title_ + "mean streamwise velocity" + where},
                     {"x", spanning(wanted_.keeps_x ? "x / h" : "z / h", 0, length)},
                     {"y", spanning(from_above ? "z / h" : "y / h", bottom, top)},
                     {"slice", slice}});
}

void AverageFigures::add_profiles(Json& figures) const {
  const std::vector<double> y = centre_heights(settings_.grid, wanted_.heights);
  const auto curve_of = [&](std::string_view label, std::string_view name, Index phase) {
    const auto& all = average_.quantities();
    const auto& numbers =
        profiles_[std::ranges::find(all, name, &LocalAverage::Named::name) - all.begin()];
    const auto at_phase = [&](const std::vector<double>& values) {
      const auto first = values.begin() + phase * std::ssize(y);
      return std::vector(first, first + std::ssize(y));
    };
    return curve(label, y, at_phase(numbers.values), at_phase(numbers.errors));
  };
  const auto add = [&](const std::string& title, std::string_view up, Dimension dimension,
                       const std::vector<Json>& curves) {
    figures.push_back(figure(title_ + title, linear("y / h"),
                             linear(with_units(up, dimension, settings_)), curves));
  };
  const std::string swinging = settings_.walls.oscillation ? "w" : "u";
  std::vector<Json> means, stresses;
  for (Index n = 0; n < kPhasesDrawn; ++n) {
    const Index phase = n * wanted_.phases / kPhasesDrawn;
    means.push_back(
        curve_of(fmt::format("{}°", 360 * phase / wanted_.phases), swinging + "_mean", phase));
  }
  for (const char* name : {"uu", "vv", "ww", "uv"})
    stresses.push_back(curve_of(name, name, wanted_.phases));
  add("mean " + swinging + " by phase", swinging, {1}, means);
  add("stresses about each phase's mean", "stress", {2}, stresses);
}

}  // namespace millrace::inline files
