#include "files/export/turbine_file.hpp"

#include <utility>

#include "analysis/statistics/withheld.hpp"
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
  TurbineSeries(hdf5::Dataset dataset, Index turbines)
      : dataset_(std::move(dataset)), sums_(turbines) {}

  // `pieces` is how many have begun, if the row is in the last of those, and else 0.
  void add(const Row& row, const std::vector<double>& values, std::size_t pieces) {
    waiting_.insert(waiting_.end(), values.begin(), values.end());
    if (waiting_.size() >= kRowsAtOnce * values.size()) flush();
    for (std::size_t n = 0; n < values.size() && pieces > 0; ++n) {
      sums_[n].resize(pieces);
      sums_[n].back() += row.dt * values[n];
    }
  }

  void flush() {
    const Range rows{written_, written_ + std::ssize(waiting_) / std::ssize(sums_)};
    if (!rows.empty()) dataset_.write({rows, {0, std::ssize(sums_)}}, waiting_.data());
    written_ = rows.end;
    waiting_.clear();
  }

  // Both are NaN while they are unknown. `floor` is the least error, as a share of the mean.
  std::array<std::vector<double>, 2> means_and_errors(const Estimator& estimator,
                                                      double floor) const {
    std::vector<double> means, errors;
    for (const std::vector<double>& sums : sums_) {
      const auto mean_with = [&](std::span<const double> gains) -> double {
        double sum = 0, weight = 0;
        for (std::size_t n = 0; n < gains.size(); ++n) {
          sum += gains[n] * sums[n];
          weight += gains[n] * estimator.pulse().pieces()[n].weight;
        }
        return weight > 0 ? sum / weight : NAN;
      };
      means.push_back(mean_with(estimator.gains()));
      const double error = estimator.error_of(
          [&](Index batch) { return mean_with(estimator.gains_without(batch)); });
      errors.push_back(std::max(error, floor * std::abs(means.back())));
    }
    return {means, errors};
  }

 private:
  hdf5::Dataset dataset_;
  std::vector<std::vector<double>> sums_;  // by turbine, and then by piece
  std::vector<double> waiting_;
  Index written_ = 0;  // rows
};

// The rows within a span, in pieces of equal time.
class RowPieces {
 public:
  RowPieces(const Case& settings, const Window& span) : settings_(settings), span_(span) {}

  // Returns what TurbineSeries::add takes.
  std::size_t add(const Row& row) {
    const double from = span_.first_time, to = span_.last_time;
    if (row.time <= from || row.time > to) return 0;
    const auto place =
        static_cast<Index>(std::ceil((row.time - from) / (to - from) * kMostWindows));
    if (std::exchange(place_, place) != place) pieces_.emplace_back();
    Window step = Window::of_sample(settings_, row.time, row.dt);
    step.first_time -= row.dt;
    pieces_.back().join(step);
    return pieces_.size();
  }
  PulseFit fitted() const { return {settings_, pieces_}; }

 private:
  const Case& settings_;
  const Window& span_;
  std::vector<Window> pieces_;
  Index place_ = -1;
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
std::vector<double> add_rows(JobResults& job, RowPieces& pieces,
                             std::vector<TurbineSeries>& series) {
  const std::vector<Turbine>& turbines = Turbines::of(job.settings());
  std::vector<double> times, velocities(turbines.size()), values(turbines.size());
  job.for_each_row([&](const Row& row) {
    times.push_back(row.time);
    const std::size_t begun = pieces.add(row);
    for (Index n = 0; n < std::ssize(turbines); ++n)
      velocities[n] = row.extra.at(Turbines::column_of(n));
    for (std::size_t kind = 0; kind < series.size(); ++kind) {
      std::ranges::transform(turbines, velocities, values.begin(), kOfTurbines.at(kind).of);
      series[kind].add(row, values, begun);
    }
  });
  for (TurbineSeries& own : series) own.flush();
  return times;
}

}  // namespace

void write_turbines(JobResults& job, Step steps, const Convergence& whole, TwoPasses& passes,
                    OverviewParts& overview) {
  const Case& settings = job.settings();
  const Index count = std::ssize(Turbines::of(settings));
  if (count == 0 || steps == Step(0)) return;
  hdf5::Writer file(passes.folder() / "turbines.h5");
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
      series.emplace_back(dataset, count);
    }
    RowPieces pieces(settings, whole.total);
    const std::vector<double> times = add_rows(job, pieces, series);
    const Estimator estimator = whole.estimator.for_pieces(pieces.fitted());
    const std::string_view withheld = why_no_errors(whole);
    time.write({{0, std::ssize(times)}}, times.data());

    for (std::size_t kind = 0; kind < series.size(); ++kind) {
      const std::string name = kOfTurbines.at(kind).name, mean = "mean_" + name;
      const Dimension dimension = kOfTurbines.at(kind).dimension;
      auto [means, errors] = series[kind].means_and_errors(
          estimator, dimension.velocity * whole.wandering.speed_error());
      if (!withheld.empty()) std::ranges::fill(errors, NAN);
      label_statistic(file.add(mean, {turbine}, means), mean, dimension, settings);
      const hdf5::Dataset of_errors = file.add(mean + "_error", {turbine}, errors);
      label_statistic(of_errors, "errors/" + mean, dimension, settings);
      mark_withheld(of_errors, withheld);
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
  passes.commit(file.close());
}

}  // namespace millrace::inline files
