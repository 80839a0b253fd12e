#include "analysis/statistics/own_heights.hpp"

#include "base/error.hpp"

namespace millrace::inline analysis {
namespace {

template <class Record>
const Record& sums_at(const ConstView& sums, Index j, Index window, Index place = 0) {
  if (!sums.box.z.contains(window))
    fail("the stored statistics lack the sums of window {}", window);
  return records_in<Record>(
      {sums.line(j, window), static_cast<std::size_t>(sums.box.x.size())})[place];
}

}  // namespace

OwnHeights::OwnHeights(const Case& settings, const OwnSums& own)
    : settings_(settings),
      moments_(own(Statistic::moments)),
      held_{own(kHeldForces[0]), own(kHeldForces[1]), own(kHeldForces[2])},
      scalars_(own(Statistic::scalar_moments)),
      offsets_(own(Statistic::wall_offsets)),
      spanwise_flux_(own(Statistic::spanwise_flux)) {}

WindowTotals OwnHeights::totals(Index place, const Window& window) const {
  WindowTotals totals{};
  for (Index j = moments_.box.y.begin; j < moments_.box.y.end; ++j)
    add_height(j, place, window, totals);
  return totals;
}

HeldForces OwnHeights::held_at(Index j, Index window) const {
  HeldForces stored{};
  for (const terms::Holder holder : terms::kHolders)
    if (!held_.at(holder).box.empty())
      stored.at(holder) = sums_at<DragSums<>>(held_.at(holder), j, window);
  return old_drags_.sorted(j, stored);
}

void OwnHeights::add_height(Index j, Index window, const Window& samples,
                            WindowTotals& totals) const {
  const double weight = samples.weight;
  const std::optional<Phasor> phase = samples.mean_phase();
  const WallShifts shifts = samples.mean_wall_shifts();
  const InPlane lower = shifts.front(), upper = shifts.at(friction_walls_.size() - 1);
  const double dy = settings_.grid.dy(j);
  const auto& [u, v, w, p, uv] = sums_at<MomentSample>(moments_, j, window);
  const double mean_u = u.first / weight, mean_w = w.first / weight;
  const double of_mean = mean_u * mean_u + mean_w * mean_w;
  const double steady_w = mean_w - swing_.at_height(j, phase.value_or(0));
  const InPlane past =
      less({mean_u - (lower[0] + upper[0]) / 2, steady_w - (lower[1] + upper[1]) / 2},
           mean_wall_velocity(settings_));
  totals.mean_energy += dy * dot(past, past);
  totals.flow[0] += dy * past[0];
  totals.flow[1] += dy * past[1];
  totals.vv += dy * v.second / weight;
  // A mean that swings within the window would count as turbulence.
  const double along_walls = unsteady_mean_ ? 0 : (u.second + w.second) / weight - of_mean;
  totals.turbulent_energy += dy * (v.second / weight + along_walls);
  const auto add_stress = [&](std::size_t side, InPlane stress) {
    for (const std::size_t axis : {0, 1}) totals.stress.at(side).at(axis) += stress.at(axis);
  };
  for (std::size_t side = 0; side < friction_walls_.size(); ++side) {
    const FrictionWall& wall = friction_walls_[side];
    const auto [shift_u, shift_w] = shifts.at(side);
    if (wall.cell == j) add_stress(side, wall.stress(mean_u - shift_u, steady_w - shift_w));
    if (!phase)
      add_stress(side, {0, -wall.per_slip[1] *
                               swing_.at_height(wall.cell, swing_.part_of_lost_phase(j, mean_w))});
  }
  for (std::size_t holder = 0; const auto [x, z] : held_at(j, window)) {
    InPlane& total = holder == terms::kNoWall ? totals.thrust : totals.stress.at(holder);
    total = less(total, {dy * x / weight, dy * z / weight});
    ++holder;
  }
  for (Index n = 0; n < std::ssize(settings_.scalars); ++n) {
    const ScalarSettings& scalar = settings_.scalars[n];
    const auto& sums = sums_at<ScalarMomentSums<>>(scalars_, j, window, n).s;
    const double mean = sums.first / weight;
    WindowTotals::Scalar& total = totals.scalars.at(n);
    total.sum += dy * mean;
    total.squares += dy * mean * mean;
    total.variance += dy * sums.second / weight;
    for (const std::size_t side : {0, 1}) {
      const Wall& wall = walls_.at(side);
      if (wall.inside != j) continue;
      const double inside = mean + origin_of(scalar);
      Ghost ghost = wall.scalars.at(n);
      if (scalar.has_unsteady_walls())
        ghost.offset = sums_at<double>(offsets_, j, window, n) / weight;
      total.wall_value.at(side) = mean + (ghost.of(inside) - inside) / 2;
      total.wall_flux.at(side) =
          flux_through(wall, settings_.grid, ghost, scalar.diffusivity(settings_.flow), inside);
    }
  }
}

void OwnHeights::add_momentum(Index place, const Window& window, double gain, double weight,
                              std::span<MeanMomentum> means) const {
  const auto add = [&](InPlane& mean, double x, double z) {
    mean[0] += gain * x / weight;
    mean[1] += gain * z / weight;
  };
  const bool has_vw = !spanwise_flux_.box.empty() && spanwise_flux_.box.z.contains(place);
  for (Index j = moments_.box.y.begin; j < moments_.box.y.end; ++j) {
    const auto& sums = sums_at<MomentSample>(moments_, j, place);
    const double swing = window.weight * swing_.at_height(j, window.mean_phase().value_or(0));
    add(means[j].velocity, sums.u.first, sums.w.first - swing);
    add(means[j].flux, sums.uv,
        has_vw ? sums_at<SpanwiseFluxSums<>>(spanwise_flux_, j, place).vw : 0);
    const auto [lower, upper, unheld] = held_at(j, place);
    add(means[j].drag, lower.x + upper.x, lower.z + upper.z);
    add(means[j].thrust, unheld.x, unheld.z);
  }
}

double OwnHeights::change_of_vv(const Windows& windows, Range earlier, Range later) const {
  double change = 0;
  for (Index j = moments_.box.y.begin; j < moments_.box.y.end; ++j) {
    const auto mean_in = [&](Range places) {
      double sum = 0;
      for (Index place = places.begin; place < places.end; ++place)
        sum += sums_at<MomentSample>(moments_, j, place).v.second;
      return sum / windows.total(places).weight;
    };
    change += settings_.grid.dy(j) * std::abs(mean_in(later) - mean_in(earlier));
  }
  return change;
}

}  // namespace millrace::inline analysis
