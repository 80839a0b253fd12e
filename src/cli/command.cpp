#include "cli/command.hpp"

#include <CLI/CLI.hpp>
#include <map>
#include <regex>
#include <span>

#include "base/build.hpp"
#include "base/error.hpp"

namespace millrace::inline cli {
namespace {

// The library would take a whole number with leading zeros for octal.
template <class T>
CLI::Option* in_decimal(CLI::Option* option) {
  if (!std::is_integral_v<T>) return option;
  return option->transform([](const std::string& text) {
    return std::regex_replace(text, std::regex(R"(^(\s*[-+]?)0+(?=\d))"), "$1");
  });
}

template <class T>
CLI::Option* add(CLI::App& app, const Option& option, T* target) {
  return in_decimal<T>(app.add_option(option.name, *target, option.help));
}

template <class T>
CLI::Option* add(CLI::App& app, const Option& option, std::optional<T>* target) {
  return in_decimal<T>(app.add_option_function<T>(
      option.name, [target](const T& value) { *target = value; }, option.help));
}

template <class T>
CLI::Option* add(CLI::App& app, const Option& option, std::vector<T>* target) {
  return in_decimal<T>(app.add_option(option.name, *target, option.help)->delimiter(','));
}

CLI::Option* add(CLI::App& app, const Option& option, Repeated* target) {
  return app.add_option(option.name, target->words, option.help)
      ->allow_extra_args(!option.name.starts_with("--"));
}

CLI::Option* add(CLI::App& app, const Option& option, Path* target) {
  const auto set = [target, name = option.name](const std::string& value) {
    if (value.empty()) fail<BadInput>("{} has no value", name);
    require_no_url(name, value);
    *target = value;
  };
  return app.add_option_function<std::string>(option.name, set, option.help)->type_name("PATH");
}

CLI::Option* add(CLI::App& app, const Option& option, bool* target) {
  return app.add_flag(option.name, *target, option.help);
}

// The library would take the next word for the missing value, even if that is another option. An
// unset variable in a script gives just this.
void require_values(const std::vector<Command>& commands, std::span<const char* const> words) {
  std::map<std::string_view, bool> takes_value;
  for (const Command& command : commands)
    for (const Option& option : command.options)
      if (option.name.starts_with("--"))
        takes_value[option.name] |= !std::holds_alternative<bool*>(option.target);
  const auto name_in = [](std::string_view word) { return word.substr(0, word.find('=')); };
  for (auto word = words.begin(); word != words.end() && std::string_view(*word) != "--"; ++word) {
    const std::string name(name_in(*word));
    if (!takes_value.contains(name) || !takes_value[name]) continue;
    if (*word == name + "=" ||
        (*word == name && word + 1 != words.end() && takes_value.contains(name_in(word[1]))))
      fail<BadInput>("{} has no value", name);
  }
}

}  // namespace

void run_command_line(const std::vector<Command>& commands, int count,
                      const char* const* arguments) {
  CLI::App program("Direct numerical simulation of turbulent channel flow", "millrace");
  program.set_version_flag("--version", "millrace " + build_id());
  program.require_subcommand(0, 1);
  std::map<std::string, CLI::App*> apps{{"", &program}};
  const Command* chosen = nullptr;

  for (const Command& command : commands) {
    const auto space = command.name.find(' ');
    const bool nested = space != std::string::npos;
    CLI::App* parent = apps.at(nested ? command.name.substr(0, space) : "");
    CLI::App* app =
        parent->add_subcommand(command.name.substr(nested ? space + 1 : 0), command.summary);
    apps[command.name] = app;
    if (command.summary.empty()) app->group("");
    if (command.run) app->callback([&chosen, &command] { chosen = &command; });
    for (const Option& option : command.options)
      std::visit([&](auto* target) { add(*app, option, target)->required(option.required); },
                 option.target);
  }

  require_values(commands, std::span(arguments, count));
  try {
    program.parse(count, arguments);
  } catch (const CLI::Success& request) {
    program.exit(request);
    return;
  } catch (const CLI::ParseError& error) {
    fail<BadInput>("{}; add --help to see what is accepted", error.what());
  }
  if (chosen == nullptr) fail<BadInput>("name a command\n\n{}", program.help());
  chosen->run();
}

// It would pass for a path whose first folder is named "s3:". Python's pathlib drops one slash.
void require_no_url(const std::string& option, const std::string& value) {
  static const std::regex kUrl("[A-Za-z][A-Za-z0-9+.-]{0,31}:/");
  if (std::regex_search(value, kUrl, std::regex_constants::match_continuous))
    fail<BadInput>(
        "{} must be a path on this machine, but {} is a URL or a remote place; use a local path, "
        "and copy the files",
        option, value);
}

void require_range(std::string_view option, Index value, Index low, Index high) {
  if (value < low || value > high)
    fail<BadInput>("{} must be from {} to {}, but is {}", option, low, high, value);
}

}  // namespace millrace::inline cli
