#include "analysis/sampling/sampler.hpp"

#include "base/checksum_of.hpp"
#include "grid/kept_heights.hpp"

namespace millrace::inline analysis {
namespace {

// Neighbouring lines have nearly the same spectrum, so a spectrogram takes only some, and others at
// the next sample. All of them would cost as much as eight steps on a cluster.
constexpr Index kWidestLineStride = 64;
constexpr Index kFewestLines = 12;

using enum LineSignal::Place;
using enum Variable;

// v's spectrum is the mean of its two faces', as its variance is.
const SpectraRecipe kSpectra{
    Statistic::spectra, std::vector<LineSignal>{{u}, {v}, {v, upper_face}, {w}, {p}},
    std::vector<SignalProduct>{{0, 0, 0}, {1, 1, 1, 0.5}, {1, 2, 2, 0.5}, {2, 3, 3}, {3, 4, 4}}};
const SpectraRecipe kSpectrograms{
    Statistic::spectrograms, std::vector<LineSignal>{{u}, {v}, {w}, {p}, {u, at_v}},
    std::vector<SignalProduct>{{0, 0, 0}, {1, 1, 1}, {2, 2, 2}, {3, 3, 3}, {kCospectrum, 4, 1}}};

SpectraRecipe of_scalars(Statistic statistic, const Case& settings) {
  std::vector<LineSignal> signals;
  std::vector<SignalProduct> products;
  for (Index n = 0; n < std::ssize(settings.scalars); ++n) {
    signals.push_back({scalar_variable(n)});
    products.push_back({n, n, n});
  }
  return {statistic, std::move(signals), std::move(products)};
}

// The steps from a sample to each of its hops, if the next sample leaves that many. What one hop
// sends is needed two steps later, and has arrived by then.
constexpr std::array<Index, 7> kAgesOfHops{1, 2, 3, 4, 6, 8, 10};

// A plane's sums of the four variables' fluctuations, and then those of the velocity's squares.
constexpr Index kSumsInPlane = kVariableCount + kComponents;

Index cells_across(const Grid& grid, Along axis) { return axis == Along::x ? grid.nz : grid.nx; }

// The rarer the samples, the more lines each can afford.
Index line_stride(const Case& settings, Along axis) {
  const Index stride =
      std::clamp<Index>(cells_across(settings.grid, axis) / kFewestLines, 1, kWidestLineStride);
  const Index steps = costly_period(settings) * settings.statistics.every_steps;
  return ceil_div(stride, std::max<Index>(steps / kStepsBetweenCostly, 1));
}

LineSpectra chosen_spectra(const SpectraRecipe& recipe, const Case& settings, Team& team,
                           Along axis) {
  const std::vector<Index> planes = spectra_planes(settings);
  const Index in_plane = cells_across(settings.grid, axis);
  LineSpectra spectra(recipe, axis, settings, team, std::ssize(planes) * in_plane);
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

LineSpectra spectrogram(const SpectraRecipe& recipe, const Case& settings, Team& team, Along axis) {
  const Grid& grid = settings.grid;
  return {recipe, axis, settings, team,
          grid.ny() * cells_across(grid, axis) / line_stride(settings, axis)};
}

ScalarLevels levels_of(const Flow& flow, const Case& settings) {
  ScalarLevels levels{};
  const Grid& grid = settings.grid;
  for (std::size_t n = 0; n < settings.scalars.size(); ++n) {
    const double origin = origin_of(settings.scalars[n]);
    for (Index j = 0; j < grid.ny(); ++j)
      levels.at(n) += grid.dy(j) / height_of(grid) * (flow.scalars[n].profile_at(j) - origin);
  }
  return levels;
}

}  // namespace

Sampler::Sampler(const Case& whole, Team& team)
    : whole_(whole),
      grid_(whole.grid),
      team_(team),
      windows_(Windows::for_case(whole)),
      moments_(grid_.ny()),
      budgets_(grid_.ny()),
      quadrants_(grid_.ny()),
      plane_sums_(grid_.ny() * kSumsInPlane),
      profiles_(grid_.ny() + 2),
      shifts_(grid_.ny()),
      means_(grid_.ny()),
      variances_(grid_.ny()),
      plane_reduction_(team, Reduction::Over::job, Reduction::To::all, std::ssize(plane_sums_), 0),
      sums_(settings_, team),
      flow_sampler_(settings_, team.threads, sums_),
      plane_spectra_(kSpectra, spectra_planes(settings_), settings_, team),
      histograms_(settings_, team.threads) {
  const auto add_spectra = [&](const SpectraRecipe& chosen, const SpectraRecipe& everywhere) {
    for (const Along axis : kAlongWalls) {
      spectra_.push_back(chosen_spectra(chosen, settings_, team, axis));
      spectrograms_.push_back(spectrogram(everywhere, settings_, team, axis));
    }
  };
  add_spectra(kSpectra, kSpectrograms);
  if (!settings_.scalars.empty())
    add_spectra(of_scalars(Statistic::scalar_spectra, settings_),
                of_scalars(Statistic::scalar_spectrograms, settings_));

  windows_.reserve();
  const Range heights = kept_heights(team.layout, team.rank(), grid_.ny());
  for (const StatisticKind& kind : kStatisticKinds)
    for (const auto& [name, all] : arrays_of(kind, settings_))
      if (const Range own = all.intersect(heights); !own.empty())
        kept_.emplace_back(kind, StatisticArray{name, own}, settings_);

  for (Index number = 0; number < std::ssize(local_averages_of(whole)); ++number)
    locals_.emplace_back(whole, number, team);
  if (!locals_.empty()) pressure_sum_.emplace(team, Reduction::Over::job, Reduction::To::all, 1, 0);
}

void Sampler::restore(Windows windows, ArraySource& arrays) {
  guard_.change([&] {
    windows_ = std::move(windows);
    windows_.has_levels |= windows_.count() == 0;  // no sum lacks them yet
    windows_.reserve();
  });
  for (WindowSums& sums : kept_) sums.restore(arrays, windows_);
  for (LocalSampler& local : locals_) local.restore(windows_, arrays);
}

void Sampler::observe(const Flow& flow) {
  const Index every = settings_.statistics.every_steps, last = kAgesOfHops.back();
  const Index age = flow.step.value - sampled_.value;
  while (next_hop_ != Hop::none &&
         kAgesOfHops.at(static_cast<Index>(next_hop_)) * std::min(every, last) <= age * last)
    hop();
  const double weight = (flow.dt + flow.next_dt) / 2;
  bool is_due = false;
  guard_.change([&] {
    is_due = with_rounding(flow.time) >= windows_.start_time &&
             windows_.samples_step(whole_, flow.step, flow.time, weight);
  });
  if (is_due) sample(flow, weight);
  ambient_.verify();
}

bool Sampler::may_sample(Step step) const {
  return step.value % settings_.statistics.every_steps == 0 || windows_.steps.is_waiting;
}

template <class Sums>
void Sampler::add_rows(Statistic statistic, std::vector<Sums>& planes) {
  for (Index j = 0; j < grid_.ny(); ++j) sums_.add(statistic, j, 0, values_of_one(planes[j]));
}

void Sampler::sample(const Flow& whole, double weight) {
  const Flow& flow = whole.or_ambient();
  finish();
  while (!windows_.can_hold(flow.time)) {
    guard_.change([&] { windows_.join_pairs(); });
    for (WindowSums& sums : kept_) sums.join_pairs();
    for (LocalSampler& local : locals_) local.join_pairs();
  }
  const ScalarLevels levels = locals_.empty() ? ScalarLevels{} : levels_of(whole, whole_);
  guard_.change([&] {
    sampled_ = flow.step;
    weight_ = weight;
    costly_ = windows_.makes_costly(whole_, flow.time, weight);
    windows_.add(whole_, flow.time, weight_, costly_, levels);
    next_hop_ = Hop::send_spectrogram_lines;
    keep_profiles(flow);
  });

  add_to_local_averages(whole, levels);
  for (LineSpectra& spectra : spectra_) {
    spectra.read(flow);
    spectra.send();
  }
  team_.threads.for_each(grid_.ny(), [&](Index j, int) {
    moments_[j] = sum_moments(flow, j);
    if (!costly_) return;
    budgets_[j] = sum_budgets(flow, grid_, j);
    if (j > 0) quadrants_[j] = sum_quadrants(flow, j);
  });
  add_rows(Statistic::moments, moments_);
  flow_sampler_.add(flow);
  if (!costly_) return;

  start_plane_means();
  add_rows(Statistic::budgets, budgets_);
  add_rows(Statistic::quadrants, quadrants_);
  read_spectrogram_lines(flow);
  histograms_.read(flow);
  flow_sampler_.add_costly(flow);
}

void Sampler::add_to_local_averages(const Flow& flow, const ScalarLevels& levels) {
  if (!pressure_sum_) return;
  std::array mean{pressure_mean_.own_part(flow)};
  pressure_sum_->start(mean);
  pressure_sum_->finish(mean);
  for (LocalSampler& local : locals_) local.add(flow, mean[0], levels, windows_, weight_);
}

// The spectra at the chosen heights are of u in the walls' frame, of p's fluctuation, and of each
// scalar about its origin.
void Sampler::keep_profiles(const Flow& flow) {
  const Index scalars = std::ssize(settings_.scalars);
  for (Index j = -1; j <= grid_.ny(); ++j)
    for (Index n = 0; n < kVariableCount + scalars; ++n)
      profiles_[j + 1][n] = field_of(flow, static_cast<Variable>(n)).profile_at(j);
  for (Index j = 0; j < grid_.ny(); ++j) {
    const PlaneMeans& own = profiles_[j + 1];
    shifts_[j] = {own[kU] + settings_.flow.frame_velocity, 0, own[kW]};
    for (Index n = 0; n < scalars; ++n)
      shifts_[j][kVariableCount + n] = own[kVariableCount + n] - origin_of(settings_.scalars[n]);
  }
}

void Sampler::start_plane_means() {
  const auto cells = static_cast<double>(grid_.nx * grid_.nz);
  auto next = plane_sums_.begin();
  for (const MomentSums<>& of : moments_) {
    for (const Powers<>& powers : {of.u, of.v, of.w, of.p}) *next++ = powers.first / cells;
    for (const Powers<>& powers : {of.u, of.v, of.w}) *next++ = powers.second / cells;
  }
  plane_reduction_.start(plane_sums_);
}

// Spectrograms and densities are about each plane's mean.
void Sampler::add_about_plane_means() {
  plane_reduction_.finish(plane_sums_);
  guard_.change([&] {
    for (Index j = 0; j < grid_.ny(); ++j) {
      const double* means = &plane_sums_[j * kSumsInPlane];
      shifts_[j] = {};
      for (Index n = 0; n < kVariableCount; ++n) {
        shifts_[j][n] = -means[n];
        means_[j][n] = profiles_[j + 1][n] + means[n];
      }
      for (Index c = 0; c < kComponents; ++c)
        variances_[j][c] = means[kVariableCount + c] - means[c] * means[c];
    }
  });
  for (LineSpectra& spectra : spectrograms_) spectra.transform(shifts_, sums_);
  histograms_.add(means_, variances_, sums_);
}

// A height's lines go to the rank that is in line with its keeper, so their sums make only one hop.
void Sampler::read_spectrogram_lines(const Flow& flow) {
  const Layout& layout = team_.layout;
  for (LineSpectra& spectra : spectrograms_) {
    const Along axis = spectra.axis();
    const Index stride = line_stride(settings_, axis);
    const Index first = (windows_.total().budget_samples - 1) % stride;
    const Range across = spectra.across();
    spectra.clear_lines(ceil_div(cells_across(grid_, axis) - first, stride));
    for (Index j = 0; j < grid_.ny(); ++j) {
      const Rank keeper = keeper_of_height(layout, j, grid_.ny());
      spectra.choose_lines(axis == Along::x ? layout.x_place(keeper) : layout.z_place(keeper), j,
                           {across.begin + wrap(first - across.begin, stride), across.end}, stride);
    }
    spectra.read(flow);
  }
}

void Sampler::hop() {
  switch (next_hop_) {
    case Hop::send_spectrogram_lines:
      if (!costly_) break;
      for (LineSpectra& spectra : spectrograms_) spectra.send();
      break;
    case Hop::transform_lines:
      spectra_[0].transform(shifts_, sums_, costly_ ? &plane_spectra_.modes() : nullptr);
      for (LineSpectra& spectra : std::span(spectra_).subspan(1)) spectra.transform(shifts_, sums_);
      if (costly_) plane_spectra_.send();
      break;
    case Hop::use_plane_means:
      if (costly_) add_about_plane_means();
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
  guard_.change([&] { next_hop_ = static_cast<Hop>(static_cast<int>(next_hop_) + 1); });
}

void Sampler::finish() {
  while (next_hop_ != Hop::none) hop();
}

void Sampler::keep_sums() {
  sums_.receive();
  for (WindowSums& kept : kept_) {
    if (kept.kind().costly && !costly_) continue;
    const Statistic statistic = kept.kind().statistic();
    for (Index j = kept.heights().begin; j < kept.heights().end; ++j) {
      const std::span<double> row = sums_.total(statistic, j);
      complete(statistic, j, row);
      kept.add(j, windows_, weight_, row);
    }
  }
}

// What can be done only with the whole plane's sums. Statistics that come earlier in the table are
// complete already.
void Sampler::complete(Statistic statistic, Index j, std::span<double> row) {
  const auto replace = [&](auto sample, Index place = 0) {
    std::ranges::copy(values_of_one(sample), row.begin() + place * kValuesIn<decltype(sample)>);
  };
  const SpectrumShape shape(grid_);
  const ProfilesAround profiles(&profiles_[j], 3);
  const Index scalars = std::ssize(settings_.scalars);
  if (statistic == Statistic::moments) {
    replace(moment_sample(records_in<MomentSums<>>(row)[0], profiles[1], settings_));
  } else if (statistic == Statistic::plane_moments) {
    const MomentSample& raw = records_in<MomentSample>(sums_.total(Statistic::moments, j))[0];
    replace(PlaneMomentSample{central(raw.u), central(raw.w)});
  } else if (statistic == Statistic::budgets) {
    replace(budget_sample(records_in<BudgetSums>(row)[0], profiles, grid_, j));
  } else if (statistic == Statistic::quadrants) {
    replace(quadrant_sample(records_in<QuadrantSums<>>(row)[0], grid_));
  } else if (statistic == Statistic::spectra) {
    const auto moments = records_in<MomentSample>(sums_.total(Statistic::moments, j));
    shape.remove_mean(row, index_of(p), moments[0].p.first - profiles[1][index_of(p)]);
  } else if (statistic == Statistic::scalar_moments) {
    for (Index n = 0; n < scalars; ++n)
      replace(scalar_sample(records_in<ScalarMomentSums<>>(row)[n]), n);
  } else if (statistic == Statistic::scalar_spectra) {
    const auto moments = records_in<ScalarMomentSums<>>(sums_.total(Statistic::scalar_moments, j));
    for (Index n = 0; n < scalars; ++n) shape.remove_mean(row, n, moments[n].s.first);
  }
}

std::vector<NamedArray> Sampler::arrays() {
  std::vector<NamedArray> named;
  for (WindowSums& sums : kept_)
    if (NamedArray array = sums.array(windows_); !array.view.box().empty())
      named.push_back(std::move(array));
  for (LocalSampler& local : locals_)
    if (NamedArray array = local.array(); windows_.count() > 0 && !array.view.box().empty())
      named.push_back(std::move(array));
  return named;
}

ConstView Sampler::sums_of(Statistic statistic) {
  for (WindowSums& sums : kept_)
    if (sums.kind().statistic() == statistic) {
      sums.verify(windows_);
      return sums.sums(windows_);
    }
  return {};
}

std::uint64_t Sampler::checksum() const {
  return checksum_of(windows_, next_hop_, sampled_, weight_, costly_, profiles_, shifts_);
}

void Sampler::verify_sums() {
  ambient_.verify();
  guard_.verify();
  for (WindowSums& sums : kept_) sums.verify(windows_);
  for (const LocalSampler& local : locals_) local.verify();
}

}  // namespace millrace::inline analysis
