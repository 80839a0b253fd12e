// Every command of the program.
#pragma once

#include <vector>

#include "cli/command.hpp"

namespace millrace {

// In the order of the help. A command without `run` only groups those that follow it.
std::vector<Command> all_commands();

}  // namespace millrace
