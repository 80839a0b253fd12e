#include "stepping/projector.hpp"

namespace millrace::inline stepping {
namespace {

static_assert(line_stride(256) >= line_capacity(256) && line_stride(255) >= line_capacity(255));

enum PlaneSum { kSumU, kSumW, kDriftU, kDriftW, kPlaneSums };
enum JobValue { kFlowRate, kCornerPressure, kSpeed, kStrain, kDivergence, kJobValues };
constexpr Index kJobSums = kSpeed;

}  // namespace

Projector::Projector(const Block& block, const Band& band, const FlowSettings& flow)
    : block_(block),
      band_(band),
      flow_(flow),
      schedule_(block, nullptr, 1),
      solver_(make_pressure_solver(block.grid, block.team)),
      velocity_halo_(block, kProjectedGhosts),
      over_row_(block.team, Reduction::Over::row, Reduction::To::all,
                kPlaneSums * block.box.y.size(), 0),
      over_job_(block.team, Reduction::Over::job, Reduction::To::all, kJobSums,
                kJobValues - kJobSums),
      surveys_(block.box),
      drift_(block.box),
      plane_sums_(kPlaneSums * block.box.y.size()),
      rows_(block.grid.ny()),
      response_(block.grid.ny()),
      shifts_(block.box.y) {}

void Projector::survey(const Projection& task, Strip strip) {
  const Correction& correction = task.correction;
  take_divergence(correction.velocity, 1 / correction.step, block_.spacing(strip.j), strip,
                  correction.phi, surveys_.at(strip));
}

Projected Projector::project(const Projection& task, PlaneMeans& means) {
  Profile& profile = block_.team.profile;
  Correction correction = task.correction;
  find_response(task.band_factor);
  start_sums(correction.pressure);
  {
    const Profile::Phase phase(profile, "pressure");
    solver_->solve(correction.phi);
  }
  const Projected projected = finish_sums(means);
  correction.pressure.constant = pressure_shift_;

  const Profile::Phase phase(profile, "correction");
  const Velocity& velocity = correction.velocity;
  schedule_.sweep([&](const Wave& wave, int) { correct(correction, wave.front()); },
                  [&](int, Moment moment) {
                    if (moment == Moment::sides_done) velocity_halo_.send_sides(velocity);
                    if (moment == Moment::ends_done) velocity_halo_.send_ends(velocity);
                  });
  velocity_halo_.pass_on(velocity);
  velocity_halo_.finish(velocity);
  mirror_at_walls(block_, velocity, -flow_.frame_velocity, widened(block_.box.z));
  return projected;
}

// By a block of its own, so that the histories of its lines are not kept.
void Projector::fill_ghosts(const View& pressure) const {
  const Block block(block_.grid, block_.team);
  Halo(block, kGradientGhosts).exchange({&pressure, 1});
}

void Projector::fill_ghosts(const Velocity& velocity) const {
  velocity_halo_.exchange(velocity);
  mirror_at_walls(block_, velocity, -flow_.frame_velocity, widened(block_.box.z));
}

// What is added to a plane has missed the implicit solve. Unweighted, it would be slip at a wall.
void Projector::find_response(double band_factor) {
  const Range y = block_.grid.cells().y;
  band_.factorise(kU, band_factor, y, rows_);
  std::fill(response_.begin(), response_.end(), 1.0);
  solve_rows(rows_, y, response_);
}

void Projector::start_sums(const PressureUpdate& pressure) {
  const Profile::Phase phase(block_.team.profile, "plane means");
  const Range y = block_.box.y;
  std::array<double, kJobValues> job{};
  Peaks peaks;
  for (Index j = y.begin; j < y.end; ++j) {
    const LineSurvey plane = surveys_.take_total(j);
    const LineTotals drift = drift_.take_total(j);
    peaks.add(plane.peaks);
    const std::array sums{plane.sum.u, plane.sum.w, response_[j] * drift.u, response_[j] * drift.w};
    std::copy(sums.begin(), sums.end(), &plane_sums_[kPlaneSums * (j - y.begin)]);
    job[kFlowRate] += block_.grid.dy(j) * (sums[kSumU] - sums[kDriftU]);
  }
  job[kSpeed] = peaks.speed;
  job[kStrain] = peaks.strain;
  job[kDivergence] = peaks.divergence;
  // Extrapolation would let the arbitrary constant in p grow without bound.
  if (block_.team.rank() == Rank(0))
    job[kCornerPressure] = pressure.guess.newer * pressure.p(0, 0, 0) +
                           pressure.guess.older * pressure.p_before(0, 0, 0);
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

// The pressure's ghosts follow from those of phi, and so never travel.
void Projector::correct(const Correction& correction, Tile tile) const {
  const Box& box = block_.box;
  const Segment x{box.x};
  if (tile.empty()) return;
  if (tile.y.begin == box.y.begin && !block_.on_lower_wall())
    update_pressure(correction, {box.y.begin - 1, tile.z, x});
  for (Index j = tile.y.begin; j < tile.y.end; ++j) {
    if (tile.z.begin == box.z.begin)
      update_pressure(correction, {j, {box.z.begin - 1, box.z.begin}, x});
    correct_lines(correction, shifts_.at(j), block_.spacing(j), {j, tile.z, x});
  }
}

}  // namespace millrace::inline stepping
