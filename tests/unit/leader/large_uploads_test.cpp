// Start fields of a hundred billion points and more.
#include <gtest/gtest.h>

#include "files/import/upload_slabs.hpp"
#include "grid/start_grid.hpp"
#include "leader/couriers.hpp"

namespace millrace::model {
namespace {

Grid grid_of(Index nx, Index ny, Index nz) {
  Grid grid = small_case(1, 1).grid;
  grid.nx = nx;
  grid.nz = nz;
  grid.y_faces.resize(ny + 1);
  for (Index j = 0; j <= ny; ++j)
    grid.y_faces[j] = 2 * static_cast<double>(j) / static_cast<double>(ny) - 1;
  return grid;
}

TEST(LargeUploads, SlabsTileAnyGridAndFitInOneRequest) {
  std::mt19937_64 random(1);
  const auto up_to = [&](Index most) { return 1 + static_cast<Index>(random() % most); };
  for (Index trial = 0; trial < 60; ++trial) {
    const Grid grid = grid_of(up_to(2 << up_to(14)), up_to(2 << up_to(11)), up_to(2 << up_to(13)));
    const std::vector<Box> slabs = upload_slabs(grid, 2 + up_to(5), up_to(40));
    EXPECT_TRUE(is_tiling(slabs, grid.cells()));
    EXPECT_LT(Json({grid, slabs}).dump().size(), 1'000'000);
  }
}

TEST(LargeUploads, APencilMeetsFewSlabs) {
  for (const Grid& grid : {grid_of(10240, 1536, 6400), grid_of(18432, 2560, 10800)}) {
    const std::vector<Box> slabs = upload_slabs(grid, 7, grid.ny());
    EXPECT_LT(Json({grid, slabs}).dump().size(), 1'000'000);
    const Range z = grid.cells().z.part(37, 100);
    EXPECT_LT(
        std::ranges::count_if(slabs, [&](auto& slab) { return !slab.z.intersect(z).empty(); }),
        400);
  }
}

TEST(LargeUploads, PartsWithOneKeyShareAnUploadOnlyIfTheyAreOneUsersAndAgree) {
  World world(6, 1);
  Json request = upload_of(small_case(2, 1).grid, 4);
  request["key"] = "field";
  const auto open = [&](const char* user) { return world.ask("upload", "", request, user); };
  const Json first = open("ada").body;
  EXPECT_EQ(open("ada").body, first);
  EXPECT_NE(open("bo").body["upload"], first["upload"]);
  request["scalars"] = {"scalar_heat"};
  EXPECT_EQ(open("ada").status, 400);
  request["key"] = "another";
  EXPECT_NE(open("ada").body.at("upload"), first["upload"]);
}

}  // namespace
}  // namespace millrace::model
