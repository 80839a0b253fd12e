#include "case/averages.hpp"

#include "case/key_rows.hpp"
#include "case/walls/wall_facts.hpp"

namespace millrace::inline cases {
namespace {

using Settings = LocalAverageSettings;

constexpr std::size_t kMostAverages = 8;
// A parabola must be able to follow the mean across each phase.
constexpr Index kFewestPhases = 4;
constexpr Index kMostPhases = 256;

void read_cycle(const Section& section, const Case& c, AverageSettings& average) {
  const auto phases = section.find("phases"), period = section.find("period");
  if (phases) average.phases = phases->whole(1, kMostPhases);
  if (!phases || average.phases == 1) {
    if (period) period->reject("has an effect only with phases; set that, or remove it");
    return;
  }
  if (average.phases < kFewestPhases)
    phases->reject(fmt::format("must be at least {} to follow a period", kFewestPhases));
  const auto wave = sine_on_walls(c);
  const auto& pulsation = drives_of(c).pulsation;
  if (period)
    average.period = period->number(kPositive);
  else if (wave && pulsation && wave->period != pulsation->period)
    phases->reject("could be those of walls.oscillation or of flow.pulsation; give one's period");
  else if (wave && wave->period < kLargestNumber)
    average.period = wave->period;
  else if (pulsation)
    average.period = pulsation->period;
  else
    phases->reject("needs a walls.oscillation, a flow.pulsation, or a period of its own");
  if (wave && wave->period == average.period) average.wavenumber = wave->wavenumber;
}

Range heights_in(const Entry& entry, const Grid& grid) {
  const auto ends = entry.tuple(2, "[-0.9, -0.6]");
  const std::string range = fmt::format("a height from -1 to {}", grid.y_faces.back());
  const auto cell_at = [&](const Entry& end) -> Index {
    const double y = end.number({-1, grid.y_faces.back(), range});
    return std::upper_bound(grid.y_faces.begin() + 1, grid.y_faces.end() - 1, y) -
           grid.y_faces.begin() - 1;
  };
  const Range heights{cell_at(ends[0]), cell_at(ends[1]) + 1};
  if (heights.empty()) entry.reject("must give the lower height first");
  return heights;
}

void read_averages(const Entry& entry, Case& c) {
  for (const Entry& table : entry.list(kMostAverages)) {
    const Section section(table, case_schema());
    AverageSettings average{.heights = {0, c.grid.ny()}};
    if (const auto keep = section.find("keep"))
      for (const Entry& axis : keep->is_text() ? std::vector{*keep} : keep->list(2))
        (axis.choice({"x", "z"}) == 0 ? average.keeps_x : average.keeps_z) = true;
    read_cycle(section, c, average);
    if (const auto y = section.find("y")) average.heights = heights_in(*y, c.grid);
    if (!average.keeps_x && !average.keeps_z && average.phases == 1)
      section.reject(R"(would only repeat the planes' statistics; give it keep = ["x"] or phases)");
    c.own.edit<Settings>().averages.push_back(average);
  }
}

}  // namespace

MILLRACE_JSON(AverageSettings, keeps_x, keeps_z, phases, period, wavenumber, heights)

Key averages_key() {
  return {.name = "averages",
          .settings = {since(kVersionOfThingsInFlow, OWN_SETTING(statistics, averages))},
          .read = read_averages,
          .members = {"keep", "phases", "period", "y"}};
}

double first_phase_of(const AverageSettings& average, const Case& settings) {
  const auto wave = sine_on_walls(settings);
  if (wave && wave->period == average.period) return oscillation_phase(settings);
  const auto& pulsation = drives_of(settings).pulsation;
  return pulsation && pulsation->period == average.period ? pulsation_phase(settings) : 0;
}

}  // namespace millrace::inline cases
