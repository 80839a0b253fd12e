#include "case/ambient.hpp"

#include <cmath>

#include "base/wrong_bits.hpp"
#include "case/fringe.hpp"
#include "case/relief.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"
#include "case/terms/turbines.hpp"

namespace millrace::inline cases {

bool has_ambient(const Case& settings) { return Fringe::acts(settings); }

bool is_ambient_given(const Case& settings) {
  return Fringe::of(settings).kind == Fringe::Kind::mean;
}

Index flows_stepped(const Case& settings) {
  return Fringe::of(settings).kind == Fringe::Kind::precursor ? 2 : 1;
}

Case ambient_of(Case settings) {
  if (!has_ambient(settings)) return settings;
  for (ScalarSettings& scalar : settings.scalars)
    if (const auto value = value_on_entry(settings, scalar))
      scalar = {.name = scalar.name,
                .prandtl = scalar.prandtl,
                .buoyancy = scalar.buoyancy,
                .initial = *value};
  settings.initial.kind = Fringe::of(settings).profile.value_or(settings.initial.kind);
  // It keeps the artificial cells, so that two equal flows find the same errors, and stay equal.
  Fringe::Settings& fringe = settings.own.edit<Fringe::Settings>();
  fringe = {.x = fringe.x, .z = fringe.z};
  settings.own.edit<terms::Turbines::Settings>() = {};
  settings.own.edit<terms::Forces::Settings>() = {};
  settings.own.edit<Relief>() = {};
  settings.own.edit<terms::WallSurvey>() = {};
  return settings;
}

Ambient::Ambient(const Case& settings) : whole_(&settings) {
  if (has_ambient(settings))
    twins_ = std::make_shared<const std::array<Case, 2>>(
        std::array{ambient_of(settings), ambient_of(settings)});
}

void Ambient::verify() const {
  if (twins_ && twins_->front() != twins_->back()) throw WrongBits("the inflow's settings");
}

std::optional<double> value_on_entry(const Case& settings, const ScalarSettings& scalar) {
  const auto& values = Fringe::of(settings).scalars;
  const auto found = values.find(scalar.name);
  return found == values.end() ? std::nullopt : std::optional(found->second);
}

Gaps artificial_cells(const Case& settings, double first_x) {
  const auto gap_of = [](const std::optional<Fringe::Span>& span, double first, double size,
                         Index period) {
    if (!span) return Gap{};
    const auto after = [&](double place) { return std::lround((place - first) / size); };
    return Gap{after(span->front()), after(span->back()) - after(span->front()), period};
  };
  const Fringe::Settings& fringe = Fringe::of(settings);
  const Grid& grid = settings.grid;
  return {gap_of(fringe.z, 0, grid.dz(), grid.nz), gap_of(fringe.x, first_x, grid.dx(), grid.nx)};
}

bool is_artificial(const Case& settings, Index k, Index i) {
  const Gaps gaps = artificial_cells(settings, 0);
  return gaps.z.holds(k) || gaps.x.holds(i);
}

// The fluid in a wake, or near a wall, is slower than the bulk.
double time_to_flush(const Case& settings) {
  constexpr double kPasses = 3;
  const double speed = has_ambient(settings) ? Fringe::expected_speed(settings) : 0;
  return speed > 0 ? kPasses * settings.grid.lx / speed : 0;
}

}  // namespace millrace::inline cases
