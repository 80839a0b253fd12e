// The files of planes and boxes.
#include <sstream>

#include "analysis/records/lattice_readings.hpp"
#include "case/lattice.hpp"
#include "case/phases.hpp"
#include "files/export/aligned_cells.hpp"
#include "files/export/dataset_sequence.hpp"
#include "files/export/series_files.hpp"
#include "files/export/xdmf.hpp"
#include "files/slabs.hpp"

namespace millrace::inline files {
namespace {

constexpr std::string_view kAxes = "xyz";

std::string attribute_of(std::size_t axis, const char* what) {
  return fmt::format("{}_{}", kAxes[axis], what);
}

// Of its datasets, after time. A box has the order that gives ParaView the channel's own axes.
std::string axes_in_file(const PlaneSettings& plane) {
  if (plane.is_box()) return "zyx";
  std::string axes = "yzx";
  std::erase(axes, plane.normal.front());
  return axes;
}

const LatticeAxis& along(const Lattice& lattice, char axis) {
  return axis == 'x' ? lattice.x : axis == 'y' ? lattice.y : lattice.z;
}

std::vector<std::string> names_in(const PlaneSettings& plane) {
  std::vector<std::string> names = plane.variables;
  names.insert(names.end(), plane.derived.begin(), plane.derived.end());
  return names;
}

void set_attributes(const hdf5::Writer& file, const PlaneSettings& plane) {
  if (!plane.is_box()) {
    file.set("normal", plane.normal);
    file.set("position", plane.position);
  }
  plane.every_time ? file.set("every_time", *plane.every_time)
                   : file.set("every_steps", plane.every_steps);
  file.set("start_time", plane.start_time);
  if (plane.end_time) file.set("end_time", *plane.end_time);
  file.set("single_precision", Index{plane.single_precision});
  file.set("aligned", Index{plane.aligned});
  if (!plane.derived.empty()) file.set("derived", fmt::format("{}", fmt::join(plane.derived, " ")));
  for (std::size_t axis = 0; axis < kAxes.size(); ++axis) {
    if (plane.stride[axis] > 1) file.set(attribute_of(axis, "stride"), plane.stride[axis]);
    if (!plane.ranges[axis]) continue;
    file.set(attribute_of(axis, "from"), plane.ranges[axis]->front());
    file.set(attribute_of(axis, "to"), plane.ranges[axis]->back());
  }
}

std::vector<std::vector<hdf5::Dataset>> lay_out(const PlaneSettings& plane, const Grid& grid,
                                                const hdf5::Writer& file) {
  set_attributes(file, plane);
  const Lattice lattice(plane, grid);
  const std::vector<std::string> names = names_in(plane);
  std::vector<std::vector<hdf5::Dataset>> axes(names.size());
  for (const char axis : axes_in_file(plane)) {
    const LatticeAxis& points = along(lattice, axis);
    const Range cells{points.first, points.cell(points.count)};
    const double spacing = axis == 'x' ? grid.dx() : grid.dz();
    const std::string name{axis}, on_faces{"uvw"[kAxes.find(axis)]};
    const hdf5::Dataset centres =
        file.axis(name, axis == 'y' ? centre_heights(grid, cells, points.stride)
                                    : evenly_spaced(spacing / 2, spacing, cells, points.stride));
    const hdf5::Dataset faces = plane.aligned ? centres
                                : axis == 'y'
                                    ? file.axis("y_face", std::span(grid.y_faces).first(grid.ny()))
                                    : file.axis(name + "_face", evenly_spaced(0, spacing, cells));
    for (std::size_t place = 0; place < names.size(); ++place)
      axes[place].push_back(names[place] == on_faces ? faces : centres);
  }
  return axes;
}

// Gives records as their file is to have them, a slab of one variable at a time.
class PlaneReader {
 public:
  // `part` begins with the record's number in its stretch.
  using Visitor =
      std::function<void(Index variable, std::vector<Range> part, std::span<const double>)>;

  PlaneReader(const PlaneSettings& plane, const Case& settings)
      : plane_(plane),
        settings_(settings),
        lattice_(plane, settings.grid),
        stored_(plane.is_on_lattice()
                    ? std::array{lattice_.z.points(), Range{0, lattice_.x.count * lattice_.y.count}}
                    : axes_of(plane, settings.grid.cells())) {
    if (!plane.derived.empty()) readings_.emplace(settings, plane);
  }

  void read(ArraySource& arrays, const Stretch& stretch, Range records, const Visitor& visit) {
    const Index layers = plane_.layers(), in_layer = plane_.single_precision ? 2 : 1;
    const Range all{layers * (stretch.first + records.begin),
                    layers * (stretch.first + records.end)};
    for (const Box& slab : slabs_of({all, stored_[0], stored_[1]}, kRecordedValuesAtOnce)) {
      fetched_.resize(slab.size());
      const View values = View::packed(fetched_.data(), slab);
      const std::string name = plane_array(stretch.plane.value());
      const WordSum sum = arrays.read_summed(name, values);
      for (Index layer = slab.y.begin; layer < slab.y.end; ++layer) {
        const Index record = layer / layers - stretch.first, first = layer % layers * in_layer;
        for (Index variable = first; variable < std::min(first + in_layer, plane_.quantities());
             ++variable) {
          unpack({values.line(layer, slab.z.begin), static_cast<std::size_t>(values.stride_y)},
                 variable, stretch.instants[record], slab.z);
          const WordSum unpacked = word_sum(own_);
          visit(variable, part_of(record, slab.z), own_);
          require_as_read(word_sum(own_), unpacked, name);
        }
      }
      require_as_read(word_sum(values), sum, name);
    }
  }

 private:
  void unpack(std::span<const double> layer, Index variable, const Instant& at, Range rows) {
    const bool is_p = variable < std::ssize(plane_.variables) && plane_.variables[variable] == "p";
    const double mean = is_p ? at.mean_pressure : 0;
    const auto value_of = [&, is_single = plane_.single_precision](double stored) {
      return (is_single ? std::bit_cast<SinglePair>(stored)[variable % 2] : stored) - mean;
    };
    own_.resize(layer.size());
    if (!plane_.is_on_lattice()) {
      std::ranges::transform(layer, own_.begin(), value_of);
      if (plane_.aligned && plane_.normal != "x") shift_to_walls(own_, settings_, at.time);
      return;
    }
    const std::vector<double> response =
        readings_ ? readings_->response_to_pressure(variable, rows) : std::vector<double>();
    // A lattice is stored with y fastest.
    const Index heights = lattice_.y.count;
    const Index width = plane_.normal == "x" ? std::ssize(layer) / heights : lattice_.x.count;
    for (Index first = 0; first < std::ssize(layer); first += heights * width)
      for (Index y = 0; y < heights; ++y)
        for (Index n = 0; n < width; ++n) {
          const Index place = first + n * heights + y;
          own_[first + y * width + n] =
              value_of(layer[place]) - (response.empty() ? 0 : at.mean_pressure * response[place]);
        }
  }

  std::vector<Range> part_of(Index record, Range rows) const {
    if (!plane_.is_on_lattice()) return {{record, record + 1}, rows, stored_[1]};
    std::vector<Range> part{{record, record + 1}};
    for (const char axis : axes_in_file(plane_))
      part.push_back(axis == 'z' ? rows : along(lattice_, axis).points());
    return part;
  }

  const PlaneSettings& plane_;
  const Case& settings_;
  Lattice lattice_;
  std::array<Range, 2> stored_;  // the two axes of a layer
  std::optional<LatticeReadings> readings_;
  std::vector<double> fetched_, own_;
};

void write_new_records(JobResults& job, const SeriesOf<PlaneSettings>& series,
                       const std::vector<hdf5::Dataset>& datasets) {
  Index written = std::ssize(series.kept);
  DatasetSequence sources(job, series.datasets());
  PlaneReader reader(series.what, job.settings());
  for (Index number = 0; const Stretch& stretch : series.stretches) {
    reader.read(*sources.open(number++).arrays, stretch, {0, std::ssize(stretch.instants)},
                [&](Index variable, std::vector<Range> part, std::span<const double> values) {
                  part[0] = {written + part[0].begin, written + part[0].end};
                  datasets[variable].write(part, values.data());
                });
    written += std::ssize(stretch.instants);
  }
}

}  // namespace

PlaneSettings plane_in(const hdf5::Reader& file, const std::string& normal, const Case& settings) {
  PlaneSettings plane{.normal = normal,
                      .position = normal.empty() ? 0 : file.number("position").value(),
                      .every_time = file.number("every_time"),
                      .start_time = file.number("start_time").value(),
                      .single_precision = file.number("single_precision").value() != 0,
                      .aligned = file.number("aligned").value_or(0) != 0,
                      .end_time = file.number("end_time")};
  if (!plane.every_time) plane.every_steps = static_cast<Index>(file.number("every_steps").value());
  std::istringstream derived(file.text("derived").value_or(""));
  plane.derived.assign(std::istream_iterator<std::string>(derived), {});
  for (const ScalarSettings& scalar : settings.scalars) plane.variables.push_back(scalar.name);
  std::erase_if(plane.variables, [&](const std::string& name) {
    return !file.find(name) || std::ranges::count(plane.derived, name) > 0;
  });
  for (std::size_t axis = 0; axis < kAxes.size(); ++axis) {
    plane.stride[axis] = static_cast<Index>(file.number(attribute_of(axis, "stride")).value_or(1));
    if (const std::optional<double> from = file.number(attribute_of(axis, "from")))
      plane.ranges[axis] = {*from, file.number(attribute_of(axis, "to")).value()};
  }
  return plane;
}

void compare_plane(JobResults& job, SeriesOf<PlaneSettings>& series) {
  const PlaneSettings& plane = series.what;
  PlaneReader reader(plane, job.settings());
  series.compare(job, [&](ArraySource& arrays, const Stretch& stretch, Range records, Index kept) {
    bool is_same = true;
    reader.read(arrays, stretch, records,
                [&](Index variable, std::vector<Range> part, std::span<const double> values) {
                  std::vector<double> old(values.size());
                  const Index place = kept + part[0].begin - records.begin;
                  part[0] = {place, place + 1};
                  dataset_in(*series.earlier, names_in(plane)[variable]).read(part, old.data());
                  is_same = is_same && series.matches(values, old, plane.single_precision);
                });
    return is_same;
  });
}

void update_plane(JobResults& job, const SeriesOf<PlaneSettings>& series, const FolderLock& lock) {
  const PlaneSettings& plane = series.what;
  const Case& settings = job.settings();
  SeriesContents contents{
      .variables = names_in(plane),
      .lay_out = std::bind_front(lay_out, std::cref(plane), std::cref(settings.grid)),
      .write_new_records = std::bind_front(write_new_records, std::ref(job), std::cref(series))};
  const Lattice lattice(plane, settings.grid);
  for (const char axis : axes_in_file(plane)) contents.shape.push_back(along(lattice, axis).count);
  if (plane.single_precision) contents.numbers = hdf5::Writer::Numbers::single;
  if (plane.normal != "x" && !plane.aligned)
    contents.shifts =
        series.of_instants([&](const Instant& at) { return first_x_at(settings, at.time); });
  update_file(job, series, contents, lock);
  if (!plane.aligned) return;
  lock.require_held();
  update_film({series.path, axes_in_file(plane), contents.shape, plane.position, contents.variables,
               plane.single_precision, series.of_instants(&Instant::time)},
              lock.results());
}

}  // namespace millrace::inline files
