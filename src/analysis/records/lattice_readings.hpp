// What one block contributes to a box, or to a plane that is recorded as one, at one instant.
#pragma once

#include "analysis/cubic.hpp"
#include "analysis/records/records.hpp"
#include "base/bit_sum.hpp"
#include "case/lattice.hpp"
#include "case/terms/terms.hpp"
#include "stepping/simulation.hpp"

namespace millrace::inline analysis {

// Of a record. A block has one for each of its periodic images that the points reach, and the rest
// are empty. The parts of all blocks add up to the record.
using RecordParts = std::array<Box, 4>;

// Each quantity is formed on the moving grid, and taken to the points by a cubic along x. A
// record's axes are (variable, point in z, point in x times the points in y + point in y).
class LatticeReadings {
 public:
  // What is recorded besides a Variable.
  enum class Derived { vorticity_x, vorticity_y, vorticity_z, q, wall_stress_x, wall_stress_z };

  LatticeReadings(const Case& settings, const PlaneSettings& plane);

  // All that the blocks over these cells in z record between them.
  Box record_in(Range z) const;
  RecordParts parts_of(const Box& block, double time) const;
  // In all of its parts, at any time.
  Index most_values_of(const Box& block) const;
  // The parts one after another. Returns the sum of their bits, as they were written.
  BitSum<double> read(const Flow& flow, double time, ThreadPool& threads,
                      std::span<double> into) const;

  // What a uniform pressure of 1 adds to one quantity, for these points in z, in a record's order.
  // It is empty unless that is a stress over ground, which has p with its arbitrary constant.
  std::vector<double> response_to_pressure(Index quantity, Range z) const;

  std::uint64_t checksum() const;

 private:
  // Of the first point, in cells from the centre of the grid's first. It lies in [1, nx + 1).
  double origin_at(double time) const;
  // The first node of each point, where the grid is not wrapped round.
  LatticeAxis first_nodes(double time) const;
  terms::Holder nearer_wall(Index j) const;
  template <class T>
  void read_line(const Flow& flow, double time, Index quantity, Index j, Index k, Range cells,
                 double* into) const;

  const Case& settings_;
  Lattice lattice_;
  std::vector<Variable> variables_;
  std::vector<Derived> derived_;      // they follow the variables
  std::optional<terms::Terms> held_;  // if the walls' stress is recorded, and they hold any
};

}  // namespace millrace::inline analysis
