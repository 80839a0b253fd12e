// Runs a case from a start that has no symmetry, and names all that comes of it.
#pragma once

#include "analysis/observed_run.hpp"

namespace millrace::laws {

// By name, as in "field/u", "planes/uu" or "average/u_mean". A field has u in the walls' frame, and
// p at the velocity's time and without a mean.
using Figures = std::map<std::string, std::vector<double>>;

// Takes a field on the cells to another place.
struct Move {
  Index along_x = 0, along_z = 0;  // in cells
  bool mirrors_z = false;          // first

  // `name` tells the faces of w, and its sign.
  std::vector<double> of(const std::vector<double>& field, std::string_view name) const;
};

struct Trial {
  Index steps;
  Move start;  // of the usual start
  Index in_x = 1, in_z = 1;
  Index save_every = 0;
};

std::map<Index, MemorySave> saves_of(const Case& settings, const Trial& trial);
// As a job that names the parent's save as its start.
MemorySave branch_of(const Case& parent, const MemorySave& save, Case& child, Index steps);

// On the moving grid. With a prefix they are another flow's, whose p has a wrong weight and mean.
Figures fields_of(const Case& settings, const MemorySave& save, std::string_view prefix = "");
// Those, and the statistics.
Figures figures_of(const Case& settings, const MemorySave& save);
// Its first sentence.
std::string verdict_of(const Case& settings, const MemorySave& save);

// The largest of the differences between the figures that both have, over their size or else 1.
struct Miss {
  double size = 0;
  std::string name;
};
Miss worst_miss(const Figures& one, const Figures& other);

// Without those whose names have any of these parts, or with only those.
Figures without(Figures figures, std::initializer_list<std::string_view> parts);
Figures only(Figures figures, std::initializer_list<std::string_view> parts);

}  // namespace millrace::laws
