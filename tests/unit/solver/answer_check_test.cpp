#include "solver/answer_check.hpp"

#include <gtest/gtest.h>

#include <cfenv>

#include "base/vector_width.hpp"
#include "base/wrong_bits.hpp"
#include "stepping/fingerprint.hpp"

namespace millrace {
namespace {

// For the first pencil of a job that has 4.4 million points in each.
void with_check(std::optional<std::uint64_t> answer,
                const std::function<void(const AnswerCheck&)>& body) {
  SolverLaunch launch{.known_answer = answer};
  const Grid& grid = launch.assignment.settings.grid = {6, 3, 96, 90, tanh_faces(512, 2)};
  run_in_process(Layout::even(grid, 1, 1, PressureMethod::surface, Scheme::rk3_one_solve), 1,
                 [&](Team& team) { body(AnswerCheck(launch, team)); });
}

TEST(AnswerCheck, TheAnswerIsTheSameWithAvx2AndAvx512) {
  with_check(known_answer(), [](const AnswerCheck& check) {
    for (const int bits : {256, 512}) {
      limit_vector_width(bits);
      EXPECT_NO_THROW(check.verify()) << bits;
    }
  });
}

TEST(AnswerCheck, AProcessorThatBeginsToRoundWronglyIsFoundWithin128Steps) {
  with_check(std::nullopt, [](const AnswerCheck& check) {
    std::fesetround(FE_UPWARD);
    const auto take_steps = [&] {
      for (Step step(1025); step <= Step(1152); ++step) check.after_step(step);
    };
    EXPECT_THROW(take_steps(), WrongBits);
  });
}

TEST(AnswerCheck, AFaultFromBeforeTheAttemptIsFoundByTheWorkersAnswer) {
  with_check(known_answer() + 1,
             [](const AnswerCheck& check) { EXPECT_THROW(check.verify(), WrongBits); });
}

}  // namespace
}  // namespace millrace
