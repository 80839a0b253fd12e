// The cases that --set and --sweep make of one case file.
#pragma once

#include <string>
#include <vector>

#include "cli/command.hpp"
#include "cli/jobs/case_input.hpp"

namespace millrace::inline cli {

Option set_option(Repeated& target);
Option sweep_option(Repeated& target);

// `text` with each KEY=VALUE of `sets`. `begun` is as for case_of_text. Throws BadInput.
CaseInput case_with(const Path& path, const std::string& text, std::optional<Index> workers,
                    const Repeated& sets, std::string_view begun = {});

CaseInput with_statistics_at_once(const CaseInput& input);

// One case for each combination of the values in the KEY=A,B,C of `sweeps`, with the last key
// varying fastest. Each one's name ends in its values. Throws BadInput if any is wrong.
std::vector<CaseInput> sweep_cases(const Path& path, std::optional<Index> workers,
                                   const Repeated& sets, const Repeated& sweeps);

}  // namespace millrace::inline cli
