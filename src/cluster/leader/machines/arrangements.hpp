// The ways of giving a job's cells to machines of unequal speed.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "planning/uneven_cuts.hpp"

namespace millrace::leader {

// Machines are numbered: the job's own by their present rank, then the spares.
struct Arrangement {
  Layout layout;
  std::vector<Index> machines;  // by rank
  std::vector<double> work;     // by rank, as BusyModel gives it
};

struct Recipe {
  enum class Kind {
    swap,        // spares take the slowest machines' ranks
    reorder,     // the fastest machines take the costliest blocks
    recut,       // a swap, and then the cuts move
    by_rows,     // the fastest machines, with those of like speed in one row
    by_columns,  // or in one column
  };
  Kind kind;
  Index rows;
  Index columns;
};

// `costs` are the machines' seconds for a second of BusyModel's. One that must go costs infinity.
class Arranger {
 public:
  Arranger(const Case& settings, const Layout& present, const MachineFigures& machine,
           bool one_host);

  const Arrangement& present() const { return present_; }

  // Those worth trying, on `fewest` to `most` machines. The first is a swap. They keep a pinned
  // layout.
  std::vector<Recipe> recipes(std::span<const double> costs, Index fewest, Index most) const;
  // Nothing if it would cut blocks for a machine that must go.
  std::optional<Arrangement> follow(const Recipe& recipe, std::span<const double> costs) const;

 private:
  Arrangement swapped(std::span<const double> costs) const;
  std::vector<std::array<Index, 2>> best_shapes(std::span<const double> costs, Index fewest,
                                                Index most) const;
  Layout even(Index rows, Index columns) const;

  const Case& settings_;
  MachineFigures machine_;
  bool one_host_;
  Arrangement present_;
};

// The places of `values` from the least to the greatest.
std::vector<Index> rising_order(std::span<const double> values);

}  // namespace millrace::leader
