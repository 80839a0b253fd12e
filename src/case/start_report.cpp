#include "case/start_report.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <numbers>

#include "base/json.hpp"
#include "case/ambient.hpp"
#include "case/drives.hpp"
#include "case/scales.hpp"
#include "case/unused_start.hpp"
#include "case/walls/wall_facts.hpp"
#include "grid/resampling.hpp"
#include "grid/start_grid.hpp"

namespace millrace::inline cases {
namespace {

using Sentences = std::vector<std::string>;

// Of the case's speed. Less comes of rounding alone.
constexpr double kNegligible = 1e-9;

std::string pair_text(InPlane velocity) {
  return fmt::format("(u, w) = ({:.4g}, {:.4g})", velocity[0] + 0.0, velocity[1] + 0.0);
}

void tell_of_speed(const Conversion& c, Sentences& changes) {
  const double factor = std::abs(c.factor);
  if (std::abs(factor - 1) > kNegligible)
    changes.push_back(
        fmt::format("Its velocities are multiplied by {:.4g}, to suit the new case's speed; "
                    "initial.scale = 1 would take them as they are",
                    factor));
  if (c.is_reversed()) changes.emplace_back("It is turned half round, to follow the new drive");
}

// In the whole field's turn, if there is one, the mean profile takes part.
void tell_of_turn(const Conversion& c, Sentences& changes) {
  const double xx = c.mean_matrix[0][0] / c.factor + 1, xz = c.mean_matrix[0][1] / c.factor;
  const double zx = c.mean_matrix[1][0] / c.factor, zz = c.mean_matrix[1][1] / c.factor + 1;
  const bool is_mirrored = xx * zz < xz * zx;
  if (is_mirrored) changes.emplace_back("Its mean profile is mirrored, since the rotation is");
  if (const double angle = std::atan2(zx, xx); std::abs(angle) > kNegligible)
    changes.push_back(fmt::format("Its mean profile is turned by {:.3g} degrees from x towards z",
                                  angle * 180 / std::numbers::pi));
}

void tell_of_additions(const Conversion& c, const Case& child, Sentences& changes) {
  const auto tell = [&](InPlane velocity, std::string_view form) {
    if (norm(velocity) > kNegligible * usual_speed(child))
      changes.push_back(fmt::format(fmt::runtime(form), pair_text(velocity)));
  };
  tell(c.uniform, "It is moved to the new walls' frame or flow rate, by adding {}");
  tell(c.sliding, "A straight profile is added, with {} at the upper wall");
  tell(c.through, "A parabola is added, with a mean of {}");
}

void tell_of_place(const Conversion& c, const Grid& from, Sentences& changes) {
  // A grid moves with its flow. To roll whole cells back changes neither a value nor its place.
  if (!(std::abs(std::remainder(c.shift / from.dx(), 1)) < kPositionRounding))
    changes.push_back(
        fmt::format("It is moved by {:.4g} along x, into the walls' frame", -c.shift));
  if (c.shift_in_z != 0)
    changes.push_back(
        fmt::format("It is moved by {:.4g} along z, as its coordinates say", -c.shift_in_z));
}

void tell_of_phases(const Phases& inherited, const Case& child, Sentences& changes) {
  const auto tell = [&](std::string_view drive, std::optional<double> Phases::*own) {
    if (const auto& given = origins_of(child).given.*own)
      changes.push_back(fmt::format(
          "{} begins at the case's phase, {:.4g}, whatever the field's is", drive, *given));
    else if (const auto& phase = inherited.*own)
      changes.push_back(fmt::format("{} goes on from the field's phase, {:.4g}", drive, *phase));
  };
  tell("The pulsation", &Phases::pulsation);
  tell(blows(child, kLowerWall) ? "The walls' transpiration" : "The walls' oscillation",
       &Phases::oscillation);
}

void tell_of_grid(const Grid& from, const Grid& to, Sentences& changes) {
  if (height_of(from) > height_of(to)) changes.emplace_back("Only its lower half is taken");
  if (height_of(from) < height_of(to))
    changes.emplace_back("Its mirror image fills the upper half");
  if (from.cells() != to.cells() || from.y_faces != to.y_faces)
    changes.push_back(
        fmt::format("It is interpolated from {} x {} x {} cells", from.nx, from.ny(), from.nz));
  const auto tell = [&](char axis, PeriodicAxis before, PeriodicAxis after) {
    const double copies = copies_to_fill(before, after);
    const double stretch = after.length / (copies * before.length);
    if (copies > 1)
      changes.push_back(fmt::format("It is repeated {} times along {}", copies, axis));
    if (std::abs(stretch - 1) > kPositionRounding)
      changes.push_back(
          fmt::format("Its lengths along {} are multiplied by {:.4g}", axis, stretch));
  };
  tell('x', {from.nx, from.lx}, {to.nx, to.lx});
  tell('z', {from.nz, from.lz}, {to.nz, to.lz});
}

void tell_of_unused(const Case& parent, const Case& child, Sentences& changes) {
  const std::vector<std::string> stored = scalar_names(parent);
  std::vector<std::string> unused = stored;
  for (const ScalarSettings& scalar : child.scalars)
    if (const auto name = stored_name_of(scalar, child, stored)) std::erase(unused, *name);
  std::ranges::move(unused_arrays(unused), std::back_inserter(changes));
  std::ranges::move(buried_flow(relief_of(parent), child), std::back_inserter(changes));
  std::ranges::move(unmatched_precursor(flows_stepped(parent) > 1, child),
                    std::back_inserter(changes));
}

}  // namespace

MILLRACE_JSON(StartReport, scale, changes, is_converted, inherited)

StartReport report_on(const Conversion& conversion, const Grid& from, const Case& child) {
  StartReport report{std::abs(conversion.factor) * child.initial.scale.value_or(1)};
  tell_of_speed(conversion, report.changes);
  tell_of_turn(conversion, report.changes);
  tell_of_additions(conversion, child, report.changes);
  tell_of_place(conversion, from, report.changes);
  if (!conversion.to_phase_0.empty() || !conversion.stokes_layers.empty())
    report.changes.emplace_back("It is brought to phase 0 of its periodic drives");
  report.is_converted = !report.changes.empty();
  report.inherited = conversion.inherited;
  tell_of_phases(conversion.inherited.phases, child, report.changes);
  if (child.initial.scale.value_or(1) != 1)
    report.changes.push_back(
        fmt::format("Its velocities are multiplied by initial.scale = {}", *child.initial.scale));
  tell_of_grid(from, child.grid, report.changes);
  return report;
}

StartReport report_on_branch(const Conversion& conversion, const Case& parent, const Case& child,
                             std::optional<double> bulk_velocity) {
  const auto report_by = [&](const Conversion& made) {
    StartReport report = report_on(made, parent.grid, child);
    tell_of_unused(parent, child, report.changes);
    return report;
  };
  StartReport report = report_by(conversion);
  if (!is_held_to_flow_rate(child)) return report;
  Case heir = child;
  inherit(conversion.inherited, heir);
  if (!bulk_velocity && !Drives::acts(parent)) bulk_velocity = parent.flow.bulk_velocity;
  if (const auto [of_u, of_w] = conversion.mean_matrix[0]; bulk_velocity && of_w == 0) {
    const double bulk = (conversion.factor + of_u) * (*bulk_velocity - conversion.walls_before[0]);
    return report_by(within_flow_rate(conversion, bulk, parent.grid, heir));
  }
  report.scale.reset();
  report.changes.emplace_back(
      "If it then exceeds the flow rate by over a quarter it is scaled down to that, and if it "
      "runs the other way a parabola makes up the difference");
  return report;
}

std::string text_of(const StartReport& report) {
  std::string text = fmt::to_string(fmt::join(report.changes, ". "));
  if (text.empty()) return "it is taken as it is";
  text.front() = static_cast<char>(std::tolower(static_cast<unsigned char>(text.front())));
  return text;
}

}  // namespace millrace::inline cases
