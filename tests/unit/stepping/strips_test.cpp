// A deep tile sweeps the walls' layers in strips, and a thin one never does.
#include "base/vector_width.hpp"
#include "stepping/harness.hpp"

namespace millrace {
namespace {

constexpr int kThreadsForThinTiles = 3;

Case thin_wall_cells(std::string_view more) {
  return case_of("size = [0.88, 2, 0.22]\ncells = [121, 320, 59]\nstretch = 2.6",
                 fmt::format("[initial]\nkind = \"synthetic\"\n[flow]\nre_bulk = 50000\n{}", more));
}

// Each longer step has fast cells beyond the cuts that those before it suggest, in some rows or in
// all, which are then swept again.
void expect_the_bits_of_thin_tiles(const Case& settings, Method method, std::vector<double> sizes) {
  Plan plan{.scheme = method, .steps = std::ssize(sizes), .sizes = std::move(sizes)};
  limit_vector_width(256);
  const Outcome in_strips = simulate(settings, plan);
  limit_vector_width(512);
  plan.threads = kThreadsForThinTiles;
  const Outcome in_planes = simulate(settings, plan);
  EXPECT_TRUE(same_bits(in_strips, in_planes));
  EXPECT_EQ(in_strips.rows, in_planes.rows);
}

TEST(Strips, ChangeNoBitOfAPlainChannel) {
  for (const Method method : {Method(Scheme::rk3_one_solve), kMixed})
    expect_the_bits_of_thin_tiles(thin_wall_cells(""), method, {0.002, 0.005, 0.007, 0.011, 0.011});
}

TEST(Strips, ChangeNoBitOfScalarsTermsOrMovingWalls) {
  const Case settings = thin_wall_cells(R"(rotation = [0.02, 0.05, -0.03]
    [walls]
    oscillation = { amplitude = 0.1, period = 3.0, wavenumber = 7.14 }
    [canopy]
    height = 0.01
    drag = 0.5
    [[scalars]]
    name = "heat"
    bottom_value = 0.0
    top_value = 1.0
    buoyancy = 0.01
    noise = 0.1)");
  expect_the_bits_of_thin_tiles(settings, kMixed, {0.002, 0.005, 0.007, 0.011});
}

TEST(Strips, ChangeNoBitOverGround) {
  const Case settings =
      thin_wall_cells("[surface]\nshape = \"sinusoid\"\nheight = 0.004\nspacing = 0.22");
  expect_the_bits_of_thin_tiles(settings, kMixed, {1e-4, 1e-4, 1e-4});
}

}  // namespace
}  // namespace millrace
