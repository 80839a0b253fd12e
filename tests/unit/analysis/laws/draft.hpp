// A small case, to which features add their keys.
#pragma once

#include <fmt/format.h>

#include <map>
#include <string>

#include "case/map_keys.hpp"

namespace millrace::laws {

inline constexpr Index kNx = 16, kNy = 12, kNz = 12;
// At the branch, the grid has moved by no whole number of cells, and no period ends.
inline constexpr double kStep = 0.0125, kFrameVelocity = 0.8, kPeriod = 0.4;
inline constexpr Index kStepsToBranch = 20, kSteps = 40;

// The ways in which the laws vary a case. A feature follows them through the methods of Draft.
struct Variation {
  bool is_image = false;  // z has become -z, and x has gained half the box
  bool is_ramped = false;
  double first_time = 0;  // on the clock of the case that it continues
};

class Draft {
 public:
  explicit Draft(Variation variation);

  // It replaces an earlier value, unless the feature is faint and another has set the key.
  template <class... Values>
  void set(const std::string& key, fmt::format_string<Values...> format, Values&&... values) {
    set_text(key, fmt::format(format, std::forward<Values>(values)...));
  }
  // Adds a table to a list of them.
  template <class... Values>
  void add(const std::string& key, fmt::format_string<Values...> format, Values&&... values) {
    lists_[key] += "{" + fmt::format(format, std::forward<Values>(values)...) + "},";
  }
  // In place of the flow rate.
  void drive_by(const std::string& key, double value);
  void limit_gradient(double most);
  // Raises the drive by that share, in a table that changes after the branch.
  void add_gust(double share);

  // What a feature multiplies its strength by: 1, or nearly 0.
  double strength = 1;
  // And what it multiplies by whatever changes its sign with z.
  double side() const { return variation_.is_image ? -1 : 1; }
  // The box is 2 by 1 by 1 of this.
  double height = 2;
  // From shares of the box.
  std::string place(double x, double y, double z) const;
  std::string span_in_x(double from, double to) const;  // within one half of the box
  std::string span_in_z(double from, double to) const;
  // A value that may be a timetable. In a ramped case it rises from 0.
  std::string steady(double value) const;
  std::string steady(double u, double w) const;
  // The quoted path of a file with that map: a smooth hill, which is nowhere symmetric.
  std::string hill(const std::string& name, double peak);

  // Throws BadInput.
  Case read() const;

 private:
  void set_text(const std::string& key, std::string value);

  Variation variation_;
  std::map<std::string, std::string> defaults_, keys_, lists_;
  std::map<std::string, NamedMaps> files_;
  std::string drive_key_ = "flow.bulk_velocity";
  double drive_ = 1, gust_ = 0;
};

}  // namespace millrace::laws
