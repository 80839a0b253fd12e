#include "analysis/regrid.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "analysis/observed_run.hpp"
#include "grid/resampling.hpp"

namespace millrace {
namespace {

// A smooth field that is zero at the walls, sampled where each component lives.
class Waves : public ArraySource {
 public:
  Waves(Grid grid, double frame_velocity) : grid_(std::move(grid)), frame_(frame_velocity) {}

  void read(std::string_view name, const View& into) override {
    ASSERT_EQ(into.box.intersect(grid_.cells()), into.box);
    reads.push_back(into.box);
    const auto angle = [&](Index cell, Index cells, std::string_view own) {
      return 2 * std::numbers::pi * (static_cast<double>(cell) + (name == own ? 0 : 0.5)) /
             static_cast<double>(cells);
    };
    for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
      for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
        for (Index i = into.box.x.begin; i < into.box.x.end; ++i) {
          const double y = name == "v" ? grid_.y_faces[j] : grid_.y(j);
          into(j, k, i) =
              (1 - y * y) * (1 + std::sin(angle(i, grid_.nx, "u") + angle(k, grid_.nz, "w") + y)) -
              (name == "u" ? frame_ : 0);
        }
  }

  std::vector<Box> reads;

 private:
  Grid grid_;
  double frame_;
};

Grid grid_of(Index nx, Index ny, Index nz, double stretch) {
  return {5, 3, nx, nz, tanh_faces(ny, stretch)};
}

Case case_on(const Grid& grid) {
  Case settings = small_channel();
  settings.grid = grid;
  return settings;
}

double error_of(const Grid& from, const Grid& to, double frame_velocity) {
  Waves source(from, frame_velocity), exact(to, 0);
  const auto moved =
      regridded({.grid = from, .frame_velocity = frame_velocity}, source, case_on(to));
  double error = 0;
  for (const char* name : {"u", "v", "w"}) {
    const Values got(*moved, name, to.cells()), expected(exact, name, to.cells());
    for (std::size_t i = 0; i < got.all.size(); ++i)
      error = std::max(error, std::abs(got.all[i] - expected.all[i]));
  }
  return error;
}

TEST(Regrid, IsExactOnTheSameGrid) {
  EXPECT_EQ(error_of(grid_of(9, 70, 45, 1.5), grid_of(9, 70, 45, 1.5), 0), 0);
}

TEST(Regrid, IsFourthOrderInTheWallsFrame) {
  const Grid to = grid_of(50, 47, 39, 2.5);
  const double coarse = error_of(grid_of(16, 16, 16, 1), to, 0.8);
  EXPECT_LT(coarse, 5e-3);
  EXPECT_GT(coarse / error_of(grid_of(32, 32, 32, 1), to, 0.8), 12);
}

TEST(Regrid, CoarsensAndTakesTheSmallestGrids) {
  EXPECT_LT(error_of(grid_of(64, 200, 150, 2), grid_of(3, 2, 2, 0), 0.8), 1e-5);
  EXPECT_LT(error_of(grid_of(2, 2, 2, 0), grid_of(8, 8, 8, 1), 0.8), 1.5);
}

TEST(Regrid, ReadsLittleAtATime) {
  const Grid from = grid_of(300, 100, 150, 1), to = grid_of(12, 90, 31, 2);
  Waves source(from, 0);
  const Values whole(*regridded({from}, source, case_on(to)), "w", to.cells());
  for (const Box& read : source.reads) EXPECT_LE(read.size(), 3'000'000);
}

TEST(Regrid, ReadsLittleOfABoxThatIsRepeatedVeryOften) {
  Grid from = grid_of(16, 4, 4, 1);
  const Grid to = grid_of(8, 4, 4, 1);
  from.lx /= 1e4;
  Waves source(from, 0);
  const Values whole(*regridded({from}, source, case_on(to)), "w", to.cells());
  EXPECT_LT(source.reads.size(), 1000);
}

TEST(Regrid, ABlockReadsOnlyTheCellsAboutItAndGetsTheSameBits) {
  const Grid from = grid_of(60, 12, 45, 1);
  Grid wider = grid_of(100, 9, 77, 2);
  wider.lx *= 2;
  wider.lz *= 3;
  for (const Grid& to : {from, grid_of(97, 9, 31, 2), wider})
    for (const char* name : {"u", "w"}) {
      Waves source(from, 0.8);
      const auto moved = regridded({.grid = from, .frame_velocity = 0.8}, source, case_on(to));
      const Values whole(*moved, name, to.cells());
      const Layout layout = Layout::even(to, 7, 6, PressureMethod::surface, Scheme::rk3);
      for (Rank rank; rank.value < layout.ranks(); ++rank) {
        const Box block = layout.block(rank, to);
        source.reads.clear();
        const Values part(*moved, name, block);
        for (Index k = block.z.begin; k < block.z.end; ++k)
          for (Index i = block.x.begin; i < block.x.end; ++i)
            ASSERT_EQ(part(3, k, i), whole(3, k, i));
        Index offered = 0;
        for (const Box& box : source_cells(from, to, block)) offered += box.size();
        EXPECT_LT(offered, from.points() / 3);
        for (const Box& read : source.reads) {
          Index inside = 0;
          for (const Box& box : source_cells(from, to, block)) inside += box.intersect(read).size();
          ASSERT_EQ(inside, read.size());
        }
      }
    }
}

TEST(Regrid, RepeatsASmallBoxWithoutLeavingItPeriodic) {
  const Grid from = grid_of(32, 8, 8, 1);
  Grid to = grid_of(64, 8, 8, 1);
  to.lx = 2 * from.lx;
  Waves source(from, 0);
  const Values u(*regridded({from}, source, case_on(to)), "u", to.cells());
  double difference = 0;
  for (Index i = 0; i < 32; ++i)
    difference = std::max(difference, std::abs(u(4, 0, i) - u(4, 0, i + 32)));
  EXPECT_GT(difference, 0.01);
  EXPECT_LT(difference, 0.4);
}

TEST(Regrid, AnOpenChannelFillsAClosedOneWithItsMirrorImage) {
  Grid open = grid_of(6, 40, 6, 1);
  open.y_faces.resize(21);
  const Grid closed = grid_of(6, 30, 6, 1.5);
  Waves source(open, 0), exact(closed, 0);
  const auto moved = regridded({open}, source, case_on(closed));
  const Values u(*moved, "u", closed.cells()), v(*moved, "v", closed.cells());
  for (Index j = 0; j < 15; ++j) {
    EXPECT_NEAR(u(j, 1, 2), Values(exact, "u", closed.cells())(j, 1, 2), 1e-4);
    EXPECT_EQ(u(29 - j, 1, 2), u(j, 1, 2));
    if (j > 0) {
      EXPECT_EQ(v(30 - j, 1, 2), -v(j, 1, 2));
    }
  }
}

TEST(Regrid, AScalarOrAMovingWallIsNotTakenForZeroOnTheWalls) {
  const Grid from = grid_of(4, 32, 4, 0), to = grid_of(4, 50, 4, 2.5);
  Case settings = case_on(to);
  settings.scalars = {{"heat"}};
  settings.walls.top_velocity = {1, 0};
  struct Raised : Waves {
    using Waves::Waves;
    void read(std::string_view name, const View& into) override {
      Waves::read(name, into);
      for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
        for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
          for (Index i = into.box.x.begin; i < into.box.x.end; ++i) into(j, k, i) += 3;
    }
  } source(from, 0), exact(to, 0);
  for (const char* name : {"u", "scalar_heat"}) {
    const Values got(*regridded({from}, source, settings), name, to.cells());
    for (const Index j : {0, 49})
      EXPECT_NEAR(got(j, 1, 1), Values(exact, name, to.cells())(j, 1, 1), 1e-4) << name;
  }
}

TEST(Regrid, RescalesToTheNewBulkVelocity) {
  const Grid grid = grid_of(4, 4, 4, 0);
  Waves source(grid, 0);
  const auto moved = regridded({.grid = grid, .bulk_velocity = 16}, source, case_on(grid));
  EXPECT_EQ(Values(*moved, "u", grid.cells())(1, 2, 3),
            Values(source, "u", grid.cells())(1, 2, 3) / 16);
}

}  // namespace
}  // namespace millrace
