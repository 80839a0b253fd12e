// A flow that is held as profiles and float fluctuations, against the same values in double.
#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "analysis/averaged.hpp"
#include "analysis/records/records.hpp"
#include "analysis/statistics/budget_terms.hpp"
#include "analysis/statistics/pressure_mean.hpp"
#include "base/buffer.hpp"
#include "base/vector_width.hpp"

namespace millrace {
namespace {

// Everything that is neither a cell nor a ghost is NaN.
template <class Real>
class PaddedField {
 public:
  explicit PaddedField(const Box& box)
      : stride_z_(box.x.size() + 2 + kVectorValues<Real>),
        stride_y_(stride_z_ * (box.z.size() + 2)),
        values_(stride_y_ * (box.y.size() + 2), NAN),
        box_(box) {}

  BasicView<Real> view() {
    return {&values_[stride_y_ + stride_z_ + 1], box_, stride_y_, stride_z_};
  }

 private:
  Index stride_z_, stride_y_;
  std::vector<Real> values_;
  Box box_;
};

// Of a flow that is one block.
class RoundedFlow {
 public:
  explicit RoundedFlow(const Flow& flow, Index scalars) : in_float(flow), in_double(flow) {
    const Range cells = flow.u.box().y, with_ghosts{-1, cells.end + 1};
    for (const auto field : {&Flow::u, &Flow::w})
      round(in_float.*field, in_double.*field, with_ghosts, means_of(flow.*field, with_ghosts));
    round(in_float.v, in_double.v, with_ghosts, nullptr);
    for (const auto field : {&Flow::p, &Flow::p_before})
      round(in_float.*field, in_double.*field, cells, means_of(flow.p, cells));
    for (Index n = 0; n < scalars; ++n)
      round(in_float.scalars[n], in_double.scalars[n], with_ghosts,
            means_of(flow.scalars[n], with_ghosts));
  }

  Flow in_float, in_double;

 private:
  const double* means_of(const SplitView& field, Range heights) {
    const Box& box = field.box();
    double* means = &profiles_.emplace_back(box.y.size() + 2)[1];
    for (Index j = heights.begin; j < heights.end; ++j)
      for (Index k = box.z.begin; k < box.z.end; ++k)
        for (Index i = box.x.begin; i < box.x.end; ++i)
          means[j] += field(j, k, i) / static_cast<double>(box.z.size() * box.x.size());
    return means;
  }

  void round(SplitView& as_float, SplitView& as_double, Range heights, const double* profile) {
    const SplitView from = as_float;
    const Box& box = from.box();
    const BasicView<float> fluctuation = floats_.emplace_back(box).view();
    const View widened = doubles_.emplace_back(box).view();
    as_float = {fluctuation, profile};
    as_double = {widened, profile};
    for (Index j = heights.begin; j < heights.end; ++j)
      for (Index k = box.z.begin - 1; k <= box.z.end; ++k)
        for (Index i = box.x.begin - 1; i <= box.x.end; ++i) {
          fluctuation(j, k, i) = static_cast<float>(from(j, k, i) - as_float.profile_at(j));
          widened(j, k, i) = fluctuation(j, k, i);
        }
  }

  std::deque<std::vector<double>> profiles_;
  std::deque<PaddedField<float>> floats_;
  std::deque<PaddedField<double>> doubles_;
};

MemorySave observed_as(Flow RoundedFlow::*form, const Case& settings, int threads = 1) {
  MemorySave save;
  Case observed = settings;
  if (form == &RoundedFlow::in_float) observed.solver.precision = Precision::mixed;
  const Layout layout =
      Layout::even(settings.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve);
  run_in_process(layout, threads, [&](Team& team) {
    Simulation simulation(settings, team);
    Observers observers(observed, team);
    const auto rounded = [&] {
      return RoundedFlow(simulation.flow(), std::ssize(settings.scalars));
    };
    simulation.start();
    for (Index step = 0; step < 40; ++step) {
      simulation.advance();
      observers.observe(rounded().*form);
    }
    save.add(observers.state(rounded().*form));
  });
  return save;
}

Case with_records() {
  Case settings = with_everything(false);
  settings.statistics = {.start_time = 0, .every_steps = 2};
  settings.output.planes = {{"x", 1, 40}, {"y", -0.9, 40}, {"z", 1, 40}};
  return settings;
}

TEST(SplitFlow, HasTheStatisticsOfTheSameValuesInDouble) {
  const Case settings = with_records();
  expect_alike(observed_as(&RoundedFlow::in_double, settings).statistics(settings),
               observed_as(&RoundedFlow::in_float, settings).statistics(settings), 1e-5);
}

TEST(SplitFlow, HasTheSameBitsOnEveryVectorWidthAndThreadCount) {
  const Case settings = with_records();
  const Statistics reference = observed_as(&RoundedFlow::in_float, settings).statistics(settings);
  for (const int bits : {64, 128, 256, 512}) {
    limit_vector_width(bits);
    expect_alike(reference, observed_as(&RoundedFlow::in_float, settings, 3).statistics(settings),
                 0);
  }
}

// Its lines are shifted in float, two to a transform, where the round-off of the pressure would
// drown this scalar.
TEST(SplitFlow, HasTheAverageAlongXOfDoubleEvenOfAFaintScalarAndOnAnyVectorsAndThreads) {
  const Case settings = small_channel(R"(
      [[scalars]]
      name = "trace"
      bottom_value = 0.0
      top_value = 1e-9
      noise = 1e-10
      [statistics]
      start_time = 0
      every_steps = 8
      averages = [{ keep = ["x"] }])");
  ASSERT_NE(settings.flow.frame_velocity, 0);
  const auto averaged = [&](Flow RoundedFlow::*form, int threads) {
    return Averaged(settings, observed_as(form, settings, threads), 0).part.quantities;
  };
  const auto expected = averaged(&RoundedFlow::in_double, 1);
  const auto found = averaged(&RoundedFlow::in_float, 1);
  for (std::size_t n = 0; n < expected.size(); ++n) {
    const auto [least, greatest] = std::ranges::minmax(expected[n].values);
    for (std::size_t at = 0; at < expected[n].values.size(); ++at)
      ASSERT_NEAR(found[n].values[at], expected[n].values[at], 1e-4 * (greatest - least)) << n;
  }
  for (const int bits : {128, 256, 512}) {
    limit_vector_width(bits);
    const auto again = averaged(&RoundedFlow::in_float, 3);
    for (std::size_t n = 0; n < found.size(); ++n) EXPECT_EQ(again[n].values, found[n].values);
  }
}

TEST(PressureMean, HasTheSameBitsWhetherOrNotItKeptTheLastStepsSum) {
  const Case settings = with_records();
  for (const Scheme scheme : {Scheme::rk3_one_solve, Scheme::rk3})
    run_in_process(Layout::even(settings.grid, 1, 1, PressureMethod::surface, scheme), 1,
                   [&](Team& team) {
                     Simulation simulation(settings, team);
                     PressureMean keeping(settings.grid, team), afresh(settings.grid, team);
                     simulation.start();
                     for (Index step = 0; step < 8; ++step) {
                       simulation.advance();
                       if (step == 4) continue;
                       const Flow flow = simulation.flow();
                       EXPECT_EQ(keeping.later_part(flow), afresh.own_part(flow)) << step;
                     }
                   });
}

// Near a wall the terms are differences of far larger sums, and the frame far outruns the flow.
TEST(SplitFlow, HasTheBudgetsOfDoubleInEveryCellUpToTheWall) {
  const Case settings = parse_case(R"(
      grid = {size = [0.3, 2, 0.15], cells = [40, 256, 24], stretch = 'natural'}
      flow.re_tau = 1000
      initial.kind = 'synthetic'
      statistics = {start_time = 0, every_steps = 40}
      time.steps = 1)",
                                   "wall.toml");
  const Statistics expected = observed_as(&RoundedFlow::in_double, settings).statistics(settings);
  const Statistics found = observed_as(&RoundedFlow::in_float, settings).statistics(settings);
  for (const char* stress : {"uu", "vv", "ww", "uv"}) {
    double worst = 0;
    for (Index j = 0; j < settings.grid.ny(); ++j) {
      double size = 0, error = 0;
      for (const char* term : kTermNames) {
        const std::string name = fmt::format("budgets/{}/{}", stress, term);
        size = std::max(size, std::abs(values(expected, name)[j]));
        error = std::max(error, std::abs(values(found, name)[j] - values(expected, name)[j]));
      }
      worst = std::max(worst, error / size);
    }
    EXPECT_LT(worst, 1e-5) << stress;
  }
}

TEST(SplitFlow, ADisturbanceTooSmallForFourthPowersInFloatKeepsItsFlatness) {
  const Box box{{0, 1}, {0, 2}, {0, 20}};
  PaddedField<float> field(box);
  for (Index j = -1; j <= 1; ++j)
    for (Index k = -1; k <= 2; ++k)
      std::fill_n(field.view().line(j, k) - 1, 22, k == 0 ? 1e-14F : -1e-14F);
  const SplitView tiny{field.view()};
  const Powers<> sums = sum_moments({tiny, tiny, tiny, tiny}, 0).v;
  EXPECT_NEAR(sums.fourth * 40 / (sums.second * sums.second), 1, 1e-12);
}

TEST(SplitFlow, HasThePlanesOfTheSameValuesInDouble) {
  const Case settings = with_records();
  const MemorySave whole = observed_as(&RoundedFlow::in_double, settings);
  const MemorySave split = observed_as(&RoundedFlow::in_float, settings);
  for (Index n = 0; n < std::ssize(settings.output.planes); ++n) {
    const PlaneSettings& plane = settings.output.planes[n];
    const auto [rows, columns] = axes_of(plane, settings.grid.cells());
    const Box box{{0, plane.layers()}, rows, columns};
    const Values expected(*whole.records, plane_array(n), box);
    const Values found(*split.records, plane_array(n), box);
    for (Index i = 0; i < box.size(); ++i) ASSERT_NEAR(found.all[i], expected.all[i], 1e-12);
  }
}

}  // namespace
}  // namespace millrace
