// A Simulation in one precision: the flow, and the schemes that step it.
#pragma once

#include "base/checksum_guard.hpp"
#include "base/constant.hpp"
#include "stepping/divergence_limit.hpp"
#include "stepping/gauges.hpp"
#include "stepping/history.hpp"
#include "stepping/simulation.hpp"
#include "stepping/stepper.hpp"

namespace millrace::inline stepping {

// The public methods are as in Simulation.
template <class Real>
class Integrator {
 public:
  Integrator(Case given, Team& team);

  // `make` calls one of the next two, and must give the same bits each time.
  void start(const std::function<void()>& make);
  // Gives the whole values of the advanced field with this number, in the walls' frame.
  using Start = std::function<void(Index field, const View& into)>;
  void split_given(const Start& fill, Index first_field = 0);
  // From the case's own velocity.
  void split_built_in(const Start& fill_scalar);
  void restore(ByteView scalars, ArraySource& arrays, Extent extent);
  void repeat(const ShownSizes& shown);
  void excuse_until(Step step) { excused_until_ = step; }
  void renumber(Step step, double time);

  int advance(int signal, std::optional<double> size, bool watched);
  void settle();
  void verify() const;

  // The parts of `advance`, for a caller who takes several flows through the same step.
  double begin_step(int signal, std::optional<double> size);  // returns the size that it wants
  // Returns false if the step must be shorter. With one solve, it can be tried again in any case.
  bool try_step(double dt, Amendment<Real>* amendment = nullptr);
  double halve_until(double dt, const std::function<bool(double)>& succeeds);
  int finish_step(double dt, const Amendment<Real>* amendment = nullptr);
  // In place of that, before the first step: keeps only the trial's pressure, and adds to the
  // force.
  void take_first_pressure(double more_force);
  void await_ghosts() { stepper_.await_ghosts(); }
  void forget_messages() { stepper_.forget_messages(); }
  const Stepper<Real>& stepper() const { return stepper_; }
  LastPressures<Real> pressures() const { return {pressures_.p, pressures_.p_before}; }
  const MeanFlow& means() const { return now_.means; }

  std::optional<Row> take_row();
  Flow flow() const;
  SimulationState state(Extent extent) const;

  const Case settings;
  const Block block;
  const std::vector<FieldKind> kinds = advanced_fields(settings);

 private:
  std::uint64_t sum_of_fields() const;
  // Makes the fields, as they were given, ready for the first step.
  void finish_start();
  // Each returns false if the step must be shorter. The velocity and scalars are then as they were,
  // but step_rk3 keeps the pressure and force of the stages that it finished, as its next guess.
  bool predict_one_solve(double dt, Amendment<Real>* amendment = nullptr);
  bool step_rk3(double dt);
  void correct_one_solve(double dt);

  bool predict(std::span<const StageTask> stages, const SplitFields<Real>& older,
               const SplitFields<Real>& from, const Projection<Real>& projection, double dt);
  double correct();
  void take_pressure(double force);
  void take_measures(const Measures& measures);
  [[noreturn]] void blow_up(std::string_view what = "the flow");
  void require_range(const ScalarSettings& scalar, const ConstView& values) const;
  void guard_scalars(double dt, const Amendment<Real>* amendment = nullptr);
  void complete_peaks(double time);
  void stop_in_ground();
  void find_first_pressure();
  void keep_first_pressure();
  void read_state(ByteView scalars, ArraySource& arrays, Extent extent);
  void split_stored(ArraySource& arrays, bool has_p_before);

  PressureGuess present_pressure() const {
    return history_.pressure_times(block.team.layout.scheme).extrapolate(0);
  }

  // Of the numbers that carry the run on.
  std::uint64_t digest() const;

  BasicView<Real> new_array();
  SplitFields<Real> new_fields(bool needed = true);
  // When the result of a stage of the next step stands.
  double end_of(std::size_t stage, double dt, const Stages& stages = kStages) const {
    return history_.time + (stage + 1 < stages.size() ? stages[stage + 1].node * dt : dt);
  }

  const bool one_solve_ = block.team.layout.scheme == Scheme::rk3_one_solve;
  const StepSize step_size_{settings};
  const DivergenceLimit divergence_limit_{settings};
  const std::array<TableEntry, 2> checked_{entry_for(step_size_), entry_for(divergence_limit_)};
  const Band band_{settings, step_size_.longest()};

  std::vector<Field<Real>> arrays_;
  SplitFields<Real> now_ = new_fields();
  SplitFields<Real> other_ = new_fields();
  SplitFields<Real> third_ = new_fields(!one_solve_);
  SplitFields<Real> fourth_ = new_fields(!one_solve_);
  Pressures<Real> pressures_{new_array(), new_array()};
  MeanProfile hydrostatic_{settings.grid.ny()};
  History history_;
  ShownSizes shown_;
  PressureTimes pressure_times_;                 // during a step
  std::array<StageTask, kStages.size()> tasks_;  // likewise; the stepper checks them
  Peaks peaks_;                                  // of the present flow, just before its projection

  Stepper<Real> stepper_{block, settings, band_, one_solve_ ? std::ssize(kStages) : 1};
  Gauges gauges_{settings, block.team, stepper_.terms()};

  bool measured_ = false;  // whether `history_` has taken in the present flow
  Step excused_until_;
  int signal_out_ = 0;
  int signal_in_ = 0;
  std::vector<std::pair<Row, Measures>> rows_;  // further columns allocate, so they are added later
  std::size_t rows_taken_ = 0;
  mutable std::vector<Horizontal> stored_means_;  // for `state`
  // Last, since it takes the digest as it is made.
  ChecksumGuard guard_{[this] { return digest(); }, "the history of the steps"};
};

}  // namespace millrace::inline stepping
