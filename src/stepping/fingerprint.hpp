// A check that this build on this processor computes the same bits as the others of a job.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "case/case.hpp"
#include "grid/view.hpp"

namespace millrace::inline stepping {

struct FingerprintRun {
  Case settings;
  Layout layout;
};

// Tiny runs, through every method and every kind of block.
std::vector<FingerprintRun> fingerprint_runs();

// A hash of their results. It takes some tens of milliseconds.
std::string arithmetic_fingerprint();

// A start for one rank. A built-in one would take longer than all the steps of a tiny run.
class RoughStream final : public ArraySource {
 public:
  void read(std::string_view name, const View& into) override;
};

struct KnownRun {
  Case settings;
  int steps = 0;
};

// Tiny runs from that start: one with forces, and one that reaches a long step, as turbulence does.
std::array<KnownRun, 2> known_runs(Precision precision);

// A hash of their results, which it finds on the caller's thread.
std::uint32_t known_answer(Precision precision);
// It takes as long as one thread's step of about so many points.
inline constexpr double kPointsOfKnownAnswer = 5e5;

// Those of both precisions in one word, and that of one again.
std::uint64_t known_answers();
std::uint32_t answer_among(std::uint64_t answers, Precision precision);

}  // namespace millrace::inline stepping
