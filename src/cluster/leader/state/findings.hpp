// What a job stores about wrong numbers until they are explained. inquiry.hpp has the rules.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/attempt.hpp"

namespace millrace::leader {

enum class FindingKind {
  exact_alarm,
  inexact_alarm,
  blow_up,
  departure,  // a step that was computed again is not the one that was shown
};

// The machines that may have made an error.
struct Suspects {
  NodeName name;     // empty if it may be any of several
  std::string text;  // names them for users
  bool operator==(const Suspects&) const = default;
};

// The wrong numbers with which one attempt ended.
struct Finding {
  FindingKind kind = FindingKind::blow_up;
  Attempt attempt;
  Step step;
  std::string reason;
  std::uint64_t evidence = 0;  // a checksum of what was found
  std::uint64_t recipe = 0;    // a checksum of all else that the attempt's bits depended on
  std::uint64_t seating = 0;   // a checksum of which machine had each rank
  Suspects suspects;
  bool operator==(const Finding&) const = default;
};

// The machines of an attempt that was the first to show some steps.
struct FirstShowing {
  Attempt attempt;
  Step last_step;
  Suspects machines;
  bool operator==(const FirstShowing&) const = default;
};

struct Inquiry {
  std::vector<Finding> findings;       // that no later attempt has got past, the oldest first
  std::vector<FirstShowing> showings;  // of ended attempts with unsaved steps, the oldest first
  Step excused_until{-1};              // as in Assignment
  Index excused_steps = 0;             // the length of the latest excuse; 0 before the first
  bool operator==(const Inquiry&) const = default;
};

MILLRACE_HAS_JSON(Inquiry);

}  // namespace millrace::leader
