#include "stepping/fringe_blend.hpp"

#include <numbers>

#include "base/portable_math.hpp"
#include "case/fringe.hpp"
#include "stepping/mean_shifts.hpp"

namespace millrace::inline stepping {
namespace {

// A strip's lines stay in the first cache from the divergence to the blend.
constexpr Index kRowsInStrip = 4;

// The rate is a squared sine. `passed` is how far the fastest plane goes in the step.
double share_at(const std::optional<Fringe::Span>& span, double place, double period,
                double passed) {
  if (!span) return 0;
  const double length = span->back() - span->front();
  const double inside = std::fmod(place + period - span->front(), period);
  if (inside >= length) return 0;
  const double sine = portable::sin(std::numbers::pi * inside / length);
  return 1 - portable::exp(-2 * Fringe::kDampingAcross * passed / length * sine * sine);
}

}  // namespace

template <class Real>
FringeBlend<Real>::FringeBlend(const Case& settings, const Block& block, const Inflow<Real>& inflow)
    : settings_(settings),
      block_(block),
      inflow_(inflow),
      gains_(block.box.y.size()),
      gaps_(block.team.threads.size(), PressureGaps<Real>(block.box)) {
  const Index cells = block.box.x.size() + 2 * kVectorValues<Real>;
  for (std::vector<Real>& shares : along_x_) shares.resize(cells);
  for (std::vector<Real>& shares : along_z_) shares.resize(block.box.z.size() + 1);
  runs_.reserve(cells / kVectorValues<Real>);
}

template <class Real>
void FringeBlend<Real>::find_shares(const Prediction<Real>& prediction) {
  const Grid& grid = settings_.grid;
  const Box& box = block_.box;
  const Fringe::Settings& fringe = Fringe::of(settings_);
  const MeanFlow& means = inflow_.means();
  double fastest = 0;
  for (Index j = 0; j < grid.ny(); ++j)
    fastest = std::max(fastest,
                       (means.at(j) - Horizontal{-settings_.flow.frame_velocity, 0}).magnitude());
  const double passed = fastest * prediction.step;
  const double travelled = terms::distance_travelled(settings_, prediction.time);
  for (const std::size_t centred : {0, 1}) {
    const auto place = [&](Index cell, Index cells) {
      return static_cast<double>(cell % cells) + 0.5 * static_cast<double>(centred);
    };
    for (Index i = 0; i <= box.x.size(); ++i)
      along_x_[centred][i] = static_cast<Real>(share_at(
          fringe.x, travelled + place(box.x.begin + i, grid.nx) * grid.dx(), grid.lx, passed));
    for (Index k = 0; k <= box.z.size(); ++k)
      along_z_[centred][k] = static_cast<Real>(
          share_at(fringe.z, place(box.z.begin + k, grid.nz) * grid.dz(), grid.lz, passed));
  }

  runs_.clear();
  for (Index first = 0; first < box.x.size(); first += kVectorValues<Real>) {
    const Index end = std::min(first + kVectorValues<Real>, box.x.size());
    const auto has_share = [&](const std::vector<Real>& shares) {
      return std::any_of(&shares[first], &shares[end + 1], [](Real share) { return share != 0; });
    };
    if (std::ranges::none_of(along_x_, has_share)) continue;
    if (runs_.empty() || runs_.back().end < first) runs_.push_back({first, end});
    runs_.back().end = end;
  }
}

template <class Real>
std::uint64_t FringeBlend<Real>::digest() const {
  std::uint64_t hash = checksum(bytes_of(std::span(runs_)));
  for (const auto* axis : {&along_x_, &along_z_})
    for (const std::vector<Real>& shares : *axis)
      hash = checksum(bytes_of(std::span(shares)), hash);
  return hash;
}

template <class Real>
auto FringeBlend<Real>::fields_in(const Prediction<Real>& prediction,
                                  const PressureGaps<Real>& gaps, Index j) const -> Fields {
  const auto [targets, origins, means, pressures, force] = inflow_.predicted();
  const SweepTables& own = prediction.tables;
  Fields fields;
  for (Index n = 0; n < means.fields(); ++n)
    fields[n] = {prediction.fields[n],
                 targets[n],
                 (origins[n][j] - own.origins[n][j]) + (means[n][j] - own.last_means()[n][j]),
                 {along_x_[n == kU ? 0 : 1].data(), along_z_[n == kW ? 0 : 1].data()}};

  // The band damps what a pressure does to u and w, as it does in a projection.
  const Grid& grid = block_.grid;
  const double along = prediction.step * own.band.weight()[j];
  const Real* const here = gaps.plane(j);
  const Index stride = gaps.stride();
  const auto in_y = [&](Index face) {
    if (face == 0 || face == grid.ny()) return Push<Real>{};
    return Push<Real>{gaps.plane(face - 1), gaps.plane(face), stride,
                      prediction.step / grid.gap(face)};
  };
  fields[kU].offset += along * (guessed_force(own.plan) - force);
  fields[kU].push = {here - 1, here, stride, along / grid.dx()};
  fields[kV].push = in_y(j);
  fields[kV].push_above = in_y(j + 1);
  fields[kW].push = {here - stride, here, stride, along / grid.dz()};
  return fields;
}

template <class Real>
bool FringeBlend<Real>::has_share_in_z(Range rows) const {
  const auto has_share = [&](const std::vector<Real>& shares) {
    return std::ranges::any_of(std::span(shares).subspan(rows.begin, rows.size() + 1),
                               [](Real share) { return share != 0; });
  };
  return std::ranges::any_of(along_z_, has_share);
}

template <class Real>
void FringeBlend<Real>::for_each_run(Range rows, const auto& body) const {
  if (has_share_in_z(rows)) return body(Range{0, block_.box.x.size()});
  for (const Range cells : runs_) body(cells);
}

template <class Real>
void FringeBlend<Real>::blend_plane(const Prediction<Real>& prediction,
                                    const PressureGaps<Real>& gaps, Index j, bool with_v) {
  const Fields fields = fields_in(prediction, gaps, j);
  SweepTables& tables = prediction.tables;
  const Index last_row = block_.box.z.size(), last_cell = block_.box.x.size();
  DeliveredBits<Real>& gains = gains_[j] = {};
  for (Index first = 0; first < last_row; first += kRowsInStrip) {
    const Range rows{first, std::min(first + kRowsInStrip, last_row)};
    const auto blend = [&](Index field, Range some_rows, Range cells) {
      const BlendGains<Real> gained = blend_cells(fields[field], {j, some_rows, cells});
      gains.fields += gained.bits;
      return gained;
    };
    for_each_run(rows, [&](Range cells) {
      const BlendedDivergence<Real> divergence = add_divergence_of_blend<Real>(
          fields, {1, block_.grid.ny()}, tables.spacings[j], 1 / prediction.step,
          prediction.divergence, {j, rows, cells});
      gains.divergence += divergence.bits;
      // Any one group of the plane's rows can take what all of them gain.
      tables.surveys.add({}, j, 0,
                         {.sum = {blend(kU, rows, cells).sum, blend(kW, rows, cells).sum},
                          .largest_divergence = divergence.largest});
      if (with_v) blend(kV, rows, cells);
      if (cells.end == last_cell) blend(kU, rows, {last_cell, last_cell + 1});
      if (rows.end == last_row) blend(kW, {last_row, last_row + 1}, cells);
      for (ScalarTables& scalar : tables.scalars) {
        const BlendGains<Real> gained = blend(scalar.field, rows, cells);
        scalar.surveys.add({}, j, 0, {gained.sum, gained.squares});
      }
    });
  }
}

template <class Real>
void FringeBlend<Real>::blend_v(const Prediction<Real>& prediction, const PressureGaps<Real>& gaps,
                                Index j) {
  const Blended<Real> v = fields_in(prediction, gaps, j)[kV];
  for (Index row = 0; row < block_.box.z.size(); ++row)
    for_each_run({row, row + 1}, [&](Range cells) {
      gains_[j].fields += blend_cells(v, {j, {row, row + 1}, cells}).bits;
    });
}

// A plane's divergence needs the v above it as it was. So each thread's lowest v waits for the
// rest.
template <class Real>
void FringeBlend<Real>::amend(const Prediction<Real>& prediction) {
  const Profile::Phase phase(block_.team.profile, "stages");
  find_shares(prediction);
  const std::uint64_t shares = digest();
  ThreadPool& threads = block_.team.threads;
  const Range planes = block_.box.y;
  const Index chunks = std::min<Index>(threads.size(), planes.size());
  const Range whole_row{0, block_.box.x.size()};
  const std::span<const Range> runs = has_share_in_z({0, block_.box.z.size()})
                                          ? std::span(&whole_row, 1)
                                          : std::span<const Range>(runs_);
  prediction.is_as_swept = runs.empty();
  for (PressureGaps<Real>& gaps : gaps_)
    gaps.begin(prediction, inflow_.predicted().pressures, runs);
  threads.for_each(chunks, [&](Index chunk, int thread) {
    const Range own = planes.part(chunk, chunks);
    PressureGaps<Real>& gaps = gaps_[thread];
    for (const Index j : {own.begin - 1, own.begin}) gaps.find(j);
    for (Index j = own.begin; j < own.end; ++j) {
      gaps.find(j + 1);
      blend_plane(prediction, gaps, j, j > own.begin);
      gaps.drop(j - 1);
    }
    for (const Index j : {own.end - 1, own.end}) gaps.drop(j);
  });
  threads.for_each(chunks - 1, [&](Index chunk, int thread) {
    const Index face = planes.part(chunk + 1, chunks).begin;
    for (const Index j : {face - 1, face}) gaps_[thread].find(j);
    blend_v(prediction, gaps_[thread], face);
    for (const Index j : {face - 1, face}) gaps_[thread].drop(j);
  });
  for (const DeliveredBits<Real>& gains : gains_) prediction.bits.add(gains);
  require_same_sum(digest(), shares, "the weights of the fringe");
}

// Along such an axis, a mean pressure gradient is only a jump in the pressure within the fringe.
// Along any other it would be a force, which the inflow does not have.
template <class Real>
double FringeBlend<Real>::shift(const SweepTables& tables, MeanFlow& means) const {
  const MeanFlow& wanted = inflow_.means();
  const auto hold = [&](int c) {
    double shortfall = 0;
    for (Index j = 0; j < tables.grid.ny(); ++j)
      shortfall += tables.grid.dy(j) * (wanted[c][j] - means[c][j]);
    return add_flow_rate(tables, shortfall, means[c]);
  };
  if (Fringe::of(settings_).z) hold(kW);
  const double added = hold(kU);
  wanted.verify();
  return added;
}

template <class Real>
double FringeBlend<Real>::reach(Index scalar, std::span<const ScalarPlane> planes) const {
  const MeanProfile& wanted = inflow_.means()[kComponents + scalar];
  double furthest = 0;
  for (Index j = 0; j < std::ssize(planes); ++j)
    furthest = std::max(
        furthest, std::abs(wanted[j] - planes[j].mean) + std::sqrt(inflow_.variance(scalar, j)));
  return furthest;
}

template class FringeBlend<double>;
template class FringeBlend<float>;

}  // namespace millrace::inline stepping
