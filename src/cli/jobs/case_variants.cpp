#include "cli/jobs/case_variants.hpp"

#include <fmt/ranges.h>

#include <set>

#include "base/error.hpp"
#include "base/json.hpp"
#include "case/case_file.hpp"
#include "cli/text.hpp"

namespace millrace::inline cli {
namespace {

// As many as a user may have in the queue.
constexpr std::size_t kLargestSweep = 1000;
constexpr std::size_t kLongestName = 200;

struct Assignment {
  std::string key, value;
};
using Assignments = std::vector<Assignment>;

std::string trimmed(std::string_view text) {
  const auto first = text.find_first_not_of(' ');
  if (first == std::string_view::npos) return "";
  return std::string(text.substr(first, text.find_last_not_of(' ') + 1 - first));
}

Assignment split(std::string_view word, std::string_view usage) {
  const auto equals = word.find('=');
  if (equals == std::string_view::npos)
    fail<BadInput>("\"{:.100}\" has no =; write {}", word, usage);
  return {trimmed(word.substr(0, equals)), trimmed(word.substr(equals + 1))};
}

Assignments assignments_in(const Repeated& sets) {
  Assignments assignments;
  for (const std::string& word : sets.words)
    assignments.push_back(split(word, "--set flow.re_bulk=5600"));
  return assignments;
}

// Splits at the commas that are outside brackets, braces and quoted values.
std::vector<std::string> values_in(const Assignment& sweep) {
  std::vector<std::string> values{""};
  Index depth = 0;
  char quote = 0;
  bool escaped = false;
  for (const char letter : sweep.value) {
    if (quote != 0) {
      if (letter == quote && !escaped) quote = 0;
      escaped = quote == '"' && letter == '\\' && !escaped;
    } else if (letter == '"' || letter == '\'') {
      if (depth > 0 || trimmed(values.back()).empty()) quote = letter;
    } else if (letter == ',' && depth == 0) {
      values.emplace_back();
      continue;
    } else {
      depth += (letter == '[' || letter == '{') - (letter == ']' || letter == '}');
    }
    values.back() += letter;
  }
  for (std::string& value : values)
    if ((value = trimmed(value)).empty())
      fail<BadInput>("--sweep {:.100} has an empty value; write KEY=A,B,C", sweep.key);
  return values;
}

std::string text_of(const Assignments& assignments) {
  std::vector<std::string> words;
  for (const auto& [key, value] : assignments) words.push_back(fmt::format("{}={}", key, value));
  return fmt::to_string(fmt::join(words, " "));
}

// None may undo another, as flow.re_tau would flow.re_bulk.
void require_all_kept(const CaseInput& input, const Assignments& assignments) {
  std::set<std::string> keys;
  for (const auto& [key, value] : assignments) {
    if (!keys.insert(key).second) fail<BadInput>("{} is given twice", key);
    if (key == "resources.workers" && input.workers)
      throw BadInput("--workers would override resources.workers; leave one out");
  }
  const std::string name = input.path.string();
  for (const auto& [key, value] : assignments) {
    const std::string again = with_key(input.text, name, key, value);
    if (again != input.text && parse_case(again, name) != parse_case(input.text, name))
      fail<BadInput>("{} cannot be given together with a key that follows it", key);
  }
}

bool gives_start_and_end(const Case& settings, const Assignments& assignments) {
  const auto sets = [&](std::string_view key) {
    return std::ranges::count(assignments, key, &Assignment::key) > 0;
  };
  return sets("initial.kind") && settings.initial.is_stored() && sets("time.end_time") &&
         settings.time.end_time && !sets("statistics") && !sets("statistics.start_time");
}

CaseInput apply(const Path& path, const std::string& original, std::optional<Index> workers,
                const Assignments& assignments, std::string_view begun = {}) {
  if (assignments.empty()) return case_of_text(path, original, workers, {}, begun);
  try {
    std::string text = original;
    for (const auto& [key, value] : assignments) text = with_key(text, path.string(), key, value);
    CaseInput input = case_of_text(path, text, workers, original, begun);
    require_all_kept(input, assignments);
    input.has_another_start = gives_start_and_end(input.settings, assignments);
    if (!input.has_another_start ||
        !(input.settings.statistics.start_time > with_rounding(*input.settings.time.end_time)))
      return input;
    remark(
        fmt::format("Warning: the case's statistics would begin at time {:g}, after the new end. "
                    "Since the start is new too, statistics.start_time is set to 0",
                    *input.settings.statistics.start_time));
    return with_statistics_at_once(input);
  } catch (const BadInput& error) {
    fail<BadInput>("with {:.300}: {}", text_of(assignments), error.what());
  }
}

// So that the queue and the reports tell the members apart.
void add_to_name(CaseInput& member, const Assignments& own) {
  const std::string name = fmt::format("{} {}", member.settings.name, text_of(own));
  if (own.empty() || name.size() > kLongestName ||
      std::ranges::count(own, "name", &Assignment::key) > 0)
    return;
  member.text = with_key(member.text, member.path.string(), "name", Json(name).dump());
  member.settings.name = name;
}

}  // namespace

Option set_option(Repeated& target) {
  return {"--set", &target, "Override a key of the case: KEY=VALUE, as in flow.re_bulk=5600"};
}

Option sweep_option(Repeated& target) {
  return {"--sweep", &target, "Submit a job for each value: KEY=A,B,C. Several sweeps multiply"};
}

CaseInput with_statistics_at_once(const CaseInput& input) {
  return case_of_text(input.path,
                      with_key(input.text, input.path.string(), "statistics.start_time", "0.0"),
                      input.workers);
}

CaseInput case_with(const Path& path, const std::string& text, std::optional<Index> workers,
                    const Repeated& sets, std::string_view begun) {
  return apply(path, text, workers, assignments_in(sets), begun);
}

std::vector<CaseInput> sweep_cases(const Path& path, std::optional<Index> workers,
                                   const Repeated& sets, const Repeated& sweeps) {
  std::vector<Assignments> combinations{{}};
  for (const std::string& word : sweeps.words) {
    const Assignment sweep = split(word, "--sweep flow.re_bulk=2800,5600");
    const std::vector<std::string> values = values_in(sweep);
    if (combinations.size() * values.size() > kLargestSweep)
      fail<BadInput>("a sweep may make at most {} jobs", kLargestSweep);
    for (const Assignments& before : std::exchange(combinations, {}))
      for (const std::string& value : values)
        combinations.emplace_back(before).push_back({sweep.key, value});
  }
  const std::string text = read_case_text(path);
  std::vector<CaseInput> members;
  for (const Assignments& own : combinations) {
    Assignments all = assignments_in(sets);
    all.insert(all.end(), own.begin(), own.end());
    members.push_back(apply(path, text, workers, all));
    add_to_name(members.back(), own);
  }
  return members;
}

}  // namespace millrace::inline cli
