#include "solver/answer_check.hpp"

#include <gtest/gtest.h>

#include <cfenv>

#include "base/vector_width.hpp"
#include "base/wrong_bits.hpp"
#include "stepping/fingerprint.hpp"
#include "stepping/starting.hpp"

namespace millrace {
namespace {

// For the first pencil of a job that has 4.4 million points in each, in each precision.
void with_check(std::optional<std::uint64_t> answer,
                const std::function<void(const AnswerCheck&)>& body) {
  SolverLaunch launch{.known_answer = answer};
  const Grid& grid = launch.assignment.settings.grid = {6, 3, 96, 90, tanh_faces(512, 2)};
  for (const Precision precision : {Precision::full, Precision::mixed}) {
    launch.assignment.settings.solver.precision = precision;
    run_in_process(Layout::even(grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve), 1,
                   [&](Team& team) { body(AnswerCheck(launch, team)); });
  }
}

TEST(AnswerCheck, TheAnswerIsTheSameWithAvx2AndAvx512) {
  with_check(known_answers(), [](const AnswerCheck& check) {
    for (const int bits : {256, 512}) {
      limit_vector_width(bits);
      EXPECT_NO_THROW(check.verify()) << bits;
    }
  });
}

TEST(AnswerCheck, AProcessorThatBeginsToRoundWronglyIsFoundWithin64Steps) {
  with_check(std::nullopt, [](const AnswerCheck& check) {
    std::fesetround(FE_UPWARD);
    const auto take_steps = [&] {
      for (Step step(1025); step <= Step(1088); ++step) check.after_step(step);
    };
    EXPECT_THROW(take_steps(), WrongBits);
  });
}

TEST(AnswerCheck, AFaultFromBeforeTheAttemptIsFoundByTheWorkersAnswer) {
  with_check(~known_answers(),
             [](const AnswerCheck& check) { EXPECT_THROW(check.verify(), WrongBits); });
}

template <class Real>
bool takes_a_long_step(const KnownRun& run) {
  bool is_long = false;
  run_alone(Layout::even(run.settings.grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve),
            [&](Team& team) {
              Integrator<Real> flow(run.settings, team);
              RoughStream stream;
              start_given(flow, [&](const auto& take, auto) { take(stream, {}); });
              for (int step = 0; step < run.steps; ++step) {
                flow.advance(0, std::nullopt, true);
                is_long |= flow.stepper().tables().plan.stages[0].long_share > 0;
              }
            });
  return is_long;
}

// Its correction has a kernel of its own, which no strip repeats.
TEST(AnswerCheck, AKnownRunTakesALongStep) {
  EXPECT_TRUE(std::ranges::any_of(known_runs(Precision::full), takes_a_long_step<double>));
  EXPECT_TRUE(std::ranges::any_of(known_runs(Precision::mixed), takes_a_long_step<float>));
}

}  // namespace
}  // namespace millrace
