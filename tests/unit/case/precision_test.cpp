#include "case/precision.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "case/case_file.hpp"

namespace millrace {
namespace {

struct Limit {
  std::string text;  // with a place for the number
  double served, refused;
  std::string cause;
  std::string cells = "[10, 8, 10]";
};

std::string complaint(const Limit& limit, double number, std::string_view precision) {
  try {
    parse_case(fmt::format("solver.precision = '{}'\ntime.steps = 1\ngrid.cells = {}\n", precision,
                           limit.cells) +
                   fmt::format(fmt::runtime(limit.text), number),
               "case.toml");
  } catch (const BadInput& error) {
    return error.what();
  }
  return "";
}

TEST(MixedPrecision, ServesACaseJustInsideEachLimitAndRefusesOneJustOutside) {
  const std::string box = "grid.size = [6, 2, 3]\n", flow = "flow.re_bulk = 2800\n";
  const std::string bulk = box + "flow = {{ bulk_velocity = {0}, viscosity = {0} }}";
  const std::string scalar = box + flow + "[[scalars]]\nname = 'heat'\n";
  const Limit limits[] = {
      {bulk, 0.9e9, 1.1e9, "the flow's speed is about 1.1e+09"},
      {bulk, 1.1e-9, 0.9e-9, "at least 1e-09"},
      {box + "flow = {{ bulk_velocity = 1, viscosity = {0} }}\nwalls.top_velocity = [0, {0}]",
       0.9e9, 1.1e9, "the flow's speed"},
      {box + flow + "flow.frame_velocity = {}", -0.9e9, -1.1e9, "the frame's speed"},
      {flow + "grid.size = [{}, 2, 3]", 1.1e-3, 0.9e-3, "a cell's length in x"},
      {flow + "grid.size = [6, 2, {}]", 99, 101, "a cell's length in z"},
      {flow + "grid.size = [{0}, 2, {0}]", 0.051, 0.049, "the box's length"},
      {flow + "grid.size = [{}, 2, 3]", 990, 1010, "the box's length", "[200, 8, 10]"},
      {box + flow + "time.dt = 0.1\ngrid.stretch = {}", 4.5, 4.8, "thinnest cell", "[10, 64, 10]"},
      {box + flow + "time.dt = 0.1\n[[scalars]]\nname = 'a'\nprandtl = {}", 1e-3, 3e-6,
       "thinnest cell", "[2, 640, 2]"},
      {box + flow + "grid.stretch = {}\n[[scalars]]\nname = 'a'\nprandtl = 1000", 4, 5.5,
       "thinnest cell", "[10, 64, 10]"},
      {scalar + "bottom_value = 0\ntop_value = {}", 0.9e9, 1.1e9, "the scalar \"heat\""},
      {scalar + "bottom_value = 0\ntop_value = {}", 1.1e-9, 0.9e-9, "the scalar \"heat\""},
      {scalar + "bottom_flux = {}", 1e6, 1e8, "the scalar \"heat\""},
      {box + flow + "time.dt = {}", 1e-4, 1e-5, "the step over the automatic one"},
      {box + flow + "flow.rotation = [0, 0, {}]", 1e13, 1e15, "a step"},
  };
  for (const Limit& limit : limits) {
    EXPECT_EQ(complaint(limit, limit.served, "mixed"), "");
    EXPECT_EQ(complaint(limit, limit.refused, "double"), "");
    EXPECT_THAT(complaint(limit, limit.refused, "mixed"),
                testing::AllOf(testing::HasSubstr("line 1: solver.precision"),
                               testing::HasSubstr(limit.cause)));
  }
}

}  // namespace
}  // namespace millrace
