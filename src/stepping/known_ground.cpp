#include "stepping/known_ground.hpp"

#include <cmath>

#include "base/dispatch.hpp"
#include "messages/reduction.hpp"

namespace millrace::inline stepping {
namespace {

// The greatest differences within a plane.
struct Contrast {
  double within = 0;  // between two solid points
  double beside = 0;  // between one of those and a point next to the ground
};

template <class Real>
void widen(Contrast& contrast, const Block& block, const Ground& ground, int component,
           const BasicView<Real>& values) {
  constexpr Index kInPlane = 4;  // minus the least value, and the greatest: beside, then within
  const Box& box = block.box;
  const MapLines& rates = ground.components[component].rates;
  std::vector<double> largest(kInPlane * ground.planes, -INFINITY);
  for (Index j = 0; j < ground.planes; ++j) {
    const auto is_solid = [&](Index k, Index i) {
      return *rates.from(j, wrap(k, block.grid.nz), wrap(i, block.grid.nx)) == kRateInSolid;
    };
    for (Index k = box.z.begin; k < box.z.end; ++k)
      for (Index i = box.x.begin; i < box.x.end; ++i) {
        if (!(is_solid(k, i) || is_solid(k, i - 1) || is_solid(k, i + 1) || is_solid(k - 1, i) ||
              is_solid(k + 1, i)))
          continue;
        double* const own = &largest[kInPlane * j + (is_solid(k, i) ? 2 : 0)];
        own[0] = std::max<double>(own[0], -values(j, k, i));
        own[1] = std::max<double>(own[1], values(j, k, i));
      }
  }
  Reduction over_job(block.team, Reduction::Over::job, Reduction::To::all, 0, std::ssize(largest));
  over_job.start(largest);
  over_job.finish(largest);
  for (Index j = 0; j < ground.planes; ++j) {
    const double* const own = &largest[kInPlane * j];
    contrast.beside = std::max({contrast.beside, own[0] + own[3], own[1] + own[2]});
    contrast.within = std::max(contrast.within, own[2] + own[3]);
  }
}

}  // namespace

template <class Real>
bool has_felt_ground(const Block& block, const Ground& ground, const BasicView<Real>& u,
                     const BasicView<Real>& v) {
  // Above what seeps through the ground, and what a seed's noise adds there. A flow that runs
  // through the ground gives about 0.5 or more.
  constexpr double kFaint = 0.1;
  Contrast contrast;
  widen(contrast, block, ground, kU, u);
  widen(contrast, block, ground, kV, v);  // which varies where u has a peak
  return contrast.within < kFaint * contrast.beside;
}
MILLRACE_IN_BOTH_PRECISIONS(has_felt_ground);

}  // namespace millrace::inline stepping
