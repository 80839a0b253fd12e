#include "case/walls/blowing.hpp"

#include "case/walls/wall_slip.hpp"

namespace millrace::inline cases {
namespace {

// A pattern that stands still has this one.
constexpr double kEndlessPeriod = kLargestNumber;

// What varies along a wall and is carried through it would be a flux that no statistic counts.
void require_uniform_walls(const Entry& key, const Case& c) {
  if (c.walls.oscillation || WallSlip::acts(c))
    key.reject(fmt::format(
        "cannot go with walls.{}, since the walls' stress would miss the momentum that is blown in",
        c.walls.oscillation ? "oscillation" : "slip_length"));
  for (const ScalarSettings& scalar : c.scalars)
    for (const WallSide side : {kLowerWall, kUpperWall})
      if (blows(c, side) && !scalar.values[side])
        key.reject(fmt::format("blows in fluid, which needs a value of \"{}\"; give it a {}_value",
                               scalar.name, side == kLowerWall ? "bottom" : "top"));
}

terms::Traits traits_of_blowing() {
  return terms::Traits::of_uniform(
      {.mirrors = true, .no_cross_flow = true, .stress_along_x = true, .steady_mean = true});
}

}  // namespace

std::vector<Key> Transpiration::keys() {
  const auto read = [](const Entry& entry, Case& c) {
    const Section section(entry, case_schema());
    const double amplitude = section.require({{"amplitude"}, "0.05"}).number(kFinite);
    const Entry wavenumber = section.require({{"wavenumber"}, "1.0"});
    if (wavenumber.number(kFinite) == 0)
      wavenumber.reject("is 0, but blowing and suction must have no mean along the wall");
    c.own.edit<Settings>().transpiration = {
        amplitude, number_or(section, "period", kPositive, kEndlessPeriod), wavenumber.number()};
    WallSine::read_phase(section, c);
  };
  return {{.name = "transpiration",
           .settings = {since(kVersionOfDeclaredInputs, OWN_SETTING(walls, transpiration))},
           .read = read,
           .members = {"amplitude", "period", "wavenumber", "phase"}}};
}

void Transpiration::check(const Section& walls, const Case& c) {
  require_uniform_walls(*walls.find("transpiration"), c);
}

void Transpiration::fit_to_box(const Section& grid, Case& c) {
  if (acts(c))
    WallSine::fit_to_box(grid, c, "transpiration",
                         c.own.edit<Settings>().transpiration->wavenumber);
}

// A start can move a wave along by its phase, but a pattern that stands should keep its place.
terms::Traits Transpiration::traits(const Case& settings) {
  terms::Traits traits = traits_of_blowing();
  traits.tied_in_x = of(settings)->period == kEndlessPeriod;
  return traits;
}

std::vector<Key> Opposition::keys() {
  const auto read = [](const Entry& entry, Case& c) {
    const Section section(entry, case_schema());
    c.own.edit<Settings>() = {
        section.require({{"height"}, "0.083"})
            .number({kSmallestNumber, 0.5, "above 0 and at most 0.5"}),
        number_or(section, "gain", {kSmallestNumber, 1, "above 0 and at most 1"}, 1)};
  };
  return {{.name = "opposition",
           .settings = {since(kVersionOfDeclaredInputs, OWN_SETTING(walls.opposition, height)),
                        since(kVersionOfDeclaredInputs, OWN_SETTING(walls.opposition, gain))},
           .read = read,
           .members = {"height", "gain"}}};
}

void Opposition::check(const Section& walls, const Case& c) {
  const Entry key = *walls.find("opposition");
  if (Transpiration::acts(c))
    key.reject("would cancel walls.transpiration, as it does any other flow; remove one of them");
  require_uniform_walls(key, c);
}

void Opposition::fit_to_box(const Section& grid, const Case& c) {
  const double cell = std::max(c.grid.dy(0), c.walls.open ? 0 : c.grid.dy(c.grid.ny() - 1));
  if (acts(c) && c.own.of<Settings>().height < cell)
    grid.find("cells")->reject(fmt::format(
        "gives a wall's cell the height {:.3g}, which holds walls.opposition.height; use more in y",
        cell));
}

terms::Traits Opposition::traits(const Case& /*settings*/) { return traits_of_blowing(); }

// A long wave on the wall moves the sensor's fluid at once, and as much. So a wall that went all
// the way to its aim would overshoot it, and flip for ever. This share just reaches it.
Opposition::Opposition(const Case& settings, Range /*x*/) {
  const Grid& grid = settings.grid;
  const Settings own = settings.own.of<Settings>();
  const double share = 1 / (1 + own.gain);
  feedbacks_ = tabulate(2, [&](Index side) {
    const double y =
        side == 0 ? grid.y_faces.front() + own.height : grid.y_faces.back() - own.height;
    const Index face = std::ranges::upper_bound(grid.y_faces, y) - grid.y_faces.begin() - 1;
    const double above = (y - grid.y_faces[face]) / grid.dy(face);
    return Feedback{-share, face, {-share * own.gain * (1 - above), -share * own.gain * above}};
  });
}

}  // namespace millrace::inline cases
