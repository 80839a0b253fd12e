#include "solver/answer_check.hpp"

#include "base/wrong_bits.hpp"
#include "stepping/fingerprint.hpp"
#include "stepping/simulation.hpp"
#include "stepping/strip_repeater.hpp"

namespace millrace::inline solver {
namespace {

constexpr double kShareOfTime = 0.003;

double points_of_a_thread(const Grid& grid, const Team& team) {
  return static_cast<double>(grid.points()) /
         static_cast<double>(team.layout.ranks() * team.threads.size());
}

// A fault may as well spoil the run so badly that one of its own checks fails.
std::optional<std::uint32_t> present_answer(Precision precision) try {
  return known_answer(precision);
} catch (const BlowUp&) {
  return std::nullopt;
} catch (const WrongBits&) {
  return std::nullopt;
}

}  // namespace

AnswerCheck::AnswerCheck(const SolverLaunch& launch, Team& team)
    : profile_(team.profile),
      precision_(launch.assignment.settings.solver.precision),
      answer_(launch.known_answer ? answer_among(*launch.known_answer, precision_)
                                  : known_answer(precision_)),
      period_(period_for(
          kPointsOfKnownAnswer / points_of_a_thread(launch.assignment.settings.grid, team),
          kShareOfTime)) {}

void AnswerCheck::after_step(Step step) const {
  if (step.value % period_ == 0) verify();
}

void AnswerCheck::verify() const {
  const Profile::Phase phase(profile_, "checks");
  if (present_answer(precision_) != answer_)
    throw WrongBits("its arithmetic: a known answer came out wrong");
}

}  // namespace millrace::inline solver
