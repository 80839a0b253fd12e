// Runs a simulation with its observers in this process, and keeps its saves in memory.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <mutex>

#include "analysis/observers.hpp"
#include "analysis/statistics/statistics.hpp"
#include "analysis/statistics/summary.hpp"
#include "analysis/statistics/withheld.hpp"
#include "base/error.hpp"
#include "case/case_file.hpp"
#include "grid/split_array.hpp"

namespace millrace {

// Pieces of arrays, as a dataset's shards hold them.
class Pieces : public ArraySource {
 public:
  void add(const NamedArray& array) { pieces_[array.name].emplace_back(array.view); }

  void read(std::string_view name, const View& into) override {
    for (const SplitArray& piece : covering(name, into.box)) copy_overlap(piece.view(), into);
  }
  WordSum read_split(std::string_view name, const AnyView& fluctuation,
                     std::span<double> profile) override {
    for (const SplitArray& piece : covering(name, box_of(fluctuation)))
      copy_parts(piece.view(), fluctuation, profile);
    return word_sum(fluctuation, profile);
  }

 private:
  const std::vector<SplitArray>& covering(std::string_view name, const Box& box) const {
    const std::vector<SplitArray>& all = pieces_.at(std::string(name));
    Index covered = 0;
    for (const SplitArray& piece : all) covered += piece.view().box().intersect(box).size();
    if (covered != box.size()) fail("{} is not stored exactly once over that box", name);
    return all;
  }

  std::map<std::string, std::vector<SplitArray>> pieces_;
};

// A box of an array, by global index.
struct Values {
  Values(ArraySource& arrays, std::string_view name, const Box& part)
      : box(part), all(part.size()) {
    arrays.read(name, View::packed(all.data(), box));
  }
  double operator()(Index j, Index k, Index i) const {
    return ConstView::packed(all.data(), box)(j, k, i);
  }

  Box box;
  std::vector<double> all;
};

struct MemorySave {
  FieldInfo field;
  Bytes simulation, observers, records_index;
  std::vector<Range> ranks_without_records;
  std::shared_ptr<Pieces> arrays = std::make_shared<Pieces>();
  std::shared_ptr<Pieces> records = std::make_shared<Pieces>();

  void add(const ObservedState& observed) {
    observers = observed.scalars;
    records_index = observed.records_scalars;
    ranks_without_records = observed.ranks_without_records;
    for (const NamedArray& array : observed.arrays) arrays->add(array);
    for (const NamedArray& array : observed.records) records->add(array);
  }

  Statistics statistics(const Case& settings, std::optional<double> from = {},
                        std::optional<double> to = {}) const {
    Statistics found(settings, ObservedSummary::decoded(observers).windows, *arrays, {from, to},
                     counts_wave_as_turbulence(settings) ? Statistics::Spoilt::kept
                                                         : Statistics::Spoilt::withheld);
    found.add_bulky(*arrays);
    return found;
  }
};

struct ObservedRun {
  Index last_step = 1;
  Index in_x = 1;
  Index in_z = 1;
  int threads = 1;
  Index save_every = 0;  // and always at the last step
  const MemorySave* resume = nullptr;
  Scheme scheme = Scheme::rk3;
  PressureMethod pressure = PressureMethod::transpose2;  // unless the precision needs another
  std::function<void(Simulation&)> start = &Simulation::start;
};

inline std::map<Index, MemorySave> run_observed(const Case& settings, const ObservedRun& run) {
  std::map<Index, MemorySave> saves;
  std::mutex mutex;
  const auto save = [&](Rank rank, Simulation& simulation, Observers& observers) {
    simulation.settle();
    const Flow flow = simulation.flow();
    const SimulationState state = simulation.state();
    const ObservedState observed = observers.state(flow);
    const std::lock_guard lock(mutex);
    MemorySave& saved = saves[flow.step.value];
    saved.field = {settings.grid, flow.step, flow.time, settings.flow.frame_velocity,
                   settings.flow.expected_bulk_velocity};
    saved.simulation = state.scalars;
    for (const NamedArray& array : state.arrays) saved.arrays->add(array);
    saved.add(observed);
    const bool is_left_out = std::ranges::any_of(
        observed.ranks_without_records, [&](Range ranks) { return ranks.contains(rank.value); });
    EXPECT_EQ(observed.records.empty(), observed.records_scalars.empty() || is_left_out);
  };
  const bool mixed = settings.solver.precision == Precision::mixed;
  const Layout layout = Layout::even(settings.grid, run.in_x, run.in_z,
                                     mixed ? PressureMethod::surface : run.pressure, run.scheme);
  run_in_process(layout, run.threads, [&](Team& team) {
    Simulation simulation(settings, team);
    Observers observers(settings, team);
    if (run.resume != nullptr) {
      simulation.restore(run.resume->simulation, *run.resume->arrays);
      observers.restore(run.resume->observers, *run.resume->arrays);
    } else {
      run.start(simulation);
    }
    observers.begin(simulation.flow());
    for (Index step = simulation.flow().step.value + 1; step <= run.last_step; ++step) {
      simulation.advance();
      observers.observe(simulation.flow());
      const bool due = run.save_every > 0 && step % run.save_every == 0;
      if (due || step == run.last_step || observers.needs_save())
        save(team.rank(), simulation, observers);
    }
  });
  return saves;
}

inline MemorySave last_save(const Case& settings, const ObservedRun& run) {
  return run_observed(settings, run).at(run.last_step);
}

// No size is a multiple of a vector or of a likely count of blocks.
inline Case small_channel(std::string_view more = "") {
  return parse_case(fmt::format(R"(
      [grid]
      size = [5.0, 2.0, 3.0]
      cells = [21, 19, 14]
      stretch = 1.7
      [flow]
      re_bulk = 2800
      [time]
      steps = 1000
      {})",
                                more),
                    "small.toml");
}

// Every kind of wall, force and scalar is in one of these.
inline Case with_everything(bool open) {
  return parse_case(fmt::format(R"(
      [grid]
      size = [6.283185307179586, {}, 3.0]
      cells = [21, 19, 14]
      stretch = 1.7
      [flow]
      re_bulk = 2800
      rotation = [0.03, -0.02, 0.05]
      [walls]
      bottom_velocity = [0.1, -0.2]
      oscillation = {{ amplitude = 0.3, period = 5.0, wavenumber = {} }}
      {}
      [canopy]
      height = 0.3
      drag = 0.5
      [[scalars]]
      name = "heat"
      prandtl = 0.7
      bottom_value = [[0.0, 300.0], [10.0, 299.9]]
      top_value = 301.0
      buoyancy = 0.1
      noise = 0.1
      [[scalars]]
      name = "dust"
      bottom_flux = 0.002
      source = -0.001
      noise = 0.1
      [time]
      steps = 1000)",
                                open ? 1 : 2, open ? 0 : 2,
                                open ? "top = 'free-slip'\n[sponge]\ndepth = 0.6\nrate = 1"
                                     : "top_velocity = [0.3, 0.1]"),
                    "everything.toml");
}

inline const std::vector<double>& values(const Statistics& statistics, std::string_view name) {
  const Quantity* quantity = statistics.find(name);
  if (quantity == nullptr) fail("there is no {}", name);
  return quantity->values;
}

inline double largest(const std::vector<double>& values) {
  double size = 0;
  for (const double value : values) size = std::max(size, std::abs(value));
  return size;
}

// A tolerance of 0 asks for the same bits.
inline void expect_alike(const Statistics& a, const Statistics& b, double tolerance) {
  ASSERT_EQ(a.total().samples, b.total().samples);
  ASSERT_EQ(a.quantities().size(), b.quantities().size());
  for (const Quantity& quantity : a.quantities()) {
    const double allowed = tolerance * (1e-4 + largest(quantity.values));
    for (std::size_t i = 0; i < quantity.values.size(); ++i)
      ASSERT_NEAR(quantity.values[i], values(b, quantity.name)[i], allowed)
          << quantity.name << " at " << i;
  }
}

}  // namespace millrace
