#include "pressure/pressure_solver.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <mutex>
#include <random>

#include "allocations.hpp"
#include "base/buffer.hpp"
#include "base/error.hpp"
#include "base/vector_width.hpp"
#include "pressure/pressure_work.hpp"
#include "pressure/reference.hpp"
#include "pressure/surface/axis.hpp"

namespace millrace {
namespace {

constexpr double kMostRoundings = 15;

struct Outcome {
  Field p;
  double epsilon;
  double ghost_roundings = 0;  // the most that a ghost, for its owner, changes a residual
  // The most on any rank, in its second solve.
  Index bytes = 0, messages = 0, peers = 0, allocations = 0;
};

// Falls to zero within a tenth of dz of each wall, as the projection's weight does.
Weight weight_of(const Grid& grid) {
  Weight weight;
  for (Index j = 0; j < grid.ny(); ++j)
    weight.push_back(-std::expm1((std::abs(grid.y(j)) - 1) / std::min(0.1 * grid.dz(), 0.05)));
  return weight;
}

// Solves twice on each rank, first for a source of NaN, which must leave no trace.
// The unit of error, relative to the largest p. Joins in float keep fewer bits than p has.
template <class Real>
double epsilon_of(const Grid& grid, const Layout& layout) {
  const bool joined = !closure_of(grid.nx, layout.in_x()).is_periodic() ||
                      !closure_of(grid.nz, layout.in_z()).is_periodic();
  return std::is_same_v<Real, float> && joined ? 0x1p-18 : std::numeric_limits<Real>::epsilon();
}

template <class Real>
Outcome run_in(const Grid& grid, const Layout& layout, const Field& source, int threads,
               Routing routing) {
  Outcome outcome{Field(source.size()), epsilon_of<Real>(grid, layout)};
  const View whole = View::packed(outcome.p.data(), grid.cells());
  const Field spoilt(source.size(), std::nan(""));
  const Weight weight = weight_of(grid);
  std::mutex mutex;
  struct Ghost {
    const double* owners;
    double value;
    double share;  // of its neighbour's diagonal
  };
  std::vector<Ghost> ghosts;
  run_in_process(layout, threads, [&](Team& team) {
    team.routing = routing;
    const auto solver = make_pressure_solver<Real>(grid, weight, team);
    const BasicView<Real> field = solver->field();
    const Box box = layout.block(team.rank(), grid);
    EXPECT_EQ(field.box, box);
    EXPECT_EQ((std::bit_cast<Index>(field.first) / sizeof(Real) | field.stride_y | field.stride_z) %
                  kVectorValues<Real>,
              0);
    Index allocations = 0;
    Traffic before;
    for (const Field* values : {&spoilt, &source}) {
      copy_overlap(ConstView::packed(values->data(), grid.cells()), field);
      before = team.mesh.traffic();
      allocations_on_this_thread = 0;
      solver->solve();
      allocations = allocations_on_this_thread;
    }
    copy_overlap(field, whole);
    const std::lock_guard lock(mutex);
    const auto note_ghost = [&](Index j, Index k, Index i, double spacing) {
      ghosts.push_back({&whole(j, wrap(k, grid.nz), wrap(i, grid.nx)), field(j, k, i),
                        weight[j] / (spacing * spacing * diagonal_of(grid, weight, j))});
    };
    for (Index j = 0; j < grid.ny(); ++j) {
      for (Index k = box.z.begin; k < box.z.end; ++k)
        for (const Index i : {box.x.begin - 1, box.x.end}) note_ghost(j, k, i, grid.dx());
      for (Index i = box.x.begin; i < box.x.end; ++i)
        for (const Index k : {box.z.begin - 1, box.z.end}) note_ghost(j, k, i, grid.dz());
    }
    const Traffic traffic = team.mesh.traffic();
    outcome.bytes = std::max(outcome.bytes, traffic.bytes_sent - before.bytes_sent);
    outcome.messages = std::max(outcome.messages, traffic.messages_sent - before.messages_sent);
    outcome.peers = std::max(outcome.peers, traffic.peers);
    outcome.allocations = std::max(outcome.allocations, allocations);
  });
  double largest = 0;
  for (const double value : outcome.p) largest = std::max(largest, std::abs(value));
  for (const auto& [owners, ghost, share] : ghosts) {
    const double gap = share * std::abs(*owners - ghost) / (largest * outcome.epsilon);
    if (!(gap <= outcome.ghost_roundings)) outcome.ghost_roundings = gap;
  }
  return outcome;
}

Grid make_grid(Index nx, Index ny, Index nz, double stretch = 2, double lx = 6, double lz = 3) {
  return {lx, lz, nx, nz, tanh_faces(ny, stretch)};
}

struct Method {
  PressureMethod method;
  bool in_float = false;
};

class EveryMethod : public testing::TestWithParam<Method> {
 protected:
  static Layout even(const Grid& grid, Index in_x, Index in_z) {
    return Layout::even(grid, in_x, in_z, GetParam().method, Scheme::rk3);
  }

  static Outcome run(const Grid& grid, const Layout& layout, const Field& source, int threads = 1,
                     Routing routing = Routing::automatic) {
    return (GetParam().in_float ? run_in<float> : run_in<double>)(grid, layout, source, threads,
                                                                  routing);
  }

  static Outcome expect_round_off(const Grid& grid, const Layout& layout, bool compare = false,
                                  Field source = {}, double most = kMostRoundings) {
    SCOPED_TRACE(fmt::format("{} x {} x {} in {} x {}, first cell {}, {}", grid.nx, grid.ny(),
                             grid.nz, grid.lx, grid.lz, grid.dy(0), layout.id()));
    if (source.empty()) source = random_source(grid, 1);
    const Weight weight = weight_of(grid);
    Outcome outcome = run(grid, layout, source);
    const double residual = residual_in_roundings(grid, weight, outcome.p, source, outcome.epsilon);
    EXPECT_LT(residual, most);
    EXPECT_LT(outcome.ghost_roundings, most);
    if (compare) {
      EXPECT_LT(relative_difference(grid, outcome.p, reference_solution(grid, weight, source)),
                GetParam().in_float ? 100 * outcome.epsilon : 1e-11);
    }
    return outcome;
  }
};

using SurfaceMethod = EveryMethod;

TEST_P(EveryMethod, MatchesASerialSolveOnAwkwardGridsAndLayouts) {
  std::mt19937 random(7);
  const auto between = [&](Index low, Index high) {
    return low + static_cast<Index>(random() % (high - low + 1));
  };
  const auto cuts = [&](Index parts) {
    if (parts == 1) return std::vector<Index>{0, between(1, 40)};
    const Index thickest = between(0, 2) == 0 ? kThinnestBlock : 19;
    std::vector<Index> result{0};
    for (Index part = 0; part < parts; ++part)
      result.push_back(result.back() + between(kThinnestBlock, thickest));
    return result;
  };
  for (int trial = 0; trial < 100; ++trial) {
    const Layout layout{cuts(between(1, 5)), cuts(between(1, 5)), GetParam().method};
    const double stretches[] = {0, 1.5, 2.8, 4}, lengths[] = {0.5, 6, 25, 1000};
    Grid grid = make_grid(layout.x_cuts.back(), between(2, 40), layout.z_cuts.back());
    grid.y_faces = tanh_faces(grid.ny(), stretches[between(0, 3)]);
    grid.lx = lengths[between(0, 3)];
    grid.lz = lengths[between(0, 3)];
    if (between(0, 3) == 0) grid.y_faces[1] -= 0.3 * grid.dy(0);
    expect_round_off(grid, layout, true);
  }
}

TEST_P(EveryMethod, LeavesOnlyRoundOffOnLargerGrids) {
  const Grid tall = make_grid(64, 384, 96, 2.8, 0.6, 0.5), wide = make_grid(96, 48, 424, 2, 25, 9);
  expect_round_off(tall, even(tall, 3, 2));
  expect_round_off(tall, even(tall, 4, 1));
  expect_round_off(tall, even(tall, 1, 1));
  expect_round_off(wide, even(wide, 2, 8));
  expect_round_off(wide, even(wide, 1, 3));
}

TEST_P(EveryMethod, LeavesOnlyRoundOffAlongFortyBlocks) {
  const Grid lengthwise = make_grid(3840, 24, 16, 2.2, 25, 0.07),
             crosswise = make_grid(16, 24, 3600, 2.2, 0.1, 16);
  expect_round_off(lengthwise, even(lengthwise, 40, 2));
  expect_round_off(lengthwise, even(lengthwise, 2, 1));
  expect_round_off(crosswise, even(crosswise, 2, 40));
}

TEST_P(EveryMethod, LeavesOnlyRoundOffOnTheFinestWallGrid) {
  const Grid grid = make_grid(42, 1408, 38, 3.8, 42 * 0.0018, 38 * 0.0009);
  expect_round_off(grid, even(grid, 2, 2));
}

TEST_P(EveryMethod, LeavesOnlyRoundOffOnANearlySymmetricGrid) {
  // The two walls' modes then have eigenvalues that no double can tell apart.
  Grid grid = make_grid(16, 301, 40, 2.8);
  grid.y_faces[150] += 1e-9;
  expect_round_off(grid, even(grid, 3, 2), true);
}

// Noise makes a p whose longest waves dwarf the rest. These sources do not.
TEST_P(EveryMethod, LeavesOnlyRoundOffWhateverTheShapeOfTheSolution) {
  const Grid grid = make_grid(190, 96, 92, 2.6, 4, 1.5);
  const Field noise = random_source(grid, 5);
  const double huge = GetParam().in_float ? 1e20 : 1e200;
  const std::function<double(Index j, Index k, Index i, double noise)> shapes[] = {
      [](Index, Index, Index, double value) { return value; },
      [](Index j, Index, Index, double value) { return j < 6 ? value : 0; },
      [&](Index j, Index k, Index i, double) {
        return j == 40 && k == 45 && i == 47 ? 1 / huge : 0;
      },
      [](Index j, Index, Index, double) { return std::cos(0.1 * j); },
  };
  const auto source_for = [&](const auto& shape) {
    Field p(noise.size());
    for (Index n = 0; n < grid.points(); ++n)
      p[n] = shape(n / (grid.nx * grid.nz), n / grid.nx % grid.nz, n % grid.nx, noise[n]);
    return source_of(grid, weight_of(grid), p);
  };
  for (const auto& shape : shapes)
    for (const Layout& layout : {even(grid, 4, 2), even(grid, 2, 1)})
      expect_round_off(grid, layout, false, source_for(shape));
  // A short wave that crosses a whole face in step gives each block a large net source. Its
  // solution alone, and so its round-off, is then several times the true one.
  const auto in_step = [&](Index, Index k, Index i, double) {
    return huge * std::sin(0.4 * k + 0.02 * i);
  };
  expect_round_off(grid, even(grid, 4, 2), false, source_for(in_step), 2 * kMostRoundings);
}

TEST_P(EveryMethod, GivesZeroForNoSource) {
  const Grid grid = make_grid(40, 12, 36);
  const Field zero(grid.points());
  EXPECT_EQ(run(grid, even(grid, 3, 2), zero).p, zero);
}

// In a laminar flow the divergence is all round-off, and so its mean is not small beside it.
TEST_P(EveryMethod, DoesNotAmplifyASourceWhoseMeanIsNotZero) {
  const Grid grid = make_grid(40, 12, 36);
  for (const Layout& layout : {even(grid, 1, 1), even(grid, 3, 1), even(grid, 3, 2)})
    for (const double value : run(grid, layout, Field(grid.points(), 1.0)).p)
      ASSERT_LT(std::abs(value), grid.lx * grid.lx) << layout.id();
}

TEST_P(EveryMethod, HandlesLengthsWithLargePrimeFactors) {
  const Grid grid = make_grid(262, 6, 274);
  for (const Index in_x : {1, 2})
    for (const Index in_z : {1, 2}) expect_round_off(grid, even(grid, in_x, in_z));
}

TEST_P(EveryMethod, MatchesASerialSolveOnBlocksOfPrimeWidth) {
  const Layout layout{{0, 17, 22, 41}, {0, 23, 28, 71, 88, 147}, GetParam().method};
  for (const double lx : {0.5, 6.0, 1000.0})
    for (const double lz : {0.5, 1000.0})
      expect_round_off(make_grid(41, 7, 147, 2.8, lx, lz), layout, true);
}

TEST_P(EveryMethod, GivesTheSameBitsForAnyThreadsVectorWidthAndRouting) {
  const Grid grid = make_grid(110, 45, 92);
  const Field source = random_source(grid, 2);
  for (const Layout& layout :
       {even(grid, 1, 1), even(grid, 4, 1), even(grid, 1, 3), even(grid, 4, 5), even(grid, 2, 7)}) {
    const Field expected = run(grid, layout, source).p;
    const auto same = [&](const Outcome& found) {
      return std::memcmp(found.p.data(), expected.data(), expected.size() * sizeof(double)) == 0;
    };
    EXPECT_TRUE(same(run(grid, layout, source, 3))) << layout.id();
    EXPECT_TRUE(same(run(grid, layout, source, 1, Routing::two_level))) << layout.id();
    for (const int bits : {64, 128, 256, 512}) {
      limit_vector_width(bits);
      EXPECT_TRUE(same(run(grid, layout, source))) << layout.id() << " at " << bits;
    }
  }
}

TEST_P(EveryMethod, AllocatesNothingAfterItsFirstSolve) {
  const Grid grid = make_grid(40, 30, 36);
  for (const Layout& layout : {even(grid, 1, 1), even(grid, 3, 4)})
    EXPECT_EQ(run(grid, layout, random_source(grid, 3)).allocations, 0) << layout.id();
}

TEST_P(EveryMethod, SendsAboutWhatThePlannerIsTold) {
  const Grid grid = make_grid(480, 48, 120, 2, 16, 3);
  const Field source = random_source(grid, 4);
  for (const Layout& layout : {even(grid, 1, 1), even(grid, 1, 5), even(grid, 20, 1),
                               even(grid, 6, 2), even(grid, 16, 3)}) {
    const Outcome outcome = run(grid, layout, source);
    const PressureWork work =
        (GetParam().in_float ? pressure_work<float> : pressure_work<double>)(grid, layout,
                                                                             Routing::automatic);
    EXPECT_NEAR(work.bytes, outcome.bytes, 0.25 * outcome.bytes) << layout.id();
    EXPECT_NEAR(work.messages, outcome.messages, 0.15 * outcome.messages) << layout.id();
  }
}

TEST_P(SurfaceMethod, SendsFewBytesAPointFromBlocksOf96By90) {
  const Grid grid = make_grid(288, 192, 180, 2.2, 5, 2.1);
  const Outcome outcome = expect_round_off(grid, even(grid, 3, 2));
  EXPECT_LT(outcome.bytes, (GetParam().in_float ? 0.11 : 0.5) * 96 * 192 * 90);
}

TEST_P(SurfaceMethod, SendsFewMessagesRoundALongRing) {
  const Grid lengthwise = make_grid(400, 8, 8), crosswise = make_grid(8, 8, 404);
  EXPECT_LE(expect_round_off(lengthwise, even(lengthwise, 100, 2)).peers, 20);
  EXPECT_LE(expect_round_off(crosswise, even(crosswise, 1, 101)).messages, 19);
}

TEST_P(SurfaceMethod, LeavesOnlyRoundOffInRingsOfEveryLength) {
  for (Index blocks = 6; blocks <= 31; ++blocks) {
    const Grid grid = make_grid(5 * blocks + 3, 4, 9, 1, 2, 0.3);
    expect_round_off(grid, even(grid, blocks, 2));
  }
}

TEST_P(SurfaceMethod, LeavesOnlyRoundOffAtEveryWidth) {
  for (Index width = kThinnestBlock; width <= 80; width += 2) {
    const Grid grid = make_grid(2 * width + 1, 5, 2 * width + 1);
    expect_round_off(grid, even(grid, 2, 2));
  }
}

TEST_P(SurfaceMethod, LeavesOnlyRoundOffOnLongNarrowBlocks) {
  for (const Grid& grid : {make_grid(350, 5, 50), make_grid(20, 5, 610)})
    expect_round_off(grid, even(grid, 2, 2));
}

TEST_P(SurfaceMethod, MatchesASerialSolveWhereTheHighestWavenumberIsFolded) {
  for (const Grid& grid : {make_grid(22, 9, 16), make_grid(33, 6, 32), make_grid(8, 5, 96)})
    expect_round_off(grid, even(grid, 1, 1), true);
}

TEST_P(SurfaceMethod, SolvesPlanesTooLargeForTheCache) {
  const Grid grid = make_grid(500, 3, 420);
  for (const Index blocks : {1, 2}) expect_round_off(grid, even(grid, blocks, blocks));
}

// The correction is p's gradient, and flat wall cells magnify any error in it.
TEST(SurfaceMethodInFloat, GivesTheGradientInEveryPlaneNearlyAsWellAsAFloatCanHoldIt) {
  for (const auto& faces : {tanh_faces(192, 2.8), tanh_faces(192, 3.8)}) {
    const Grid grid{0.5, 0.25, 48, 48, faces};
    const Field source = random_source(grid, 6);
    const Layout layout = Layout::even(grid, 3, 2, PressureMethod::surface, Scheme::rk3);
    const Field exact = run_in<double>(grid, layout, source, 1, Routing::automatic).p;
    const Field found = run_in<float>(grid, layout, source, 1, Routing::automatic).p;
    const Weight weight = weight_of(grid);
    const auto gradient = [&](const Field& field, Index j) {
      const auto p = ConstView::packed(field.data(), grid.cells());
      double sum = 0;
      for (Index k = 1; k < grid.nz; ++k)
        for (Index i = 1; i < grid.nx; ++i)
          sum += std::pow(weight[j] * (p(j, k, i) - p(j, k, i - 1)) / grid.dx(), 2) +
                 std::pow(weight[j] * (p(j, k, i) - p(j, k - 1, i)) / grid.dz(), 2) +
                 std::pow((p(j, k, i) - p(j - 1, k, i)) / grid.gap(j), 2);
      return std::sqrt(sum);
    };
    Field error(exact.size()), rounding(exact.size());
    std::ranges::transform(exact, rounding.begin(),
                           [](double p) { return static_cast<float>(p) - p; });
    std::ranges::transform(found, exact, error.begin(), std::minus{});
    for (Index j = 1; j < grid.ny(); ++j)
      EXPECT_LT(gradient(error, j), 5e-4 * gradient(exact, j) + 8 * gradient(rounding, j)) << j;
  }
}

// A large constant would take the digits that the gradient needs.
TEST_P(SurfaceMethod, ChoosesAConstantNoLargerThanTheRangeOfP) {
  const Grid grid = make_grid(120, 64, 24, 3.8, 100, 0.5);
  for (const Layout& layout :
       {even(grid, 1, 1), even(grid, 20, 1), even(grid, 1, 3), even(grid, 20, 3)}) {
    const auto [least, most] = std::ranges::minmax(run(grid, layout, random_source(grid, 7)).p);
    EXPECT_LT(std::max(-least, most), 2 * (most - least)) << layout.id();
  }
}

TEST(TransposingMethods, RefuseFloat) {
  const Grid grid = make_grid(8, 8, 8);
  const Layout layout = Layout::even(grid, 1, 1, PressureMethod::transpose2, Scheme::rk3);
  EXPECT_THROW(run_in<float>(grid, layout, random_source(grid, 1), 1, Routing::automatic),
               BadInput);
}

std::string label(const testing::TestParamInfo<Method>& test) {
  return name_of(test.param.method) + (test.param.in_float ? "_in_float" : "");
}
constexpr Method kSurface{PressureMethod::surface}, kSurfaceInFloat{PressureMethod::surface, true};

INSTANTIATE_TEST_SUITE_P(Pressure, EveryMethod,
                         testing::Values(Method{PressureMethod::transpose4},
                                         Method{PressureMethod::transpose2}, kSurface,
                                         kSurfaceInFloat),
                         label);
INSTANTIATE_TEST_SUITE_P(Pressure, SurfaceMethod, testing::Values(kSurface, kSurfaceInFloat),
                         label);

}  // namespace
}  // namespace millrace
