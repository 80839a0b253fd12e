#include "stepping/projector.hpp"

namespace millrace {
namespace {

static_assert(line_stride(256) >= line_capacity(256) && line_stride(255) >= line_capacity(255));

enum PlaneSum { kSumU, kSumW, kDriftU, kDriftW, kPlaneSums };
enum JobValue { kFlowRate, kCornerPressure, kSpeed, kStrain, kDivergence, kJobValues };
constexpr Index kJobSums = kSpeed;

}  // namespace

Projector::Projector(const Block& block, const Band& band, const Tiles& tiles,
                     const FlowSettings& flow)
    : block_(block),
      band_(band),
      tiles_(tiles),
      flow_(flow),
      solver_(make_pressure_solver(block.grid, block.team)),
      scalar_halo_(block, kGradientGhosts),
      velocity_halo_(block, kStencilGhosts),
      over_row_(block.team, Reduction::Over::row, Reduction::To::all,
                kPlaneSums * block.box.y.size(), 0),
      over_job_(block.team, Reduction::Over::job, Reduction::To::all, kJobSums,
                kJobValues - kJobSums),
      surveys_(block.box),
      plane_sums_(kPlaneSums * block.box.y.size()),
      rows_(block.grid.ny()),
      response_(block.grid.ny()),
      shifts_(block.box.y) {}

Projected Projector::project(const Projection& task, PlaneMeans& means) {
  Profile& profile = block_.team.profile;
  {
    const Profile::Phase phase(profile, "divergence");
    tiles_.sweep([&](Tile tile, int) {
      for (Index j = tile.y.begin; j < tile.y.end; ++j)
        take_divergence(task.velocity, 1 / task.step, block_.spacing(j), {j, tile.z}, task.phi,
                        surveys_.at({j, tile.z}));
    });
  }
  find_response(task.band_factor);
  start_sums(task);
  {
    const Profile::Phase phase(profile, "pressure");
    solver_->solve(task.phi);
  }
  fill_ghosts(task.phi);
  const Projected projected = finish_sums(means);

  const Profile::Phase phase(profile, "correction");
  const Cargo cargo{task.velocity, task.reference};
  tiles_.sweep_inwards([&](Tile tile, int) { correct(task, tile); },
                       [&] { velocity_halo_.send_sides(cargo); },
                       [&] { velocity_halo_.send_ends(cargo); });
  velocity_halo_.finish(cargo);
  mirror_at_walls(block_, task.velocity, -flow_.frame_velocity);
  return projected;
}

void Projector::fill_ghosts(const Velocity& velocity) const {
  velocity_halo_.exchange({velocity});
  mirror_at_walls(block_, velocity, -flow_.frame_velocity);
}

// What is added to a plane has missed the implicit solve. Unweighted, it would be slip at a wall.
void Projector::find_response(double band_factor) {
  const Range y = block_.grid.cells().y;
  band_.factorise(kU, band_factor, y, rows_);
  std::fill(response_.begin(), response_.end(), 1.0);
  solve_rows(rows_, y, response_);
}

void Projector::start_sums(const Projection& task) {
  const Profile::Phase phase(block_.team.profile, "plane means");
  const Range y = block_.box.y;
  std::array<double, kJobValues> job{};
  for (Index j = y.begin; j < y.end; ++j) {
    std::array<double, kPlaneSums> sums{};
    for (const LineSurvey& line : surveys_.plane(j)) {
      sums[kSumU] += line.sum.u;
      sums[kSumW] += line.sum.w;
      job[kSpeed] = std::max(job[kSpeed], line.peaks.speed);
      job[kStrain] = std::max(job[kStrain], line.peaks.strain);
      job[kDivergence] = std::max(job[kDivergence], line.peaks.divergence);
    }
    if (task.drift != nullptr) {
      for (const Drift& line : task.drift->plane(j)) {
        sums[kDriftU] += response_[j] * line.u;
        sums[kDriftW] += response_[j] * line.w;
      }
    }
    std::copy(sums.begin(), sums.end(), &plane_sums_[kPlaneSums * (j - y.begin)]);
    job[kFlowRate] += block_.grid.dy(j) * (sums[kSumU] - sums[kDriftU]);
  }
  // Extrapolation would let the arbitrary constant in p grow without bound.
  if (block_.team.rank() == Rank(0))
    job[kCornerPressure] = task.pressure.guess.newer * task.pressure.p(0, 0, 0) +
                           task.pressure.guess.older * task.pressure.p_before(0, 0, 0);
  over_row_.start(plane_sums_);
  over_job_.start(job);
}

Projected Projector::finish_sums(PlaneMeans& means) {
  const Profile::Phase phase(block_.team.profile, "plane means");
  std::array<double, kJobValues> job{};
  over_row_.finish(plane_sums_);
  over_job_.finish(job);
  pressure_shift_ = -job[kCornerPressure];

  const auto cells = static_cast<double>(block_.grid.nx * block_.grid.nz);
  double added = 0;
  if (flow_.bulk_velocity) {
    double height = 0;
    for (Index j = 0; j < block_.grid.ny(); ++j) height += response_[j] * block_.grid.dy(j);
    added = (2 * (*flow_.bulk_velocity - flow_.frame_velocity) - job[kFlowRate] / cells) / height;
  }
  const Range y = block_.box.y;
  for (Index j = y.begin; j < y.end; ++j) {
    const double* sums = &plane_sums_[kPlaneSums * (j - y.begin)];
    const LineTotals shift{response_[j] * added - sums[kDriftU] / cells, -sums[kDriftW] / cells};
    shifts_.set(j, shift);
    means.set(j, {sums[kSumU] / cells + shift.u, sums[kSumW] / cells + shift.w});
  }
  return {added, {job[kSpeed], job[kStrain], job[kDivergence]}};
}

void Projector::correct(const Projection& task, Tile tile) const {
  const Box& box = block_.box;
  const auto renew_pressure = [&](Index j, Index k) {
    const std::array terms{Term{task.pressure.guess.newer, task.pressure.p.line(j, k)},
                           Term{1, task.phi.line(j, k)},
                           Term{task.pressure.guess.older, task.pressure.p_before.line(j, k)}};
    combine_lines(task.pressure.p_next.line(j, k), box.x.size(),
                  std::span(terms).first(task.pressure.guess.older == 0 ? 2 : 3), pressure_shift_);
  };
  if (tile.y.begin == box.y.begin && !block_.on_lower_wall())
    for (Index k = tile.z.begin; k < tile.z.end; ++k) renew_pressure(box.y.begin - 1, k);
  for (Index j = tile.y.begin; j < tile.y.end; ++j) {
    subtract_gradient(task.velocity, task.phi, task.step, shifts_.at(j), block_.spacing(j),
                      {j, tile.z});
    if (tile.z.begin == box.z.begin) renew_pressure(j, box.z.begin - 1);
    for (Index k = tile.z.begin; k < tile.z.end; ++k) renew_pressure(j, k);
  }
}

}  // namespace millrace
