#include "stepping/harness.hpp"

#include <cmath>
#include <mutex>

#include "base/error.hpp"
#include "case/case_file.hpp"

namespace millrace {

INSTANTIATE_TEST_SUITE_P(Stepping, EachScheme, testing::Values(Scheme::rk3, Scheme::rk3_one_solve),
                         [](const auto& test) {
                           return test.param == Scheme::rk3 ? "rk3" : "one_solve";
                         });

void Arrays::read(std::string_view name, const View& into) {
  copy_overlap(ConstView::packed(values_.at(std::string(name)).data(), cells_), into);
}

View Arrays::operator[](const std::string& name) {
  values_[name].resize(cells_.size());
  return View::packed(values_[name].data(), cells_);
}

Outcome simulate(const Case& settings, const Plan& plan) {
  Outcome outcome{Arrays(settings.grid)};
  std::mutex mutex;
  const Layout layout =
      Layout::even(settings.grid, plan.in_x, plan.in_z, plan.pressure, plan.scheme);
  run_in_process(layout, plan.threads, [&](Team& team) {
    Simulation simulation(settings, team);
    if (plan.saved != nullptr) {
      simulation.restore(plan.saved->scalars, plan.saved->arrays);
    } else if (plan.velocity != nullptr) {
      simulation.start_from(*plan.velocity, [&](std::string_view name) {
        return plan.velocity->values().contains(std::string(name));
      });
    } else {
      simulation.start();
    }
    for (Index step = 1; step <= plan.steps; ++step) {
      simulation.advance(
          0, step <= std::ssize(plan.sizes) ? std::optional(plan.sizes[step - 1]) : std::nullopt);
      if (plan.settle_every > 0 && step % plan.settle_every == 0) simulation.settle();
    }
    simulation.settle();

    const std::lock_guard lock(mutex);
    const SimulationState state = simulation.state();
    for (const NamedArray& array : state.arrays)
      copy_overlap(array.view, outcome.arrays[array.name]);
    if (!outcome.scalars.empty()) {
      EXPECT_EQ(outcome.scalars, state.scalars);
    }
    outcome.scalars = state.scalars;
    while (const std::optional<Row> row = simulation.take_row()) outcome.rows.push_back(*row);
  });
  return outcome;
}

Case channel(Grid grid, double viscosity, double frame_velocity) {
  Case settings;
  settings.grid = std::move(grid);
  const double friction = viscosity > 0 ? 0.09 * std::pow(2 / viscosity, 0.88) * viscosity : 0;
  settings.flow = {viscosity, 1.0, std::nullopt, 1.0, friction, frame_velocity};
  return settings;
}

Case case_of(std::string_view grid, std::string_view rest) {
  return parse_case(fmt::format("[time]\nsteps = 1\n[grid]\n{}\n{}", grid, rest), "test");
}

Case driven_by_gradient(Case settings, double gradient) {
  settings.flow.bulk_velocity.reset();
  settings.flow.pressure_gradient = gradient;
  return settings;
}

Arrays sample(const Grid& grid, const std::function<double(int, double, double, double)>& value) {
  Arrays arrays(grid);
  const std::array fields{arrays["u"], arrays["v"], arrays["w"]};
  for (int c = 0; c < 3; ++c)
    for (Index j = 0; j < grid.ny(); ++j)
      for (Index k = 0; k < grid.nz; ++k)
        for (Index i = 0; i < grid.nx; ++i)
          fields[c](j, k, i) =
              value(c, (i + (c == 0 ? 0 : 0.5)) * grid.dx(), c == 1 ? grid.y_faces[j] : grid.y(j),
                    (k + (c == 2 ? 0 : 0.5)) * grid.dz());
  return arrays;
}

double distance(const Arrays& a, const Arrays& b) {
  double largest = 0;
  for (const auto& [name, first] : a.values()) {
    if (name.starts_with('p')) continue;
    const std::vector<double>& second = b.values().at(name);
    for (std::size_t n = 0; n < first.size(); ++n) {
      const double difference = std::abs(first[n] - second[n]);
      largest = std::isnan(difference) ? INFINITY : std::max(largest, difference);
    }
  }
  return largest;
}

double largest_cfl_in_y(const Grid& grid, const Arrays& arrays, double dt) {
  const std::vector<double>& v = arrays.values().at("v");
  double largest = 0;
  for (Index n = 0; n < std::ssize(v); ++n)
    largest = std::max(largest, std::abs(v[n]) * dt / grid.gap(n / (grid.nx * grid.nz)));
  return largest;
}

bool same_bits(const Outcome& a, const Outcome& b) {
  const auto hash = [](const Outcome& outcome) {
    std::uint64_t sum = checksum(outcome.scalars, outcome.rows.back().hash());
    for (const auto& array : outcome.arrays.values())
      sum = checksum(bytes_of(std::span(array.second)), sum);
    return sum;
  };
  return hash(a) == hash(b);
}

}  // namespace millrace
