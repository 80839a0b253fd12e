#include <random>

#include "case/ambient.hpp"
#include "case/fringe.hpp"
#include "case/phases.hpp"
#include "case/step_size.hpp"
#include "case/terms/terms.hpp"
#include "case/walls/conditions.hpp"
#include "physics/fields.hpp"
#include "physics/reference/step.hpp"
#include "physics/scalar_starts.hpp"
#include "physics/starts.hpp"
#include "pressure/pressure_solver.hpp"
#include "stepping/harness.hpp"
#include "stepping/history.hpp"

namespace millrace {
namespace {

// Its arrays' names begin with `prefix`, and its single numbers are these.
ReferenceFlow saved_flow(const Case& settings, Outcome& start, const std::string& prefix,
                         ByteView numbers) {
  const auto saved = [&](const std::string& name) {
    return start.arrays.values().at(prefix + name);
  };
  std::vector<terms::Reading> discs(terms::Turbines::of(settings).size());
  const auto of_discs = writable_bytes_of(std::span(discs));
  std::ranges::copy(numbers.last(of_discs.size()), of_discs.begin());
  const History past = decode_history(numbers.first(numbers.size() - of_discs.size())).history;
  const Box cells = settings.grid.cells();
  const auto without_profile = [&](const std::string& name) {
    WholeField field(cells.size());
    std::vector<double> profile(cells.y.size());
    start.arrays.read_split(prefix + name, View::packed(field.data(), cells), profile);
    return field;
  };
  ReferenceFlow flow{{saved("u"), saved("v"), saved("w")},
                     without_profile("p"),
                     without_profile("p_before"),
                     past.force,
                     past.force_before,
                     past.dt,
                     past.dt_before,
                     past.time};
  flow.discs = discs;
  for (const ScalarSettings& scalar : settings.scalars)
    flow.scalars.push_back(saved(scalar.array_name()));
  return flow;
}

std::vector<WholeField> fields_of(const ReferenceFlow& flow) {
  std::vector<WholeField> fields(flow.velocity.begin(), flow.velocity.end());
  fields.insert(fields.end(), flow.scalars.begin(), flow.scalars.end());
  return fields;
}

Arrays take_reference_steps(const Case& settings, ReferenceFlow& flow,
                            const std::vector<double>& sizes, double long_share,
                            const ReferenceInflow* inflow = nullptr) {
  const Box cells = settings.grid.cells();
  const Band band(settings, StepSize(settings).longest());
  const Layout layout = Layout::even(settings.grid, 1, 1, PressureMethod::transpose4, Scheme::rk3);
  run_in_process(layout, 1, [&](Team& team) {
    const auto solver = make_pressure_solver<double>(settings.grid, band.weight(), team);
    const auto solve = [&](WholeField r) {
      copy_overlap(ConstView::packed(r.data(), cells), solver->field());
      solver->solve();
      copy_overlap(solver->field(), View::packed(r.data(), cells));
      return r;
    };
    for (const double size : sizes)
      reference_step(settings, band, size, long_share, solve, flow, inflow);
  });
  Arrays arrays(settings.grid);
  const std::vector<FieldKind> kinds = advanced_fields(settings);
  for (std::size_t n = 0; const WholeField& field : fields_of(flow))
    copy_overlap(ConstView::packed(field.data(), cells), arrays[kinds[n++].name]);
  return arrays;
}

Arrays after_reference_steps(const Case& settings, Outcome& start, const std::vector<double>& sizes,
                             double long_share) {
  ReferenceFlow flow = saved_flow(settings, start, "", start.scalars);
  return take_reference_steps(settings, flow, sizes, long_share);
}

Arrays after_reference_step_with_fringe(const Case& settings, Outcome& start, double size) {
  const Case ambient = ambient_of(settings);
  const auto long_share = [&](ByteView numbers) {
    return decode_history(numbers).history.long_share(size);
  };
  ByteView numbers = start.scalars;
  ReferenceInflow inflow;
  if (is_ambient_given(settings)) {
    const reference::WholeGrid whole(ambient);
    const std::vector<InPlane> profile = lasting_profile(ambient);
    for (int c = 0; c < kComponents + std::ssize(settings.scalars); ++c) {
      WholeField& field = inflow.before.emplace_back(whole.field([&](reference::Cell cell) {
        const auto [u, w] = profile[cell[kV]];
        return c == kU ? u - settings.flow.frame_velocity : c == kW ? w : 0;
      }));
      if (c >= kComponents)
        fill_scalar(ambient, c - kComponents, View::packed(field.data(), settings.grid.cells()));
    }
    inflow.predicted = inflow.after = inflow.before;
    inflow.force = lasting_force(ambient);
  } else {
    std::uint64_t bytes = 0;
    std::ranges::copy(numbers.last(sizeof bytes), writable_bytes_of(std::span(&bytes, 1)).begin());
    const ByteView own = numbers.last(bytes + sizeof bytes).first(bytes);
    numbers = numbers.first(numbers.size() - bytes - sizeof bytes);
    ReferenceFlow precursor = saved_flow(ambient, start, "precursor_", own);
    inflow.before = fields_of(precursor);
    take_reference_steps(ambient, precursor, {size}, long_share(own));
    inflow.predicted = precursor.predicted;
    inflow.guess = precursor.guess;
    inflow.force = precursor.guessed_force;
    inflow.after = fields_of(precursor);
  }
  ReferenceFlow flow = saved_flow(settings, start, "", numbers);
  return take_reference_steps(settings, flow, {size}, long_share(numbers), &inflow);
}

void change_drives(Case& settings) {
  Drives& drives = settings.own.edit<Drives>();
  const auto from = [](double first, double until, double rise = 0.1) {
    return Polyline::through({{0, first}, {until, first + rise}});
  };
  const FlowSettings& flow = settings.flow;
  const auto [u, w] = settings.walls.bottom_velocity;
  drives.walls[0] = {from(u, 0.2), from(w, 0.3)};
  if (const auto wind = flow.geostrophic_wind) {
    drives.wind = {from((*wind)[0], 0.1), from((*wind)[1], 0.3)};
    drives.along_x = from(*flow.pressure_gradient, 0.3, 0.2 * flow.rotation[kV]);
  } else {
    drives.along_x = from(flow.bulk_velocity ? *flow.bulk_velocity : *flow.pressure_gradient, 0.3);
    drives.pulsation = {0.05, 3};
  }
}

// It is 0 in its first plane, row and cell, so that its window is not its period.
CellMap random_map(Index ny, Index nz, Index nx) {
  std::vector<float> values;
  for (Index n = 0; n < ny * nz * nx; ++n) {
    const bool is_edge =
        (nx > 1 && n % nx == 0) || (nz > 1 && n / nx % nz == 0) || (ny > 1 && n < nz * nx);
    values.push_back(is_edge ? 0 : static_cast<float>(0.1 + 0.1 * std::sin(n * n + nx)));
  }
  return {{{0, ny}, {0, nz}, {0, nx}}, values};
}

void add_maps(Case& settings) {
  const Index ny = settings.grid.ny(), nz = settings.grid.nz, nx = settings.grid.nx;
  auto& all = settings.own.edit<terms::Forces::Settings>().all;
  all = {{{{"force_x", random_map(ny, nz, nx)},
           {"force_y", random_map(ny, 1, nx)},
           {"force_z", random_map(1, nz, nx)},
           {"linear_drag", random_map(ny, nz, 1)},
           {"quadratic_drag", random_map(ny, nz, nx)}},
          Polyline::through({{0, 0.5}, {0.2, 0.9}, {1, 1}})}};
  if (!settings.scalars.empty())
    all.insert(all.end(), {{{{"source", random_map(ny, nz, nx)}}, -2, settings.scalars.back().name},
                           {{{"decay", random_map(ny, 1, nx)}}, 3, settings.scalars.front().name}});
}

void add_ground(int trial, Case& settings) {
  const bool is_ribbed = trial % 3 == 1;
  const CellMap heights = random_map(1, settings.grid.nz, is_ribbed ? 1 : settings.grid.nx);
  Relief relief{.map = heights, .crest = heights.greatest()};
  relief.survey(settings.grid);
  settings.own.edit<Relief>() = relief;
  if (!is_ribbed) settings.flow.frame_velocity = 0;
}

// Each feature has its own period among the trials, so that they meet in many combinations.
void add_features(int trial, Case& settings) {
  Grid& grid = settings.grid;
  if (trial % 2 == 0) {
    settings.walls.open = true;
    for (double& y : grid.y_faces) y = (y - 1) / 2;
  }
  if (trial % 3 != 0) settings.walls.bottom_velocity = {0.2, -0.1};
  if (trial % 4 == 1) settings.walls.top_velocity = {-0.1, 0.3};
  if (trial % 5 < 3) settings.walls.oscillation = {0.3, 2, (trial % 5) * 2 * M_PI / grid.lx};
  if (trial % 9 < 5) settings.own.edit<Origins>() = {{0.7, -2.1}, {.first_x = 0.3 * grid.dx()}};
  if (trial % 7 < 4) settings.flow.rotation = {0.1, -0.2, 0.3};
  if (trial % 7 == 0) {
    settings.flow.geostrophic_wind = {0.9, 0.2};
    settings = driven_by_gradient(settings, 2 * settings.flow.rotation[kV] * 0.2);
  }
  if (trial % 3 == 1) settings.canopy = {0.4, 0.5};
  const double flux = settings.flow.viscosity;
  const std::vector<ScalarSettings> scalars{{"a", 0.5, {1.0, -1.0}, {}, 0, 0.3, 0.1},
                                            {"b", 7, {std::nullopt, 0.5}, {flux / 7, 0}, 0, 0, 0.2},
                                            {"c", 1, {}, {0, flux}, 0.1, -0.2, 0.3},
                                            {"d", 0.8, {0.0, std::nullopt}, {}, 0, 0, 0.1}};
  settings.scalars.assign(scalars.begin(), scalars.begin() + trial % 5);
  if (trial % 6 < 3) settings.own.edit<terms::Sponge::Settings>() = {0.7, 1.5};
  if (trial % 4 >= 2)
    settings.own.edit<terms::Turbines::Settings>().all = {{{0.3, -0.5, 0.1}, 0.9, 1.3, 0},
                                                          {{2, -0.45, 2}, 0.8, 2, -25}};
  if (trial % 6 == 5) add_maps(settings);
  if (trial % 8 < 3) return;
  change_drives(settings);
  for (ScalarSettings& scalar : settings.scalars) {
    if (scalar.values[0]) scalar.values[0] = Polyline::through({{0.1, 1}, {0.3, 0.5}});
    if (!scalar.values[1]) scalar.fluxes[1] = Polyline::through({{0, flux}, {0.22, 0}, {1, -flux}});
  }
}

Arrays noisy_rolls(const Grid& grid) {
  return sample(grid, [&](int component, double x, double y, double z) {
    const double noise = 1e-3 * std::sin(1e3 * (x * x + y + z * z + component));
    return (1 - y * y) * ((component == kU ? 1.5 : 0) + noise +
                          (component == kV ? 0.5 * std::sin(x + 1) * std::sin(z) : 0));
  });
}

// The cases range from no implicit term at all, to a band and an excess that fill the channel.
TEST(FusedStep, AgreesWithThePlainReference) {
  std::mt19937 random(3);
  const auto draw = [&](Index least, Index most) {
    return least + static_cast<Index>(random() % (most - least + 1));
  };
  int with_excess = 0;

  for (int trial = 0; trial < 50; ++trial) {
    const Index nx = trial == 32 ? 540 : trial % 8 == 0 ? draw(97, 110) : draw(8, 30);
    const Index nz = trial % 8 == 1 ? draw(31, 40) : draw(8, 13);
    Case settings =
        channel({0.5 * nx, 0.4 * nz, nx, nz,
                 tanh_faces(trial % 2 == 0 ? draw(3, 60) : draw(60, 130), 0.5 * draw(0, 6))},
                std::pow(10.0, -draw(2, 5)), 0.1 * draw(0, 9));
    if (trial % 3 == 0) settings = driven_by_gradient(settings, 0.01);
    if (trial >= 24) (trial < 44 ? add_features : add_ground)(trial, settings);
    settings.time.dt = 0.2;
    Arrays rolls = noisy_rolls(settings.grid);
    Outcome start = simulate(
        settings,
        {.scheme = Scheme::rk3_one_solve, .steps = 2, .velocity = &rolls, .sizes = {0.02, 0.03}});
    const std::vector<double> sizes{0.1, 0.2};
    const double long_share = relief_of(settings).exists()
                                  ? 0
                                  : std::array{0.0, 1.0, 0.4, 1.0, 0.0}[(trial + trial / 5) % 5];
    Outcome fused = start;
    Plan plan{
        .scheme = Scheme::rk3_one_solve, .in_x = draw(1, 2), .in_z = draw(1, 2), .saved = &fused};
    for (const double size : sizes) {
      impose_long_share(fused, size, long_share);
      plan.sizes = {size};
      fused = simulate(settings, plan);
    }
    // Cells a thousand times longer than high magnify round-off.
    EXPECT_LT(distance(fused.arrays, after_reference_steps(settings, start, sizes, long_share)),
              1e-12)
        << trial;
    with_excess +=
        largest_cfl_in_y(settings.grid, fused.arrays, 0.2) > 1.5 * kExplicitCflInY ? 1 : 0;
  }
  EXPECT_GT(with_excess, 5);
}

TEST(FusedStep, AgreesWithThePlainReferenceAtWallsThatSlipOrBlow) {
  for (int trial = 0; trial < 21; ++trial) {
    const Index nx = 16 + 3 * (trial % 7), nz = 9 + trial % 4 * 3;
    Case settings = channel({0.5 * nx, 0.4 * nz, nx, nz, tanh_faces(9 + trial, 0.5 * (trial % 5))},
                            trial % 4 == 3 ? 1e-4 : 1e-2, 0.3 * (trial % 4));
    // The reference bends a table's ghost for the integral of its diffusion, and would blow that in
    // too. So walls that blow get only features without tables.
    if (trial >= 6) add_features(trial % 3 == 0 ? trial : 8 * trial + trial / 3 % 3, settings);
    settings.walls.oscillation.reset();
    if (trial % 3 == 0) settings.own.edit<WallSlip::Settings>() = {{0.03 * (trial % 9), 0.1}};
    if (trial % 3 == 1) settings.own.edit<Opposition::Settings>() = {0.3, 1 - 0.02 * (trial - 1)};
    if (trial % 3 == 2)
      settings.own.edit<Transpiration::Settings>() = {
          Oscillation{0.1, 3, -2 * M_PI / settings.grid.lx}};
    settings.time.dt = 0.2;
    Arrays rolls = noisy_rolls(settings.grid);
    Outcome start = simulate(
        settings,
        {.scheme = Scheme::rk3_one_solve, .steps = 2, .velocity = &rolls, .sizes = {0.02, 0.03}});
    Outcome fused = start;
    const double long_share = 0.5 * (trial / 3 % 3);
    impose_long_share(fused, 0.1, long_share);
    fused = simulate(settings, {.scheme = Scheme::rk3_one_solve,
                                .in_x = 1 + trial % 2,
                                .in_z = 1 + trial / 2 % 2,
                                .saved = &fused,
                                .sizes = {0.1}});
    EXPECT_LT(distance(fused.arrays, after_reference_steps(settings, start, {0.1}, long_share)),
              1e-12)
        << trial;
  }
}

TEST(FusedStep, AgreesWithThePlainReferenceInAFringe) {
  for (int trial = 0; trial < 14; ++trial) {
    const Index nx = 17 + 3 * trial, nz = 9 + trial % 4 * 3;
    Case settings =
        channel({0.5 * nx, 0.4 * nz, nx, nz, tanh_faces(7 + trial % 5, 0.5 * (trial % 6))}, 1e-2,
                0.3 * (trial % 4));
    if (trial % 3 == 0) settings = driven_by_gradient(settings, 0.01);
    add_features(trial, settings);
    if (trial % 6 != 5) add_maps(settings);
    const double from = 0.04 * trial * settings.grid.lx;
    Fringe::Settings fringe{Fringe::Kind::precursor, Fringe::Span{from, from + 4.1}};
    if (trial % 8 < 3 && trial % 4 > 0) fringe.kind = Fringe::Kind::mean;
    if (trial % 3 < 2) fringe.z = {0.3 * (trial % 2), 2.3};
    if (trial % 5 > 1) fringe.scalars["b"] = 0.4;
    settings.own.edit<Fringe::Settings>() = fringe;
    settings.time.dt = 0.2;
    Arrays rolls = noisy_rolls(settings.grid);
    Outcome start = simulate(settings, {.scheme = Scheme::rk3_one_solve,
                                        .steps = 3,
                                        .velocity = &rolls,
                                        .sizes = {0.02, 0.03, 0.1}});
    const Outcome fused = simulate(settings, {.scheme = Scheme::rk3_one_solve,
                                              .in_x = 1 + trial % 2,
                                              .in_z = 1 + trial / 2 % 2,
                                              .threads = 1 + trial % 3,
                                              .saved = &start,
                                              .sizes = {0.15}});
    EXPECT_LT(distance(fused.arrays, after_reference_step_with_fringe(settings, start, 0.15)),
              1e-12)
        << trial;
  }
}

}  // namespace
}  // namespace millrace
