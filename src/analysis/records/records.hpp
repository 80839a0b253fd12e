// The stored form of planes and probes: one dataset for the steps between two saves.
//
//   "instants"       (instant, 0, step or time): each step at which anything was recorded
//   "pressure_parts" (instant, rank, 0): they sum to the volume mean of p
//   "plane_N"        (4 record + variable, first axis, second axis), the axes in (y, z, x) order
//   "probes_RANK"    (4 record + variable, 0, probe among that rank's)
//
// u is in the walls' frame.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "grid/box.hpp"

namespace millrace::inline analysis {

inline constexpr const char* kInstantsArray = "instants";
inline constexpr const char* kPressurePartsArray = "pressure_parts";
inline std::string plane_array(Index number) { return fmt::format("plane_{}", number); }
inline std::string probes_array(Rank rank) { return fmt::format("probes_{}", rank); }

// Across y or z, a plane goes through the centres of the nearest cells, and moves with the frame.
// Across x it stays at its position in the walls' frame.
struct RecordedPlane {
  std::string normal;
  double position = 0;
  Index every_steps = 0;

  // The part of `cells` that the plane's two axes span.
  std::array<Range, 2> axes_of(const Box& cells) const {
    return {normal == "y" ? cells.z : cells.y, normal == "x" ? cells.z : cells.x};
  }
};

// At the centre of the nearest cell in y and z, and at its own x in the walls' frame.
struct RecordedProbe {
  double x = 0, y = 0, z = 0;
  Rank owner;
};

// [output] may change between runs, so each dataset says what it holds.
struct RecordsIndex {
  Index instants = 0;
  Index ranks = 0;
  std::vector<RecordedPlane> planes;
  std::vector<RecordedProbe> probes;
  Index probe_every_steps = 1;

  Bytes encoded() const;
  // Refuses a newer format.
  static RecordsIndex decoded(ByteView bytes);
};

}  // namespace millrace::inline analysis
