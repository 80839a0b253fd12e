// What the files that hold the table of keys share.
#pragma once

#include "case/drives.hpp"
#include "case/key.hpp"
#include "case/phases.hpp"

#define SETTING MILLRACE_SETTING
// The settings and the reader of a key that sets one member to `entry.reading`.
#define PLAIN(member, reading) \
  {SETTING(member)}, [](const Entry& entry, Case& c) { c.member = entry.reading; }

// Likewise, for a member of the `Settings` that are in scope, which Case::own holds.
#define OWN_SETTING(table, member)                                                           \
  Setting {                                                                                  \
#table "." #member, [](const Case& c) { return Json(c.own.of<Settings>().member); },       \
        [](Case& c, const Json& json) { json.get_to(c.own.edit<Settings>().member); } \
  }
#define OWN_PLAIN(table, member, reading) \
  {OWN_SETTING(table, member)},           \
      [](const Entry& entry, Case& c) { c.own.edit<Settings>().member = entry.reading; }

namespace millrace::inline cases {

inline constexpr bool kFixed = false;
inline constexpr bool kMayChange = true;

inline constexpr AllowedRange kPositive{kSmallestNumber, kLargestNumber, "a positive number"};
inline constexpr AllowedRange kNotNegative{0, kLargestNumber, "a number that is 0 or more"};
inline constexpr AllowedRange kFinite{-kLargestNumber, kLargestNumber, "a finite number"};
inline constexpr AllowedRange kPhases{-6.3, 6.3, "an angle in radians, from -2 pi to 2 pi"};

// The version of a stored case that has a key which is new in 0.4.0.
inline constexpr Index kVersionOfThingsInFlow = 4;
// A drive's phase, and the keys that settle what a map or a start means.
inline constexpr Index kVersionOfDeclaredInputs = 5;

inline Setting since(Index version, Setting setting) {
  setting.since_version = version;
  return setting;
}

double number_or(const Section& section, std::string_view key, const AllowedRange& interval,
                 double otherwise);
// A number, or pairs of time and value.
Polyline read_in_time(const Entry& entry);
// Reads a velocity along the walls, and returns its value at time 0. `lines` is set if it changes.
InPlane read_velocity(const Entry& entry, std::optional<VelocityInTime>& lines);
// For a key that may set a member of Drives.
#define DRIVE_SETTING(table, member)   \
  since(kVersionOfThingsInFlow, [] {   \
    using Settings = Drives;           \
    return OWN_SETTING(table, member); \
  }())
// Likewise for Origins.
#define ORIGIN_SETTING(path, member)                                                  \
  Setting {                                                                           \
    path, [](const Case& c) { return Json(origins_of(c).member); },                   \
        [](Case& c, const Json& json) { json.get_to(c.own.edit<Origins>().member); }, \
        kVersionOfDeclaredInputs                                                      \
  }
AllowedRange heights_of(const Grid& grid);
// Of a layer between the walls.
double thickness(const Entry& entry, const Case& c);

// The rows in flow_keys.cpp.
Key scalars_key();
KeyTable flow_table();
// That in averages.cpp.
Key averages_key();
// In output_keys.cpp.
KeyTable output_table();

// Once the grid is read: makes the walls' travelling wave periodic in it, and refuses what does not
// fit.
void fit_flow_to_box(const Section& grid, Case& c);

}  // namespace millrace::inline cases
