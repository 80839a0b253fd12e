#include "base/wrong_bits.hpp"

#include <gtest/gtest.h>

#include <future>
#include <random>

#include "flipped_bit.hpp"
#include "grid/view_sums.hpp"
#include "pressure/operator.hpp"
#include "pressure/pressure_solver.hpp"
#include "pressure/surface/block_solver.hpp"

namespace millrace {
namespace {

template <class Real>
class PressureChecks : public testing::Test {
 protected:
  static void fill(const BasicView<Real>& field) {
    std::mt19937_64 random(1);
    for (Index j = field.box.y.begin; j < field.box.y.end; ++j)
      for (Index k = field.box.z.begin; k < field.box.z.end; ++k)
        std::generate_n(field.line(j, k), field.box.x.size(),
                        [&] { return std::normal_distribution<Real>()(random); });
  }

  // Calls body(solver, the sum of its source) on each rank.
  template <class Body>
  void on_each_method(Index in_x, Index in_z, const Body& body) {
    std::vector methods{PressureMethod::surface};
    if (std::is_same_v<Real, double>)
      methods.insert(methods.end(), {PressureMethod::transpose2, PressureMethod::transpose4});
    for (const PressureMethod method : methods)
      run_in_process(Layout::even(grid, in_x, in_z, method, Scheme::rk3), 2, [&](Team& team) {
        const auto solver = make_pressure_solver<Real>(grid, weight, team);
        fill(solver->field());
        body(*solver, bit_sum(solver->field(), grid.cells().y));
      });
  }

  Grid grid{6, 3, 21, 19, tanh_faces(10, 2)};
  std::vector<double> weight = std::vector<double>(10, 1);
};
using Precisions = testing::Types<double, float>;
TYPED_TEST_SUITE(PressureChecks, Precisions);

TYPED_TEST(PressureChecks, ASolveReturnsTheSumOfWhatItLeaves) {
  for (const auto& [in_x, in_z] : {std::pair{1, 1}, {2, 1}, {2, 2}})
    this->on_each_method(in_x, in_z, [](auto& solver, BitSum<TypeParam> of_source) {
      const BitSum<TypeParam> left = solver.solve(of_source);
      const Range y = solver.field().box.y;
      EXPECT_EQ(left, bit_sum(solver.field(), y) + sum_of_ghosts(solver.field(), y));
    });
}

TYPED_TEST(PressureChecks, AFlipInTheSourceIsFound) {
  this->on_each_method(1, 1, [](auto& solver, BitSum<TypeParam> of_source) {
    const FlippedBit flipped(solver.field()(9, 18, 20));
    EXPECT_THROW(solver.solve(of_source), WrongBits);
  });
}

TYPED_TEST(PressureChecks, AFlipInTheSpectrumIsFoundByTheNextPass) {
  const Grid& grid = this->grid;
  ThreadPool threads(1);
  const WallNormalOperator y(grid, this->weight);
  const Axis x({0, grid.nx}, 0, grid.dx()), z({0, grid.nz}, 0, grid.dz());
  BlockSolver<TypeParam> block(grid.cells(), y.whole(), x, z, threads);
  for (const bool is_solved : {false, true}) {
    this->fill(block.field());
    block.transform();
    if (is_solved) block.solve_with_charges();
    const FlippedBit flipped(block.field()(4, 3, 2));
    EXPECT_THROW(is_solved ? void(block.transform_back()) : block.solve_with_charges(), WrongBits);
  }
}

// It races with the solve, as a fault of memory does.
[[gnu::no_sanitize("thread")]] void flip_once_changed(const volatile double& watched, double first,
                                                      volatile double& struck) {
  while (watched == first) std::this_thread::yield();
  struck = -struck;
}

// A flip escapes only in the hundredth of the array that is being worked on.
TEST(TransposingSolve, AFlipBetweenItsPassesIsFound) {
  const Grid grid{6, 3, 32, 96, tanh_faces(96, 2)};
  const std::vector<double> weight(grid.ny(), 1);
  Index missed = 0;
  run_in_process(
      Layout::even(grid, 1, 1, PressureMethod::transpose4, Scheme::rk3), 1, [&](Team& team) {
        const auto solver = make_pressure_solver<double>(grid, weight, team);
        const View field = solver->field();
        std::mt19937_64 random(1);
        for (Index trial = 0; trial < 24; ++trial) {
          for (Index j = 0; j < grid.ny(); ++j)
            for (Index k = 0; k < grid.nz; ++k)
              std::generate_n(field.line(j, k), grid.nx,
                              [&] { return std::generate_canonical<double, 53>(random); });
          double& last = field(grid.ny() - 1, grid.nz - 1, 0);
          auto fault = std::async(std::launch::async, flip_once_changed, std::ref(last), last,
                                  std::ref(field(3 * trial, 3 * trial, 2)));
          try {
            const BitSum<double> left = solver->solve(std::nullopt);
            fault.get();
            missed +=
                left == bit_sum(field, field.box.y) + sum_of_ghosts(field, field.box.y) ? 1 : 0;
          } catch (const WrongBits&) {
            fault.get();
          }
        }
      });
  EXPECT_LE(missed, 8);
}

TYPED_TEST(PressureChecks, AFlipInATransformsTableIsFound) {
  const typename PlaneFft<TypeParam>::Direction direction(Closure::periodic(12));
  const FlippedBit flipped(direction.places[3]);
  EXPECT_THROW(verify_tables(), WrongBits);
}

}  // namespace
}  // namespace millrace
