// The statistics as HDF5 and as CSV.
#include <functional>

#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

using Numbers = hdf5::Writer::Numbers;

// The statistics in one system of units.
struct Table {
  const Statistics& statistics;
  const Case& settings;
  bool wall_units;

  Quantity scaled(const Quantity& quantity) const {
    return wall_units ? statistics.in_wall_units(quantity) : quantity;
  }
  Coordinate coordinate(Abscissa abscissa) const {
    const Coordinate plain = coordinate_of(abscissa, settings);
    return wall_units ? statistics.in_wall_units(plain) : plain;
  }
};

// xarray opens one group at a time, and finds coordinates only there. So each group has its own.
class Axes {
 public:
  explicit Axes(const hdf5::Writer& file) : file_(file) {}

  // In the group of the dataset `path`.
  hdf5::Dataset beside(const std::string& path, const Coordinate& coordinate) {
    const std::string axis = Path(path).replace_filename(coordinate.name);
    if (!made_.contains(axis)) made_.emplace(axis, file_.axis(axis, coordinate.values));
    return made_.at(axis);
  }

 private:
  const hdf5::Writer& file_;
  std::map<std::string, hdf5::Dataset> made_;
};

void add_table(const hdf5::Writer& file, const Table& table) {
  const std::string group = table.wall_units ? "wall_units/" : "";
  Axes made(file);
  for (const Abscissa abscissa : {Abscissa::spectra_y, Abscissa::kx, Abscissa::kz})
    made.beside(group, table.coordinate(abscissa));
  for (const Quantity& plain : table.statistics.quantities()) {
    const Quantity quantity = table.scaled(plain);
    const auto add = [&](const std::string& path, const std::vector<double>& values) {
      std::vector<hdf5::Dataset> axes;
      for (const Abscissa abscissa : quantity.abscissae)
        axes.push_back(made.beside(path, table.coordinate(abscissa)));
      file.add(path, axes, values);
    };
    add(group + quantity.name, quantity.values);
    if (!quantity.errors.empty()) add(group + "errors/" + quantity.name, quantity.errors);
  }
}

void add_windows(const hdf5::Writer& file, const Table& table) {
  const Statistics& statistics = table.statistics;
  const auto y = file.axis("windows/y", table.coordinate(Abscissa::y).values);
  const std::vector<Window>& windows = statistics.windows();
  const Index count = std::ssize(windows);
  const auto axis = file.axis("windows/window", evenly_spaced(0, 1, {0, count}), Numbers::whole);
  const auto add = [&](const std::string& name, auto Window::*member, Numbers numbers) {
    std::vector<double> values(count);
    std::transform(windows.begin(), windows.end(), values.begin(), std::mem_fn(member));
    file.add("windows/" + name, {axis}, values, numbers);
  };
  add("first_time", &Window::first_time, Numbers::real);
  add("last_time", &Window::last_time, Numbers::real);
  add("weight", &Window::weight, Numbers::real);
  add("samples", &Window::samples, Numbers::whole);

  std::map<std::string, std::vector<double>> profiles;
  for (Index window = 0; window < count; ++window)
    for (const Quantity& quantity : statistics.quantities_of_window(window))
      if (quantity.name.find('/') == std::string::npos || quantity.name == "moments/w_mean") {
        std::vector<double>& all = profiles[Path(quantity.name).filename()];
        all.insert(all.end(), quantity.values.begin(), quantity.values.end());
      }
  for (const auto& [name, values] : profiles) file.add("windows/" + name, {axis, y}, values);
}

// The quantities that run over `abscissae`, with a row for each place. Names lose their `group`.
void write_csv(const Table& table, const std::vector<Abscissa>& abscissae, std::string_view group,
               const Path& path) {
  std::vector<Quantity> columns;
  for (const Quantity& quantity : table.statistics.quantities())
    if (quantity.abscissae == abscissae) columns.push_back(table.scaled(quantity));
  if (columns.empty()) return;
  std::vector<Coordinate> coordinates;
  CsvFile file(path);
  for (const Abscissa abscissa : abscissae) {
    coordinates.push_back(table.coordinate(abscissa));
    file.cell(abscissa == Abscissa::spectra_y ? "y" : coordinates.back().name);
  }
  for (const Quantity& quantity : columns) {
    std::string name = quantity.name.substr(quantity.name.starts_with(group) ? group.size() : 0);
    std::ranges::replace(name, '/', '_');
    file.cell(name);
    file.cell(name + "_error");
  }
  file.end_row();
  const std::size_t rows = columns.front().values.size();
  for (std::size_t row = 0; row < rows; ++row) {
    std::size_t run = rows;
    for (const Coordinate& coordinate : coordinates) {
      run /= coordinate.values.size();
      file.cell(coordinate.values[row / run % coordinate.values.size()]);
    }
    for (const Quantity& quantity : columns) {
      file.cell(quantity.values[row]);
      file.cell(quantity.errors[row]);
    }
    file.end_row();
  }
  file.commit();
}

void add_attributes(const hdf5::Writer& file, const Statistics& statistics) {
  const Window& total = statistics.total();
  const Convergence& convergence = statistics.convergence();
  file.set("samples", total.samples);
  file.set("budget_samples", total.budget_samples);
  file.set("first_time", total.first_time);
  file.set("last_time", total.last_time);
  file.set("spectrogram_first_time", statistics.bulky_total().first_time);
  file.set("spectrogram_last_time", statistics.bulky_total().last_time);
  file.set("batches", convergence.batches);
  file.set("turnovers", convergence.turnovers);
  file.set("converged", Index{convergence.converged ? 1 : 0});
  file.set("verdict", convergence.verdict);
  file.set("friction_velocity", statistics.friction_velocity());
  file.set("re_tau", statistics.re_tau());
  file.set("re_tau_error", statistics.re_tau_error());
}

}  // namespace

void write_statistics(const JobResults& job, const Statistics& statistics, const Path& folder) {
  hdf5::Writer file(folder / "statistics.h5");
  describe(file, job);
  add_attributes(file, statistics);

  const Table table{statistics, job.settings(), false};
  add_table(file, table);
  if (statistics.total().samples > 0) add_windows(file, table);
  write_csv(table, {Abscissa::y}, "", folder / "statistics.csv");
  write_csv(table, {Abscissa::boundary_y}, "", folder / "walls.csv");
  write_csv(table, {Abscissa::spectra_y, Abscissa::kx}, "spectra/x/", folder / "spectra_x.csv");
  write_csv(table, {Abscissa::spectra_y, Abscissa::kz}, "spectra/z/", folder / "spectra_z.csv");

  const Path whole = folder / "statistics_wall_units.csv",
             folded = folder / "statistics_folded.csv";
  if (statistics.has_wall_units()) {
    const Table wall_table{statistics, job.settings(), true};
    add_table(file, wall_table);
    write_csv(wall_table, {Abscissa::y}, "", whole);
    write_csv(wall_table, {Abscissa::lower_y}, "folded/", folded);
  } else {
    for (const Path& stale : {whole, folded}) std::filesystem::remove(stale);
  }
  file.commit();
}

}  // namespace millrace::inline files
