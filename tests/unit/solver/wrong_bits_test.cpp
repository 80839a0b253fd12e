#include "base/wrong_bits.hpp"

#include <gmock/gmock.h>

#include "base/table.hpp"
#include "case/case_file.hpp"
#include "flipped_bit.hpp"
#include "solver/stand_in_worker.hpp"
#include "solver/waiting_rows.hpp"

namespace millrace {
namespace {

// The solvers are threads of this process, so they all check `table_` with their own.
class SolversChecks : public testing::Test {
 protected:
  SolversChecks() {
    assignment_.settings = parse_case(
        "[grid]\nsize = [6.0, 2.0, 3.0]\ncells = [16, 16, 12]\n"
        "[flow]\nre_bulk = 2800\n[time]\nsteps = 20\n[checkpoint]\nevery_steps = 10\n",
        "test.toml");
    assignment_.layout = Layout::even(assignment_.settings.grid, 2, 1, PressureMethod::surface,
                                      Scheme::rk3_one_solve);
  }

  static void expect_an_alarm_from_rank_0(StandInWorkers& workers) {
    const SolverStatus& status = workers.statuses[0];
    workers.run_until([&] { return status.phase > SolverPhase::stepping; });
    ASSERT_EQ(status.phase, SolverPhase::wrong_bits);
    EXPECT_EQ(status.reason, "wrong bits in a table of constants");
    EXPECT_EQ(status.suspect, Rank(0));
    EXPECT_TRUE(status.alarm && status.alarm->is_exact);
  }

  Table<double> table_ = std::vector{1.0};
  TemporaryFolder folder_;
  Assignment assignment_{.id = {"job", Attempt(1)}};
};

TEST_F(SolversChecks, NothingLeavesASolverThatBeginsWithAWrongTable) {
  const FlippedBit flipped(table_[0]);
  StandInWorkers workers(assignment_, folder_.path());
  expect_an_alarm_from_rank_0(workers);
  EXPECT_THAT(workers.rows, testing::IsEmpty());
  EXPECT_THAT(workers.checksums, testing::IsEmpty());
}

TEST_F(SolversChecks, AFlipAfterTheLastStepHoldsBackItsRowsAndItsSave) {
  assignment_.layout =
      Layout::even(assignment_.settings.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve);
  StandInWorkers workers(assignment_, folder_.path());
  // The last save waits for the one before.
  workers.commits = false;
  workers.run_until([&] { return workers.statuses[0].step == Step(20); });
  const FlippedBit flipped(table_[0]);
  workers.directive.saved = Step(10);
  workers.direct();
  expect_an_alarm_from_rank_0(workers);
  EXPECT_EQ(workers.rows.back().step, Step(18));
  EXPECT_EQ(workers.checksums.size(), 1U);
  EXPECT_EQ(workers.notices.size(), 1U);
}

TEST(WaitingRows, OnlyThoseReleasedAreGiven) {
  WaitingRows rows;
  for (const Index step : {4, 5, 6}) rows.add({Step(step)});
  EXPECT_FALSE(rows.any_released());
  rows.release_until(Step(5));
  rows.release_until(Step(3));
  EXPECT_EQ(rows.take_released(), (std::vector<Row>{{Step(4)}, {Step(5)}}));
  EXPECT_FALSE(rows.any_released());
}

TEST(WaitingRows, OneThatHasChangedIsNeverGiven) {
  WaitingRows rows;
  Row row{Step(1)};
  double& column = row["heat_mean"];
  rows.add(std::move(row));
  rows.release_until(Step(1));
  column = 0x1p-1074;
  EXPECT_THROW(rows.take_released(), WrongBits);
  EXPECT_THAT(rows.take_released(), testing::IsEmpty());
}

}  // namespace
}  // namespace millrace
