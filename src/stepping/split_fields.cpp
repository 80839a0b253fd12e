#include "stepping/split_fields.hpp"

#include <cmath>

#include "base/dispatch.hpp"
#include "case/scales.hpp"
#include "case/terms/forces.hpp"
#include "messages/reduction.hpp"
#include "physics/starts.hpp"

namespace millrace::inline stepping {
namespace {

// Of plane j, less a value near its mean.
template <class Whole>
double sum_about(const BasicView<Whole>& field, Index j, double origin) {
  double sum = 0;
  for (Index k = field.box.z.begin; k < field.box.z.end; ++k) {
    double of_line = 0;
    for (const double value : std::span(field.line(j, k), field.box.x.size()))
      of_line += value - origin;
    sum += of_line;
  }
  return sum;
}

template <class Whole, class Real>
void subtract_from(const Block& block, const BasicView<Whole>& whole, const MeanProfile& profile,
                   const BasicView<Real>& rest) {
  const Box& box = block.box;
  block.team.threads.for_each(box.y.size(), [&](Index j, int) {
    for (Index k = box.z.begin; k < box.z.end; ++k)
      std::transform(whole.line(j, k), whole.line(j, k) + box.x.size(), rest.line(j, k),
                     [mean = profile[j]](double value) { return static_cast<Real>(value - mean); });
  });
}

// The second pass takes out the first one's round-off, so a uniform plane has no fluctuation at
// all.
template <class Whole, class Real>
void split_from(const Block& block, const BasicView<Whole>& whole,
                const BasicView<Real>& fluctuation, MeanProfile& mean) {
  const Box& box = block.box;
  const Index ny = box.y.size();
  const auto cells = static_cast<double>(block.grid.nx * block.grid.nz);
  Reduction over_job(block.team, Reduction::Over::job, Reduction::To::all, ny, 0);
  std::vector<double> sums(ny);
  std::ranges::fill(mean.inside(), 0.0);
  for (int pass = 0; pass < 2; ++pass) {
    block.team.threads.for_each(ny, [&](Index j, int) { sums[j] = sum_about(whole, j, mean[j]); });
    over_job.start(sums);
    over_job.finish(sums);
    for (Index j = 0; j < ny; ++j) mean[j] += sums[j] / cells;
  }
  subtract_from(block, whole, mean, fluctuation);
}

}  // namespace

template <class Real>
void split(const Block& block, const ConstView& whole, const BasicView<Real>& fluctuation,
           MeanProfile& mean) {
  split_from(block, whole, fluctuation, mean);
}
MILLRACE_IN_BOTH_PRECISIONS(split);

template <class Real>
void split_built_in_velocity(const Case& settings, const Block& block, SplitFields<Real>& fields) {
  // With at most this many cells across, the eddies' lattices stay in the cache.
  constexpr Index kWidest = 384, kDeepest = 32;
  const Box& box = block.box;
  const Index in_x = round_up(box.x.size(), kWidest) / kWidest;
  const Index in_z = round_up(box.z.size(), kDeepest) / kDeepest;
  const Index in_y =
      std::clamp<Index>(Index{2} * block.team.threads.size() / (in_x * in_z), 1, box.y.size());
  block.team.threads.for_each(in_x * in_y * in_z, [&](Index n, int) {
    const Box part{box.y.part(n % in_y, in_y), box.z.part(n / in_y % in_z, in_z),
                   box.x.part(n / in_y / in_z, in_x)};
    VelocityOf<Real> velocity;
    for (int c = 0; c < kComponents; ++c) velocity[c] = fields.fluctuations[c].sub(part);
    fill_disturbance<Real>(settings, velocity);
  });
  for (int c = 0; c < kComponents; ++c)
    split_from(block, fields.fluctuations[c], fields.fluctuations[c], fields.means[c]);
  const std::vector<InPlane> profile = start_profile(settings);
  for (const int c : {kU, kW})
    for (Index j = 0; j < std::ssize(profile); ++j) fields.means[c][j] += profile[j][c / 2];
}
MILLRACE_IN_BOTH_PRECISIONS(split_built_in_velocity);

std::array<double, 2> extremes_of(const Block& block, const ConstView& whole) {
  const Box& box = whole.box;
  std::array<double, 2> largest{-INFINITY, -INFINITY};
  for (Index j = box.y.begin; j < box.y.end; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k)
      for (const double value : std::span(whole.line(j, k), box.x.size()))
        largest = {std::max(largest[0], -value), std::max(largest[1], value)};
  Reduction over_job(block.team, Reduction::Over::job, Reduction::To::all, 0, std::ssize(largest));
  over_job.start(largest);
  over_job.finish(largest);
  return {-largest[0], largest[1]};
}

template <class Real>
bool has_any_in_plane(const Block& block, const BasicView<Real>& field, Index j) {
  const Box plane{{j, j + 1}, block.box.z, block.box.x};
  std::vector<double> values(plane.size());
  const View copy = View::packed(values.data(), plane);
  copy_overlap(field, copy);
  const auto [least, greatest] = extremes_of(block, copy);
  return least != 0 || greatest != 0;
}
MILLRACE_IN_BOTH_PRECISIONS(has_any_in_plane);

template <class Real>
void subtract(const Block& block, const ConstView& whole, const MeanProfile& profile,
              const BasicView<Real>& rest) {
  subtract_from(block, whole, profile, rest);
}
MILLRACE_IN_BOTH_PRECISIONS(subtract);

bool has_faint_field(const Case& settings, const Block& block, const SplitFields<double>& fields) {
  constexpr double kFaint = 1e-4;
  bool is_stirred = false;
  for (Index n = 0; n < fields.means.fields(); ++n) {
    const auto [least, greatest] = extremes_of(block, fields.fluctuations[n]);
    const double usual = n < kComponents
                             ? usual_speed(settings)
                             : scalar_spread(settings, settings.scalars[n - kComponents]);
    if (least < greatest && greatest - least < kFaint * usual) return true;
    is_stirred |= n < kComponents && least < greatest;
  }
  // A map then makes the first fluctuations, however faint it is.
  return !is_stirred && terms::Forces::acts(settings);
}

}  // namespace millrace::inline stepping
