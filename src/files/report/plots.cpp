#include "files/report/plots.hpp"

#include <cmath>
#include <functional>

#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "analysis/statistics/withheld.hpp"
#include "files/export/writers.hpp"
#include "files/report/profile_figures.hpp"
#include "files/report/slices.hpp"
#include "files/report/spectrum_figures.hpp"
#include "files/report/surface_figures.hpp"
#include "files/report/whole_height_figures.hpp"

namespace millrace::inline files {
namespace {

using Values = std::vector<double>;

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
  const Units units = units_of(job.settings());
  const Json time_axis = linear(fmt::format("time ({})", units.time));
  std::vector<Json> friction{curve("Reτ", time, column(&Row::re_tau))};
  if (statistics != nullptr && statistics->total().samples > 0)
    friction.push_back(guide("average",
                             {statistics->total().first_time, statistics->total().last_time},
                             {statistics->re_tau(), statistics->re_tau()}));
  figures.push_back(figure("Friction Reynolds number", time_axis, linear("Reτ"), friction));
  figures.push_back(figure(counts_wave_as_turbulence(job.settings())
                               ? "Energy of the turbulence and the walls' wave"
                               : "Turbulent energy",
                           time_axis, linear(fmt::format("energy ({})", units.energy)),
                           {curve("energy", time, column(&Row::turbulent_energy))}));
}

void add_profiles(const Statistics& statistics, const Case& settings, Json& figures) {
  add_whole_height_figures(statistics, settings, figures);
  add_surface_figures(statistics, settings, figures);
  if (!statistics.has_wall_units()) return;
  WallProfiles profiles = wall_profiles_of(statistics, settings);
  // A laminar flow's fluctuations are only rounding errors.
  const bool laminar = std::ranges::max(profiles.columns.at("vv")) < 1e-20;
  std::erase_if(profiles.columns, [&](const auto& of) {
    return laminar && of.first != "u_mean" && of.first != "moments_speed";
  });
  add_profile_figures(profiles, figures);
  if (!laminar) add_spectrum_figures(statistics, settings, figures);
}

// The numbers of the walls that a plain channel lacks, as in " The Nusselt number of heat is...".
std::string about_walls(const Statistics& statistics, const Case& settings) {
  std::string text;
  const auto add = [&](const std::string& words, const std::string& name) {
    const Quantity* quantity = statistics.find(name);
    if (quantity == nullptr || std::isnan(quantity->values[0])) return;
    text += fmt::format(" {} is {:.4g} at the bottom", words, quantity->values[0]);
    text += settings.walls.open || std::isnan(quantity->values[1])
                ? "."
                : fmt::format(", and {:.4g} at the top.", quantity->values[1]);
  };
  if (!statistics.symmetry().folds && statistics.has_wall_units()) add("Reτ", "walls/re_tau");
  add("The stress's veer in degrees", "walls/veer");
  add("The power spent on each unit of area", "walls/power");
  add("The roughness function", "walls/roughness_function");
  add("The roughness length", "walls/roughness_length");
  add("The Obukhov length", "walls/obukhov_length");
  for (const ScalarSettings& scalar : settings.scalars)
    add("The Nusselt number of " + scalar.name, group_of(scalar) + "nusselt");
  return text;
}

std::string note_on(const Statistics* statistics, const Case& settings) {
  if (statistics == nullptr) return "Profiles and slices need a save, and the job has none.";
  if (statistics->total().samples == 0)
    return fmt::format(
        "There are no statistics yet: they start at t = {:g}, with a sample every {} steps.",
        settings.statistics.start_time.value_or(0), settings.statistics.every_steps);
  const Convergence& convergence = statistics->convergence();
  return fmt::format(
      "{} The average covers t = {:.5g} to {:.5g}, or {:.3g} eddy turnovers{}.{} {} {}",
      convergence.verdict, convergence.total.first_time, convergence.total.last_time,
      convergence.turnovers, convergence.transient_end ? ", and leaves out the transient" : "",
      about_walls(*statistics, settings),
      !statistics->has_wall_units()  ? "There is no mean wall stress, and so no wall units."
      : statistics->symmetry().folds ? "Profiles against y⁺ are folded over both halves."
                                     : "Profiles against y⁺ are of the lower wall.",
      convergence.batches == 0
          ? "It is too short for error bands."
          : fmt::format("Bands are two standard errors, from {} batches.", convergence.batches));
}

}  // namespace

Json plots_of(JobResults& job, const StoredDataset* save, const Statistics* statistics) {
  const Case& settings = job.settings();
  Json figures = Json::array();
  if (save != nullptr) figures.push_back(side_view(*save, units_of(settings)));
  add_history(job, statistics, figures);
  if (statistics != nullptr && statistics->total().samples > 0)
    add_profiles(*statistics, settings, figures);
  if (save != nullptr)
    figures.push_back(top_view(*save, spectra_planes(settings).front(), units_of(settings)));
  remove_unknown_curves(figures);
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
