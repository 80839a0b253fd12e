// Which cells of a field go into which file, and in what order they are fetched.
#pragma once

#include "analysis/variables.hpp"
#include "files/export/export.hpp"

namespace millrace::inline files {

// The cells that are written. A *place* is a cell's index among these.
struct Selection {
  Box box;
  Index x_stride, y_stride, z_stride;

  // Every place.
  Box written() const;
  // The face above the last cell.
  Index top_face() const { return box.y.begin + (written().y.end - 1) * y_stride + 1; }
  // The least box of the grid that holds these places.
  Box source_of(const Box& places) const;
  // The places that come from this box of the grid.
  Box places_in(const Box& cells) const;
  // A region that ends at the top has one more plane of v.
  Box places_of(Variable variable, const Box& region) const;
};

// The places of one part of a field, as boxes that are whole in x. The field is cut in z only where
// its `blocks` are, and then in y, across which a shard is cut without parting any run of its
// bytes. So parts differ by at most a plane, and each needs few machines.
std::vector<Box> regions_of(const Part& part, const Selection& selection,
                            const std::vector<Box>& blocks);

// One read from the save, which is whole in x.
struct Tile {
  Variable variable;
  Index region;
  Box source;
  Box places;
};

// They cover each variable over each region once, in the order in which to fetch them.
std::vector<Tile> tiles_of(const std::vector<Box>& regions, const Selection& selection,
                           const std::vector<Box>& blocks,
                           const std::vector<Variable>& variables = {kVariables.begin(),
                                                                     kVariables.end()});

}  // namespace millrace::inline files
