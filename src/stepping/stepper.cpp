#include "stepping/stepper.hpp"

namespace millrace::inline stepping {
namespace {

HaloFields halo_fields(const Velocity& velocity, const View& pressure) {
  return {velocity[kU], velocity[kV], velocity[kW], pressure};
}

}  // namespace

Stepper::Stepper(const Block& block, const Case& settings, const Band& band, Index depth)
    : block_(block),
      flow_(settings.flow),
      band_(band),
      tiling_(block.box, block.team.threads.size()),
      tables_(settings, band, tiling_),
      solver_(make_pressure_solver(block.grid, band.weight(), block.team)),
      totals_(block, settings),
      halo_(block, depth, settings.flow.expected_bulk_velocity),
      shifts_(block.grid.ny()) {
  for (int thread = 0; thread < block.team.threads.size(); ++thread) sweeps_.emplace_back(tables_);
}

void Stepper::run(const Sweep& sweep) {
  const Profile::Phase phase(block_.team.profile, "stages");
  ThreadPool& threads = block_.team.threads;
  threads.for_each(std::ssize(sweep.stages), [&](Index stage, int) {
    tables_.weights[stage].prepare(sweep.stages[stage], sweep.means);
  });
  threads.for_each(std::ssize(tiling_.tiles), [&](Index tile, int thread) {
    sweeps_[thread].run(sweep, tiling_.tiles[tile]);
  });
}

const SweepTotals& Stepper::predict(Sweep sweep, const Projection& projection, double dt,
                                    int signal) {
  const View phi = solver_->field();
  sweep.delivery = {projection.next, phi, 1 / projection.step, kExplicitCflInY / dt};
  run(sweep);

  // Extrapolation would let the arbitrary constant in p grow without bound.
  const PressureGuess guess = projection.guess;
  totals_.start(sweep, tables_, signal,
                guess.newer * *sweep.p.first + guess.older * *projection.p_before.first);
  {
    const Profile::Phase phase(block_.team.profile, "pressure");
    solver_->solve();
  }
  predicted_ = &totals_.finish(sweep);
  correction_ = {projection.next,
                 phi,
                 projection.step,
                 sweep.p,
                 projection.p_before,
                 guess,
                 -predicted_->corner_pressure};
  const Stage last = sweep.stages.empty() ? Stage{} : sweep.stages.back().stage;
  drift_time_ = last.rate * dt;
  implicit_time_ = last.viscous.next * dt;
  return *predicted_;
}

double Stepper::correct(std::span<Horizontal> new_means) {
  const Profile::Phase phase(block_.team.profile, "correction");
  const double added = find_shifts(new_means);
  const auto fields = halo_fields(correction_.velocity, correction_.p_before);
  halo_.send(fields, [&](Index j) {
    const Links link = band_.pressure_links(j);
    correct_plane(
        correction_, j,
        {band_.weight()[j], shifts_[j], implicit_time_ * link.below, implicit_time_ * link.above},
        tables_.spacings[j]);
  });
  halo_.receive(fields);
  mirror_at_walls(correction_.velocity);
  return added / correction_.step;
}

double Stepper::find_shifts(std::span<Horizontal> new_means) {
  const Grid& grid = block_.grid;
  const std::vector<double>& weight = band_.weight();
  double shortfall = 0;
  double weighted_height = 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    const Horizontal drift = predicted_->drift[j];
    shifts_[j] = {-weight[j] * drift_time_ * drift.u, -weight[j] * drift_time_ * drift.w};
    const double u = predicted_->means[j].u + shifts_[j].u;
    shortfall += grid.dy(j) * (flow_.bulk_velocity.value_or(0) - flow_.frame_velocity - u);
    weighted_height += grid.dy(j) * weight[j];
  }
  const double added = flow_.bulk_velocity ? shortfall / weighted_height : 0;
  for (Index j = 0; j < grid.ny(); ++j) {
    shifts_[j].u += weight[j] * added;
    new_means[j] = predicted_->means[j];
    new_means[j].add(shifts_[j]);
  }
  return added;
}

Measures Stepper::measure(const Velocity& velocity, std::span<const Horizontal> means) {
  const Sweep sweep{.now = velocity, .means = means, .measures = true};
  run(sweep);
  totals_.start(sweep, tables_, 0, 0);
  return totals_.finish(sweep).measures;
}

void Stepper::fill_ghosts(const Velocity& velocity, const View& pressure) {
  halo_.exchange(halo_fields(velocity, pressure));
  mirror_at_walls(velocity);
}

void Stepper::mirror_at_walls(const Velocity& velocity) const {
  const Box& box = block_.box;
  const Range z{box.z.begin - kMargin, box.z.end + kMargin + 1};
  block_.team.threads.for_each(z.size(), [&](Index row, int) {
    for (const Wall& wall : tables_.walls) {
      for (int c = 0; c < kComponents; ++c) {
        const double* inside = velocity[c].line(wall.inside, z.begin + row);
        double* beyond = velocity[c].line(wall.beyond, z.begin + row);
        const Ghost ghost = wall.ghosts[c];
        for (Index i = -kMargin; i <= box.x.size() + kMargin; ++i) beyond[i] = ghost.of(inside[i]);
      }
    }
  });
}

}  // namespace millrace::inline stepping
