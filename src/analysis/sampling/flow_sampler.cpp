#include "analysis/sampling/flow_sampler.hpp"

namespace millrace::inline analysis {

FlowSampler::FlowSampler(const Case& settings, ThreadPool& threads, HeightSums& sums)
    : settings_(settings),
      threads_(threads),
      sums_(sums),
      scalars_(std::ssize(settings.scalars)),
      per_cell_(1 / static_cast<double>(settings.grid.nx * settings.grid.nz)),
      terms_(settings),
      conditions_(settings),
      walls_(walls_of(settings)),
      friction_walls_(friction_walls(settings)) {}

template <class Record, class Sum>
void FlowSampler::add_rows(Statistic statistic, Index count, std::vector<Record>& rows,
                           const Sum& sum) {
  if (kind_of(statistic).width(settings_) == 0) return;
  const Index ny = settings_.grid.ny();
  rows.resize(ny * count);
  const auto row = [&](Index j) { return values_of(std::span(rows).subspan(j * count, count)); };
  threads_.for_each(ny, [&](Index j, int) {
    for (Index place = 0; place < count; ++place) rows[j * count + place] = sum(j, place);
    for (double& value : row(j)) value *= *per_cell_;
  });
  for (Index j = 0; j < ny; ++j) sums_.add(statistic, j, 0, row(j));
}

void FlowSampler::add_wall_waves(Statistic statistic, const Flow& flow) {
  if (kind_of(statistic).width(settings_) == 0) return;
  for (const FrictionWall& wall : friction_walls_) {
    const double sliding = wall_velocity_at(settings_, wall.face == 0 ? 0 : 1, flow.time)[1];
    WallWaveSums<> sums = sum_wall_wave(flow, wall.cell, wall.face == 0 ? -1 : 1, sliding);
    for (double& value : values_of_one(sums)) value *= *per_cell_;
    sums_.add(statistic, wall.cell, 0, values_of_one(sums));
  }
}

void FlowSampler::add_blowing(const Flow& flow) {
  if (kind_of(Statistic::blowing).width(settings_) == 0) return;
  const Box box = flow.v.box();
  for (const FrictionWall& wall : friction_walls_) {
    double squares = 0;
    const auto add_squares = [&](const auto& v) {
      for (Index k = box.z.begin; k < box.z.end; ++k)
        for (const double value : std::span(v.line(wall.face, k), box.x.size()))
          squares += value * value;
    };
    std::visit(add_squares, flow.v.fluctuation);
    squares *= *per_cell_;
    sums_.add(Statistic::blowing, wall.cell, 0, std::span(&squares, 1));
  }
}

void FlowSampler::add(const Flow& flow) {
  terms_.attach(flow.readings);
  for (const terms::Holder holder : terms::kHolders)
    add_rows(kHeldForces.at(holder), 1, drag_,
             [&](Index j, Index) { return sum_held(flow, settings_, terms_, holder, j); });
  add_rows(Statistic::scalar_moments, scalars_, scalar_moments_,
           [&](Index j, Index scalar) { return sum_scalar_moments(flow, settings_, scalar, j); });
  add_rows(Statistic::spanwise_flux, 1, spanwise_flux_,
           [&](Index j, Index) { return sum_spanwise_flux(flow, j); });
  add_wall_waves(Statistic::wall_wave, flow);
  add_blowing(flow);
  conditions_.set_time(flow.time);
  add_rows(Statistic::wall_offsets, scalars_, wall_offsets_, [&](Index j, Index scalar) {
    const Box box = flow.u.box();
    const auto wall = std::ranges::find(walls_, j, &Wall::inside);
    if (wall == walls_.end()) return 0.0;
    return static_cast<double>(box.x.size() * box.z.size()) *
           conditions_.of_mean(wall->side(), kComponents + scalar).offset;
  });
}

void FlowSampler::add_costly(const Flow& flow) {
  add_rows(Statistic::scalar_budgets, scalars_, scalar_budgets_, [&](Index j, Index scalar) {
    return sum_scalar_budgets(flow, settings_.grid, scalar, j);
  });
  add_rows(Statistic::forces, forces_in_row(settings_), forces_,
           [&](Index j, Index place) { return sum_force(flow, settings_, terms_, place, j); });
  add_rows(Statistic::sources, scalars_, sources_,
           [&](Index j, Index scalar) { return sum_sources(flow, settings_, terms_, scalar, j); });
  add_wall_waves(Statistic::travelling_wave, flow);
}

}  // namespace millrace::inline analysis
