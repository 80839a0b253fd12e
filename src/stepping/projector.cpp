#include "stepping/projector.hpp"

namespace millrace {
namespace {

static_assert(line_stride(256) >= line_capacity(256) && line_stride(255) >= line_capacity(255));

enum PlaneSum { kSumU, kSumW, kDriftU, kDriftW, kPlaneSums };
enum JobValue { kFlowRate, kCornerPressure, kSpeed, kStrain, kDivergence, kJobValues };
constexpr Index kJobSums = kSpeed;

}  // namespace

Projector::Projector(const Block& block, const Tiles& tiles, double wall_u)
    : block_(block),
      tiles_(tiles),
      wall_u_(wall_u),
      solver_(make_pressure_solver(block.grid, block.team)),
      scalar_halo_(block, kGradientGhosts),
      velocity_halo_(block, kStencilGhosts),
      over_row_(block.team, Reduction::Over::row, Reduction::To::all,
                kPlaneSums * block.box.y.size(), 0),
      over_job_(block.team, Reduction::Over::job, Reduction::To::all, kJobSums,
                kJobValues - kJobSums),
      surveys_(block.box),
      plane_sums_(kPlaneSums * block.box.y.size()),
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
  start_sums(task);
  {
    const Profile::Phase phase(profile, "pressure");
    solver_->solve(task.phi);
  }
  fill_ghosts(task.phi);
  const Projected projected = finish_sums(task, means);

  const Profile::Phase phase(profile, "correction");
  const Cargo cargo{task.velocity, task.reference};
  tiles_.sweep_inwards([&](Tile tile, int) { correct(task, tile); },
                       [&] { velocity_halo_.send_sides(cargo); },
                       [&] { velocity_halo_.send_ends(cargo); });
  velocity_halo_.finish(cargo);
  mirror_at_walls(block_, task.velocity, wall_u_);
  return projected;
}

void Projector::fill_ghosts(const Velocity& velocity) const {
  velocity_halo_.exchange({velocity});
  mirror_at_walls(block_, velocity, wall_u_);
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
        sums[kDriftU] += line.u;
        sums[kDriftW] += line.w;
      }
    }
    std::copy(sums.begin(), sums.end(), &plane_sums_[kPlaneSums * (j - y.begin)]);
    job[kFlowRate] += block_.grid.dy(j) * (sums[kSumU] - sums[kDriftU]);
  }
  // Extrapolation would let the arbitrary constant in p grow without bound.
  if (block_.team.rank() == Rank(0))
    job[kCornerPressure] =
        task.guess.newer * task.p(0, 0, 0) + task.guess.older * task.p_before(0, 0, 0);
  over_row_.start(plane_sums_);
  over_job_.start(job);
}

Projected Projector::finish_sums(const Projection& task, PlaneMeans& means) {
  const Profile::Phase phase(block_.team.profile, "plane means");
  std::array<double, kJobValues> job{};
  over_row_.finish(plane_sums_);
  over_job_.finish(job);
  pressure_shift_ = -job[kCornerPressure];

  const auto cells = static_cast<double>(block_.grid.nx * block_.grid.nz);
  const double added = task.bulk_u ? *task.bulk_u - job[kFlowRate] / (2 * cells) : 0;
  const Range y = block_.box.y;
  for (Index j = y.begin; j < y.end; ++j) {
    const double* sums = &plane_sums_[kPlaneSums * (j - y.begin)];
    const LineTotals shift{added - sums[kDriftU] / cells, -sums[kDriftW] / cells};
    shifts_.set(j, shift);
    means.set(j, {sums[kSumU] / cells + shift.u, sums[kSumW] / cells + shift.w});
  }
  return {added, {job[kSpeed], job[kStrain], job[kDivergence]}};
}

void Projector::correct(const Projection& task, Tile tile) const {
  const Box& box = block_.box;
  const auto renew_pressure = [&](Index j, Index k) {
    const std::array terms{Term{task.guess.newer, task.p.line(j, k)}, Term{1, task.phi.line(j, k)},
                           Term{task.guess.older, task.p_before.line(j, k)}};
    combine_lines(task.p_next.line(j, k), box.x.size(),
                  std::span(terms).first(task.guess.older == 0 ? 2 : 3), pressure_shift_);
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
