#include "analysis/sampling/sampler.hpp"

#include "grid/kept_heights.hpp"

namespace millrace::inline analysis {
namespace {

// The costly statistics take several times as long as the moments, and samples this close tell
// little that is new.
constexpr Index kStepsBetweenCostly = 80;
constexpr Index kMostSamplesBetweenCostly = 8;

// Neighbouring lines have nearly the same spectrum, so a spectrogram takes only some, and others at
// the next sample. All of them would cost as much as eight steps on a cluster.
constexpr Index kWidestLineStride = 64;
constexpr Index kFewestLines = 12;

using enum LineSignal::Place;
constexpr Variable kU = Variable::u, kV = Variable::v, kW = Variable::w, kP = Variable::p;

// v's spectrum is the mean of its two faces', as its variance is.
const SpectraRecipe kSpectra{Statistic::spectra,
                             {{kU}, {kV}, {kV, upper_face}, {kW}, {kP}},
                             {{0, 0, 0}, {1, 1, 1, 0.5}, {1, 2, 2, 0.5}, {2, 3, 3}, {3, 4, 4}}};
const SpectraRecipe kSpectrograms{
    Statistic::spectrograms,
    {{kU}, {kV}, {kW}, {kP}, {kU, at_v}},
    {{0, 0, 0}, {1, 1, 1}, {2, 2, 2}, {3, 3, 3}, {kCospectrum, 4, 1}}};

Index cells_across(const Grid& grid, Along axis) { return axis == Along::x ? grid.nz : grid.nx; }

Index costly_period(const Case& settings) {
  return std::min(kMostSamplesBetweenCostly,
                  ceil_div(kStepsBetweenCostly, settings.statistics.every_steps));
}

// The rarer the samples, the more lines each can afford.
Index line_stride(const Case& settings, Along axis) {
  const Index stride =
      std::clamp<Index>(cells_across(settings.grid, axis) / kFewestLines, 1, kWidestLineStride);
  const Index steps = costly_period(settings) * settings.statistics.every_steps;
  return ceil_div(stride, std::max<Index>(steps / kStepsBetweenCostly, 1));
}

LineSpectra chosen_spectra(const Case& settings, Team& team, Along axis) {
  const std::vector<Index> planes = spectra_planes(settings);
  const Index in_plane = cells_across(settings.grid, axis);
  LineSpectra spectra(kSpectra, axis, settings.grid, team, std::ssize(planes) * in_plane);
  spectra.clear_lines(in_plane);
  // The members get equal runs of all the planes' lines.
  const Range across = spectra.across();
  for (Index member = 0; member < spectra.members(); ++member) {
    const Range run = Range{0, std::ssize(planes) * across.size()}.part(member, spectra.members());
    for (Index plane = 0; plane < std::ssize(planes); ++plane) {
      const Index shift = across.begin - plane * across.size();
      spectra.choose_lines(member, planes[plane],
                           across.intersect({run.begin + shift, run.end + shift}));
    }
  }
  return spectra;
}

LineSpectra spectrogram(const Case& settings, Team& team, Along axis) {
  const Grid& grid = settings.grid;
  return {kSpectrograms, axis, grid, team,
          grid.ny() * cells_across(grid, axis) / line_stride(settings, axis)};
}

}  // namespace

Sampler::Sampler(const Case& settings, Team& team)
    : settings_(settings),
      grid_(settings.grid),
      team_(team),
      windows_(Windows::for_case(settings)),
      costly_period_(costly_period(settings)),
      moments_(grid_.ny()),
      budgets_(grid_.ny()),
      quadrants_(grid_.ny()),
      planes_(grid_.ny()),
      origins_(grid_.ny()),
      plane_reduction_(team, Reduction::Over::job, Reduction::To::all,
                       grid_.ny() * kValuesIn<PlaneMoments>, 0),
      sums_(settings, team),
      spectra_{chosen_spectra(settings, team, Along::x), chosen_spectra(settings, team, Along::z)},
      spectrograms_{spectrogram(settings, team, Along::x), spectrogram(settings, team, Along::z)},
      plane_spectra_(kSpectra, spectra_planes(settings), grid_, team),
      histograms_(settings, team.threads) {
  windows_.reserve();
  const Range heights = kept_heights(team.layout, team.rank(), grid_.ny());
  for (const StatisticKind& kind : kStatisticKinds)
    for (const auto& [name, all] : arrays_of(kind, settings))
      if (const Range own = all.intersect(heights); !own.empty())
        kept_.emplace_back(kind, StatisticArray{name, own}, grid_);
}

void Sampler::restore(Windows windows, ArraySource& arrays) {
  windows_ = std::move(windows);
  windows_.reserve();
  for (WindowSums& sums : kept_) sums.restore(arrays, windows_);
}

void Sampler::observe(const Flow& flow) {
  hop();
  if (flow.time >= windows_.start_time && flow.step.value % settings_.statistics.every_steps == 0)
    sample(flow);
}

template <class Sums>
void Sampler::add_rows(Statistic statistic, std::vector<Sums>& planes) {
  for (Index j = 0; j < grid_.ny(); ++j) sums_.add(statistic, j, 0, values_of_one(planes[j]));
}

void Sampler::sample(const Flow& flow) {
  finish();
  while (!windows_.can_hold(flow.time)) {
    windows_.join_pairs();
    for (WindowSums& sums : kept_) sums.join_pairs();
  }
  costly_ = windows_.total().samples % costly_period_ == 0;
  weight_ = flow.dt;
  windows_.add(flow.time, weight_, costly_);
  next_hop_ = Hop::transform_lines;

  std::ranges::fill(origins_, std::array<double, kVariableCount>{-settings_.flow.frame_velocity});
  for (LineSpectra& spectra : spectra_) spectra.send(flow, origins_);
  team_.threads.for_each(grid_.ny(), [&](Index j, int) {
    moments_[j] = sum_moments(flow, j, settings_.flow.frame_velocity);
  });
  add_rows(Statistic::moments, moments_);
  if (costly_) add_costly_sums(flow);
}

// Some are about the plane's mean, which is found while the budgets are summed.
void Sampler::add_costly_sums(const Flow& flow) {
  for (Index j = 0; j < grid_.ny(); ++j) {
    const auto& [u, v, w, p, uv] = moments_[j];
    planes_[j] = {{u.first, v.first, w.first, p.first}, {u.second, v.second, w.second, p.second}};
  }
  plane_reduction_.start(values_of(std::span(planes_)));
  team_.threads.for_each(grid_.ny(),
                         [&](Index j, int) { budgets_[j] = sum_budgets(flow, grid_, j); });
  add_rows(Statistic::budgets, budgets_);

  find_plane_moments();
  send_spectrogram_lines(flow);
  team_.threads.for_each(grid_.ny() - 1, [&](Index below, int) {
    const double mean = (origins_[below][index_of(kU)] + origins_[below + 1][index_of(kU)]) / 2;
    quadrants_[below + 1] = sum_quadrants(flow, below + 1, mean);
  });
  add_rows(Statistic::quadrants, quadrants_);
  histograms_.add(flow, planes_, sums_);
}

void Sampler::find_plane_moments() {
  plane_reduction_.finish(values_of(std::span(planes_)));
  const auto cells = static_cast<double>(grid_.nx * grid_.nz);
  for (Index j = 0; j < grid_.ny(); ++j) {
    auto& [mean, variance] = planes_[j];
    for (Index variable = 0; variable < kVariableCount; ++variable) {
      mean[variable] /= cells;
      variance[variable] = variance[variable] / cells - mean[variable] * mean[variable];
    }
    mean[index_of(kU)] -= settings_.flow.frame_velocity;
    origins_[j] = mean;
  }
}

// A height's lines go to the rank that is in line with its keeper, so their sums make only one hop.
void Sampler::send_spectrogram_lines(const Flow& flow) {
  const Layout& layout = team_.layout;
  for (const Along axis : kAlongWalls) {
    LineSpectra& spectra = spectrograms_[static_cast<Index>(axis)];
    const Index stride = line_stride(settings_, axis);
    const Index first = (windows_.total().budget_samples - 1) % stride;
    const Range across = spectra.across();
    spectra.clear_lines(ceil_div(cells_across(grid_, axis) - first, stride));
    for (Index j = 0; j < grid_.ny(); ++j) {
      const Rank keeper = keeper_of_height(layout, j, grid_.ny());
      spectra.choose_lines(axis == Along::x ? layout.x_place(keeper) : layout.z_place(keeper), j,
                           {across.begin + wrap(first - across.begin, stride), across.end}, stride);
    }
    spectra.send(flow, origins_);
  }
}

void Sampler::hop() {
  switch (next_hop_) {
    case Hop::transform_lines:
      spectra_[0].transform(sums_, costly_ ? &plane_spectra_.modes() : nullptr);
      spectra_[1].transform(sums_);
      if (!costly_) break;
      plane_spectra_.send();
      for (LineSpectra& spectra : spectrograms_) spectra.transform(sums_);
      break;
    case Hop::relay_modes:
      if (costly_) plane_spectra_.relay();
      break;
    case Hop::send_sums:
      if (costly_) plane_spectra_.transform(sums_);
      sums_.send();
      break;
    case Hop::relay_sums:
      sums_.relay();
      break;
    case Hop::keep_sums:
      keep_sums();
      break;
    case Hop::none:
      return;
  }
  next_hop_ = static_cast<Hop>(static_cast<int>(next_hop_) + 1);
}

void Sampler::finish() {
  while (next_hop_ != Hop::none) hop();
}

void Sampler::keep_sums() {
  sums_.receive();
  for (WindowSums& kept : kept_) {
    if (kept.kind().costly && !costly_) continue;
    const Statistic statistic = kept.kind().statistic;
    for (Index j = kept.heights().begin; j < kept.heights().end; ++j) {
      const auto keep = [&](auto sample) { kept.add(j, windows_, weight_, values_of_one(sample)); };
      const auto moments = [&] {
        return moment_sample(records_in<MomentSums<>>(sums_.total(Statistic::moments, j))[0],
                             grid_);
      };
      const std::span<double> row = sums_.total(statistic, j);
      if (statistic == Statistic::moments) {
        keep(moments());
      } else if (statistic == Statistic::budgets) {
        keep(budget_sample(records_in<BudgetSums>(row)[0], grid_, j));
      } else if (statistic == Statistic::quadrants) {
        keep(quadrant_sample(records_in<QuadrantSums<>>(row)[0], grid_));
      } else {
        if (statistic == Statistic::spectra)
          SpectrumShape(grid_).remove_mean(row, kP, moments().p.first);
        kept.add(j, windows_, weight_, row);
      }
    }
  }
}

std::vector<NamedArray> Sampler::arrays() {
  std::vector<NamedArray> named;
  for (WindowSums& sums : kept_)
    if (NamedArray array = sums.array(windows_); !array.view.box.empty())
      named.push_back(std::move(array));
  return named;
}

ConstView Sampler::moments() { return kept_.empty() ? ConstView{} : kept_[0].array(windows_).view; }

}  // namespace millrace::inline analysis
