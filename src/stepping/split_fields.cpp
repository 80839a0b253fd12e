#include "stepping/split_fields.hpp"

#include <cmath>

#include "base/dispatch.hpp"
#include "messages/reduction.hpp"

namespace millrace::inline stepping {
namespace {

// Of plane j, less a value near its mean.
double sum_about(const ConstView& field, Index j, double origin) {
  double sum = 0;
  for (Index k = field.box.z.begin; k < field.box.z.end; ++k) {
    double of_line = 0;
    for (const double value : std::span(field.line(j, k), field.box.x.size()))
      of_line += value - origin;
    sum += of_line;
  }
  return sum;
}

}  // namespace

// The second pass takes out the first one's round-off, so a uniform plane has no fluctuation at
// all.
template <class Real>
void split(const Block& block, const ConstView& whole, const BasicView<Real>& fluctuation,
           MeanProfile& mean) {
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
  subtract(block, whole, mean, fluctuation);
}
MILLRACE_IN_BOTH_PRECISIONS(split);

std::array<double, 2> extremes_of(const Block& block, const ConstView& whole) {
  const Box& box = block.box;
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
void subtract(const Block& block, const ConstView& whole, const MeanProfile& profile,
              const BasicView<Real>& rest) {
  const Box& box = block.box;
  block.team.threads.for_each(box.y.size(), [&](Index j, int) {
    for (Index k = box.z.begin; k < box.z.end; ++k)
      std::transform(whole.line(j, k), whole.line(j, k) + box.x.size(), rest.line(j, k),
                     [&](double value) { return static_cast<Real>(value - profile[j]); });
  });
}
MILLRACE_IN_BOTH_PRECISIONS(subtract);

}  // namespace millrace::inline stepping
