#include "stepping/stepper.hpp"

#include <atomic>

#include "stepping/mean_shifts.hpp"

namespace millrace::inline stepping {

template <class Real>
Stepper<Real>::Stepper(const Block& block, const Case& settings, const Band& band, Index depth)
    : block_(block),
      band_(band),
      depth_(depth),
      tiling_(block.box, block.team.layout, block.team.threads.size(), kVectorValues<Real>,
              std::ssize(settings.scalars)),
      tables_(settings, band, tiling_, block.box.x),
      check_(block.team.threads.size()),
      solver_(make_pressure_solver<Real>(block.grid, band.weight(), block.team,
                                         spare_bits_of_joins<Real>(settings, block.team.layout))),
      totals_(block, settings),
      halo_(block, depth, settings, sums_,
            block.team.threads.size() > 1 && !tiling_.needing(HaloPart::across_x).empty()),
      wall_layers_(block, settings, sums_),
      corrected_(block.grid.ny()) {
  for (int thread = 0; thread < block.team.threads.size(); ++thread)
    sweeps_.emplace_back(tables_, tiling_, depth, check_, thread);
  repeater_.emplace(block.team, tiling_, tables_, sweeps_.front(), check_);
}

template <class Real>
void Stepper<Real>::keep_sums(const BasicView<Real>& array, const FieldKind& kind,
                              bool is_pressure) {
  Box filled = halo_.filled(kind.face);
  if (is_pressure) {
    const Tile whole{block_.box.z, block_.box.x};  // as the correction reads it
    return sums_.add({array, filled, {&whole, 1}, depth_, "the pressure"});
  }
  filled.y = {-1, block_.grid.ny() + 1};
  sums_.add({array, filled, tiling_.tiles, depth_, "the field " + kind.name});
}

template <class Real>
void Stepper<Real>::take_sums(const BasicView<Real>& array) {
  ArraySums<Real>& sums = sums_.of(array);
  block_.team.threads.for_each(block_.grid.ny(), [&](Index j, int) { sums.take_cells(j); });
}

template <class Real>
void Stepper<Real>::copy(const BasicView<Real>& from, const BasicView<Real>& to) {
  block_.team.threads.for_each(block_.grid.ny(), [&](Index j, int) {
    copy_overlap(from, to.sub({{j, j + 1}, to.box.z, to.box.x}));
    sums_.of(to).set_cells(j, sums_.of(from).cells(j));
  });
}

template <class Real>
void Stepper<Real>::verify(const SplitFields<Real>& fields,
                           const Pressures<Real>& pressures) const {
  ThreadPool& threads = block_.team.threads;
  fields.means.verify();
  for (Index field = 0; field < fields.means.fields(); ++field)
    sums_.of(fields.fluctuations[field]).verify(!in_flight_, threads);
  sums_.of(pressures.p).verify(!in_flight_, threads);
  sums_.of(pressures.p_before).verify(!in_flight_, threads);
}

template <class Real>
DeliveredBits<Real> Stepper<Real>::run(const SweepFields<Real>& fields) {
  const Profile::Phase phase(block_.team.profile, "stages");
  const std::span<const StageTask> stages = tables_.plan.stages;
  check_.begin();
  for (Index field = 0; field < tables_.means[0].fields(); ++field) {
    check_.add_field(sums_.of(fields.now[field]));
    if (!stages.empty() && stages[0].has_older()) check_.add_field(sums_.of(fields.older[field]));
  }
  for (const HaloPart part : kHaloParts) {
    const std::span<const Tile> tiles = tiling_.needing(part);
    if (!tiles.empty() || part == HaloPart::all) await_ghosts(part);
    block_.team.threads.for_each(std::ssize(tiles), [&](Index tile, int thread) {
      sweeps_[thread].run(fields, tiles[tile]);
    });
  }
  return check_.finish();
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
  now.means.verify();
  older.means.verify();
  const SweepFields<Real> fields{now.fluctuations,
                                 older.fluctuations,
                                 p,
                                 p_before,
                                 {velocity, phi, 1 / projection.step, kExplicitCflInY / dt,
                                  kShareOfVInLag, kMostExplicitCfl / dt},
                                 next_->fluctuations};
  delivered_ = run(fields);
  amendment_ = projection.amendment;
  bool is_as_swept = amendment_ == nullptr;
  if (amendment_ != nullptr)
    amendment_->amend({next_->fluctuations,
                       phi,
                       projection.step,
                       next_time_,
                       tables_,
                       delivered_,
                       {p, p_before},
                       projection.guess,
                       is_as_swept});

  // Extrapolation would let the arbitrary constant in p grow without bound.
  const PressureGuess guess = projection.guess;
  const double corner = guess.newer * *p.first + guess.older * *p_before.first;
  totals_.start(tables_, signal,
                amendment_ != nullptr && amendment_->keeps_constant() ? 0 : corner);
  const auto solve = [&] {
    const Profile::Phase phase(block_.team.profile, "pressure");
    of_phi_ = solver_->solve(delivered_.divergence);
    predicted_ = &totals_.finish(tables_);
    return std::isfinite(predicted_->peaks.speed);
  };
  if (is_as_swept)
    repeater_->repeat_during(fields, solve);
  else
    solve();
  tables_.verify();
  pressure_ = p;
  correction_ = {velocity, phi, projection.step, p, p_before, guess, -predicted_->corner_pressure};
  if (plan.is_whole_step()) correction_.gusts = {kGustShare, kCalmCfl};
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
  double added = restore_momentum(tables_, *predicted_, drift_time_, means);
  if (amendment_ != nullptr) added += amendment_->shift(tables_, means);
  restore_scalars(tables_, *predicted_, means);
  add_origins(tables_, means);
  tables_.equations.fill_ghosts(means, next_time_);
  means.seal();

  const FieldsOf<Real>& fields = next_->fluctuations;
  std::array<ArraySums<Real>*, std::tuple_size_v<FieldsOf<Real>>> sums{};
  for (Index field = 0; field < means.fields(); ++field) sums[field] = &sums_.of(fields[field]);
  ArraySums<Real>& of_pressure = sums_.of(correction_.p_before);
  const BitSum<Real> of_old_pressure = of_pressure.all_cells();
  // The correction is the last to read the pressures, and overwrites the older one's cells.
  const ArraySums<Real>& of_newer = sums_.of(pressure_);
  std::atomic<bool> rims_hold = true;
  halo_.send(halo_fields(fields, correction_.p_before), [&](Index j, Range rows) {
    const Links link = band_.pressure_links(j);
    CorrectionBits<Real>& bits = corrected_[j];
    if (rows.begin == block_.box.z.begin) bits = {};
    bits.add(correct_rows(correction_, j, rows,
                          {band_.weight()[j],
                           {-moved(kU, j), -moved(kW, j)},
                           implicit_time_ * link.below,
                           implicit_time_ * link.above,
                           tables_.swept_weight(j),
                           tables_.curvature_weights(j)},
                          tables_.spacings[j]));
    for (int c = 0; c < kComponents; ++c) sums[c]->set_cells(j, bits.velocity[c]);
    of_pressure.set_cells(j, bits.p_before);
    wall_layers_.clear(fields, j, rows);
    if (rows.end < block_.box.z.end) return;

    if (!of_newer.rims_hold(j) || !of_pressure.rims_hold(j)) rims_hold = false;
    for (Index field = kComponents; field < means.fields(); ++field) {
      const ShiftBits<Real> shifted = shift_plane(fields[field], j, -moved(field, j));
      bits.read.fields += shifted.read;
      sums[field]->set_cells(j, shifted.written);
    }
  });
  in_flight_ = {fields, correction_.p_before, next_time_};
  if (!rims_hold) of_newer.reject();
  tables_.verify();
  check_correction(of_old_pressure);
  repeater_->verify();  // last, since a flip in memory would also show there
  return added / correction_.step;
}

// `p_before` is the sum of the pressure that the correction has replaced.
template <class Real>
void Stepper<Real>::check_correction(BitSum<Real> p_before) const {
  UncorrectedBits<Real> read;
  for (const CorrectionBits<Real>& plane : corrected_) read.add(plane.read);
  if (read.p != sums_.of(pressure_).all_cells() || read.p_before != p_before)
    sums_.of(pressure_).reject();
  if (read.fields != delivered_.fields) throw WrongBits("the predicted flow");
  if (read.phi != of_phi_) throw WrongBits("the solution of the pressure's equation");
}

template <class Real>
Measures Stepper<Real>::measure(const SplitFields<Real>& fields, const Pressures<Real>& pressures,
                                PressureGuess present, double time) {
  tables_.prepare({.time = time, .measures = true, .pressure = present}, fields.means, fields.means,
                  block_.team.threads);
  fields.means.verify();
  run({fields.fluctuations, {}, pressures.p, pressures.p_before});
  totals_.start(tables_, 0, 0);
  const Measures measures = totals_.finish(tables_).measures;
  tables_.verify();
  return measures;
}

template <class Real>
void Stepper<Real>::fill_ghosts(SplitFields<Real>& fields, const BasicView<Real>& pressure,
                                double time, bool projected) {
  await_ghosts();
  for (Index j = 0; projected && j < block_.grid.ny(); ++j)
    wall_layers_.clear(fields.fluctuations, j, block_.box.z);
  halo_.exchange(halo_fields(fields.fluctuations, pressure));
  complete_at_walls(fields, time, projected);
}

template <class Real>
void Stepper<Real>::complete_at_walls(SplitFields<Real>& fields, double time, bool projected) {
  fields.means.verify();
  tables_.equations.fill_ghosts(fields.means, time);
  fields.means.seal();
  wall_layers_.complete(fields.fluctuations, time, projected);
}

template class Stepper<double>;
template class Stepper<float>;

}  // namespace millrace::inline stepping
