// Planes and probes, joined from all of a job's records into one file each.
#include <functional>
#include <numeric>

#include "analysis/records/records.hpp"
#include "analysis/variables.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kValuesAtOnce = Index{4} << 20;

struct Instant {
  Step step;
  double time, mean_pressure;
  Index plane;
};

// One dataset's share of a plane or of the probes.
struct Stretch {
  DatasetId dataset;
  std::vector<Instant> instants;
  Index plane = 0;
  std::vector<Rank> owners;  // of each probe
};

template <class What>
struct Series {
  What what;
  std::vector<Stretch> stretches;
};

using Places = std::vector<std::array<double, 3>>;

std::vector<double> read_box(ArraySource& arrays, const std::string& name, const Box& box) {
  std::vector<double> values(box.size());
  arrays.read(name, View::packed(values.data(), box));
  return values;
}

std::vector<Instant> instants_of(const RecordsIndex& index, ArraySource& arrays) {
  const Index width = index.values_in_instant;
  const auto when = read_box(arrays, kInstantsArray, {{0, index.instants}, {0, 1}, {0, width}});
  std::vector<Instant> instants;
  const Index at_once = std::max<Index>(kValuesAtOnce / index.ranks, 1);
  for (Index first = 0; first < index.instants; first += at_once) {
    const Range some{first, std::min(first + at_once, index.instants)};
    const auto parts = read_box(arrays, kPressurePartsArray, {some, {0, index.ranks}, {0, 1}});
    for (Index instant = some.begin; instant < some.end; ++instant) {
      const auto own = parts.begin() + (instant - first) * index.ranks;
      const double* at = &when[width * instant];
      instants.push_back({Step(static_cast<Index>(at[0])), at[1],
                          std::accumulate(own, own + index.ranks, 0.0),
                          width > 2 ? static_cast<Index>(at[2]) : kAtAStep});
    }
  }
  return instants;
}

template <class What>
void extend(std::vector<Series<What>>& all, const What& what, Stretch stretch, const auto& is_own) {
  std::erase_if(stretch.instants, std::not_fn(is_own));
  if (stretch.instants.empty()) return;
  auto series = std::find_if(all.begin(), all.end(),
                             [&](const Series<What>& known) { return known.what == what; });
  if (series == all.end()) series = all.insert(all.end(), {what});
  // Two planes of a case may fall in the same cells.
  if (series->stretches.empty() || series->stretches.back().dataset != stretch.dataset)
    series->stretches.push_back(std::move(stretch));
}

template <class Value>
std::vector<double> of_instants(const std::vector<Stretch>& stretches, const Value& value) {
  std::vector<double> values;
  for (const Stretch& stretch : stretches)
    for (const Instant& instant : stretch.instants) values.push_back(value(instant));
  return values;
}

hdf5::Dataset add_time_axis(const hdf5::Writer& file, const std::vector<Stretch>& stretches) {
  auto time = file.axis("time", of_instants(stretches, [](const Instant& at) { return at.time; }));
  file.add(
      "step", {time},
      of_instants(stretches, [](const Instant& at) { return static_cast<double>(at.step.value); }),
      hdf5::Writer::Numbers::whole);
  return time;
}

std::vector<hdf5::Dataset> create_plane_datasets(const hdf5::Writer& file, const Grid& grid,
                                                 const PlaneSettings& plane,
                                                 const hdf5::Dataset& time) {
  const std::string& normal = plane.normal;
  // For each of the plane's axes, its centres and then its faces.
  std::vector<std::array<hdf5::Dataset, 2>> axes;
  std::vector<Variable> on_faces;
  const Box cells = grid.cells();
  if (normal != "y") {
    axes.push_back({file.axis("y", centre_heights(grid, cells.y)),
                    file.axis("y_face", std::span(grid.y_faces).first(grid.ny()))});
    on_faces.push_back(Variable::v);
  }
  const auto add_periodic = [&](const std::string& name, double step, Range all, Variable own) {
    if (normal == name) return;
    axes.push_back({file.axis(name, evenly_spaced(step / 2, step, all)),
                    file.axis(name + "_face", evenly_spaced(0, step, all))});
    on_faces.push_back(own);
  };
  add_periodic("z", grid.dz(), cells.z, Variable::w);
  add_periodic("x", grid.dx(), cells.x, Variable::u);

  std::vector<hdf5::Dataset> datasets;
  datasets.reserve(kVariableCount);
  using enum hdf5::Writer::Numbers;
  for (const Variable variable : variables_of(plane))
    datasets.push_back(
        file.create(name_of(variable),
                    {time, axes[0][variable == on_faces[0]], axes[1][variable == on_faces[1]]},
                    plane.single_precision ? single : real));
  return datasets;
}

void write_plane(JobResults& job, const Series<PlaneSettings>& series, const Path& path) {
  const PlaneSettings& plane = series.what;
  const Case& settings = job.settings();
  hdf5::Writer file(path);
  describe(file, job);
  file.set("normal", plane.normal);
  file.set("position", plane.position);
  const hdf5::Dataset time = add_time_axis(file, series.stretches);
  if (plane.normal != "x")
    file.add("x_shift", {time}, of_instants(series.stretches, [&](const Instant& at) {
               return settings.flow.frame_velocity * at.time;
             }));
  const auto datasets = create_plane_datasets(file, settings.grid, plane, time);

  const auto [first_axis, second_axis] = axes_of(plane, settings.grid.cells());
  const Index size = first_axis.size() * second_axis.size();
  const Index at_once = std::max<Index>(kValuesAtOnce / size, 1);
  const std::vector<Variable> variables = variables_of(plane);
  const Index in_layer = plane.single_precision ? 2 : 1;
  std::vector<double> own(size);
  Index written = 0;
  for (const Stretch& stretch : series.stretches) {
    const StoredDataset stored = job.open(stretch.dataset);
    const Index layers = plane.layers() * std::ssize(stretch.instants);
    for (Index first = 0; first < layers; first += at_once) {
      const Range some{first, std::min(first + at_once, layers)};
      const auto values =
          read_box(*stored.arrays, plane_array(stretch.plane), {some, first_axis, second_axis});
      for (Index layer = some.begin; layer < some.end; ++layer) {
        const Index record = layer / plane.layers(), place = layer % plane.layers() * in_layer;
        for (Index half = 0; half < std::min(in_layer, std::ssize(variables) - place); ++half) {
          const double mean =
              variables[place + half] == Variable::p ? stretch.instants[record].mean_pressure : 0;
          std::ranges::transform(
              std::span(values).subspan((layer - first) * size, size), own.begin(),
              [&](double value) {
                return (plane.single_precision ? std::bit_cast<SinglePair>(value)[half] : value) -
                       mean;
              });
          datasets[place + half].write(
              {{written + record, written + record + 1}, first_axis, second_axis}, own.data());
        }
      }
    }
    written += std::ssize(stretch.instants);
  }
  file.commit();
}

// Fills `into`, whose axes are (variable, record, probe).
void read_probes(ArraySource& arrays, const Stretch& stretch, const View& into) {
  std::map<Rank, std::vector<Index>> owned;
  for (Index probe = 0; probe < std::ssize(stretch.owners); ++probe)
    owned[stretch.owners[probe]].push_back(probe);
  const Range records = into.box.z;
  for (const auto& [rank, probes] : owned) {
    const auto values = read_box(arrays, probes_array(rank),
                                 {{kVariableCount * records.begin, kVariableCount * records.end},
                                  {0, 1},
                                  {0, std::ssize(probes)}});
    auto value = values.begin();
    for (Index record = records.begin; record < records.end; ++record)
      for (const Variable variable : kVariables)
        for (const Index probe : probes)
          into(index_of(variable), record, probe) =
              *value++ - (variable == Variable::p ? stretch.instants[record].mean_pressure : 0);
  }
}

void add_probe_rows(CsvFile& table, const Stretch& stretch, const ConstView& values) {
  for (Index record = 0; record < values.box.z.end; ++record)
    for (Index probe = 0; probe < values.box.x.end; ++probe) {
      table.cell(fmt::to_string(stretch.instants[record].step));
      table.cell(stretch.instants[record].time);
      table.cell(fmt::to_string(probe));
      for (const Variable variable : kVariables)
        table.cell(values(index_of(variable), record, probe));
      table.end_row();
    }
}

void write_probes(JobResults& job, const Series<Places>& series, const Path& stem) {
  const Range probes{0, std::ssize(series.what)};
  hdf5::Writer file(Path(stem).replace_extension(".h5"));
  describe(file, job);
  const hdf5::Dataset time = add_time_axis(file, series.stretches);
  const auto probe = file.axis("probe", evenly_spaced(0, 1, probes), hdf5::Writer::Numbers::whole);
  for (const int axis : {0, 1, 2}) {
    std::vector<double> places;
    for (const auto& place : series.what) places.push_back(place[axis]);
    file.add(std::string(1, "xyz"[axis]), {probe}, places);
  }
  CsvFile table(Path(stem).replace_extension(".csv"));
  for (const char* heading : {"step", "time", "probe"}) table.cell(heading);
  std::vector<hdf5::Dataset> datasets;
  for (const Variable variable : kVariables) {
    datasets.push_back(file.create(name_of(variable), {time, probe}));
    table.cell(name_of(variable));
  }
  table.end_row();

  Index written = 0;
  for (const Stretch& stretch : series.stretches) {
    // A stretch of probes is no larger than a solver's buffer.
    const Box box{{0, kVariableCount}, {0, std::ssize(stretch.instants)}, probes};
    std::vector<double> buffer(box.size());
    const View values = View::packed(buffer.data(), box);
    read_probes(*job.open(stretch.dataset).arrays, stretch, values);
    for (Index variable = 0; variable < kVariableCount; ++variable)
      datasets[variable].write({{written, written + box.z.end}, probes}, values.line(variable, 0));
    add_probe_rows(table, stretch, values);
    written += box.z.end;
  }
  file.commit();
  table.commit();
}

}  // namespace

void write_planes_and_probes(JobResults& job, const Path& folder) {
  std::vector<DatasetId> ids = job.records();
  std::sort(ids.begin(), ids.end(), [](const auto& a, const auto& b) { return a.step < b.step; });
  std::vector<Series<PlaneSettings>> planes;
  std::vector<Series<Places>> probes;
  for (const DatasetId& id : ids) {
    const StoredDataset stored = job.open(id);
    const RecordsIndex index = RecordsIndex::decoded(stored.header.scalars.at("records"));
    const std::vector<Instant> instants = instants_of(index, *stored.arrays);
    for (Index number = 0; number < std::ssize(index.planes); ++number) {
      const PlaneSettings& plane = index.planes[number];
      extend(planes, plane, {id, instants, number}, [&](const Instant& at) {
        return at.plane == kAtAStep ? is_recorded_at(plane, at.step, at.time) : at.plane == number;
      });
    }
    if (index.probes.empty()) continue;
    Places places;
    Stretch stretch{id, instants};
    for (const RecordedProbe& probe : index.probes) {
      places.push_back({probe.x, probe.y, probe.z});
      stretch.owners.push_back(probe.owner);
    }
    extend(probes, places, std::move(stretch), [&](const Instant& at) {
      return at.plane == kAtAStep && at.step.value % index.probe_every_steps == 0;
    });
  }

  std::map<std::string, Index> counts;
  for (const auto& series : planes) {
    const std::string& normal = series.what.normal;
    write_plane(job, series, folder / "planes" / fmt::format("{}_{}.h5", normal, ++counts[normal]));
  }
  for (std::size_t list = 0; list < probes.size(); ++list)
    write_probes(job, probes[list],
                 folder / (list == 0 ? "probes" : fmt::format("probes_{}", list + 1)));
}

}  // namespace millrace::inline files
