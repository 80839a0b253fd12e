#include "stepping/simulation.hpp"

#include <variant>

#include "base/error.hpp"
#include "stepping/fringe_flow.hpp"
#include "stepping/starting.hpp"

namespace millrace::inline stepping {
namespace {

using AnyIntegrator =
    std::variant<Integrator<double>, Integrator<float>, FringeFlow<double>, FringeFlow<float>>;

template <class Real>
AnyIntegrator integrator_in(const Case& settings, Team& team) {
  if (has_ambient(settings))
    return AnyIntegrator(std::in_place_type<FringeFlow<Real>>, settings, team);
  return AnyIntegrator(std::in_place_type<Integrator<Real>>, settings, team);
}

AnyIntegrator integrator_for(const Case& settings, Team& team) {
  if (settings.solver.precision == Precision::mixed) return integrator_in<float>(settings, team);
  return integrator_in<double>(settings, team);
}

}  // namespace

TooDivergent::TooDivergent(Step of_step, double largest, double limit)
    : WrongBits(Evidence::inexact,
                fmt::format("the divergence is {:.3g}, where round-off explains at most {:.3g}",
                            largest, limit)),
      step(of_step),
      divergence(largest) {}

struct Simulation::State {
  auto with(const auto& body) { return std::visit(body, integrator); }

  AnyIntegrator integrator;
};

Simulation::Simulation(const Case& settings, Team& team)
    : state_(new State{integrator_for(settings, team)}) {}

Simulation::~Simulation() = default;

void Simulation::start() {
  state_->with([](auto& s) { start_built_in(s); });
}

void Simulation::start_from(ArraySource& field, const Holds& holds) {
  start_from([&](const TakeField& take, std::string_view /*prefix*/) { take(field, holds); });
}

void Simulation::start_from(const GiveField& give) {
  state_->with([&](auto& s) { start_given(s, give); });
}

void Simulation::restore(ByteView scalars, ArraySource& arrays, Extent extent) {
  state_->with([&](auto& s) { s.restore(scalars, arrays, extent); });
}

void Simulation::repeat(const ShownSizes& shown) {
  state_->with([&](auto& s) { s.repeat(shown); });
}

void Simulation::excuse_until(Step step) {
  state_->with([&](auto& s) { s.excuse_until(step); });
}

void Simulation::renumber(Step step, double time) {
  state_->with([&](auto& s) { s.renumber(step, time); });
}

int Simulation::advance(int signal, std::optional<double> size) {
  return state_->with([&](auto& s) { return s.advance(signal, size, true); });
}

int Simulation::advance_unwatched(int signal) {
  return state_->with([&](auto& s) { return s.advance(signal, std::nullopt, false); });
}

void Simulation::await_ghosts() {
  state_->with([](auto& s) { s.forget_messages(); });
}

void Simulation::settle() {
  state_->with([](auto& s) { s.settle(); });
}

std::optional<Row> Simulation::take_row() {
  return state_->with([](auto& s) { return s.take_row(); });
}

void Simulation::verify() const {
  state_->with([](const auto& s) { s.verify(); });
}

const Case& Simulation::settings() const {
  return *state_->with([](const auto& s) { return &s.settings; });
}

Flow Simulation::flow() const {
  return state_->with([](const auto& s) { return s.flow(); });
}

SimulationState Simulation::state(Extent extent) const {
  return state_->with([&](const auto& s) { return s.state(extent); });
}

}  // namespace millrace::inline stepping
