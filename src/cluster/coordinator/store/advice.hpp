// What people are told of a coordinator's decisions.
#pragma once

#include "cluster/coordinator/store/succession.hpp"

namespace millrace::coordinator {

// Why it has no quorum, and what to do about that.
std::string explain(const Decision& decision, const Assembly& view);

// For a leader whose records workers have found old.
struct OtherRecords {
  bool are_newer = false;  // or else they have gone another way, and may be
  std::string advice;
};
// Of a coordinator that stays out of the quorum, to keep them.
std::optional<OtherRecords> other_records(const Assembly& view);

// Why the administrator may not restore from this coordinator's records, if so.
std::optional<std::string> objection_to_restore(const Assembly& view, bool discards_newer);

}  // namespace millrace::coordinator
