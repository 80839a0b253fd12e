// A case file's meaning, with every default and alternative spelling resolved. keys.cpp says
// which key sets each member.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "case/own_settings.hpp"
#include "case/polyline.hpp"
#include "grid/layout.hpp"

namespace millrace::inline cases {

inline constexpr Index kMostSteps = 1'000'000'000'000;

inline constexpr Index kMostScalars = 4;

// A velocity along the walls: u, then w.
using InPlane = std::array<double, 2>;

struct FlowSettings {
  double viscosity = 0;
  // Exactly one of these two is set. A geostrophic wind sets the second, to its force along x.
  std::optional<double> bulk_velocity;
  std::optional<double> pressure_gradient;  // -dp/dx
  // The bulk velocity if it is imposed, else what a friction correlation predicts.
  double expected_bulk_velocity = 0;
  // The friction velocity if the pressure gradient is imposed, else the correlation's.
  double expected_friction_velocity = 0;
  double frame_velocity = 0;
  std::optional<InPlane> geostrophic_wind;
  std::array<double, 3> rotation{};
  bool operator==(const FlowSettings&) const = default;
};

// w = amplitude sin(2 pi t / period - wavenumber x), on top of a no-slip wall's steady velocity.
struct Oscillation {
  double amplitude = 0;
  double period = 1;
  double wavenumber = 0;  // a whole number of waves fits the box
  bool operator==(const Oscillation&) const = default;
};

struct WallSettings {
  bool open = false;  // the top is a free-slip lid at y = 0
  InPlane bottom_velocity{};
  InPlane top_velocity{};
  std::optional<Oscillation> oscillation;
  bool operator==(const WallSettings&) const = default;
};

struct CanopySettings {
  double height = 0;  // above the lower wall
  double drag = 0;    // 0 if there is no canopy
  bool operator==(const CanopySettings&) const = default;
};

struct ScalarSettings {
  std::string name;
  double prandtl = 1;
  // In time, at the lower wall and then the upper. Where there is no value, the flux into the fluid
  // holds.
  std::array<std::optional<Polyline>, 2> values;
  std::array<Polyline, 2> fluxes{};
  double source = 0;
  double buoyancy = 0;
  double noise = 0;
  std::optional<Polyline> initial;  // in y

  bool has_unsteady_walls() const {
    const auto varies = [](const std::optional<Polyline>& line) { return line && line->varies(); };
    return varies(values[0]) || varies(values[1]) || fluxes[0].varies() || fluxes[1].varies();
  }
  // With its walls as they are from one time to another.
  ScalarSettings within(double from, double to) const {
    ScalarSettings then = *this;
    for (std::optional<Polyline>& value : then.values)
      if (value) value = value->within(from, to);
    for (Polyline& flux : then.fluxes) flux = flux.within(from, to);
    return then;
  }
  double diffusivity(const FlowSettings& flow) const { return flow.viscosity / prandtl; }
  // In saves, where it cannot be taken for any other array.
  std::string array_name() const { return "scalar_" + name; }
  bool operator==(const ScalarSettings&) const = default;
};

enum class StartKind { turbulent, synthetic, laminar, rest, file, job };

struct InitialSettings {
  StartKind kind = StartKind::turbulent;
  Index seed = 1;
  std::string path;             // file: read by the client, which uploads it
  std::string job;              // job: the parent
  std::optional<Step> step;     // job: one of its snapshots; by default its latest save
  bool perturb = false;         // file, job: a seed was given, so noise is added to the field
  std::optional<double> scale;  // file, job: multiplies the velocities; by default automatic
  bool turn_round = false;      // file, job: it may be turned to follow a drive that is reversed
  // What a file may leave open, which only the client reads.
  std::optional<double> wall_velocity;  // CaNS's files: the walls' mean u, in the files' units
  std::optional<double> field_time;     // of the field, in the case that it came from
  bool exact_zeros = false;             // regions of zeros were written on purpose

  bool is_stored() const { return kind == StartKind::file || kind == StartKind::job; }
  bool operator==(const InitialSettings&) const = default;
};

// A step's time is a sum, and ten steps of 0.1 fall short of 1. It counts as having come this far.
inline double with_rounding(double time) { return time * (1 + 1e-9); }

struct TimeSettings {
  std::optional<double> end_time;
  std::optional<Step> steps;
  std::optional<double> dt;   // fixes the step
  std::optional<double> cfl;  // overrides the scheme's default
  // Ends the job early, once the friction velocity's relative standard error is this small.
  std::optional<double> until_converged;

  bool reached(Step step, double time) const { return reached_exactly(step, with_rounding(time)); }
  bool reached_exactly(Step step, double time) const {
    return (steps && step >= *steps) || (end_time && time >= *end_time);
  }
  bool operator==(const TimeSettings&) const = default;
};

struct StatisticsSettings {
  std::optional<double> start_time;
  Index every_steps = 10;
  std::optional<double> window;   // simulated time in each averaging window
  std::vector<double> spectra_y;  // heights of the spectra
  bool operator==(const StatisticsSettings&) const = default;
};

struct CheckpointSettings {
  std::optional<double> every_seconds;  // with neither: from the measured cost of a save
  std::optional<Index> every_steps;
  bool operator==(const CheckpointSettings&) const = default;
};

// What a plane or a box can hold besides the flow's variables.
inline constexpr std::array<std::string_view, 6> kDerivedNames{
    "vorticity_x", "vorticity_y", "vorticity_z", "q_criterion", "wall_stress_x", "wall_stress_z"};

// A plane, or a box, which is a plane that lies across no axis.
struct PlaneSettings {
  std::string normal;  // "x", "y" or "z"; empty for a box
  double position = 0;
  Index every_steps = 100;
  std::optional<double> every_time;  // in place of `every_steps`
  double start_time = 0;
  std::vector<std::string> variables{"u", "v", "w", "p"};
  bool single_precision = false;
  bool aligned = false;  // at its very position in the walls' frame, and at the cells' centres
  std::vector<std::string> derived;  // some of kDerivedNames, in that order
  std::array<std::optional<std::array<double, 2>>, 3> ranges;  // in x, y and z
  std::array<Index, 3> stride{1, 1, 1};
  std::optional<double> end_time;

  bool is_box() const { return normal.empty(); }
  // Whether the solvers take its values at its Lattice. It is then aligned too.
  bool is_on_lattice() const {
    return is_box() || !derived.empty() || ranges != decltype(ranges){} ||
           stride != std::array<Index, 3>{1, 1, 1};
  }
  bool has_ended_by(double time) const { return end_time && time > with_rounding(*end_time); }
  Index quantities() const { return std::ssize(variables) + std::ssize(derived); }
  // The doubles that one point of a record takes.
  Index layers() const { return ceil_div(quantities(), single_precision ? 2 : 1); }
  bool operator==(const PlaneSettings&) const = default;
};

struct OutputSettings {
  bool final_field = true;
  std::vector<double> snapshot_times;
  std::vector<PlaneSettings> planes;          // and then the boxes
  std::vector<std::array<double, 3>> probes;  // x, y, z in the walls' frame
  Index probe_every_steps = 1;
  std::optional<double> snapshot_interval;
  std::optional<double> snapshot_start;  // the first regular one; by default after one interval
  bool operator==(const OutputSettings&) const = default;
};

struct ResourceSettings {
  std::optional<Index> workers;
  std::optional<Index> min_workers;
  std::optional<std::array<Index, 2>> layout;  // pencils in x and in z
  bool operator==(const ResourceSettings&) const = default;
};

// Of the fluctuations about the planes' means, which are always double: double too, or float.
enum class Precision { full, mixed };

struct SolverSettings {
  std::optional<PressureMethod> pressure;  // nothing means "auto"
  std::optional<Scheme> scheme;
  Routing exchange = Routing::automatic;
  Precision precision = Precision::full;
  bool operator==(const SolverSettings&) const = default;
};

struct Case {
  std::string name = "channel";
  Grid grid;
  FlowSettings flow;
  InitialSettings initial;
  TimeSettings time;
  StatisticsSettings statistics;
  CheckpointSettings checkpoint;
  OutputSettings output;
  ResourceSettings resources;
  SolverSettings solver;
  WallSettings walls;
  CanopySettings canopy;
  std::vector<ScalarSettings> scalars;
  OwnSettings own;  // of the terms in case/terms that the members above do not hold
  bool operator==(const Case&) const = default;
};

MILLRACE_HAS_JSON(Precision);
MILLRACE_HAS_JSON(PlaneSettings);
MILLRACE_HAS_JSON(Case);

}  // namespace millrace::inline cases
