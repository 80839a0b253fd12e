#include "stepping/stepper.hpp"

#include "stepping/mean_shifts.hpp"

namespace millrace::inline stepping {

template <class Real>
Stepper<Real>::Stepper(const Block& block, const Case& settings, const Band& band, Index depth)
    : block_(block),
      band_(band),
      tiling_(block.box, block.team.layout, block.team.threads.size(), kVectorValues<Real>),
      tables_(settings, band, tiling_, block.box.x),
      solver_(make_pressure_solver<Real>(block.grid, band.weight(), block.team)),
      totals_(block, settings),
      halo_(block, depth, settings),
      wall_layers_(block, settings) {
  for (int thread = 0; thread < block.team.threads.size(); ++thread) sweeps_.emplace_back(tables_);
}

template <class Real>
void Stepper<Real>::run(const SweepFields<Real>& fields) {
  const Profile::Phase phase(block_.team.profile, "stages");
  for (const HaloPart part : kHaloParts) {
    const std::span<const Tile> tiles = tiling_.needing(part);
    if (!tiles.empty() || part == HaloPart::all) await_ghosts(part);
    block_.team.threads.for_each(std::ssize(tiles), [&](Index tile, int thread) {
      sweeps_[thread].run(fields, tiles[tile]);
    });
  }
}

template <class Real>
void Stepper<Real>::await_ghosts(HaloPart part) {
  if (!in_flight_) return;
  halo_.receive(halo_fields(in_flight_->fields, in_flight_->pressure), part);
  wall_layers_.complete(in_flight_->fields, in_flight_->time, true);
  if (part == HaloPart::all) in_flight_.reset();
}

template <class Real>
const SweepTotals& Stepper<Real>::predict(SweepPlan plan, const SplitFields<Real>& older,
                                          const SplitFields<Real>& now,
                                          const Pressures<Real>& pressures,
                                          const Projection<Real>& projection, double dt,
                                          int signal) {
  const auto [p, p_before] = pressures;
  const BasicView<Real> phi = solver_->field();
  next_ = &projection.next;
  next_time_ = plan.stages.empty() ? plan.time : plan.stages.back().end_time;
  const VelocityOf<Real> velocity = velocity_of(next_->fluctuations);
  plan.delivers = true;
  tables_.prepare(plan, older.means, now.means, block_.team.threads);
  run({now.fluctuations,
       older.fluctuations,
       p,
       p_before,
       {velocity, phi, 1 / projection.step, kExplicitCflInY / dt, kShareOfVInLag},
       next_->fluctuations});

  // Extrapolation would let the arbitrary constant in p grow without bound.
  const PressureGuess guess = projection.guess;
  totals_.start(tables_, signal, guess.newer * *p.first + guess.older * *p_before.first);
  {
    const Profile::Phase phase(block_.team.profile, "pressure");
    solver_->solve();
  }
  predicted_ = &totals_.finish(tables_);
  correction_ = {velocity, phi, projection.step, p, p_before, guess, -predicted_->corner_pressure};
  const Stage last = plan.stages.empty() ? Stage{} : plan.stages.back().stage;
  drift_time_ = last.rate * dt;
  implicit_time_ = last.viscous.next * dt;
  return *predicted_;
}

template <class Real>
double Stepper<Real>::correct() {
  const Profile::Phase phase(block_.team.profile, "correction");
  MeanFlow& means = next_->means = tables_.last_means();
  // A mean gains just what its fluctuation loses.
  const auto moved = [&](Index field, Index j) -> double {
    return static_cast<Real>(field < kComponents
                                 ? predicted_->gathered[j].of(static_cast<int>(field))
                                 : predicted_->scalars[field - kComponents][j].gathered);
  };
  for (Index field = 0; field < means.fields(); ++field)
    for (Index j = 0; j < block_.grid.ny(); ++j) means[field][j] += moved(field, j);
  const double added = restore_momentum(tables_, *predicted_, drift_time_, means);
  restore_scalars(tables_, *predicted_, means);
  tables_.equations.fill_ghosts(means, next_time_);

  const FieldsOf<Real>& fields = next_->fluctuations;
  halo_.send(halo_fields(fields, correction_.p_before), [&](Index j) {
    const Links link = band_.pressure_links(j);
    correct_plane(correction_, j,
                  {band_.weight()[j],
                   {-moved(kU, j), -moved(kW, j)},
                   implicit_time_ * link.below,
                   implicit_time_ * link.above},
                  tables_.spacings[j]);
    for (Index field = kComponents; field < means.fields(); ++field)
      shift_plane(fields[field], j, -moved(field, j));
    wall_layers_.clear(fields, j);
  });
  in_flight_ = {fields, correction_.p_before, next_time_};
  return added / correction_.step;
}

template <class Real>
Measures Stepper<Real>::measure(const SplitFields<Real>& fields, double time) {
  tables_.prepare({.time = time, .measures = true}, fields.means, fields.means,
                  block_.team.threads);
  run({fields.fluctuations});
  totals_.start(tables_, 0, 0);
  return totals_.finish(tables_).measures;
}

template <class Real>
void Stepper<Real>::fill_ghosts(SplitFields<Real>& fields, const BasicView<Real>& pressure,
                                double time, bool projected) {
  await_ghosts();
  for (Index j = 0; projected && j < block_.grid.ny(); ++j)
    wall_layers_.clear(fields.fluctuations, j);
  halo_.exchange(halo_fields(fields.fluctuations, pressure));
  complete_at_walls(fields, time, projected);
}

template <class Real>
void Stepper<Real>::complete_at_walls(SplitFields<Real>& fields, double time, bool projected) {
  tables_.equations.fill_ghosts(fields.means, time);
  wall_layers_.complete(fields.fluctuations, time, projected);
}

template class Stepper<double>;
template class Stepper<float>;

}  // namespace millrace::inline stepping
