#include "files/report/plots.hpp"

#include <cmath>
#include <functional>
#include <numbers>

#include "analysis/statistics/spectra.hpp"
#include "base/json.hpp"
#include "files/export/writers.hpp"
#include "files/report/slices.hpp"

namespace millrace::inline files {
namespace {

constexpr std::size_t kMostPoints = 500;  // of a curve

using Values = std::vector<double>;

// Six digits are more than a picture shows, and a third of the text.
Json thinned(const Values& values) {
  Json kept = Json::array();
  // The first points matter most on a logarithmic axis.
  const std::size_t widest = values.size() / kMostPoints;
  for (std::size_t i = 0; i < values.size(); i += 1 + std::min(i / 32, widest))
    kept.push_back(std::strtod(fmt::format("{:.6g}", values[i]).c_str(), nullptr));
  return kept;
}

Json curve(std::string_view name, const Values& x, const Values& y, const Values& errors = {}) {
  Json series{{"name", name}, {"x", thinned(x)}, {"y", thinned(y)}};
  if (!errors.empty()) series["error"] = thinned(errors);
  return series;
}

Json guide(std::string_view name, const Values& x, const Values& y) {
  Json series = curve(name, x, y);
  series["guide"] = true;
  return series;
}

Json linear(std::string_view label) { return {{"label", label}}; }
Json logarithmic(std::string_view label) { return {{"label", label}, {"log", true}}; }

Json figure(std::string_view title, const Json& x, const Json& y, const std::vector<Json>& series) {
  return {{"title", title}, {"x", x}, {"y", y}, {"series", series}};
}

// Means over equal runs of rows, so that its size is bounded.
std::vector<Row> history_of(JobResults& job) {
  std::vector<Row> means;
  Index run = 1, in_last = 1;
  const auto blend = [](Row& mean, const Row& row, double share) {
    for (const auto& [name, column] : kRowColumns)
      mean.*column += share * (row.*column - mean.*column);
  };
  job.for_each_row([&](const Row& row) {
    if (in_last < run) return blend(means.back(), row, 1 / static_cast<double>(++in_last));
    if (means.size() == kMostPoints) {
      for (std::size_t i = 0; i < kMostPoints / 2; ++i) {
        means[i] = means[2 * i];
        blend(means[i], means[2 * i + 1], 0.5);
      }
      means.resize(kMostPoints / 2);
      run *= 2;
    }
    means.push_back(row);
    in_last = 1;
  });
  return means;
}

void add_history(JobResults& job, const Statistics* statistics, Json& figures) {
  const std::vector<Row> rows = history_of(job);
  const auto column = [&](double Row::*member) {
    Values values(rows.size());
    std::transform(rows.begin(), rows.end(), values.begin(), std::mem_fn(member));
    return values;
  };
  const Values time = column(&Row::time);
  std::vector<Json> friction{curve("Reτ", time, column(&Row::re_tau))};
  if (statistics != nullptr && statistics->total().samples > 0)
    friction.push_back(guide("average",
                             {statistics->total().first_time, statistics->total().last_time},
                             {statistics->re_tau(), statistics->re_tau()}));
  figures.push_back(figure("Friction Reynolds number", linear("time"), linear("Reτ"), friction));
  figures.push_back(figure("Turbulent energy", linear("time"), linear("energy"),
                           {curve("energy", time, column(&Row::turbulent_energy))}));
}

// Figures in wall units.
class ProfileFigures {
 public:
  ProfileFigures(const Statistics& statistics, const Case& settings)
      : statistics_(statistics), settings_(settings), grid_(settings.grid) {
    for (Index j = 0; j < grid_.ny() && grid_.y(j) <= 0; ++j)
      y_plus_.push_back((1 + grid_.y(j)) * statistics.re_tau());
  }

  // Then the fluctuations are only rounding errors.
  bool is_laminar() const {
    const Values variance = in_wall_units("vv").values;
    return *std::max_element(variance.begin(), variance.end()) < 1e-20;
  }

  Json mean_velocity() const {
    std::vector<Json> series{lower_half("U⁺", in_wall_units("u_mean"))};
    if (const double re_tau = statistics_.re_tau(); re_tau > 60)
      series.push_back(guide("ln(y⁺) / 0.41 + 5.2", {10, re_tau},
                             {std::log(10) / 0.41 + 5.2, std::log(re_tau) / 0.41 + 5.2}));
    return figure("Mean velocity", logarithmic("y⁺"), linear("U⁺"), series);
  }

  Json fluctuations() const {
    std::vector<Json> series;
    for (const std::string name : {"u", "v", "w"}) {
      Quantity rms = in_wall_units(name + name);
      for (double& value : rms.values) value = std::sqrt(value);
      for (std::size_t j = 0; j < rms.errors.size(); ++j) rms.errors[j] /= 2 * rms.values[j];
      series.push_back(lower_half(name, rms));
    }
    return figure("Velocity fluctuations", linear("y⁺"), linear("rms / uτ"), series);
  }

  Json stress_balance() const {
    const Values y = centre_heights(grid_, grid_.cells().y);
    Quantity turbulent = in_wall_units("uv");
    for (double& value : turbulent.values) value = -value;
    const Quantity viscous = in_wall_units("stress/viscous"), total = in_wall_units("stress/total");
    const double sign = std::copysign(1, total.values.front());
    return figure("Shear stress balance", linear("y"), linear("stress / uτ²"),
                  {curve("turbulent", y, turbulent.values, turbulent.errors),
                   curve("viscous", y, viscous.values, viscous.errors),
                   curve("total", y, total.values, total.errors),
                   guide("steady total", {-1, 1}, {sign, -sign})});
  }

  Json energy_budget() const {
    constexpr std::string_view kGroup = "budgets/k/";
    std::vector<Json> series;
    for (const Quantity& term : statistics_.quantities()) {
      if (!term.name.starts_with(kGroup)) continue;
      std::string name = term.name.substr(kGroup.size());
      // Incompressibility makes it zero.
      if (name == "pressure_strain") continue;
      std::replace(name.begin(), name.end(), '_', ' ');
      series.push_back(lower_half(name, statistics_.in_wall_units(term)));
      if (name == "residual") series.back()["guide"] = true;
    }
    return figure("Budget of turbulent energy", logarithmic("y⁺"), linear("rate ν / uτ⁴"), series);
  }

  Json per_variable(std::string_view title, std::string_view group) const {
    std::vector<Json> series;
    series.reserve(kVariableCount);
    for (const Variable variable : kVariables)
      series.push_back(lower_half(name_of(variable),
                                  in_wall_units(fmt::format("{}/{}", group, name_of(variable)))));
    return figure(title, logarithmic("y⁺"), linear(group), series);
  }

  // At the lowest of the heights, without the mean mode.
  Json spectrum(char axis) const {
    const SpectrumShape shape(grid_);
    const Index modes = axis == 'x' ? shape.x_modes : shape.z_modes;
    const double spacing = 2 * std::numbers::pi / (axis == 'x' ? grid_.lx : grid_.lz);
    const auto density = [&](const Values& energies) {
      Values values;
      for (Index k = 1; k < modes && !energies.empty(); ++k)
        values.push_back(energies[k] / spacing);
      return values;
    };
    std::vector<Json> series;
    for (const char* name : {"uu", "vv", "ww", "pp"}) {
      const Quantity energy = in_wall_units(fmt::format("spectra/{}/{}", axis, name));
      series.push_back(curve(name, evenly_spaced(0, spacing, {1, modes}), density(energy.values),
                             density(energy.errors)));
    }
    const double height = 1 - std::abs(grid_.y(spectra_planes(settings_).front()));
    return figure(fmt::format("Spectra in {} at y⁺ = {:.0f}", axis, height * statistics_.re_tau()),
                  logarithmic(fmt::format("k{} h", axis)), logarithmic("E⁺ / h"), series);
  }

 private:
  Quantity in_wall_units(std::string_view name) const {
    return statistics_.in_wall_units(*statistics_.find(name));
  }

  Json lower_half(std::string_view name, Quantity quantity) const {
    quantity.values.resize(y_plus_.size());
    if (!quantity.errors.empty()) quantity.errors.resize(y_plus_.size());
    return curve(name, y_plus_, quantity.values, quantity.errors);
  }

  const Statistics& statistics_;
  const Case& settings_;
  const Grid& grid_;
  Values y_plus_;
};

void add_profiles(const Statistics& statistics, const Case& settings, Json& figures) {
  const ProfileFigures profiles(statistics, settings);
  figures.push_back(profiles.mean_velocity());
  figures.push_back(profiles.stress_balance());
  if (profiles.is_laminar()) return;
  figures.push_back(profiles.fluctuations());
  if (statistics.total().budget_samples > 0) figures.push_back(profiles.energy_budget());
  for (const char axis : {'x', 'z'}) figures.push_back(profiles.spectrum(axis));
  figures.push_back(profiles.per_variable("Skewness", "skewness"));
}

std::string note_on(const Statistics* statistics, const Case& settings) {
  if (statistics == nullptr) return "Profiles and slices appear once the job has saved.";
  if (statistics->total().samples == 0)
    return fmt::format(
        "There are no statistics yet: they start at t = {:g}, with a sample every {} steps.",
        settings.statistics.start_time.value_or(0), settings.statistics.every_steps);
  if (!statistics->has_wall_units()) return "There is no wall stress, and so no wall units.";
  if (statistics->convergence().batches == 0) return "The average is too short for error bands.";
  return fmt::format(
      "Profiles against y⁺ are of the lower wall. Bands are two standard errors, from {} batches.",
      statistics->convergence().batches);
}

}  // namespace

Json plots_of(JobResults& job, const StoredDataset* save, const Statistics* statistics) {
  const Case& settings = job.settings();
  Json figures = Json::array();
  if (save != nullptr) figures.push_back(side_view(*save));
  add_history(job, statistics, figures);
  if (statistics != nullptr && statistics->has_wall_units())
    add_profiles(*statistics, settings, figures);
  if (save != nullptr) figures.push_back(top_view(*save, spectra_planes(settings).front()));
  return {{"figures", figures}, {"note", note_on(statistics, settings)}};
}

Json plots_of(JobResults& job) {
  const std::optional<DatasetId> id = job.save();
  if (!id) return plots_of(job, nullptr, nullptr);
  const StoredDataset save = job.open(*id);
  const Statistics statistics(job.settings(), observed_in(save).windows, *save.arrays);
  return plots_of(job, &save, &statistics);
}

}  // namespace millrace::inline files
