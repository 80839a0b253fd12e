#include "stepping/known_ground.hpp"

#include <cmath>

#include "base/dispatch.hpp"
#include "messages/reduction.hpp"

namespace millrace::inline stepping {

template <class Real>
bool has_felt_ground(const Block& block, const Ground& ground, const BasicView<Real>& u) {
  // Above what seeps through the ground, and what a seed's noise adds there.
  constexpr double kFaint = 0.02;
  constexpr Index kInPlane = 4;  // the largest -u and u in the fluid, and then in the ground
  const Box& box = block.box;
  std::vector<double> largest(kInPlane * ground.planes, -INFINITY);
  for (Index j = 0; j < ground.planes; ++j)
    for (Index k = box.z.begin; k < box.z.end; ++k)
      for (Index i = box.x.begin; i < box.x.end; ++i) {
        const bool is_solid = *ground.components[kU].rates.from(j, k, i) == kRateInSolid;
        double* const own = &largest[kInPlane * j + (is_solid ? 2 : 0)];
        own[0] = std::max<double>(own[0], -u(j, k, i));
        own[1] = std::max<double>(own[1], u(j, k, i));
      }
  Reduction over_job(block.team, Reduction::Over::job, Reduction::To::all, 0, std::ssize(largest));
  over_job.start(largest);
  over_job.finish(largest);
  double beside = 0, within = 0;
  for (Index j = 0; j < ground.planes; ++j) {
    const double* const own = &largest[kInPlane * j];
    beside = std::max(beside, own[0] + own[1]);
    within = std::max(within, own[2] + own[3]);
  }
  return within < kFaint * beside;
}
MILLRACE_IN_BOTH_PRECISIONS(has_felt_ground);

}  // namespace millrace::inline stepping
