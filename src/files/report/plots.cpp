#include "files/report/plots.hpp"

#include <cmath>
#include <functional>

#include "analysis/statistics/local_average.hpp"
#include "analysis/statistics/scalar_quantities.hpp"
#include "analysis/statistics/walls.hpp"
#include "analysis/statistics/withheld.hpp"
#include "case/relief.hpp"
#include "case/units.hpp"
#include "files/export/writers.hpp"
#include "files/report/profile_figures.hpp"
#include "files/report/slices.hpp"
#include "files/report/spectrum_figures.hpp"
#include "files/report/surface_figures.hpp"
#include "files/report/whole_height_figures.hpp"
#include "physics/starts.hpp"

namespace millrace::inline files {
namespace {

using Values = std::vector<double>;

// Means over equal runs of rows, so that its size is bounded.
std::vector<Row> history_of(const RowSource& rows) {
  std::vector<Row> means;
  Index run = 1, in_last = 1;
  const auto blend = [](Row& mean, const Row& row, double share) {
    for (const auto& [name, column] : kRowColumns)
      mean.*column += share * (row.*column - mean.*column);
  };
  rows([&](const Row& row) {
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

void add_history(const Case& settings, const std::vector<Row>& rows, const Json& average,
                 Json& figures) {
  const auto column = [&](double Row::*member) {
    Values values(rows.size());
    std::transform(rows.begin(), rows.end(), values.begin(), std::mem_fn(member));
    return values;
  };
  const Values time = column(&Row::time);
  const Units units = units_of(settings);
  const Json time_axis = linear(fmt::format("time ({})", units.time));
  std::vector<Json> friction{
      curve(has_ambient(settings) ? "whole box" : "Reτ", time, column(&Row::re_tau))};
  if (!average.is_null()) friction.push_back(average);
  figures.push_back(figure("Friction Reynolds number", time_axis, linear("Reτ"), friction));
  figures.push_back(figure(counts_wave_as_turbulence(settings)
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
    return laminar && !of.first.ends_with("u_mean") && !of.first.ends_with("_speed");
  });
  add_profile_figures(profiles, figures);
  if (!laminar) add_spectrum_figures(statistics, settings, figures);
}

// The numbers of the walls that a plain channel lacks, as in " The Nusselt number of heat is...".
std::string about_walls(const Statistics& statistics, const Case& settings) {
  std::string text;
  const auto add = [&](const std::string& words, const std::string& name, const char* unit = "") {
    const Quantity* quantity = statistics.find(name);
    if (quantity == nullptr || std::isnan(quantity->values[0])) return;
    const auto at = [&](std::size_t wall) {
      const bool has_error = wall < quantity->errors.size() && quantity->errors[wall] > 0;
      return fmt::format("{:.4g}{}{}", quantity->values[wall],
                         has_error ? fmt::format(" ± {:.2g}", quantity->errors[wall]) : "", unit);
    };
    text += fmt::format(" {} is {} at the bottom", words, at(0));
    text += settings.walls.open || std::isnan(quantity->values[1])
                ? "."
                : fmt::format(", and {} at the top.", at(1));
  };
  if (!statistics.symmetry().folds && statistics.has_wall_units()) add("Reτ", "walls/re_tau");
  add("The stress's veer in degrees", "walls/veer");
  add("The power spent on each unit of area", "walls/power");
  add("The roughness function", "walls/roughness_function");
  add("The roughness length", "walls/roughness_length", " h");
  add("The Obukhov length", "walls/obukhov_length", " h");
  for (const ScalarSettings& scalar : settings.scalars)
    add("The Nusselt number of " + scalar.name, group_of(scalar) + "nusselt");
  return text.find("±") == std::string::npos ? text : text + " Each ± there is one standard error.";
}

std::string_view about_heights(const Statistics& statistics, const Case& settings) {
  if (std::isnan(statistics.re_tau())) return "There are no wall units.";
  if (!statistics.has_wall_units()) return "There is no mean wall stress, and so no wall units.";
  if (statistics.symmetry().folds) return "Profiles against y⁺ are folded over both halves.";
  if (!relief_of(settings).exists()) return "Profiles against y⁺ are of the lower wall.";
  return "Heights and y⁺ count from the ground's mean height. The mean velocities and their "
         "variances are of the fluid alone; below the crests, all other profiles and the spectra "
         "include the solid ground, where the velocity is 0.";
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
      about_walls(*statistics, statistics->settings()),
      about_heights(*statistics, statistics->settings()),
      convergence.batches() == 0
          ? "It is too short for error bands."
          : fmt::format("Bands are two standard errors, from {} batches.", convergence.batches()));
}

FlowFigures figures_of(const Case& settings, const StoredDataset* field,
                       const Statistics* statistics) {
  FlowFigures flow{.note = note_on(statistics, settings)};
  if (statistics != nullptr && statistics->total().samples > 0) {
    flow.average = guide(has_ambient(settings) ? "the inflow's average" : "average",
                         {statistics->total().first_time, statistics->total().last_time},
                         {statistics->re_tau(), statistics->re_tau()});
    add_profiles(*statistics, statistics->settings(), flow.others);
  }
  if (field == nullptr) return flow;
  flow.side_view = side_view(*field, settings);
  flow.others.push_back(top_view(*field, spectra_planes(settings).front(), settings));
  return flow;
}

// Gives u, whichever array is asked for.
class BuiltInStart : public ArraySource {
 public:
  explicit BuiltInStart(const Case& settings) : settings_(settings) {}

  void read(std::string_view /*name*/, const View& into) override {
    std::vector<double> v(into.box.size()), w(into.box.size());
    fill_start(settings_,
               {into, View::packed(v.data(), into.box), View::packed(w.data(), into.box)});
  }

 private:
  const Case& settings_;
};

// The local averages are read only if other rules judged them.
std::vector<Shortfall> shortfalls_in(const StoredDataset& save, const Case& settings,
                                     const ObservedSummary& observed, const Convergence& planes) {
  constexpr Index kMostValues = Index{16} << 20;
  const auto stored = save.header.scalars.find("convergence");
  if (!planes.converged || (stored != save.header.scalars.end() &&
                            !stored_verdict(parse_cbor(stored->second)).contains("outdated")))
    return observed.shortfalls;
  std::vector<Shortfall> found(
      local_averages_of(settings).size(),
      {"the sums are an earlier release's, and so many that only `export` judges them"});
  for (Index number = 0; number < std::ssize(found); ++number) {
    LocalAverage average(settings, number, observed.windows, planes);
    if (average.shape().places.size() * average.shape().width > kMostValues) continue;
    average.read(*save.arrays, [](const LocalPart&) {});
    found[number] = average.shortfall();
  }
  return found;
}

}  // namespace

FlowFigures figures_of_save(const Case& settings, const StoredDataset& save) {
  const ObservedSummary observed = observed_in(save);
  Statistics statistics(settings, observed.windows, *save.arrays);
  statistics.count_in(shortfalls_in(save, settings, observed, statistics.convergence()));
  FlowFigures flow = figures_of(settings, &save, &statistics);
  flow.statistics = statistics.convergence();
  return flow;
}

FlowFigures figures_of_start(const Case& settings) {
  if (settings.initial.kind == StartKind::file || settings.initial.kind == StartKind::job)
    return figures_of(settings, nullptr, nullptr);
  const StoredDataset start{.header = {.field = {.grid = settings.grid}},
                            .arrays = std::make_shared<BuiltInStart>(settings)};
  FlowFigures flow = figures_of(settings, &start, nullptr);
  flow.note =
      "Profiles and slices of later times need a save, and the job has none. The pictures are of "
      "its start.";
  return flow;
}

Json plots_of(const Case& settings, const RowSource& rows, const FlowFigures& flow) {
  Json figures = Json::array();
  if (!flow.side_view.is_null()) figures.push_back(flow.side_view);
  add_history(settings, history_of(rows), flow.average, figures);
  figures.insert(figures.end(), flow.others.begin(), flow.others.end());
  remove_unknown_curves(figures);
  return {{"figures", std::move(figures)}, {"note", flow.note}, {"statistics", flow.statistics}};
}

Json plots_of(JobResults& job, const StoredDataset* save, const Statistics* statistics) {
  return plots_of(job.settings(), std::bind_front(&JobResults::for_each_row, &job),
                  figures_of(job.settings(), save, statistics));
}

}  // namespace millrace::inline files
