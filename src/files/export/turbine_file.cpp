#include "files/export/turbine_file.hpp"

#include <numeric>

#include "case/terms/turbines.hpp"
#include "files/export/labels.hpp"
#include "files/export/writers.hpp"
#include "files/report/figures.hpp"

namespace millrace::inline files {
namespace {

using terms::Turbine;
using terms::Turbines;
using Numbers = hdf5::Writer::Numbers;

constexpr Index kRowsAtOnce = 1024;

struct TurbineQuantity {
  const char* name;
  Dimension dimension;
  double (*of)(const Turbine&, double velocity);
};

constexpr std::array<TurbineQuantity, 3> kOfTurbines{{
    {"velocity", {1}, [](const Turbine&, double velocity) { return velocity; }},
    {"thrust", {2, 2}, [](const Turbine& own, double velocity) { return own.thrust(velocity); }},
    {"power", {3, 2}, [](const Turbine& own, double velocity) { return own.power(velocity); }},
}};

// One quantity of every turbine, as the rows go by.
class TurbineSeries {
 public:
  TurbineSeries(hdf5::Dataset dataset, Index turbines, const Convergence& whole)
      : dataset_(std::move(dataset)),
        whole_(whole),
        weights_(std::max<Index>(whole.batches, 1)),
        sums_(turbines, weights_) {}

  void add(const Row& row, const std::vector<double>& values) {
    waiting_.insert(waiting_.end(), values.begin(), values.end());
    if (waiting_.size() >= kRowsAtOnce * values.size()) flush();
    const double from = whole_.total.first_time, to = whole_.total.last_time;
    if (row.time <= from || row.time > to) return;
    const auto batches = static_cast<double>(weights_.size());
    const auto batch =
        static_cast<Index>(std::min(batches * (row.time - from) / (to - from), batches - 1));
    weights_[batch] += row.dt;
    for (std::size_t n = 0; n < values.size(); ++n) sums_[n][batch] += row.dt * values[n];
  }

  void flush() {
    const Range rows{written_, written_ + std::ssize(waiting_) / std::ssize(sums_)};
    if (!rows.empty()) dataset_.write({rows, {0, std::ssize(sums_)}}, waiting_.data());
    written_ = rows.end;
    waiting_.clear();
  }

  // Both are NaN while they are unknown.
  std::array<std::vector<double>, 2> means_and_errors() const {
    const double weight = std::accumulate(weights_.begin(), weights_.end(), 0.0);
    std::vector<double> means, errors;
    for (std::vector<double> batches : sums_) {
      const double sum = std::accumulate(batches.begin(), batches.end(), 0.0);
      for (std::size_t n = 0; n < batches.size(); ++n)
        batches[n] = (sum - batches[n]) / (weight - weights_[n]);
      means.push_back(weight > 0 ? sum / weight : NAN);
      errors.push_back(whole_.batches > 0 ? whole_.widening * jackknife_error(batches) : NAN);
    }
    return {means, errors};
  }

 private:
  hdf5::Dataset dataset_;
  const Convergence& whole_;
  std::vector<double> weights_;            // of each batch
  std::vector<std::vector<double>> sums_;  // by turbine, and then by batch
  std::vector<double> waiting_;
  Index written_ = 0;  // rows
};

void add_settings(const hdf5::Writer& file, const hdf5::Dataset& axis, const Case& settings) {
  const auto add = [&](const std::string& name, Dimension dimension, const auto& of) {
    std::vector<double> values;
    std::ranges::transform(Turbines::of(settings), std::back_inserter(values), of);
    label_statistic(file.add(name, {axis}, values), name, dimension, settings);
  };
  for (int c = 0; c < kComponents; ++c)
    add({"xyz"[c]}, {0, 1}, [c](const Turbine& turbine) { return turbine.position.at(c); });
  add("diameter", {0, 1}, &Turbine::diameter);
  add("thrust_coefficient", {}, &Turbine::thrust_coefficient);
  add("yaw", {}, &Turbine::yaw);
}

// Returns the rows' times.
std::vector<double> add_rows(JobResults& job, std::vector<TurbineSeries>& series) {
  const std::vector<Turbine>& turbines = Turbines::of(job.settings());
  std::vector<double> times, velocities(turbines.size()), values(turbines.size());
  job.for_each_row([&](const Row& row) {
    times.push_back(row.time);
    for (Index n = 0; n < std::ssize(turbines); ++n)
      velocities[n] = row.extra.at(Turbines::column_of(n));
    for (std::size_t kind = 0; kind < series.size(); ++kind) {
      std::ranges::transform(turbines, velocities, values.begin(), kOfTurbines.at(kind).of);
      series[kind].add(row, values);
    }
  });
  for (TurbineSeries& own : series) own.flush();
  return times;
}

}  // namespace

void write_turbines(JobResults& job, Step steps, const Convergence& whole, const Path& folder,
                    OverviewParts& overview) {
  const Case& settings = job.settings();
  const Index count = std::ssize(Turbines::of(settings));
  if (count == 0 || steps == Step(0)) return;
  hdf5::Writer file(folder / "turbines.h5");
  describe(file, job);
  {
    const std::vector<double> numbers = evenly_spaced(1, 1, {0, count});
    const std::vector<double> all_steps = evenly_spaced(1, 1, {0, steps.value});
    const hdf5::Dataset time = file.axis("time", all_steps);  // its values follow, from the rows
    file.add("step", {time}, all_steps, Numbers::whole);
    file.label_with({});
    const hdf5::Dataset turbine = file.axis("turbine", numbers, Numbers::whole);
    label_statistic(turbine, "turbine", {}, settings);
    add_settings(file, turbine, settings);

    std::vector<TurbineSeries> series;
    for (const auto& [name, dimension, of] : kOfTurbines) {
      const hdf5::Dataset dataset = file.create(name, {time, turbine});
      label_statistic(dataset, name, dimension, settings);
      series.emplace_back(dataset, count, whole);
    }
    const std::vector<double> times = add_rows(job, series);
    time.write({{0, std::ssize(times)}}, times.data());

    for (std::size_t kind = 0; kind < series.size(); ++kind) {
      const std::string name = kOfTurbines.at(kind).name, mean = "mean_" + name;
      const Dimension dimension = kOfTurbines.at(kind).dimension;
      const auto [means, errors] = series[kind].means_and_errors();
      label_statistic(file.add(mean, {turbine}, means), mean, dimension, settings);
      label_statistic(file.add(mean + "_error", {turbine}, errors), "errors/" + mean, dimension,
                      settings);
      overview.summary["turbines"][mean] = means;
      overview.summary["turbines"][mean + "_error"] = errors;
      if (name != "power" || std::isnan(means.front())) continue;
      Json dots = curve(name, numbers, means, errors);
      dots["dots"] = true;
      overview.figures.push_back(figure("Mean power of each turbine", linear("turbine"),
                                        linear(with_units(name, dimension, settings)),
                                        std::vector<Json>(1, dots)));
    }
  }
  file.set("first_time", whole.total.first_time);
  file.set("last_time", whole.total.last_time);
  file.commit(Additions(folder));
}

}  // namespace millrace::inline files
