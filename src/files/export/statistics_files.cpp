// The statistics as HDF5 and as CSV.
#include <functional>

#include "analysis/statistics/scalar_quantities.hpp"
#include "files/export/average_files.hpp"
#include "files/export/labels.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

using Numbers = hdf5::Writer::Numbers;

// The statistics in one system of units.
struct Table {
  const Statistics& statistics;
  const Case& settings;
  bool wall_units;
  TwoPasses& passes;

  std::string group() const { return wall_units ? "wall_units/" : ""; }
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
  Axes(const hdf5::Writer& file, const Table& table) : file_(file), table_(table) {}

  // In the group of the dataset `path`.
  hdf5::Dataset beside(const std::string& path, Abscissa abscissa) {
    const Coordinate coordinate = table_.coordinate(abscissa);
    const std::string own = Path(path).replace_filename(coordinate.name);
    if (made_.contains(own)) return made_.at(own);
    // In a tree, an axis cannot be shorter than one of the same name in a group above.
    const bool is_folded = abscissa == Abscissa::lower_y;
    const hdf5::Dataset axis = file_.axis(is_folded ? own + "_folded" : own, coordinate.values);
    label(axis, coordinate);
    if (is_folded) add_along(axis, own, coordinate);
    return made_.emplace(own, axis).first->second;
  }

  // As a plain variable. In a tree, xarray would hand an axis down to every group below, and refuse
  // the bands of the two-dimensional spectra, which have the same name.
  void list_wavenumbers(Abscissa abscissa, const char* axis) const {
    const Coordinate coordinate = table_.coordinate(abscissa);
    const hdf5::Dataset modes =
        file_.axis(table_.group() + axis, evenly_spaced(0, 1, {0, std::ssize(coordinate.values)}),
                   Numbers::whole);
    label(modes, {axis});
    add_along(modes, table_.group() + coordinate.name, coordinate);
  }

 private:
  void add_along(const hdf5::Dataset& axis, const std::string& path,
                 const Coordinate& coordinate) const {
    axis.set("coordinates", coordinate.name);
    label(file_.add(path, {axis}, coordinate.values), coordinate);
  }

  void label(const hdf5::Dataset& dataset, const Coordinate& coordinate) const {
    label_statistic(dataset, table_.group() + coordinate.name, coordinate.dimension,
                    table_.settings);
  }

  const hdf5::Writer& file_;
  const Table& table_;
  std::map<std::string, hdf5::Dataset> made_;
};

void add_table(const hdf5::Writer& file, const Table& table) {
  const std::string group = table.group();
  Axes made(file, table);
  made.beside(group, Abscissa::spectra_y);
  made.list_wavenumbers(Abscissa::kx, "x_mode");
  made.list_wavenumbers(Abscissa::kz, "z_mode");
  for (const Quantity& plain : table.statistics.quantities()) {
    const Quantity quantity = table.scaled(plain);
    const auto add = [&](const std::string& path, const std::vector<double>& values,
                         std::string_view why_withheld) {
      std::vector<hdf5::Dataset> axes;
      for (const Abscissa abscissa : quantity.abscissae)
        axes.push_back(made.beside(path, abscissa));
      const hdf5::Dataset dataset = file.add(path, axes, values);
      label_statistic(dataset, path, quantity.dimension, table.settings);
      mark_withheld(dataset, why_withheld);
    };
    add(group + quantity.name, quantity.values, quantity.why_no_values);
    if (!quantity.errors.empty())
      add(group + "errors/" + quantity.name, quantity.errors, quantity.why_no_errors);
  }
}

// The profiles that each window has, by their names there.
std::map<std::string, std::string> profiles_in_windows(const Case& settings) {
  std::map<std::string, std::string> names{{"w_mean", "moments/w_mean"}};
  for (const char* name : {"u_mean", "uu", "vv", "ww", "uv"}) names[name] = name;
  for (const ScalarSettings& scalar : settings.scalars)
    for (const char* name : {"mean", "variance", "flux_y", "total_flux"})
      names[fmt::format("scalars_{}_{}", scalar.name, name)] = group_of(scalar) + name;
  return names;
}

void add_windows(const hdf5::Writer& file, const Table& table) {
  constexpr Dimension kTime{-1, 1};
  const Statistics& statistics = table.statistics;
  const auto y = Axes(file, table).beside("windows/", Abscissa::y);
  const std::vector<Window>& windows = statistics.windows();
  const Index count = std::ssize(windows);
  const auto axis = file.axis("windows/window", evenly_spaced(0, 1, {0, count}), Numbers::whole);
  label_statistic(axis, "window", {}, table.settings);
  const auto add = [&](const std::string& name, auto of, Dimension dimension, Numbers numbers) {
    std::vector<double> values(count);
    std::ranges::transform(windows, values.begin(), std::identity(), of);
    label_statistic(file.add("windows/" + name, {axis}, values, numbers), name, dimension,
                    table.settings);
  };
  add("time", middle_time, kTime, Numbers::real);
  add("first_time", &Window::first_time, kTime, Numbers::real);
  add("last_time", &Window::last_time, kTime, Numbers::real);
  add("weight", &Window::weight, kTime, Numbers::real);
  add("samples", &Window::samples, {}, Numbers::whole);

  const auto names = profiles_in_windows(table.settings);
  std::map<std::string, std::vector<double>> profiles;
  for (Index window = 0; window < count; ++window) {
    const std::vector<Quantity> own = statistics.quantities_of_window(window);
    for (const auto& [name, path] : names)
      std::ranges::copy(find_quantity(own, path)->values, std::back_inserter(profiles[name]));
  }
  for (const auto& [name, path] : names) {
    const hdf5::Dataset dataset = file.add("windows/" + name, {axis, y}, profiles[name]);
    label_statistic(dataset, path, statistics.find(path)->dimension, table.settings);
    mark_withheld(dataset, statistics.find(path)->why_no_values);
    dataset.set("coordinates", "time");
  }
}

// The quantities that run over `abscissae`, with a row for each place. Names lose their `group`.
void write_csv(const Table& table, const std::vector<Abscissa>& abscissae, std::string_view group,
               const Path& path) {
  std::vector<Quantity> columns;
  for (const Quantity& quantity : table.statistics.quantities())
    if (quantity.abscissae == abscissae) columns.push_back(table.scaled(quantity));
  if (columns.empty()) return table.passes.set_aside(path);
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
  table.passes.commit(file.close());
}

void add_attributes(const hdf5::Writer& file, const Statistics& statistics) {
  const Window& total = statistics.total();
  const Convergence& convergence = statistics.convergence();
  file.set("samples", total.samples);
  file.set("budget_samples", total.budget_samples);
  file.set("first_time", total.first_time);
  file.set("last_time", total.last_time);
  const Window& bulky = statistics.bulky_total();
  file.set("spectrogram_first_time", bulky.samples > 0 ? bulky.first_time : std::nan(""));
  file.set("spectrogram_last_time", bulky.samples > 0 ? bulky.last_time : std::nan(""));
  file.set("batches", convergence.batches());
  file.set("turnovers", convergence.turnovers);
  file.set("converged", Index{convergence.converged ? 1 : 0});
  file.set("verdict", convergence.verdict);
  file.set("friction_velocity", statistics.friction_velocity());
  file.set("re_tau", statistics.re_tau());
  file.set("re_tau_error", statistics.re_tau_error());
  file.set("bulk_velocity", statistics.bulk_velocity());
  file.set("bulk_velocity_error", statistics.bulk_velocity_error());
}

}  // namespace

void write_statistics(const JobResults& job, const Statistics& statistics, TwoPasses& passes) {
  const Path& folder = passes.folder();
  hdf5::Writer file(folder / "statistics.h5");
  describe(file, job);
  file.label_with({});  // a statistic is labelled by its whole path and its dimension
  add_attributes(file, statistics);

  const Table table{statistics, statistics.settings(), false, passes};
  add_table(file, table);
  if (statistics.total().samples > 0) add_windows(file, table);
  write_csv(table, {Abscissa::y}, "", folder / "statistics.csv");
  write_csv(table, {Abscissa::boundary_y}, "", folder / "walls.csv");
  write_csv(table, {Abscissa::spectra_y, Abscissa::kx}, "spectra/x/", folder / "spectra_x.csv");
  write_csv(table, {Abscissa::spectra_y, Abscissa::kz}, "spectra/z/", folder / "spectra_z.csv");

  const Path whole = folder / "statistics_wall_units.csv",
             folded = folder / "statistics_folded.csv";
  if (statistics.has_wall_units()) {
    const Table wall_table{statistics, statistics.settings(), true, passes};
    add_table(file, wall_table);
    write_csv(wall_table, {Abscissa::y}, "", whole);
    write_csv(wall_table, {Abscissa::lower_y}, "folded/", folded);
  } else {
    for (const Path& stale : {whole, folded}) table.passes.set_aside(stale);
  }
  table.passes.commit(file.close());
}

}  // namespace millrace::inline files
