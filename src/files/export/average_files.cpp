#include "files/export/average_files.hpp"

#include <numbers>

#include "files/export/labels.hpp"
#include "files/export/writers.hpp"
#include "files/report/average_figures.hpp"

namespace millrace::inline files {
namespace {

// The datasets of one group. It has either all of the phases, or else only the last of a LocalPart.
class AverageGroup {
 public:
  AverageGroup(const hdf5::Writer& file, const Case& settings, const LocalAverage& average,
               const std::string& group, bool by_phase)
      : wanted_(average.shape().wanted), by_phase_(by_phase) {
    const Grid& grid = settings.grid;
    std::vector<hdf5::Dataset> axes;
    const auto add_axis = [&](const std::string& name, const std::vector<double>& values) {
      label_statistic(axes.emplace_back(file.axis(group + name, values)), name, {0, 1}, settings);
    };
    const double turn = 2 * std::numbers::pi / static_cast<double>(wanted_.phases);
    if (by_phase) add_axis("phase", evenly_spaced(0, turn, {0, wanted_.phases}));
    add_axis("y", centre_heights(grid, wanted_.heights));
    if (wanted_.keeps_z) add_axis("z", evenly_spaced(grid.dz() / 2, grid.dz(), {0, grid.nz}));
    if (wanted_.keeps_x) add_axis("x", evenly_spaced(grid.dx() / 2, grid.dx(), {0, grid.nx}));
    for (const auto& [name, dimension, why_no_values, why_no_errors] : average.quantities()) {
      std::string flat = name;
      std::ranges::replace(flat, '/', '_');
      label_statistic(values_.emplace_back(file.create(group + flat, axes)), name, dimension,
                      settings);
      label_statistic(errors_.emplace_back(file.create(group + flat + "_error", axes)),
                      "errors/" + name, dimension, settings);
      mark_withheld(values_.back(), why_no_values);
      mark_withheld(errors_.back(), why_no_errors);
    }
  }

  void write(const LocalPart& part) const {
    std::vector<Range> where;
    if (by_phase_) where.push_back({0, wanted_.phases});
    where.push_back(
        {part.places.y.begin - wanted_.heights.begin, part.places.y.end - wanted_.heights.begin});
    if (wanted_.keeps_z) where.push_back(part.places.z);
    if (wanted_.keeps_x) where.push_back(part.places.x);
    for (std::size_t n = 0; n < values_.size(); ++n) {
      const auto& [values, errors] = part.quantities[n];
      const Index first = by_phase_ ? 0 : std::ssize(values) - part.places.size();
      values_[n].write(where, &values[first]);
      errors_[n].write(where, &errors[first]);
    }
  }

 private:
  const AverageSettings& wanted_;
  bool by_phase_;
  std::vector<hdf5::Dataset> values_, errors_;
};

// Both the file's attributes and its entry in the summary.
Json facts_of(const LocalAverage& average) {
  const Window& total = average.total();
  Json facts{{"samples", total.samples},
             {"first_time", total.first_time},
             {"last_time", total.last_time},
             {"batches", average.batches()},
             {"largest_error", average.largest_error()},
             {"converged", average.shortfall().fault.empty()},
             {"verdict", average.verdict()}};
  if (const AverageSettings& wanted = average.shape().wanted; wanted.phases > 1)
    facts.update({{"period", wanted.period}, {"wavenumber", wanted.wavenumber}});
  return facts;
}

void set_attributes(const hdf5::Writer& file, const Json& facts) {
  for (const auto& [name, value] : facts.items()) {
    if (value.is_string())
      file.set(name, value.get<std::string>());
    else if (value.is_number_float())
      file.set(name, value.get<double>());
    else
      file.set(name, value.is_boolean() ? Index{value.get<bool>() ? 1 : 0} : value.get<Index>());
  }
}

}  // namespace

void write_averages(const JobResults& job, const StoredDataset& save, Statistics& statistics,
                    TwoPasses& passes, OverviewParts& overview) {
  const Case& settings = job.settings();
  std::vector<Shortfall> shortfalls;
  for (Index number = 0; number < std::ssize(local_averages_of(settings)); ++number) {
    LocalAverage average(settings, number, observed_in(save).windows, statistics.convergence());
    const std::string name = fmt::format("averages_{}.h5", number + 1);
    hdf5::Writer file(passes.folder() / name);
    describe(file, job);
    file.label_with({});
    AverageFigures figures(settings, average, number);
    {
      const bool by_phase = average.shape().wanted.phases > 1;
      std::vector<AverageGroup> groups{{file, settings, average, "", by_phase}};
      if (by_phase) groups.emplace_back(file, settings, average, "all_phases/", false);
      average.read(*save.arrays, [&](const LocalPart& part) {
        for (const AverageGroup& group : groups) group.write(part);
        figures.take(part);
      });
    }
    Json facts = facts_of(average);
    set_attributes(file, facts);
    passes.commit(file.close());
    facts["file"] = name;
    overview.summary["averages"].push_back(facts);
    figures.add_to(overview.figures);
    shortfalls.push_back(average.shortfall());
  }
  statistics.count_in(shortfalls);
}

}  // namespace millrace::inline files
