#include "case/start_report.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "case/case_file.hpp"

namespace millrace {
namespace {

using testing::HasSubstr;

Case driven_by(const std::string& drive) {
  return parse_case(
      "[grid]\nsize = [6, 2, 3]\ncells = [16, 4, 8]\n[time]\nsteps = 1\n[flow]\nviscosity = "
      "1e-3\n" +
          drive,
      "case.toml");
}

TEST(StartReport, OfAClientsEmptySentenceIsStillALine) {
  EXPECT_EQ(text_of(StartReport{.changes = {""}}), "it is taken as it is");
}

TEST(StartReport, GivesTheRuleForAFlowRateOnlyIfTheFieldsBulkVelocityIsUnknown) {
  const Case parent = driven_by("pressure_gradient = 0.01"), child = driven_by("bulk_velocity = 1");
  const Conversion conversion = conversion_between(parent, 0, 0, child);
  EXPECT_THAT(text_of(report_on_branch(conversion, parent, child)), HasSubstr("If it then"));
  EXPECT_EQ(report_on_branch(conversion, parent, child).scale, std::nullopt);
  const StartReport exact = report_on_branch(conversion, parent, child, 20);
  EXPECT_DOUBLE_EQ(exact.scale.value_or(0), 0.05);
  EXPECT_THAT(text_of(exact), testing::Not(HasSubstr("If it then")));
}

TEST(StartReport, TellsOfAHalfThatIsDroppedOrMirrored) {
  const Case closed = driven_by("bulk_velocity = 1");
  Case open = closed;
  open.grid.y_faces = {-1, -0.5, 0};
  EXPECT_THAT(text_of(report_on({}, closed.grid, open)), HasSubstr("only its lower half"));
  EXPECT_THAT(text_of(report_on({}, open.grid, closed)), HasSubstr("mirror image"));
}

TEST(ReversedDrive, IsNotOfferedAScaleThatItsFlowRateWouldRefuse) {
  const Case parent = driven_by("bulk_velocity = 1"), child = driven_by("bulk_velocity = -1");
  EXPECT_THAT([&] { require_stated_turn(conversion_between(parent, 0, 0, child), child); },
              testing::ThrowsMessage<BadInput>(
                  testing::AllOf(HasSubstr("turn_round"), testing::Not(HasSubstr("scale")))));
}

}  // namespace
}  // namespace millrace
