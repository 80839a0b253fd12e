#include "stepping/simulation.hpp"

#include <variant>

#include "base/error.hpp"
#include "physics/scalar_starts.hpp"
#include "physics/starts.hpp"
#include "stepping/integrator.hpp"

namespace millrace::inline stepping {
namespace {

using AnyIntegrator = std::variant<Integrator<double>, Integrator<float>>;

AnyIntegrator integrator_for(const Case& settings, Team& team) {
  if (settings.solver.precision == Precision::mixed)
    return AnyIntegrator(std::in_place_type<Integrator<float>>, settings, team);
  return AnyIntegrator(std::in_place_type<Integrator<double>>, settings, team);
}

void for_each_part(const Block& block, const std::function<void(const Box&)>& body) {
  const Box& box = block.box;
  const Index parts = std::min<Index>(block.team.threads.size(), box.y.size());
  block.team.threads.for_each(parts, [&](Index part, int) {
    body({box.y.part(part, parts), box.z, box.x});
  });
}

void add_noise(const Case& settings, const Block& block, Index field, const View& to) {
  if (field < kComponents) return;
  for_each_part(block, [&](const Box& part) {
    add_scalar_noise(settings, field - kComponents, to.sub(part));
  });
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
  state_->with([](auto& s) {
    if (s.settings.initial.is_stored())
      fail("this case starts from a stored field, and none was given");
    s.start([&] {
      s.split_built_in([&](Index field, const View& into) {
        fill_scalar(s.settings, field - kComponents, into);
        add_noise(s.settings, s.block, field, into);
      });
    });
  });
}

void Simulation::start_from(ArraySource& field, const Holds& holds) {
  start_from([&](const TakeField& take) { take(field, holds); });
}

void Simulation::start_from(const std::function<void(const TakeField&)>& give) {
  state_->with([&](auto& s) {
    const auto take = [&](ArraySource& source, const Holds& holds) {
      s.split_given([&](Index field, const View& into) {
        if (field < kComponents || (holds && holds(s.kinds[field].name)))
          source.read(s.kinds[field].name, into);
        else
          fill_scalar(s.settings, field - kComponents, into);
        add_noise(s.settings, s.block, field, into);
      });
    };
    s.start([&] { give(take); });
  });
}

void Simulation::restore(ByteView scalars, ArraySource& arrays) {
  state_->with([&](auto& s) { s.restore(scalars, arrays); });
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

SimulationState Simulation::state() const {
  return state_->with([](const auto& s) { return s.state(); });
}

}  // namespace millrace::inline stepping
