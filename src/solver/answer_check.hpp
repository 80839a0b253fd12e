// Finds a lasting fault in a processor's arithmetic, by a tiny run whose answer is known.
#pragma once

#include "cluster/protocol/attempt.hpp"
#include "messages/team.hpp"

namespace millrace::inline solver {

// Each check throws WrongBits.
class AnswerCheck {
 public:
  // If the launch has no answer, the one that it finds now counts.
  AnswerCheck(const SolverLaunch& launch, Team& team);

  // It checks at the same few steps on every rank. Otherwise each step would wait for one of them.
  void after_step(Step step) const;
  void verify() const;

 private:
  Profile& profile_;
  Precision precision_;
  std::uint32_t answer_;
  Index period_;
};

}  // namespace millrace::inline solver
