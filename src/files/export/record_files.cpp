// The files of planes and probes.
#include <cmath>

#include "analysis/variables.hpp"
#include "base/error.hpp"
#include "base/json.hpp"
#include "files/export/additions.hpp"
#include "files/export/aligned_cells.hpp"
#include "files/export/breaks.hpp"
#include "files/export/dataset_sequence.hpp"
#include "files/export/history_note.hpp"
#include "files/export/record_series.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

using Places = std::vector<std::array<double, 3>>;

template <class What>
struct SeriesOf : Series {
  What what;
};

// Two planes of a case may fall in the same cells, and each has its file. `twins` is how many have
// come before this one.
template <class What>
SeriesOf<What>& series_for(std::vector<SeriesOf<What>>& all, const What& what, Index twins = 0) {
  for (SeriesOf<What>& series : all)
    if (series.what == what && twins-- == 0) return series;
  // Even with no record yet, so that files are numbered in the case's order.
  return all.emplace_back(SeriesOf<What>{{}, what});
}

// A smaller file is quickly written anew, and then its bytes do not depend on earlier exports.
constexpr Index kLeastBytesToGrow = 16 << 20;

double step_of(const Instant& at) { return static_cast<double>(at.step.value); }

hdf5::Dataset add_time_axis(const hdf5::Writer& file, const Series& series, bool grows = false) {
  const std::vector<double> times = series.of_instants(&Instant::time);
  auto time = grows ? file.growing_axis("time", times) : file.axis("time", times);
  file.set("records", std::ssize(times));
  file.add("step", {time}, series.of_instants(step_of), hdf5::Writer::Numbers::whole);
  return time;
}

// A user can shorten a dataset that grows. Lengthening it again would fill the gap with zeros.
void require_every_record(const Series& series) {
  if (!has_own_contents(*series.earlier)) return;  // it will not grow
  for (const std::string& name : series.earlier->contents())
    if (const auto own = series.earlier->find(name);
        own && own->can_grow() && own->shape().at(0) < std::ssize(series.kept))
      fail("its {} has {} of the {} records", name, own->shape()[0], series.kept.size());
}

// Adds the file's series to the list, where `what_in` says what it records.
template <class What, class WhatIn>
void add_earlier(std::vector<SeriesOf<What>>& all, const Path& path, const WhatIn& what_in) {
  try {
    GrowingFile::finish(path);
    Series series;
    if (!series.begin_with(path)) return;
    What what = what_in(*series.earlier);
    require_every_record(series);
    all.push_back({std::move(series), std::move(what)});
  } catch (const std::exception& error) {
    fail<BadInput>("cannot add to {}: {}. It may be the only copy, so move it away yourself",
                   path.string(), error.what());
  }
}

// Another build may round an export's last bits differently.
constexpr double kAlike = 1e-13;

bool are_alike(std::span<const double> values, std::span<const double> kept, double tolerance) {
  double largest = 0;
  for (const double value : values) largest = std::max(largest, std::abs(value));
  return std::ranges::equal(values, kept, [&](double one, double other) {
    return !(std::abs(one - other) > tolerance * largest);
  });
}

void commit(hdf5::Writer& file, const Series& series, const FolderLock& lock) {
  lock.require_held();
  file.commit([&](const Path& old, const Path& successor) {
    series.require_unchanged();
    // The records that the job has given up may have no other copy.
    if (series.has_departed) return void(keep_in_earlier(old, lock.results()));
    Additions{lock.results()}(old, successor);
  });
}

// Whether the series has any record. If the job has given up all of its file's, that goes.
bool has_records(const Series& series, const FolderLock& lock) {
  if (!series.kept.empty() || !series.stretches.empty()) return true;
  if (!series.has_departed) return false;
  lock.require_held();
  keep_in_earlier(series.path, lock.results());
  fs::remove(Path(series.path).replace_extension(".csv"));
  fs::remove(series.path);
  GrowingFile::remove_note(series.path);
  return false;
}

std::vector<hdf5::Dataset> create_plane_datasets(const hdf5::Writer& file, const Case& settings,
                                                 const PlaneSettings& plane,
                                                 const hdf5::Dataset& time) {
  const Grid& grid = settings.grid;
  const std::string& normal = plane.normal;
  // For each of the plane's axes, its centres and then its faces.
  std::vector<std::array<hdf5::Dataset, 2>> axes;
  const auto add_axis = [&](const std::string& name, std::span<const double> centres,
                            std::span<const double> faces) {
    const hdf5::Dataset axis = file.axis(name, centres);
    axes.push_back({axis, plane.aligned ? axis : file.axis(name + "_face", faces)});
  };
  std::vector<Variable> on_faces;
  const Box cells = grid.cells();
  if (normal != "y") {
    add_axis("y", centre_heights(grid, cells.y), std::span(grid.y_faces).first(grid.ny()));
    on_faces.push_back(Variable::v);
  }
  const auto add_periodic = [&](const std::string& name, double step, Range all, Variable own) {
    if (normal == name) return;
    add_axis(name, evenly_spaced(step / 2, step, all), evenly_spaced(0, step, all));
    on_faces.push_back(own);
  };
  add_periodic("z", grid.dz(), cells.z, Variable::w);
  add_periodic("x", grid.dx(), cells.x, Variable::u);

  std::vector<hdf5::Dataset> datasets;
  using enum hdf5::Writer::Numbers;
  for (const Variable variable : variables_of(plane, settings))
    datasets.push_back(
        file.create(name_of(variable, settings),
                    {time, axes[0][variable == on_faces[0]], axes[1][variable == on_faces[1]]},
                    plane.single_precision ? single : real));
  return datasets;
}

// Calls `visit` with each variable of those records of the stretch, as the file is to have it.
using PlaneVisitor = std::function<void(Index record, Index variable, std::span<const double>)>;
void read_plane(ArraySource& arrays, const Stretch& stretch, Range records, const Case& settings,
                const PlaneVisitor& visit) {
  const PlaneSettings& plane = stretch.index->planes[stretch.plane.value()];
  const std::vector<Variable> variables = variables_of(plane, settings);
  const auto [first_axis, second_axis] = axes_of(plane, settings.grid.cells());
  const Index size = first_axis.size() * second_axis.size();
  const Index at_once = std::max<Index>(kRecordedValuesAtOnce / size, 1);
  const Index in_layer = plane.single_precision ? 2 : 1;
  const Index end = plane.layers() * (stretch.first + records.end);
  std::vector<double> own(size);
  for (Index first = plane.layers() * (stretch.first + records.begin); first < end;
       first += at_once) {
    const Range some{first, std::min(first + at_once, end)};
    const auto values =
        read_box(arrays, plane_array(*stretch.plane), {some, first_axis, second_axis});
    for (Index layer = some.begin; layer < some.end; ++layer) {
      const Index record = layer / plane.layers() - stretch.first;
      const Index place = layer % plane.layers() * in_layer;
      const Instant& at = stretch.instants[record];
      for (Index half = 0; half < std::min(in_layer, std::ssize(variables) - place); ++half) {
        const double mean = variables[place + half] == Variable::p ? at.mean_pressure : 0;
        std::ranges::transform(
            std::span(values).subspan((layer - first) * size, size), own.begin(),
            [&](double value) {
              return (plane.single_precision ? std::bit_cast<SinglePair>(value)[half] : value) -
                     mean;
            });
        if (plane.aligned && plane.normal != "x")
          shift_to_walls(own, settings.grid, settings.flow.frame_velocity, at.time);
        visit(record, place + half, own);
      }
    }
  }
}

void compare_plane(JobResults& job, SeriesOf<PlaneSettings>& series) {
  const Case& settings = job.settings();
  const PlaneSettings& plane = series.what;
  const std::array<Range, 2> axes = axes_of(plane, settings.grid.cells());
  series.compare(job, [&](ArraySource& arrays, const Stretch& stretch, Index record, Index kept) {
    bool is_same = true;
    read_plane(
        arrays, stretch, {record, record + 1}, settings,
        [&](Index /*record*/, Index variable, std::span<const double> values) {
          std::vector<double> old(values.size());
          dataset_in(*series.earlier, name_of(variables_of(plane, settings)[variable], settings))
              .read({{kept, kept + 1}, axes[0], axes[1]}, old.data());
          is_same = is_same && are_alike(values, old, plane.single_precision ? 1e-6 : kAlike);
        });
    return is_same;
  });
}

// Empty for a plane that stays still.
std::vector<double> shifts_of(const SeriesOf<PlaneSettings>& series, const Case& settings) {
  if (series.what.normal == "x" || series.what.aligned) return {};
  return series.of_instants(
      [&](const Instant& at) { return settings.flow.frame_velocity * at.time; });
}

// Those that the file lacks. `datasets` has one for each variable.
void write_new_records(JobResults& job, const SeriesOf<PlaneSettings>& series,
                       const std::vector<hdf5::Dataset>& datasets) {
  const std::array<Range, 2> axes = axes_of(series.what, job.settings().grid.cells());
  Index written = std::ssize(series.kept);
  DatasetSequence sources(job, series.datasets());
  for (Index number = 0; const Stretch& stretch : series.stretches) {
    read_plane(*sources.open(number++).arrays, stretch, {0, std::ssize(stretch.instants)},
               job.settings(), [&](Index record, Index variable, std::span<const double> values) {
                 datasets[variable].write(
                     {{written + record, written + record + 1}, axes[0], axes[1]}, values.data());
               });
    written += std::ssize(stretch.instants);
  }
}

// Whether the file needs only more records, and new values for attributes that it has.
bool can_grow(const JobResults& job, const SeriesOf<PlaneSettings>& series) {
  if (!series.earlier || series.has_departed) return false;
  const hdf5::Reader& file = *series.earlier;
  const auto grows = [&](const std::string& name) { return dataset_in(file, name).can_grow(); };
  return !hdf5::may_be_open_for_writing(series.path) && has_own_contents(file) &&
         has_breaks(file, breaks_in(job.status())) && grows("time") &&
         std::ranges::all_of(series.what.variables, grows);
}

void append_records(JobResults& job, const SeriesOf<PlaneSettings>& series,
                    const hdf5::Appender& file) {
  const std::vector<double> times = series.of_instants(&Instant::time);
  const Range added{std::ssize(series.kept), std::ssize(times)};
  const auto lengthened = [&](const std::string& name) {
    hdf5::Dataset dataset = file.dataset(name);
    dataset.lengthen(added.end);
    return dataset;
  };
  std::vector<hdf5::Dataset> variables;
  for (const Variable variable : variables_of(series.what, job.settings()))
    variables.push_back(lengthened(name_of(variable, job.settings())));
  for (const auto& [name, values] : {std::pair("time", times),
                                     {"step", series.of_instants(step_of)},
                                     {"x_shift", shifts_of(series, job.settings())}})
    if (!values.empty()) lengthened(name).write({added}, &values[added.begin]);
  write_new_records(job, series, variables);
  file.set("records", added.end);
  name_origin(file, job);
  file.close();
}

// False if the file must be written anew.
bool grow_plane(JobResults& job, const SeriesOf<PlaneSettings>& series, const FolderLock& lock) {
  if (!can_grow(job, series)) return false;
  lock.require_held();
  const std::shared_ptr<GrowingFile> file =
      GrowingFile::try_open(series.path, series.earlier->size());
  if (!file) return false;
  series.require_unchanged();
  std::optional<hdf5::Appender> appender;
  try {
    // Whoever takes the folder over from now on finds the file's note.
    lock.require_held();
    append_records(job, series, appender.emplace(series.path, file));
    lock.require_held();
    file->commit();
  } catch (...) {
    lock.is_held() ? file->abandon() : file->leave();
    throw;
  }
  return true;
}

void write_plane(JobResults& job, const SeriesOf<PlaneSettings>& series, const FolderLock& lock) {
  const PlaneSettings& plane = series.what;
  const Case& settings = job.settings();
  hdf5::Writer file(series.path);
  describe(file, job);
  file.set("normal", plane.normal);
  file.set("position", plane.position);
  plane.every_time ? file.set("every_time", *plane.every_time)
                   : file.set("every_steps", plane.every_steps);
  file.set("start_time", plane.start_time);
  file.set("single_precision", Index{plane.single_precision});
  file.set("aligned", Index{plane.aligned});
  const std::array<Range, 2> axes = axes_of(plane, settings.grid.cells());
  const Index size = axes[0].size() * axes[1].size();
  const Index bytes =
      std::ssize(series.of_instants(step_of)) * plane.layers() * size * Index{sizeof(double)};
  const hdf5::Dataset time = add_time_axis(file, series, bytes >= kLeastBytesToGrow);
  if (const std::vector<double> shifts = shifts_of(series, settings); !shifts.empty())
    file.add("x_shift", {time}, shifts);
  const auto datasets = create_plane_datasets(file, settings, plane, time);

  const Index at_once = std::max<Index>(kRecordedValuesAtOnce / size, 1);
  const std::vector<Variable> variables = variables_of(plane, settings);
  const Index kept = std::ssize(series.kept);
  for (Index first = 0; first < kept; first += at_once) {
    const Range some{first, std::min(first + at_once, kept)};
    std::vector<double> values(some.size() * size);
    for (std::size_t place = 0; place < variables.size(); ++place) {
      dataset_in(*series.earlier, name_of(variables[place], settings))
          .read({some, axes[0], axes[1]}, values.data());
      datasets[place].write({some, axes[0], axes[1]}, values.data());
    }
  }
  write_new_records(job, series, datasets);
  commit(file, series, lock);
  GrowingFile::remove_note(series.path);
}

// Fills `into`, whose axes are (variable, record, probe).
void read_probes(ArraySource& arrays, const Stretch& stretch, const View& into) {
  const Range records = into.box.z;
  const Index count = into.box.y.size();
  for (const auto& [name, probes] : stretch.index->probe_arrays()) {
    const auto values =
        read_box(arrays, name,
                 {{count * (stretch.first + records.begin), count * (stretch.first + records.end)},
                  {0, 1},
                  {0, std::ssize(probes)}});
    auto value = values.begin();
    for (Index record = records.begin; record < records.end; ++record)
      for (Index variable = 0; variable < count; ++variable)
        for (const Index probe : probes)
          into(variable, record, probe) =
              *value++ -
              (variable == index_of(Variable::p) ? stretch.instants[record].mean_pressure : 0);
  }
}

void compare_probes(JobResults& job, SeriesOf<Places>& series) {
  const Range probes{0, std::ssize(series.what)};
  const std::vector<Variable> variables = variables_of(job.settings());
  series.compare(job, [&](ArraySource& arrays, const Stretch& stretch, Index record, Index kept) {
    const Box box{{0, std::ssize(variables)}, {record, record + 1}, probes};
    std::vector<double> values(box.size()), old(box.size());
    read_probes(arrays, stretch, View::packed(values.data(), box));
    for (const Variable variable : variables)
      dataset_in(*series.earlier, name_of(variable, job.settings()))
          .read({{kept, kept + 1}, probes}, &old[index_of(variable) * probes.size()]);
    return are_alike(values, old, kAlike);
  });
}

void add_probe_rows(CsvFile& table, std::span<const Instant> instants, const ConstView& values) {
  for (Index record = 0; record < values.box.z.end; ++record)
    for (Index probe = 0; probe < values.box.x.end; ++probe) {
      table.cell(fmt::to_string(instants[record].step));
      table.cell(instants[record].time);
      table.cell(fmt::to_string(probe));
      for (Index variable = 0; variable < values.box.y.end; ++variable)
        table.cell(values(variable, record, probe));
      table.end_row();
    }
}

void write_probes(JobResults& job, const SeriesOf<Places>& series, const FolderLock& lock) {
  const Range probes{0, std::ssize(series.what)};
  const std::vector<Variable> variables = variables_of(job.settings());
  hdf5::Writer file(series.path);
  describe(file, job);
  const hdf5::Dataset time = add_time_axis(file, series);
  const auto probe = file.axis("probe", evenly_spaced(0, 1, probes), hdf5::Writer::Numbers::whole);
  for (const int axis : {0, 1, 2}) {
    std::vector<double> places;
    for (const auto& place : series.what) places.push_back(place[axis]);
    file.add(std::string(1, "xyz"[axis]), {probe}, places);
  }
  CsvFile table(Path(series.path).replace_extension(".csv"));
  for (const char* heading : {"step", "time", "probe"}) table.cell(heading);
  std::vector<hdf5::Dataset> datasets;
  for (const Variable variable : variables) {
    datasets.push_back(file.create(name_of(variable, job.settings()), {time, probe}));
    table.cell(name_of(variable, job.settings()));
  }
  table.end_row();

  Index written = 0;
  const auto add = [&](std::span<const Instant> instants, const auto& read) {
    const Box box{{0, std::ssize(variables)}, {0, std::ssize(instants)}, probes};
    std::vector<double> buffer(box.size());
    const View values = View::packed(buffer.data(), box);
    const std::vector<Range> part{{written, written + box.z.end}, probes};
    read(part, values);
    for (Index variable = 0; variable < std::ssize(variables); ++variable)
      datasets[variable].write(part, values.line(variable, 0));
    add_probe_rows(table, instants, values);
    written += box.z.end;
  };
  const Index at_once =
      std::max<Index>(kRecordedValuesAtOnce / std::ssize(variables) / probes.size(), 1);
  for (const Index kept = std::ssize(series.kept); written < kept;)
    add(std::span(series.kept).subspan(written, std::min(at_once, kept - written)),
        [&](const std::vector<Range>& part, const View& into) {
          for (const Variable variable : variables)
            dataset_in(*series.earlier, name_of(variable, job.settings()))
                .read(part, into.line(index_of(variable), 0));
        });
  DatasetSequence sources(job, series.datasets());
  for (Index number = 0; const Stretch& stretch : series.stretches) {
    const StoredDataset stored = sources.open(number++);
    for (Index first = 0; first < std::ssize(stretch.instants); first += at_once) {
      const Range some{first, std::min(first + at_once, std::ssize(stretch.instants))};
      add(std::span(stretch.instants).subspan(first, some.size()), [&](const std::vector<
                                                                           Range>& /*part*/,
                                                                       const View& into) {
        read_probes(*stored.arrays, stretch, View::packed(into.first, {into.box.y, some, probes}));
      });
    }
  }
  lock.require_held();
  table.commit(Additions(lock.results()));
  commit(file, series, lock);
}

Path probes_path(const Path& folder, Index number) {
  return folder / (number == 1 ? "probes.h5" : fmt::format("probes_{}.h5", number));
}

// The files of the folder that are named as `path_of` names them, by their numbers.
template <class PathOf>
std::vector<Path> numbered_files(const PathOf& path_of) {
  std::vector<std::pair<Index, Path>> numbered;
  std::error_code none;
  for (const auto& entry : fs::directory_iterator(path_of(1).parent_path(), none)) {
    const std::string stem = entry.path().stem();
    const Index number = std::max<Index>(std::atoll(&stem[stem.rfind('_') + 1]), 1);
    if (entry.path().filename() == path_of(number).filename()) numbered.emplace_back(number, entry);
  }
  std::ranges::sort(numbered);
  std::vector<Path> found(numbered.size());
  std::ranges::transform(numbered, found.begin(), &std::pair<Index, Path>::second);
  return found;
}

// The first name that no series has, from that number on.
template <class What, class PathOf>
Path free_path(const std::vector<SeriesOf<What>>& all, const PathOf& path_of, Index number = 1) {
  for (;; ++number)
    if (std::ranges::count(all, path_of(number), &Series::path) == 0) return path_of(number);
}

std::vector<SeriesOf<PlaneSettings>> earlier_planes(const Path& folder, const Case& settings) {
  std::vector<SeriesOf<PlaneSettings>> planes;
  for (const std::string normal : {"x", "y", "z"})
    for (const Path& path : plane_files(folder, normal))
      add_earlier(planes, path, [&](const hdf5::Reader& file) {
        PlaneSettings plane{.normal = normal,
                            .position = file.number("position").value(),
                            .every_time = file.number("every_time"),
                            .start_time = file.number("start_time").value(),
                            .single_precision = file.number("single_precision").value() != 0,
                            .aligned = file.number("aligned").value_or(0) != 0};
        if (!plane.every_time)
          plane.every_steps = static_cast<Index>(file.number("every_steps").value());
        for (const ScalarSettings& scalar : settings.scalars)
          plane.variables.push_back(scalar.name);
        std::erase_if(plane.variables, [&](const std::string& name) { return !file.find(name); });
        return plane;
      });
  return planes;
}

std::vector<SeriesOf<Places>> earlier_probes(const Path& folder) {
  std::vector<SeriesOf<Places>> probes;
  for (const Path& path : numbered_files(std::bind_front(probes_path, folder)))
    add_earlier(probes, path, [&](const hdf5::Reader& file) {
      Places places(dataset_in(file, "probe").shape().at(0));
      for (const int axis : {0, 1, 2})
        for (Index probe = 0; const double at : dataset_in(file, {"xyz"[axis]}).read_all())
          places.at(probe++)[axis] = at;
      return places;
    });
  return probes;
}

}  // namespace

Path plane_path(const Path& folder, const std::string& normal, Index number) {
  return folder / "planes" / fmt::format("{}_{}.h5", normal, number);
}

std::vector<Path> plane_files(const Path& folder, const std::string& normal) {
  return numbered_files(std::bind_front(plane_path, folder, normal));
}

void require_readable_records(const Path& folder, const Case& settings) {
  earlier_planes(folder, settings);
  earlier_probes(folder);
}

ProbeSets export_records(JobResults& job, const FolderLock& lock) {
  const Path& folder = lock.results();
  std::vector<DatasetId> ids = job.records();
  std::sort(ids.begin(), ids.end(), [](const auto& a, const auto& b) { return a.step < b.step; });
  std::vector<SeriesOf<PlaneSettings>> planes = earlier_planes(folder, job.settings());
  std::vector<SeriesOf<Places>> probes = earlier_probes(folder);
  // So that a plane has one number in every folder, whichever records the cluster has let go.
  std::vector<PlaneSettings> known;
  for (const PlaneSettings& plane : job.all_planes()) {
    const PlaneSettings recorded = as_recorded(plane, job.settings().grid);
    series_for(planes, recorded, std::ranges::count(known, recorded));
    known.push_back(recorded);
  }
  // A plane that the job does not list was dropped by 0.2.0, which kept no list. Up to the last
  // such one, the records give the order.
  std::vector<Index> appearances;
  Index unlisted_end = 0;
  DatasetSequence sources(job, ids);
  for (Index place = 0; const DatasetId& id : ids) {
    const StoredDataset stored = sources.open(place++);
    const auto index = std::make_shared<const RecordsIndex>(
        RecordsIndex::decoded(stored.header.scalars.at("records")));
    std::vector<Instant> read;
    const auto instants = [&]() -> std::span<const Instant> {
      if (read.empty()) read = instants_of(*index, *stored.arrays);
      return read;
    };
    const auto first = index->planes.begin();
    for (auto plane = first; plane != index->planes.end(); ++plane) {
      const std::size_t count = planes.size();
      auto& series = series_for(planes, *plane, std::count(first, plane, *plane));
      series.add({id, index, plane - first}, instants);
      appearances.push_back(&series - planes.data());
      if (planes.size() > count) unlisted_end = std::ssize(appearances);
    }
    Places places;
    for (const RecordedProbe& probe : index->probes) places.push_back({probe.x, probe.y, probe.z});
    if (!places.empty()) series_for(probes, places).add({id, index}, instants);
  }

  const auto name = [&](SeriesOf<PlaneSettings>& series) {
    if (series.path.empty())
      series.path = free_path(planes, std::bind_front(plane_path, folder, series.what.normal));
  };
  for (const Index place : std::span(appearances).first(unlisted_end)) name(planes[place]);

  const bool is_doubtful = !follows_note(job, folder);
  const auto parting = is_doubtful ? parting_from_note(job, folder) : std::nullopt;
  for (auto& series : planes) {
    if (parting) series.depart_at(*parting);
    if (is_doubtful) compare_plane(job, series);
    series.join(job);
    name(series);
    if (has_records(series, lock) && series.has_changed() && !grow_plane(job, series, lock))
      write_plane(job, series, lock);
  }
  // So that a set of probes has one number in every folder too.
  ProbeSets sets = job.archived_probes();
  for (auto& series : probes) {
    if (parting) series.depart_at(*parting);
    if (is_doubtful) compare_probes(job, series);
    series.join(job);
    if (!has_records(series, lock)) continue;
    const std::uint64_t sum = checksum(bytes_of(std::span(series.what)));
    const Index number = 1 + (std::ranges::find(sets, sum) - sets.begin());
    if (number > std::ssize(sets)) sets.push_back(sum);
    if (series.path.empty())
      series.path = free_path(probes, std::bind_front(probes_path, folder), number);
    const bool has_table = fs::exists(Path(series.path).replace_extension(".csv"));
    if (series.has_changed() || !has_table) write_probes(job, series, lock);
  }
  // Records that lie beyond the job's save have yet to be compared.
  const auto is_ahead = [saved = job.status().at("saved_step").get<Step>()](const Series& series) {
    return !series.kept.empty() && series.kept.back().step > saved;
  };
  if (std::ranges::any_of(planes, is_ahead) || std::ranges::any_of(probes, is_ahead)) {
    if (!is_doubtful) remove_note(folder);
  } else if (!ids.empty() || parting) {
    write_note(job, folder);
  }
  return sets;
}

}  // namespace millrace::inline files
