// A command as plain data, so that only one file needs the argument parser.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/file.hpp"

namespace millrace::inline cli {

// The values of an option that may be given several times. Unlike a list, they may hold commas.
struct Repeated {
  std::vector<std::string> words;
};

struct Option {
  // "--name" is an option, or a flag if its target is a bool. Any other name is positional.
  std::string name;
  // What it holds before parsing is the default.
  std::variant<bool*, Index*, double*, std::string*, Path*, std::optional<Index>*,
               std::optional<double>*, std::vector<Index>*, std::vector<std::string>*, Repeated*>
      target;
  std::string help;
  bool required = false;
};

inline constexpr bool kRequired = true;

struct Command {
  std::string name;     // "cluster up" is a subcommand of "cluster"
  std::string summary;  // empty hides the command from the help
  std::vector<Option> options;
  // Owns the options' targets, usually through a shared_ptr. Fails by throwing (base/error.hpp).
  std::function<void()> run;
};

// Runs the command that the arguments name, or prints the help that they ask for. Throws BadInput
// if they are wrong.
void run_command_line(const std::vector<Command>& commands, int count,
                      const char* const* arguments);

// Throws BadInput. An option whose target is a Path needs no such call.
void require_no_url(const std::string& option, const std::string& value);

// Throws BadInput unless low <= value <= high.
void require_range(std::string_view option, Index value, Index low, Index high);

}  // namespace millrace::inline cli
