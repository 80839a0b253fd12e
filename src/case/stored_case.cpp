// The JSON form of a case, in which the cluster stores and sends it.
#include <algorithm>

#include "case/case_file.hpp"
#include "case/key.hpp"

namespace millrace::inline cases {
namespace {

constexpr Index kBoxesVersion = 4;

// Version 1, of release 0.1.0, has no such member. Only a case in mixed precision needs version 3,
// which keeps an earlier release from stepping it in double.
constexpr Index kCaseVersion = 3;

Index version_of(const Json& stored) { return stored.value("version", Index{1}); }

// Version 1 cut the grid in y and z. The job keeps as many workers as upright pencils allow, and if
// it was pinned, it is pinned to their squarest shape.
void stand_upright(ResourceSettings& resources, const Grid& grid) {
  if (!resources.workers) return;
  Index& workers = *resources.workers;
  while (shapes_of(grid, workers).empty()) --workers;
  if (resources.layout) resources.layout = shapes_of(grid, workers).front();
  if (resources.min_workers) resources.min_workers = std::min(*resources.min_workers, workers);
}

template <class Visit>
void for_each_setting(const Visit& visit) {
  const auto visit_all = [&](const std::vector<Setting>& settings) {
    for (const Setting& setting : settings) {
      std::string place = fmt::format("/{}", setting.path);
      std::ranges::replace(place, '.', '/');
      visit(Json::json_pointer(place), setting);
    }
  };
  for (const KeyTable& table : case_tables()) {
    for (const Key& key : table.keys) visit_all(key.settings);
    visit_all(table.derived);
  }
}

// What version 3 adds to the flow and the output is stored only where it is used, so that other
// cases keep their stored form. Returns whether any is.
bool keep_only_used_additions(Json& stored, const Case& settings) {
  bool any = std::ranges::any_of(settings.scalars, &ScalarSettings::has_unsteady_walls);
  const auto keep_if = [&](bool used, Json& holder, const char* member) {
    any = any || used;
    if (!used) holder.erase(member);
  };
  for (Json& scalar : stored["scalars"]) keep_if(!scalar["initial"].is_null(), scalar, "initial");
  for (Json& plane : stored["output"]["planes"])
    keep_if(plane["aligned"].get<bool>(), plane, "aligned");
  return any;
}

// Likewise for what version 4 adds to a plane.
bool keep_only_used_extents(Json& stored, const Case& settings) {
  bool any = false;
  for (auto json = stored["output"]["planes"].begin(); const auto& plane : settings.output.planes) {
    const bool used = plane.is_on_lattice() || plane.end_time;
    any = any || used;
    for (const char* member : {"derived", "ranges", "stride", "end_time"})
      if (!used) json->erase(member);
    ++json;
  }
  return any;
}

// These only settle how a start is taken, which is done before any solver sees the case. So they
// need no new version, and a case without them keeps its stored form.
void drop_unused_start_keys(Json& initial) {
  for (const char* key : {"turn_round", "wall_velocity", "field_time", "exact_zeros"})
    if (initial[key].is_null() || initial[key] == false) initial.erase(key);
}

// Returns the version that the tables which are left need.
Index keep_only_used_tables(Json& stored, const Case& settings) {
  Index version = 0;
  const auto is_set = [&](const Setting& one) { return one.get(settings) != one.get(Case{}); };
  const auto is_used = [&](const Key& key) { return std::ranges::any_of(key.settings, is_set); };
  for (const KeyTable& table : case_tables()) {
    if (!table.since_version) continue;
    if (std::ranges::any_of(table.keys, is_used))
      version = std::max(version, *table.since_version);
    else
      stored.erase(std::string(table.name));
  }
  return version;
}

Index newest_version() {
  Index version = kBoxesVersion;
  for (const KeyTable& table : case_tables())
    version = std::max(version, table.since_version.value_or(0));
  for_each_setting([&](const Json::json_pointer& /*place*/, const Setting& setting) {
    version = std::max(version, setting.since_version.value_or(0));
  });
  return version;
}

}  // namespace

MILLRACE_JSON_ENUM(StartKind, {StartKind::turbulent, "turbulent"},
                   {StartKind::synthetic, "synthetic"}, {StartKind::laminar, "laminar"},
                   {StartKind::rest, "rest"}, {StartKind::file, "file"}, {StartKind::job, "job"})
MILLRACE_JSON_ENUM(Precision, {Precision::full, "double"}, {Precision::mixed, "mixed"})
MILLRACE_JSON(Oscillation, amplitude, period, wavenumber)
MILLRACE_JSON(ScalarSettings, name, prandtl, values, fluxes, source, buoyancy, noise, initial)
MILLRACE_JSON(PlaneSettings, normal, position, every_steps, every_time, start_time, variables,
              single_precision, aligned, derived, ranges, stride, end_time)

void to_json(Json& json, const Case& value) {
  json = Json::object();
  Index of_settings = 0;
  for_each_setting([&](const Json::json_pointer& place, const Setting& setting) {
    Json own = setting.get(value);
    if (setting.since_version && own == setting.get(Case{})) return;
    json[place] = std::move(own);
    of_settings = std::max(of_settings, setting.since_version.value_or(0));
  });
  const bool is_mixed = value.solver.precision == Precision::mixed;
  json["version"] = is_mixed ? kCaseVersion : 2;
  if (!is_mixed) json["solver"].erase("precision");
  drop_unused_start_keys(json["initial"]);
  if (keep_only_used_additions(json, value)) json["version"] = kCaseVersion;
  if (keep_only_used_extents(json, value)) json["version"] = kBoxesVersion;
  json["version"] = std::max({keep_only_used_tables(json, value), of_settings, version_of(json)});
}

void from_json(const Json& json, Case& value) {
  static const Index kNewest = newest_version();
  if (version_of(json) > kNewest)
    fail("a case has version {}, and this millrace reads only {}: use a newer one",
         version_of(json), kNewest);
  for_each_setting([&](const Json::json_pointer& place, const Setting& setting) {
    if (json.contains(place)) setting.set(value, json[place]);
  });
}

bool is_current_case(const Json& stored) { return version_of(stored) > 1; }

Case read_stored_case(const Json& stored, std::string_view text) {
  Case settings = stored;
  if (is_current_case(stored)) return settings;
  // Version 1 cannot tell a seed or a start time that was given from the default.
  const Case begun = parse_begun_case(text, "a stored case");
  settings.initial = begun.initial;
  settings.statistics.start_time = begun.statistics.start_time;
  stand_upright(settings.resources, settings.grid);
  return settings;
}

}  // namespace millrace::inline cases
