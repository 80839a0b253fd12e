// The statistics as HDF5 and as CSV.
#include <functional>
#include <numbers>

#include "analysis/statistics/spectra.hpp"
#include "files/export/writers.hpp"

namespace millrace::inline files {
namespace {

using Numbers = hdf5::Writer::Numbers;

bool is_spectrum(const Quantity& quantity) { return quantity.name.starts_with("spectra/"); }
bool is_spectrum_in_x(const Quantity& quantity) { return quantity.name.starts_with("spectra/x/"); }

// The quantities with their coordinates, in one system of units.
struct Table {
  std::vector<Quantity> quantities;
  std::vector<double> y, spectra_y, kx, kz;
};

Table in_case_units(const Statistics& statistics, const Case& settings) {
  const Grid& grid = settings.grid;
  const SpectrumShape shape(grid);
  Table table{.quantities = statistics.quantities(),
              .y = centre_heights(grid, grid.cells().y),
              .kx = evenly_spaced(0, 2 * std::numbers::pi / grid.lx, {0, shape.x_modes}),
              .kz = evenly_spaced(0, 2 * std::numbers::pi / grid.lz, {0, shape.z_modes})};
  for (const Index j : spectra_planes(settings)) table.spectra_y.push_back(grid.y(j));
  return table;
}

// Heights are from the lower wall.
Table in_wall_units(Table table, const Statistics& statistics) {
  for (Quantity& quantity : table.quantities) quantity = statistics.in_wall_units(quantity);
  for (auto* heights : {&table.y, &table.spectra_y})
    for (double& y : *heights) y = (y + 1) * statistics.re_tau();
  for (auto* wavenumbers : {&table.kx, &table.kz})
    for (double& k : *wavenumbers) k /= statistics.re_tau();
  return table;
}

// xarray opens one group at a time, and finds coordinates only there. So each group has its own.
class Axes {
 public:
  explicit Axes(const hdf5::Writer& file) : file_(file) {}

  // The axis `name` in the group of the dataset `path`.
  hdf5::Dataset beside(const std::string& path, const std::string& name,
                       std::span<const double> values) {
    const std::string axis = Path(path).replace_filename(name);
    if (!made_.contains(axis)) made_.emplace(axis, file_.axis(axis, values));
    return made_.at(axis);
  }

 private:
  const hdf5::Writer& file_;
  std::map<std::string, hdf5::Dataset> made_;
};

void add_table(const hdf5::Writer& file, const Table& table, const std::string& group,
               const std::string& unit) {
  Axes axes(file);
  axes.beside(group, "spectra_y" + unit, table.spectra_y);
  axes.beside(group, "kx" + unit, table.kx);
  axes.beside(group, "kz" + unit, table.kz);
  for (const Quantity& quantity : table.quantities) {
    const auto add = [&](const std::string& path, const std::vector<double>& values) {
      if (!is_spectrum(quantity))
        return file.add(path, {axes.beside(path, "y" + unit, table.y)}, values);
      const auto heights = axes.beside(path, "spectra_y" + unit, table.spectra_y);
      const auto modes = is_spectrum_in_x(quantity) ? axes.beside(path, "kx" + unit, table.kx)
                                                    : axes.beside(path, "kz" + unit, table.kz);
      file.add(path, {heights, modes}, values);
    };
    add(group + quantity.name, quantity.values);
    if (!quantity.errors.empty()) add(group + "errors/" + quantity.name, quantity.errors);
  }
}

void add_windows(const hdf5::Writer& file, const Statistics& statistics, const Table& table) {
  const auto y = file.axis("windows/y", table.y);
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
    for (const auto& [name, dimension, values, errors] : statistics.quantities_of_window(window))
      if (name.find('/') == std::string::npos || name == "moments/w_mean") {
        std::vector<double>& all = profiles[Path(name).filename()];
        all.insert(all.end(), values.begin(), values.end());
      }
  for (const auto& [name, values] : profiles) file.add("windows/" + name, {axis, y}, values);
}

void add_heading(CsvFile& file, std::string name, const Quantity& quantity) {
  std::replace(name.begin(), name.end(), '/', '_');
  file.cell(name);
  if (!quantity.errors.empty()) file.cell(name + "_error");
}

void add_value(CsvFile& file, const Quantity& quantity, std::size_t place) {
  file.cell(quantity.values[place]);
  if (!quantity.errors.empty()) file.cell(quantity.errors[place]);
}

void write_profiles_csv(const Table& table, std::string_view height, const Path& path) {
  CsvFile file(path);
  file.cell(height);
  for (const Quantity& quantity : table.quantities)
    if (!is_spectrum(quantity)) add_heading(file, quantity.name, quantity);
  file.end_row();
  for (std::size_t j = 0; j < table.y.size(); ++j) {
    file.cell(table.y[j]);
    for (const Quantity& quantity : table.quantities)
      if (!is_spectrum(quantity)) add_value(file, quantity, j);
    file.end_row();
  }
  file.commit();
}

void write_spectra_csv(const Table& table, const std::string& axis, const Path& folder) {
  const std::vector<double>& wavenumbers = axis == "x" ? table.kx : table.kz;
  std::vector<Quantity> spectra;
  std::copy_if(
      table.quantities.begin(), table.quantities.end(), std::back_inserter(spectra),
      [&](const Quantity& quantity) { return quantity.name.starts_with("spectra/" + axis); });
  CsvFile file(folder / fmt::format("spectra_{}.csv", axis));
  file.cell("y");
  file.cell("k" + axis);
  for (const Quantity& spectrum : spectra)
    add_heading(file, Path(spectrum.name).filename(), spectrum);
  file.end_row();
  std::size_t place = 0;
  for (const double y : table.spectra_y)
    for (const double k : wavenumbers) {
      file.cell(y);
      file.cell(k);
      for (const Quantity& spectrum : spectra) add_value(file, spectrum, place);
      file.end_row();
      ++place;
    }
  file.commit();
}

}  // namespace

void write_statistics(const JobResults& job, const Statistics& statistics, const Path& folder) {
  hdf5::Writer file(folder / "statistics.h5");
  describe(file, job);
  const Window& total = statistics.total();
  file.set("samples", total.samples);
  file.set("budget_samples", total.budget_samples);
  file.set("first_time", total.first_time);
  file.set("last_time", total.last_time);
  file.set("batches", statistics.batches());
  file.set("friction_velocity", statistics.friction_velocity());
  file.set("re_tau", statistics.re_tau());
  file.set("re_tau_error", statistics.re_tau_error());

  const Table table = in_case_units(statistics, job.settings());
  add_table(file, table, "", "");
  if (total.samples > 0) add_windows(file, statistics, table);
  write_profiles_csv(table, "y", folder / "statistics.csv");
  for (const char* axis : {"x", "z"}) write_spectra_csv(table, axis, folder);

  const Path wall_csv = folder / "statistics_wall_units.csv";
  if (statistics.has_wall_units()) {
    const Table wall_table = in_wall_units(table, statistics);
    add_table(file, wall_table, "wall_units/", "_plus");
    write_profiles_csv(wall_table, "y_plus", wall_csv);
  } else {
    std::filesystem::remove(wall_csv);
  }
  file.commit();
}

}  // namespace millrace::inline files
