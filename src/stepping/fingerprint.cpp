#include "stepping/fingerprint.hpp"

#include "case/case_file.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline stepping {
namespace {

// Lengths with several prime factors, and a band.
Case tiny_case() {
  Case settings;
  settings.grid = {4, 2, 30, 14, tanh_faces(8, 2)};
  settings.flow = {0.02, 1.0, std::nullopt, 1.0, 0.1, 0.8};
  return settings;
}

// Solid ground, and a table with a corner inside the first step.
constexpr std::string_view kGustOverGround = R"(
  grid = {size = [4, 2, 2], cells = [16, 16, 8], stretch = 0}
  flow = {viscosity = 0.02, pressure_gradient = [[0, 0.1], [0.003, 0.2], [1, 0.1]]}
  surface = {shape = "cubes", height = 0.5, spacing = 2}
  time = {steps = 2, dt = 0.005})";

template <class Real>
std::uint64_t hash_of_cells(const BasicView<Real>& field, std::uint64_t hash) {
  const Box& box = field.box;
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k)
      hash = checksum(bytes_of(std::span(field.line(j, k), box.x.size())), hash);
  return hash;
}

// Every rank's cells reach rank 0's rows, by way of the pressure and the sums.
void add_steps(Simulation& simulation, int steps, const Team& team, std::uint64_t& hash) {
  for (int step = 0; step < steps; ++step) simulation.advance();
  simulation.settle();
  if (team.rank() != Rank(0)) return;
  while (const std::optional<Row> row = simulation.take_row()) hash ^= row->hash();
  std::visit([&](const auto& p) { hash = hash_of_cells(p, hash); },
             simulation.flow().p.fluctuation);
}

Case with_forces(Case settings) {
  settings.flow.rotation = {0.1, 0.2, 0.3};
  settings.walls.oscillation = {0.2, 3};
  settings.canopy = {0.5, 1};
  settings.scalars = {{"heat", 0.7, {0.0, 1.0}, {}, 0, 0.5}};
  return settings;
}

}  // namespace

std::vector<FingerprintRun> fingerprint_runs() {
  std::vector<FingerprintRun> runs;
  const auto add = [&](const Case& settings, Index in_x, Index in_z,
                       PressureMethod pressure = PressureMethod::surface,
                       Scheme scheme = Scheme::rk3_one_solve) {
    runs.push_back({settings, Layout::even(settings.grid, in_x, in_z, pressure, scheme)});
  };
  Case plain = tiny_case();
  add(plain, 3, 2, PressureMethod::transpose4, Scheme::rk3);
  add(plain, 3, 2, PressureMethod::transpose2);
  add(plain, 3, 2);

  Case forced = with_forces(plain);
  add(forced, 1, 1);
  forced.solver.precision = Precision::mixed;
  add(forced, 3, 2);

  add(parse_case(kGustOverGround, "the fingerprint"), 1, 1);

  // The pressure has other kernels for a block that is cut one way or not at all. With this nz a
  // lone block folds its highest wavenumber, and this nx is a radix that is not unrolled.
  plain.grid = {4, 2, 17, 32, tanh_faces(4, 2)};
  for (const Precision precision : {Precision::full, Precision::mixed}) {
    plain.solver.precision = precision;
    for (const auto& [in_x, in_z] : {std::pair{1, 1}, {2, 1}, {1, 2}}) add(plain, in_x, in_z);
  }
  return runs;
}

std::string arithmetic_fingerprint() {
  std::uint64_t hash = 0;
  for (const FingerprintRun& run : fingerprint_runs())
    run_in_process(run.layout, 1, [&](Team& team) {
      Simulation simulation(run.settings, team);
      simulation.start();
      add_steps(simulation, 2, team, hash);
    });
  return fmt::format("{:016x}", hash);
}

void RoughStream::read(std::string_view name, const View& into) {
  constexpr double kRoughness = 0.4;
  std::uint64_t state = static_cast<unsigned char>(name.front());
  const Box& box = into.box;
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k)
      for (double& value : std::span(into.line(j, k), box.x.size())) {
        state = state * 6364136223846793005U + 1442695040888963407U;  // Knuth's generator
        value =
            (name == "u" ? 1 : 0) + kRoughness * (static_cast<double>(state >> 11) * 0x1p-53 - 0.5);
      }
}

std::array<KnownRun, 2> known_runs(Precision precision) {
  Case plain = tiny_case();
  plain.solver.precision = precision;
  return {{{with_forces(plain), 2}, {plain, 4}}};
}

std::uint32_t known_answer(Precision precision) {
  std::uint64_t hash = 0;
  for (const KnownRun& run : known_runs(precision))
    run_alone(Layout::even(run.settings.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve),
              [&](Team& team) {
                Simulation simulation(run.settings, team);
                RoughStream stream;
                simulation.start_from(stream);
                add_steps(simulation, run.steps, team, hash);
              });
  return static_cast<std::uint32_t>(hash);
}

std::uint64_t known_answers() {
  return std::uint64_t{known_answer(Precision::full)} << 32 | known_answer(Precision::mixed);
}

std::uint32_t answer_among(std::uint64_t answers, Precision precision) {
  return static_cast<std::uint32_t>(precision == Precision::full ? answers >> 32 : answers);
}

}  // namespace millrace::inline stepping
