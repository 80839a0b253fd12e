// The stored form of planes and probes. A save writes one dataset for the steps since the last, and
// the cluster later joins such datasets along their first axis.
//
//   "instants" (instant, 0, step or time or plane or mean of p): each moment at which anything was
//              recorded. `plane` is -1, but for a plane that is recorded at even times, or at the
//              start.
//   "plane_N"  (layers record + layer, first axis, second axis), the axes in (y, z, x) order.
//              A layer holds one variable, or in single precision two. A box, or a plane on a
//              lattice, has the two axes that LatticeReadings gives.
//   "probes"   (variables record + variable, 0, probe), the probes in the order of their z
//
// u is in the walls' frame, and p at the velocity's time. Up to 0.5.0, p was that of up to half a
// step before. Format 1 has no `plane`. Formats 1 and 2 depend on the layout: they have
// "pressure_parts" (instant, rank, 0), which sum to the mean of p, and "probes_RANK" for the probes
// of each `owner`.
#pragma once

#include <bit>
#include <map>
#include <string>
#include <vector>

#include "analysis/variables.hpp"
#include "base/bytes.hpp"
#include "case/case.hpp"

namespace millrace::inline analysis {

inline constexpr const char* kInstantsArray = "instants";
inline constexpr const char* kPressurePartsArray = "pressure_parts";
inline constexpr const char* kProbesArray = "probes";
inline std::string plane_array(Index number) { return fmt::format("plane_{}", number); }

inline constexpr Index kAtAStep = -1;

// Two numbers in single precision, which are stored in the place of one double.
using SinglePair = std::array<float, 2>;

// Across y or z, a plane goes through the centres of the nearest cells, and moves with the frame.
// Across x it stays at its position in the walls' frame. An aligned plane is at its very position,
// and its export takes the frame's motion out. This is the part of `cells` that the two axes span.
inline std::array<Range, 2> axes_of(const PlaneSettings& plane, const Box& cells) {
  return {plane.normal == "y" ? cells.z : cells.y, plane.normal == "x" ? cells.z : cells.x};
}

inline std::vector<Variable> variables_of(const PlaneSettings& plane, const Case& settings) {
  std::vector<Variable> variables = variables_of(settings);
  std::erase_if(variables, [&](Variable variable) {
    return std::ranges::count(plane.variables, name_of(variable, settings)) == 0;
  });
  return variables;
}

// At its true position.
PlaneSettings as_recorded(PlaneSettings plane, const Grid& grid);

inline bool is_recorded_at(const PlaneSettings& plane, Step step, double time) {
  return !plane.every_time && step.value % plane.every_steps == 0 &&
         with_rounding(time) >= plane.start_time && !plane.has_ended_by(time);
}

// At the centre of the nearest cell in y and z, and at its own x in the walls' frame.
struct RecordedProbe {
  double x = 0, y = 0, z = 0;
  Rank owner;  // in formats 1 and 2
  bool operator==(const RecordedProbe&) const = default;
};

// [output] may change between runs, so each dataset says what it holds.
struct RecordsIndex {
  Index instants = 0;
  Index values_in_instant = 4;
  Index ranks = 0;                    // in formats 1 and 2
  std::vector<PlaneSettings> planes;  // at their true positions
  std::vector<RecordedProbe> probes;
  Index probe_every_steps = 1;

  bool depends_on_layout() const { return ranks > 0; }
  // The arrays that hold the probes, each with the numbers of its probes in order.
  std::map<std::string, std::vector<Index>> probe_arrays() const;
  bool operator==(const RecordsIndex&) const = default;

  Bytes encoded() const;
  // Refuses a newer format.
  static RecordsIndex decoded(ByteView bytes);
};

}  // namespace millrace::inline analysis
