#include "kernels/coding/line_fit.hpp"

#include <Eigen/Cholesky>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernels/coding/line_fit.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h comes first.
#include "kernels/flow/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace millrace::inline kernels::HWY_NAMESPACE::line_fit {

using namespace flow;

constexpr Index kLevels = LineHistory::kLevels;
constexpr Index kChanges = kLinesWeighed * kLevels;
constexpr Index kMostGroups = 32;

// Groups of cells, spread along one line.
struct Sample {
  Index cells = 0;
  HWY_ALIGN double changes[kChanges][kMostGroups * kVectorDoubles];
};

HWY_INLINE void take_sample(const LineRun& run, Sample& sample) {
  const Index lines = std::ssize(run.histories);
  const Index middle = std::min(std::max(lines / 2, kLinesWeighed - 1), lines - 1);
  const Index in_line = ceil_div(run.nx, kVectorDoubles);
  const Index groups = std::min(in_line, kMostGroups);
  const Index spacing = in_line / groups * kVectorDoubles;
  sample.cells = groups * kVectorDoubles;
  for (Index back = 0; back < kLinesWeighed; ++back) {
    const Index line = std::max<Index>(middle - back, 0);
    const Index nx = back <= middle ? run.nx : 0;
    for (Index cell = 0; cell < sample.cells; cell += kLanes) {
      const Index i = cell / kVectorDoubles * spacing + cell % kVectorDoubles;
      const auto present = hn::FirstN(Doubles(), std::clamp<Index>(nx - i, 0, kLanes));
      Vector newer = load(run.first + line * run.stride + i);
      for (Index age = 0; age < kLevels; ++age) {
        const float* kept = remembered(*run.histories[line], age, i);
        const Vector older =
            hn::PromoteTo(Doubles(), hn::LoadU(hn::Rebind<float, Doubles>(), kept));
        store(hn::IfThenElseZero(present, newer - older),
              &sample.changes[back * kLevels + age][cell]);
        newer = older;
      }
    }
  }
}

// The lower triangle, by columns, of the products of the changes with each other.
void sum_products(const LineRun& run, double* products) {
  Sample sample;
  take_sample(run, sample);
  for (Index a = 0; a < kChanges; ++a) {
    for (Index first = a / kLevels * kLevels; first < kChanges; first += kLevels) {
      Vector sums[kLevels] = {all(0), all(0), all(0), all(0)};
      for (Index cell = 0; cell < sample.cells; cell += kLanes) {
        const Vector change = load(&sample.changes[a][cell]);
#pragma GCC unroll 4
        for (Index b = 0; b < kLevels; ++b)
          sums[b] += change * load(&sample.changes[first + b][cell]);
      }
#pragma GCC unroll 4
      for (Index b = 0; b < kLevels; ++b)
        products[a * kChanges + first + b] = hn::GetLane(hn::SumOfLanes(Doubles(), sums[b]));
    }
  }
}

}  // namespace millrace::inline kernels::HWY_NAMESPACE::line_fit

namespace millrace::inline kernels::HWY_NAMESPACE {
void sum_products(const LineRun& run, double* products) { line_fit::sum_products(run, products); }
}  // namespace millrace::inline kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace millrace::inline kernels {

HWY_EXPORT(sum_products);

LineWeights fit_weights(const LineRun& run) {
  constexpr int kTerms = kLinesWeighed * LineHistory::kLevels - 1;
  // Keeps the weights small where changes repeat each other, or are absent.
  constexpr double kRidge = 1e-11;
  constexpr double kLargestWeight = 1e4;

  Eigen::Matrix<double, kTerms + 1, kTerms + 1> products;
  products.setZero();
  HWY_DYNAMIC_DISPATCH(sum_products)(run, products.data());
  Eigen::Matrix<double, kTerms, kTerms> normal = products.bottomRightCorner<kTerms, kTerms>();
  normal.diagonal().array() += kRidge * (normal.diagonal().array() + products(0, 0));
  const Eigen::Matrix<double, kTerms, 1> best = normal.llt().solve(products.col(0).tail<kTerms>());

  LineWeights weights{};
  if (!(best.array().abs() < kLargestWeight).all()) return weights;
  for (Index term = 1; term <= kTerms; ++term)
    weights.at(term / LineHistory::kLevels).at(term % LineHistory::kLevels) =
        static_cast<float>(best[term - 1]);
  return weights;
}

}  // namespace millrace::inline kernels
#endif
