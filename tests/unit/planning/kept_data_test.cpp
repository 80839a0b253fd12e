#include "planning/kept_data.hpp"

#include <gtest/gtest.h>

#include "case/case_file.hpp"

namespace millrace {
namespace {

TEST(KeptData, APlaneThatIsRecordedSeveralTimesAStepCountsEachRecord) {
  const Case settings = parse_case(R"(
      grid = { size = [6.0, 2.0, 3.0], cells = [16, 48, 48] }
      flow = { re_bulk = 2800 }
      time = { steps = 400, dt = 0.02 }
      output = { planes = [{ normal = "x", position = 0.0, every_time = 0.005 }] })",
                                   "case.toml");
  constexpr double kRecordBytes = 4 * 48 * 48 * 8;
  EXPECT_DOUBLE_EQ(recorded_bytes(settings, settings.grid.cells()), 1600 * kRecordBytes);
  EXPECT_DOUBLE_EQ(recorded_bytes_per_step(settings, settings.grid.cells(), 0, 0.02),
                   4 * kRecordBytes);
}

}  // namespace
}  // namespace millrace
