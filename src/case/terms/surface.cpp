#include "case/terms/surface.hpp"

#include "case/map_doubts.hpp"
#include "case/taper.hpp"
#include "case/terms/turbines.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline cases::terms {
namespace {

constexpr double kFewestCellsInSpacing = 4;
constexpr double kFewestCellsInSide = 2;  // of a cube, or of the gap between two
constexpr double kMostMisfit = 0.02;      // of a spacing, over the whole box
constexpr double kRounding = 1e-9;
// That a disc's force reaches to either side.
constexpr auto kCellsAlongDisc = static_cast<Index>(2 * Turbines::kCellsBetweenKnots);
constexpr Index kMostPlacesUnderRims = 20'000;  // to either side, of all the discs together

// In cells. Along an axis in which the heights are uniform there is nothing to blend.
double read_reach(const Entry& entry, char axis, Index cells, double cell) {
  const double reach = entry.number(kNotNegative) / cell;
  if (reach == 0 || cells == 1) return 0;
  if (reach + kRounding < 1 || 2 * reach > static_cast<double>(cells) + kRounding)
    entry.reject(fmt::format(
        "must be 0 along {}, or from one cell to half the map, which is from {:.6g} to {:.6g}",
        axis, cell, static_cast<double>(cells) * cell / 2));
  return reach;
}

CellMap read_taper(const Entry& entry, const CellMap& map, const Grid& grid) {
  const std::vector<Entry> both =
      entry.is_list() ? entry.tuple(2, "[0.5, 0.25], in x and z") : std::vector{entry, entry};
  const Box& period = map.period();
  const InPlane reach{read_reach(both[0], 'x', period.x.size(), grid.dx()),
                      read_reach(both[1], 'z', period.z.size(), grid.dz())};
  if (reach == InPlane{}) return map;
  if (period.size() > kMostMapValues)
    entry.reject(fmt::format("needs a map of at most {} cells, its zeros included, but this has {}",
                             kMostMapValues, period.size()));
  return tapered(map, reach);
}

Relief read_map(const Section& section, Case& c) {
  for (const char* key : {"height", "spacing"})
    if (const auto entry = section.find(key)) entry->reject("has an effect only with a shape");
  const NamedMaps maps = maps_of(section, kMapsOfSurface, c.grid);
  CellMap map = maps.at("height");
  const Entry path = section.require({{"path"}});
  if (map.shape().y.size() != 1) path.reject("names a file whose height is not by z and x alone");
  if (map.least() < 0)
    path.reject(fmt::format(
        "names a file whose height falls to {:.4g}. It counts from the lower wall, so is 0 or more",
        map.least()));
  note_doubt_of_tile(section, "surface", maps, c);
  if (const auto taper = section.find("taper"))
    map = read_taper(*taper, map, c.grid);
  else
    note_doubt_of_edges(map, c);
  const auto heights = section.find("heights");
  if (!heights) note_doubt_of_crests(map, c);
  return {.map = map,
          .has_blocks = heights && heights->choice({"smooth", "blocks"}) == 1,
          .crest = map.greatest()};
}

// Rounds it to fit the box.
double read_spacing(const Entry& entry, char axis, double length, Index cells,
                    const Relief& relief) {
  const double given = entry.number(kNotNegative), cell = length / static_cast<double>(cells);
  if (given == 0) return 0;
  const double count = std::max(std::round(length / given), 1.0), spacing = length / count;
  if (spacing / cell + kRounding < kFewestCellsInSpacing)
    entry.reject(fmt::format("is not resolved: it spans {:.3g} cells in {}, and needs at least {}",
                             given / cell, axis, kFewestCellsInSpacing));
  if (std::abs(length / given - count) > kMostMisfit)
    entry.reject(
        fmt::format("goes {:.4g} times into the box along {}; the nearest that fits is {:.6g}",
                    length / given, axis, spacing));
  if (relief.shape == Relief::Shape::cubes &&
      std::min(relief.crest, spacing - relief.crest) / cell + kRounding < kFewestCellsInSide)
    entry.reject(fmt::format(
        "makes cubes of {:.3g} cells in {}, with gaps of {:.3g}. Each needs at least {}",
        relief.crest / cell, axis, (spacing - relief.crest) / cell, kFewestCellsInSide));
  return spacing;
}

Relief read_shape(const Section& section, const Case& c) {
  for (const char* key : {"tile", "taper", "heights"})
    if (const auto entry = section.find(key)) entry->reject("has an effect only with a path");
  const Grid& grid = c.grid;
  Relief relief{.shape = Relief::Shape(section.require({{"shape", "path"}, "\"sinusoid\""})
                                           .choice({"sinusoid", "cubes", "riblets"})),
                .crest = thickness(section.require({{"height"}, "0.1"}), c)};
  const Entry spacing = section.require({{"spacing"}, "0.5"});
  const bool is_ribbed = relief.shape == Relief::Shape::riblets;
  const std::vector<Entry> both = spacing.is_list() && !is_ribbed
                                      ? spacing.tuple(2, "[0.5, 0.25], in x and z")
                                      : std::vector{spacing, spacing};
  relief.spacing = {is_ribbed ? 0 : read_spacing(both[0], 'x', grid.lx, grid.nx, relief),
                    read_spacing(both[1], 'z', grid.lz, grid.nz, relief)};
  if (const Box period = relief.period(grid); period.size() > kMostMapValues)
    spacing.reject(fmt::format(
        "repeats on the grid only after {} by {} cells, and the limit is {} in all; make it a "
        "whole number of cells, or a smaller one",
        period.x.size(), period.z.size(), kMostMapValues));
  return relief;
}

// Among points half a cell apart, over the length along x that a disc's force is spread over. A
// built-in shape is highest at one of those that are nearest to its crests or its troughs.
double highest_under_disc(const Relief& relief, const Grid& grid, double x, double z) {
  constexpr Index kHalves = 2 * kCellsAlongDisc;
  const double half = grid.dx() / 2;
  double highest = 0;
  const auto look = [&](Index halves) {
    const auto ahead = static_cast<double>(std::clamp(halves, -kHalves, kHalves));
    highest = std::max(highest, relief.height_at(grid, x + ahead * half, z));
  };
  if (relief.map) {
    for (Index halves = -kHalves; halves <= kHalves; ++halves) look(halves);
  } else if (const double spacing = relief.spacing[0]; spacing > 0) {
    for (const double place : {relief.has_cubes() ? relief.crest / 2 : 0, spacing / 2})
      look(std::lround(std::remainder(place - x, spacing) / half));
  } else {
    look(0);
  }
  return highest;
}

// Looks under the part of the rim that is lower than the crests: about twice in each cell, but at
// no more than `most` places to either side.
bool cuts_ground(const Turbine& turbine, const Relief& relief, const Grid& grid, Index most) {
  const auto [x, y, z] = turbine.position;
  const double radius = turbine.diameter / 2 + Turbines::rim_of(turbine, grid);
  const double hub = y - grid.y_faces.front();
  const double clearance = std::clamp((hub - relief.crest) / radius, 0.0, 1.0);
  const Horizontal axis = turbine.axis();
  const double points = std::ceil(2 * radius / grid.dz());
  const auto low = static_cast<Index>(points * std::sqrt(1 - clearance * clearance));
  const Index stride = 1 + low / most;
  for (Index n = low % stride - low; n <= low; n += stride) {
    const double part = static_cast<double>(n) / points;
    const double rim = hub - radius * std::sqrt(1 - part * part);
    if (std::max(rim, 0.0) + kRounding <
        highest_under_disc(relief, grid, x - part * radius * axis.w, z + part * radius * axis.u))
      return true;
  }
  return false;
}

void require_fit(const Section& section, const Case& c) {
  const Grid& grid = c.grid;
  const Relief& relief = relief_of(c);
  if (grid.y_faces.front() + relief.crest >= grid.y_faces[grid.ny() - 2])
    section.reject(fmt::format(
        "rises {:.4g} above the lower wall, which leaves under two cells of fluid; lower it",
        relief.crest));
  const auto refuse_if = [&](bool has, std::string_view what) {
    if (has) section.reject(fmt::format("cannot go with {}", what));
  };
  refuse_if(!c.scalars.empty(), "[[scalars]], which have no condition on solid ground");
  refuse_if(c.canopy.drag != 0, "[canopy]; give that drag under [[forces]]");
  refuse_if(c.walls.bottom_velocity != InPlane{} || drives_of(c).walls[0] || c.walls.oscillation,
            "a lower wall that moves");
  refuse_if(!has_plain_walls(c), "slip or blowing, since the lower wall is under the ground");
  for (Index number = 1; const Turbine& turbine : Turbines::of(c))
    refuse_if(
        cuts_ground(turbine, relief, grid, kMostPlacesUnderRims / std::ssize(Turbines::of(c))),
        fmt::format("turbine {}, whose disc cuts the ground; raise it. Its force reaches "
                    "{:.3g} beyond its rim, and {:.3g} up and down the stream",
                    number++, Turbines::rim_of(turbine, grid), kCellsAlongDisc * grid.dx()));
}

void read_surface(const Section& section, Case& c) {
  constexpr std::array kKeys{"path",    "data", "shape", "height",
                             "spacing", "tile", "taper", "heights"};
  if (std::ranges::none_of(kKeys, [&](const char* key) { return section.find(key).has_value(); }))
    return;
  const bool is_mapped = section.find("path") || (section.find("data") && !section.find("shape"));
  Relief relief = is_mapped ? read_map(section, c) : read_shape(section, c);
  relief.survey(c.grid);
  relief.closes_dead_ends = relief.exists();
  c.own.edit<Relief>() = relief;
  if (relief.exists()) require_fit(section, c);
}

}  // namespace

// The keys make one setting between them, so `complete` reads them all.
KeyTable Surface::keys() {
  const Setting relief{"surface", [](const Case& c) { return Json(relief_of(c)); },
                       [](Case& c, const Json& json) { json.get_to(c.own.edit<Relief>()); },
                       kVersionOfThingsInFlow};
  const Setting blocks{
      "surface.has_blocks", [](const Case& c) { return Json(relief_of(c).has_blocks); },
      [](Case& c, const Json& json) { json.get_to(c.own.edit<Relief>().has_blocks); },
      kVersionOfDeclaredInputs};
  const Setting closed{
      "surface.closes_dead_ends", [](const Case& c) { return Json(relief_of(c).closes_dead_ends); },
      [](Case& c, const Json& json) { json.get_to(c.own.edit<Relief>().closes_dead_ends); },
      kVersionOfDeclaredInputs};
  const auto later = [](const Entry& /*entry*/, Case& /*settings*/) {};
  return {.name = "surface",
          .rivals = {{"path", "shape"}},
          .keys = {{"path", {relief}, later},
                   {"shape", {relief}, later},
                   {"height", {}, later},
                   {"spacing", {}, later},
                   {"tile", {}, later},
                   {"taper", {}, later},
                   {"heights", {blocks}, later},
                   {"data", {}, later}},
          .derived = {closed, doubts_of_maps()},  // the doubts include those of [[forces]]
          .complete = read_surface};
}

// A map that varies along both x and z may be oblique, and then turns the flow.
Traits Surface::traits(const Case& settings) {
  const Box period = relief_of(settings).period(settings.grid);
  const bool along_x = period.x.size() > 1, along_z = period.z.size() > 1;
  const bool turns = relief_of(settings).map && along_x && along_z;
  return {.no_cross_flow = !turns,
          .stress_along_x = !turns,
          .steady_mean = true,
          .pulls_wall = true,
          .takes_momentum = false,
          .tied_in_x = along_x,
          .tied_in_z = along_z};
}

void Surface::require_fit_to_flow(const Section& flow, const Case& settings) {
  if (!acts(settings)) return;
  if (const auto entry = flow.find("viscosity"); entry && settings.flow.viscosity == 0)
    entry->reject("is 0, but the fluid sticks to a [surface]; change one of them");
  if (const auto entry = flow.find("frame_velocity");
      entry && settings.flow.frame_velocity != 0 && relief_of(settings).mean_slope != 0)
    entry->reject("must be 0 or \"auto\", since the [surface] varies along x");
}

Surface::Plane Surface::plane_at(const Where& where) const {
  const Grid& grid = where.grid;
  const Index j = where.j;
  const auto stream = [&](Index up) {
    return Horizontal{where.mean(kU, up) + settings_->flow.frame_velocity, where.mean(kW, up)};
  };
  Plane plane{{},
              ground_.get(),
              j,
              {where.drive.value_or(0), 0},
              settings_->flow.viscosity,
              where.share_below(),
              {1 / grid.dx(), 1 / grid.dz()},
              {1 / grid.dy(std::max<Index>(j - 1, 0)), 1 / grid.dy(j)},
              {1 / grid.gap(j), 1 / grid.gap(j + 1)},
              {stream(-1), stream(0), stream(1)}};
  if (Rotation::acts(*settings_))
    Rotation(*settings_).in_plane(where, [&](const Rotation::Plane& rotation) {
      plane.rotation = rotation;
      // Its working part is the wind's pressure gradient, which is a drive.
      const Horizontal whole{rotation.on_mean(kU), rotation.on_mean(kW)};
      plane.mean_force.add(where.drive ? whole : whole - rotation.working_part());
    });
  return plane;
}

}  // namespace millrace::inline cases::terms
