#include "files/export/field_arrays.hpp"

#include <iterator>
#include <sstream>

#include "base/error.hpp"

namespace millrace::inline files {

Box FieldArray::places(const Selection& selection, const Box& region) const {
  return is_centred ? region : selection.places_of(variables.front(), region);
}

std::vector<Range> FieldArray::ranges(const Box& places) const {
  if (!is_centred) return {places.y, places.z, places.x};
  if (variables.size() == 1) return {places.z, places.y, places.x};
  return {places.z, places.y, places.x, {0, std::ssize(variables)}};
}

std::vector<std::string> FieldArray::axes() const {
  if (variables.size() > 1) return {"z", "y", "x", "component"};
  if (is_centred) return {"z", "y", "x"};
  const Variable own = variables.front();
  return {own == Variable::v ? "y_face" : "y", own == Variable::w ? "z_face" : "z",
          own == Variable::u ? "x_face" : "x"};
}

std::vector<FieldArray> arrays_in_a_field(const std::vector<Variable>& variables,
                                          const Case& settings, bool aligned) {
  std::vector<FieldArray> arrays;
  arrays.reserve(variables.size());
  for (const Variable variable : variables)
    arrays.push_back({name_of(variable, settings), {variable}});
  if (!aligned) return arrays;
  const bool has_velocity = variables.size() >= 3 && variables[2] == Variable::w;
  if (has_velocity) arrays.push_back({"velocity", {Variable::u, Variable::v, Variable::w}, true});
  for (const Variable variable : std::span(variables).subspan(has_velocity ? 3 : 0))
    arrays.push_back(
        {variable == Variable::p ? "pressure" : centred_name(name_of(variable, settings)),
         {variable},
         true});
  return arrays;
}

std::vector<FieldArray> arrays_in_a_field(const hdf5::Reader& file) {
  const auto words_of = [&](const char* attribute) {
    std::istringstream text(file.text(attribute).value_or(""));
    return std::vector<std::string>(std::istream_iterator<std::string>(text), {});
  };
  Case settings;
  for (const std::string& name : words_of("scalars")) settings.scalars.push_back({.name = name});
  return arrays_in_a_field(chosen_variables(words_of("chosen_variables"), settings), settings,
                           file.number("aligned") == 1.0);
}

std::vector<Variable> chosen_variables(const std::vector<std::string>& names,
                                       const Case& settings) {
  std::vector<Variable> chosen;
  std::vector<std::string> known;
  for (const Variable variable : variables_of(settings)) {
    known.push_back(name_of(variable, settings));
    if (names.empty() || std::ranges::count(names, known.back()) > 0) chosen.push_back(variable);
  }
  for (const std::string& name : names)
    if (std::ranges::count(known, name) == 0)
      fail<BadInput>("the fields have no variable \"{}\"; choose among {}", name,
                     fmt::join(known, ", "));
  return chosen;
}

}  // namespace millrace::inline files
