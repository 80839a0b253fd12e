#include "stepping/fringe_flow.hpp"

#include <cstring>

#include "base/error.hpp"
#include "stepping/fringe_trial.hpp"
#include "stepping/prefixed.hpp"
#include "stepping/starting.hpp"

namespace millrace::inline stepping {
namespace {

// Of its arrays in a save. Its single numbers follow the flow's own, and then their size in bytes.
constexpr std::string_view kPrecursor = "precursor_";

constexpr int kTrialsOfFringe = 3;

template <class Real>
double predicted_bulk(const Stepper<Real>& stepper) {
  const Grid& grid = stepper.tables().grid;
  double rate = 0;
  for (Index j = 0; j < grid.ny(); ++j)
    rate += grid.dy(j) * (stepper.tables().last_means()[kU][j] + stepper.predicted().gathered[j].u);
  return rate / height_of(grid);
}

double bulk_of(const Grid& grid, const MeanFlow& means) {
  double rate = 0;
  for (Index j = 0; j < grid.ny(); ++j) rate += grid.dy(j) * means[kU][j];
  return rate / height_of(grid);
}

}  // namespace

template <class Real>
FringeFlow<Real>::FringeFlow(const Case& given, Team& team) : main_(given, team) {
  if (team.layout.scheme != Scheme::rk3_one_solve) fail("a fringe needs one solve in a step");
  if (is_ambient_given(settings)) {
    mean_ = std::make_unique<MeanInflow<Real>>(ambient_.settings(), main_.block);
    blend_.emplace(settings, main_.block, *mean_);
  } else {
    precursor_ = std::make_unique<Precursor<Real>>(ambient_.settings(), team);
    blend_.emplace(settings, main_.block, *precursor_);
  }
}

template <class Real>
void FringeFlow<Real>::for_each_integrator(const auto& body) {
  if (precursor_) body(precursor_->integrator);
  body(main_);
}

template <class Real>
void FringeFlow<Real>::start() {
  for_each_integrator([](Integrator<Real>& each) { start_built_in(each); });
  add_pressure_of_fringe();
}

// From trials of the whole first step, since the blend's force depends on the step's size.
template <class Real>
void FringeFlow<Real>::add_pressure_of_fringe() {
  const double dt = try_step(0, std::nullopt);
  const double wanted = precursor_ ? predicted_bulk(precursor_->integrator.stepper())
                                   : bulk_of(settings.grid, mean_->means());
  FringeTrial<Real> trial(*blend_);
  for (int n = 0; n < kTrialsOfFringe; ++n) {
    main_.try_step(dt, &trial);
    main_.take_first_pressure((wanted - predicted_bulk(main_.stepper())) / dt);
  }
}

template <class Real>
void FringeFlow<Real>::start_from(const Simulation::GiveField& give) {
  start_given(main_, give);
  if (precursor_) start_precursor_from(give);
  add_pressure_of_fringe();
}

template <class Real>
void FringeFlow<Real>::start_precursor_from(const Simulation::GiveField& give) {
  const auto is_given = [&](std::string_view array) {
    return std::ranges::any_of(settings.scalars, [&](const ScalarSettings& scalar) {
      return scalar.array_name() == array && value_on_entry(settings, scalar);
    });
  };
  start_given(precursor_->integrator, [&](const Simulation::TakeField& take, auto /*prefix*/) {
    const auto take_the_rest = [&](ArraySource& field, const Simulation::Holds& holds) {
      take(field,
           [&](std::string_view array) { return holds && holds(array) && !is_given(array); });
    };
    give(take_the_rest, kPrecursor);
  });
}

template <class Real>
void FringeFlow<Real>::restore(ByteView scalars, ArraySource& arrays, Extent extent) {
  if (!precursor_) return main_.restore(scalars, arrays, extent);
  std::uint64_t size = 0;
  const std::size_t both = scalars.size() - std::min(scalars.size(), sizeof size);
  std::memcpy(&size, scalars.data() + both, scalars.size() - both);
  if (size == 0 || size >= both) fail("the save's stepping state lacks that of its precursor");
  main_.restore(scalars.first(both - size), arrays, extent);
  Prefixed own(arrays, kPrecursor);
  precursor_->integrator.restore(scalars.subspan(both - size, size), own, extent);
}

template <class Real>
SimulationState FringeFlow<Real>::state(Extent extent) const {
  SimulationState state = main_.state(extent);
  if (!precursor_) return state;
  const SimulationState own = precursor_->integrator.state(extent);
  const std::uint64_t size = own.scalars.size();
  for (const ByteView more : {ByteView(own.scalars), bytes_of(std::span(&size, 1))})
    state.scalars.insert(state.scalars.end(), more.begin(), more.end());
  for (const auto& [name, view] : own.arrays)
    state.arrays.push_back({std::string(kPrecursor) + name, view});
  return state;
}

template <class Real>
void FringeFlow<Real>::repeat(const ShownSizes& shown) {
  for_each_integrator([&](Integrator<Real>& each) { each.repeat(shown); });
}

template <class Real>
void FringeFlow<Real>::excuse_until(Step step) {
  for_each_integrator([&](Integrator<Real>& each) { each.excuse_until(step); });
}

template <class Real>
void FringeFlow<Real>::renumber(Step step, double time) {
  for_each_integrator([&](Integrator<Real>& each) { each.renumber(step, time); });
}

template <class Real>
double FringeFlow<Real>::try_step(int signal, std::optional<double> size) {
  double wanted = INFINITY;
  for_each_integrator(
      [&](Integrator<Real>& each) { wanted = std::min(wanted, each.begin_step(signal, size)); });
  return main_.halve_until(wanted, [&](double tried) {
    return (!precursor_ || precursor_->integrator.try_step(tried)) &&
           main_.try_step(tried, &*blend_);
  });
}

// Neither flow keeps a step until both have accepted it. The precursor's correction then checks
// the bits that the blend has read.
template <class Real>
int FringeFlow<Real>::advance(int signal, std::optional<double> size, bool watched) {
  const double dt = try_step(signal, size);
  if (precursor_) precursor_->integrator.finish_step(dt);
  const int received = main_.finish_step(dt, &*blend_);
  verify_inflow();
  if (watched) for_each_integrator([](Integrator<Real>& each) { each.await_ghosts(); });
  return received;
}

template <class Real>
void FringeFlow<Real>::forget_messages() {
  for_each_integrator([](Integrator<Real>& each) { each.forget_messages(); });
}

template <class Real>
void FringeFlow<Real>::settle() {
  for_each_integrator([](Integrator<Real>& each) { each.settle(); });
}

template <class Real>
void FringeFlow<Real>::verify_inflow() const {
  if (mean_) return mean_->verify();
  if (precursor_->integrator.settings != ambient_.settings())
    throw WrongBits("the inflow's settings");
}

template <class Real>
void FringeFlow<Real>::verify() const {
  main_.verify();
  verify_inflow();
  if (precursor_) precursor_->integrator.verify();
}

// The fringe's work is not measured, and is far more than the step's error. So it is taken to be
// all that the flow's budget leaves over, and only the precursor's budget tests the step.
template <class Real>
std::optional<Row> FringeFlow<Real>::take_row() {
  std::optional<Row> row = main_.take_row();
  if (!row) return row;
  (*row)["fringe_power"] = std::exchange(row->energy_residual, 0);
  if (!precursor_) return row;
  const Row own = precursor_->integrator.take_row().value();
  row->energy_residual = own.energy_residual;
  (*row)["inflow_re_tau"] = own.re_tau;
  (*row)["inflow_turbulent_energy"] = own.turbulent_energy;
  return row;
}

template <class Real>
Flow FringeFlow<Real>::flow() const {
  Flow flow = main_.flow();
  ambient_flow_ = precursor_ ? precursor_->integrator.flow() : mean_->flow_beside(flow);
  flow.next_dt = ambient_flow_.next_dt = std::min(flow.next_dt, ambient_flow_.next_dt);
  flow.ambient = &ambient_flow_;
  return flow;
}

template class FringeFlow<double>;
template class FringeFlow<float>;

}  // namespace millrace::inline stepping
