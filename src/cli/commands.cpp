#include "cli/commands.hpp"

namespace millrace {

std::vector<Command> all_commands() { return {}; }

}  // namespace millrace
