#include "stepping/harness.hpp"

#include <cmath>
#include <mutex>

#include "case/case_file.hpp"
#include "stepping/history.hpp"

namespace millrace {

INSTANTIATE_TEST_SUITE_P(Stepping, EachScheme, testing::Values(Scheme::rk3, Scheme::rk3_one_solve),
                         [](const auto& test) {
                           return test.param == Scheme::rk3 ? "rk3" : "one_solve";
                         });

INSTANTIATE_TEST_SUITE_P(Stepping, EachMethod,
                         testing::Values(Scheme::rk3, Scheme::rk3_one_solve, kMixed),
                         [](const auto& test) {
                           return test.index == 0 ? "rk3" : test.index == 1 ? "one_solve" : "mixed";
                         });

Case Method::for_case(Case settings) const {
  if (precision == Precision::mixed) settings.solver.precision = precision;
  return settings;
}

void unsplit(Outcome& saved) {
  saved.scalars[0] = 3;
  saved.scalars.insert(saved.scalars.begin() + 13 * sizeof(double), sizeof(double), 0);
  saved.scalars.resize(15 * sizeof(double));
}

void Arrays::read(std::string_view name, const View& into) {
  copy_overlap(ConstView::packed(values_.at(std::string(name)).data(), cells_), into);
}

WordSum Arrays::read_split(std::string_view name, const AnyView& fluctuation,
                           std::span<double> profile) {
  for (const SplitArray& piece : pieces_.at(std::string(name)))
    copy_parts(piece.view(), fluctuation, profile);
  return word_sum(fluctuation, profile);
}

void Arrays::add(const NamedArray& piece) {
  copy_overlap(piece.view, (*this)[piece.name]);
  pieces_[piece.name].emplace_back(piece.view);
}

View Arrays::operator[](const std::string& name) {
  values_[name].resize(cells_.size());
  return View::packed(values_[name].data(), cells_);
}

Outcome simulate(const Case& settings, const Plan& plan) {
  Outcome outcome{Arrays(settings.grid)};
  std::mutex mutex;
  const Layout layout =
      Layout::even(settings.grid, plan.in_x, plan.in_z, plan.pressure, plan.scheme.scheme);
  run_in_process(layout, plan.threads, [&](Team& team) {
    team.repeats_all = plan.repeats_all;
    Simulation simulation(plan.scheme.for_case(settings), team);
    if (plan.saved != nullptr) {
      simulation.restore(plan.saved->scalars, plan.saved->arrays);
    } else if (plan.velocity != nullptr) {
      simulation.start_from(*plan.velocity, [&](std::string_view name) {
        return plan.velocity->values().contains(std::string(name));
      });
    } else {
      simulation.start();
    }
    // Rows that wait are checksummed in each step.
    const auto take_rows = [&] {
      const std::lock_guard lock(mutex);
      while (const std::optional<Row> row = simulation.take_row()) outcome.rows.push_back(*row);
    };
    for (Index step = 1; step <= plan.steps && simulation.flow().time < plan.end_time; ++step) {
      if (plan.watched)
        simulation.advance(
            0, step <= std::ssize(plan.sizes) ? std::optional(plan.sizes[step - 1]) : std::nullopt);
      else
        simulation.advance_unwatched(0);
      if (plan.settle_every > 0 && step % plan.settle_every == 0) simulation.settle();
      if (step <= 3) simulation.verify();
      take_rows();
    }
    simulation.settle();
    simulation.verify();
    take_rows();

    const std::lock_guard lock(mutex);
    const SimulationState state = simulation.state();
    for (const NamedArray& array : state.arrays) outcome.arrays.add(array);
    if (!outcome.scalars.empty()) {
      EXPECT_EQ(outcome.scalars, state.scalars);
    }
    outcome.scalars = state.scalars;
  });
  return outcome;
}

void impose_long_share(Outcome& outcome, double size, double share) {
  SavedHistory saved = decode_history(outcome.scalars);
  saved.history.accurate = {size / (1 + share / 10), size, size};
  ASSERT_NEAR(saved.history.long_share(size), share, 1e-14);
  outcome.scalars = encode(saved);
}

Outcome simulate_until(const Case& settings, Method scheme, double time, Arrays* start) {
  return simulate(settings,
                  {.scheme = scheme, .steps = kMostSteps, .velocity = start, .end_time = time});
}

Case every_flow_at_once() {
  return case_of("size = [4, 1, 2]\ncells = [21, 36, 22]\nstretch = 3", R"(
    [walls]
    top = "free-slip"
    bottom_velocity = [0.1, -0.1]
    oscillation = { amplitude = 0.2, period = 3.0, wavenumber = 1.57 }
    [flow]
    viscosity = 1e-3
    geostrophic_wind = [1.0, 0.2]
    rotation = [0.02, 0.05, -0.03]
    [canopy]
    height = 0.1
    drag = 2.0
    [sponge]
    depth = 0.4
    rate = 1.0
    [[scalars]]
    name = "heat"
    prandtl = 0.7
    bottom_value = [[0.0, 0.0], [0.1, -0.01], [5.0, -0.2]]
    top_value = 1.0
    buoyancy = 0.2
    [[scalars]]
    name = "salt"
    prandtl = 5.0
    bottom_flux = 1e-4
    buoyancy = -0.1
    noise = 0.1
    [[scalars]]
    name = "age"
    source = 1.0
    top_value = 0.0
    [[scalars]]
    name = "none")");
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

namespace {

// Calls visit(value, x, y, z) for each cell of a field that sits on the faces across `axis`.
template <class Visit>
void visit_cells(const Grid& grid, const View& field, int axis, const Visit& visit) {
  for (Index j = 0; j < grid.ny(); ++j)
    for (Index k = 0; k < grid.nz; ++k)
      for (Index i = 0; i < grid.nx; ++i)
        visit(field(j, k, i), (i + (axis == kU ? 0 : 0.5)) * grid.dx(),
              axis == kV ? grid.y_faces[j] : grid.y(j), (k + (axis == kW ? 0 : 0.5)) * grid.dz());
}

constexpr int kCentres = -1;

}  // namespace

Arrays sample(const Grid& grid, const std::function<double(int, double, double, double)>& value) {
  Arrays arrays(grid);
  for (int c = 0; c < kComponents; ++c)
    visit_cells(grid, arrays[std::string(1, "uvw"[c])], c,
                [&](double& cell, double x, double y, double z) { cell = value(c, x, y, z); });
  return arrays;
}

void sample_scalar(const Grid& grid, const View& into, const Formula& value) {
  visit_cells(grid, into, kCentres,
              [&](double& cell, double x, double y, double z) { cell = value(x, y, z); });
}

double error_in(Outcome& outcome, const Case& settings, const std::string& name,
                const Formula& exact) {
  const double frame = settings.flow.frame_velocity;
  const double moved = frame * outcome.rows.back().time;
  double largest = 0;
  visit_cells(settings.grid, outcome.arrays[name], name.size() == 1 ? name[0] - 'u' : kCentres,
              [&](double cell, double x, double y, double z) {
                const double error =
                    std::abs(cell + (name == "u" ? frame : 0) - exact(x + moved, y, z));
                largest = std::isnan(error) ? INFINITY : std::max(largest, error);
              });
  return largest;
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
