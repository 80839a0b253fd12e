#include "case/differences.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "case/section.hpp"

namespace millrace::inline cases {
namespace {

using Spellings = std::map<std::string, std::string>;  // by key

// python/millrace/sweeps.py has the same rules, since it reads results without this program.
constexpr std::array<std::string_view, 7> kIncidental{
    "name",          "resources",  "checkpoint",          "output",
    "time.end_time", "time.steps", "time.until_converged"};
// Members often start from one another, so these count only if the rest do not tell them apart.
constexpr std::array kOfTheStart{"initial.kind", "initial.path", "initial.job"};

// A number is spelt one way, whether it was written 2 or 2.0.
std::string spelling_of(const toml::node& node) {
  if (const auto* const whole = node.as_integer()) return fmt::to_string(whole->get());
  if (const auto* const real = node.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* const text = node.as_string()) return text->get();
  if (const toml::array* const list = node.as_array()) {
    std::string items;
    for (const toml::node& item : *list) items += (items.empty() ? "" : ", ") + spelling_of(item);
    return "[" + items + "]";
  }
  std::ostringstream out;
  out << toml::node_view(node);
  return out.str();
}

void gather(const toml::node& node, const std::string& key, Spellings& spellings) {
  if (std::ranges::count(kIncidental, key) > 0 || key.ends_with(".data")) return;
  if (const toml::table* const table = node.as_table()) {
    for (const auto& [name, member] : *table)
      gather(member, (key.empty() ? key : key + ".") + std::string(name.str()), spellings);
  } else if (node.is_array_of_tables()) {
    for (Index place = 0; const toml::node& item : *node.as_array())
      gather(item, fmt::format("{}[{}]", key, place++), spellings);
  } else {
    spellings[key] = spelling_of(node);
  }
}

std::vector<std::vector<std::string>> differences_in(const std::set<std::string>& keys,
                                                     std::vector<Spellings> cases) {
  std::vector<std::vector<std::string>> differences(cases.size());
  for (const std::string& key : keys) {
    std::set<std::string> values;
    for (Spellings& own : cases) values.insert(own.try_emplace(key, "default").first->second);
    for (std::size_t n = 0; n < cases.size() && values.size() > 1; ++n)
      differences[n].push_back(fmt::format("{} = {}", key, cases[n].at(key)));
  }
  return differences;
}

}  // namespace

std::vector<std::vector<std::string>> differences_of(const std::vector<std::string>& texts) {
  std::vector<Spellings> cases(texts.size());
  std::set<std::string> keys;
  for (std::size_t n = 0; n < texts.size(); ++n) {
    gather(parse_toml(texts[n], "case"), "", cases[n]);
    for (const auto& [key, spelling] : cases[n]) keys.insert(key);
  }
  std::set<std::string> others = keys;
  for (const char* key : kOfTheStart) others.erase(key);
  const auto apart = differences_in(others, cases);
  return std::set(apart.begin(), apart.end()).size() == cases.size() ? apart
                                                                     : differences_in(keys, cases);
}

}  // namespace millrace::inline cases
