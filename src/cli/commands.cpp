#include "cli/commands.hpp"

namespace millrace {

std::vector<Command> all_commands() {
  const std::vector<std::vector<Command>> groups{
      {plan_command(), watch_command(), bench_command(), solver_command()},
      view_commands(),
      control_commands(),
      cluster_commands(),
  };
  std::vector<Command> commands;
  for (const auto& group : groups) commands.insert(commands.end(), group.begin(), group.end());
  return commands;
}

}  // namespace millrace
