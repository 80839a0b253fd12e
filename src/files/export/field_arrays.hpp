// The datasets of an exported field.
#pragma once

#include "files/export/field_plan.hpp"
#include "files/hdf5.hpp"

namespace millrace::inline files {

// Those at the centres are in the order (z, y, x), which gives ParaView the channel's own axes;
// with y and z exchanged, it would show the flow's mirror image.
struct FieldArray {
  std::string name;
  std::vector<Variable> variables;  // several make a last axis
  bool is_centred = false;

  Box places(const Selection& selection, const Box& region) const;
  std::vector<Range> ranges(const Box& places) const;
  std::vector<std::string> axes() const;
};

// The dataset of an aligned field that has a scalar, or a lone component of the velocity, in the
// order (z, y, x). No scalar's own name begins so.
inline std::string centred_name(const std::string& variable) { return "z_y_x_" + variable; }

// The staggered ones come first, in the order of `variables`. `settings` gives the scalars' names.
std::vector<FieldArray> arrays_in_a_field(const std::vector<Variable>& variables,
                                          const Case& settings, bool aligned);
// As its attributes tell.
std::vector<FieldArray> arrays_in_a_field(const hdf5::Reader& file);

// Those that are named, or else all. Throws BadInput for a name that the case lacks.
std::vector<Variable> chosen_variables(const std::vector<std::string>& names, const Case& settings);

}  // namespace millrace::inline files
