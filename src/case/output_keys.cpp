// The keys of [output].
#include <algorithm>
#include <set>

#include "case/expected_dt.hpp"
#include "case/key_rows.hpp"
#include "case/lattice.hpp"

namespace millrace::inline cases {
namespace {

double coordinate(const Entry& entry, std::size_t axis, const Grid& grid) {
  if (axis == 1) return entry.number(heights_of(grid));
  const double length = axis == 0 ? grid.lx : grid.lz;
  return entry.number({0, length, fmt::format("from 0 to {} in {}", length, "xyz"[axis])});
}

void read_snapshot_times(const Entry& entry, Case& c) {
  auto& times = c.output.snapshot_times = entry.numbers(1000, kNotNegative);
  std::sort(times.begin(), times.end());
  times.erase(std::unique(times.begin(), times.end()), times.end());
}

// "vorticity" and "wall_stress" stand for all of their components. A scalar's name hides any other.
void choose_variables(const Entry& list, PlaneSettings& plane) {
  std::vector<std::string_view> words(plane.variables.begin(), plane.variables.end());
  words.insert(words.end(), {"vorticity", "wall_stress"});
  words.insert(words.end(), kDerivedNames.begin(), kDerivedNames.end());
  std::set<std::string> variables, derived;
  for (const Entry& entry : list.list(words.size())) {
    const std::size_t place = entry.choice(words);
    (place < plane.variables.size() ? variables : derived).emplace(words[place]);
  }
  std::erase_if(plane.variables,
                [&](const std::string& name) { return !variables.contains(name); });
  for (const std::string_view name : kDerivedNames)
    if (std::ranges::any_of(derived,
                            [&](const std::string& word) { return name.starts_with(word); }))
      plane.derived.emplace_back(name);
  for (const std::string& name : plane.derived)
    if (variables.contains(name)) list.reject(fmt::format("has two meanings for {}", name));
  if (plane.quantities() == 0) list.reject("must name at least one variable");
}

double plane_interval(const Entry& entry, const Case& c) {
  const double interval = entry.number(kPositive), step = expected_dt(c);
  if (interval < step / 4)
    entry.reject(fmt::format("is far shorter than a step, which will be about {:.2g}", step));
  return interval;
}

void read_ranges(const Section& section, const Grid& grid, PlaneSettings& plane) {
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::string name(1, "xyz"[axis]);
    const auto range = section.find(name);
    if (!range) continue;
    if (name == plane.normal) range->reject("is for the other two axes; position gives this one");
    const auto ends = range->tuple(2, name + (axis == 1 ? " = [-1.0, -0.5]" : " = [0.0, 1.5]"));
    plane.ranges[axis] = {coordinate(ends[0], axis, grid), coordinate(ends[1], axis, grid)};
    if (Lattice(plane, grid).size() == 0)
      range->reject("must run upwards, and hold the centre of at least one cell");
  }
}

void read_stride(const Entry& entry, PlaneSettings& plane) {
  constexpr Index kLongest = Index{1} << 20;
  const auto each = entry.is_list() ? entry.tuple(3, "stride = [4, 1, 2]") : std::vector(3, entry);
  for (std::size_t axis = 0; axis < 3; ++axis)
    if (const Index stride = each[axis].whole(1, kLongest);
        plane.normal != std::string{"xyz"[axis]})
      plane.stride[axis] = stride;
}

// The keys that planes and boxes share.
void add_plane(const Section& section, PlaneSettings plane, Case& c) {
  if (const auto every = section.find("every_steps"))
    plane.every_steps = every->whole(1, kMostSteps);
  if (const auto every = section.find("every_time")) plane.every_time = plane_interval(*every, c);
  if (const auto start = section.find("start_time")) plane.start_time = start->number(kNotNegative);
  if (const auto end = section.find("end_time")) {
    plane.end_time = end->number(kNotNegative);
    if (*plane.end_time < plane.start_time) end->reject("is before start_time");
  }
  for (const ScalarSettings& scalar : c.scalars) plane.variables.push_back(scalar.name);
  if (const auto list = section.find("variables")) choose_variables(*list, plane);
  if (const auto precision = section.find("precision"))
    plane.single_precision = precision->choice({"double", "single"}) == 1;
  read_ranges(section, c.grid, plane);
  if (const auto stride = section.find("stride")) read_stride(*stride, plane);
  plane.aligned = plane.is_on_lattice();
  if (const auto aligned = section.find("aligned")) {
    if (plane.aligned && !aligned->boolean())
      aligned->reject("cannot be false with a range, a stride, vorticity, Q or the wall's stress");
    plane.aligned = aligned->boolean();
  }
  c.output.planes.push_back(std::move(plane));
}

void read_planes(const Entry& entry, Case& c) {
  for (const Entry& table : entry.list(32)) {
    const Section section(table, case_schema());
    const std::size_t axis = section.require({{"normal"}, "\"y\""}).choice({"x", "y", "z"});
    add_plane(section,
              {std::string(1, "xyz"[axis]),
               coordinate(section.require({{"position"}, "0.0"}), axis, c.grid)},
              c);
  }
}

void read_boxes(const Entry& entry, Case& c) {
  for (const Entry& table : entry.list(32)) add_plane(Section(table, case_schema()), {}, c);
}

void read_probes(const Entry& entry, Case& c) {
  for (const Entry& probe : entry.list(1000)) {
    const auto place = probe.tuple(3, "probes = [[1.0, -0.9, 0.5], [1.0, 0.0, 0.5]]");
    c.output.probes.push_back({coordinate(place[0], 0, c.grid), coordinate(place[1], 1, c.grid),
                               coordinate(place[2], 2, c.grid)});
  }
}

}  // namespace

KeyTable output_table() {
  const Effect probed{[](const Case& c) { return !c.output.probes.empty(); }, "with probes"};
  const Effect regular{[](const Case& c) { return c.output.snapshot_interval.has_value(); },
                       "with snapshot_interval"};
  const std::vector<std::string_view> of_box{"x",           "y",          "z",          "stride",
                                             "every_steps", "every_time", "start_time", "end_time",
                                             "variables",   "precision"};
  std::vector<std::string_view> of_plane{"normal", "position", "aligned"};
  of_plane.insert(of_plane.end(), of_box.begin(), of_box.end());
  const Rivals intervals{{"every_steps", "every_time"}};
  return {
      .name = "output",
      .keys = {
          {"final_field", PLAIN(output.final_field, boolean()), kMayChange},
          {"snapshot_times", {SETTING(output.snapshot_times)}, read_snapshot_times, kMayChange},
          {"snapshot_interval", PLAIN(output.snapshot_interval, number(kPositive)), kMayChange},
          {"snapshot_start", PLAIN(output.snapshot_start, number(kNotNegative)), kMayChange,
           regular},
          {"planes", {SETTING(output.planes)}, read_planes, kMayChange, {}, of_plane, intervals},
          {"boxes", {SETTING(output.planes)}, read_boxes, kMayChange, {}, of_box, intervals},
          {"probes", {SETTING(output.probes)}, read_probes, kMayChange},
          {"probe_every_steps", PLAIN(output.probe_every_steps, whole(1, kMostSteps)), kMayChange,
           probed},
      }};
}

}  // namespace millrace::inline cases
