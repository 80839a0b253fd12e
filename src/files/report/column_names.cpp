#include "files/report/column_names.hpp"

#include <algorithm>
#include <regex>
#include <vector>

#include "files/report/profile_figures.hpp"

namespace millrace::inline files {
namespace {

using enum ColumnName::Given;

// The library's patterns recurse for each character.
constexpr std::size_t kLongestHeading = 100;

struct Alias {
  // A heading may also end in a mark of wall units.
  Alias(const std::string& heading, const char* name, ColumnName::Given given = plain)
      : pattern("(?:" + heading + R"()(?:[\^_]?\+|_?plus)?)"), column{name, given} {}

  std::regex pattern;
  ColumnName column;  // whose name may use the pattern's groups
};

const std::vector<Alias>& aliases() {
  static const std::vector<Alias> kAll{
      {R"([yY](?=[\^_+p]))", "y_plus"},          {R"(U|[uU]_?mean|<[uU]>|u(?=[\^_+p]))", "u_mean"},
      {R"((?:R_?)?<?([uvw])'?\1'?>?)", "$1$1"},  {R"(<?([uvw])'\^?2>?)", "$1$1"},
      {R"(([uvw])(?:'|'?_?rms))", "$1$1", root}, {R"((?:R_?)?<?u'?v'?>?)", "uv"},
      {R"(-(?:R_?)?<?u'?v'?>?)", "uv", negated}, {R"(S\(([uvwp])'?\))", "skewness_$1"},
      {R"(F\(([uvwp])'?\))", "flatness_$1"}};
  return kAll;
}

const std::vector<Alias>& terms_of_budget() {
  static const std::vector<Alias> kAll{
      {"produc|Production", "budgets_k_production"},
      {"dissip", "budgets_k_dissipation"},
      {"Viscous_Dissipation", "budgets_k_dissipation", negated},
      {"p-diff|Pressure_Transport", "budgets_k_pressure_diffusion"},
      {"t-diff|Turbulent_Transport", "budgets_k_turbulent_diffusion"},
      {"v-diff|Viscous_Transport", "budgets_k_viscous_diffusion"},
      {"bal|Balance", "budgets_k_residual"}};
  return kAll;
}

std::optional<ColumnName> match(const std::string& heading, const std::vector<Alias>& known) {
  for (const auto& [pattern, column] : known)
    if (std::smatch found; std::regex_match(heading, found, pattern))
      return ColumnName{found.format(column.name), column.given};
  return std::nullopt;
}

}  // namespace

std::optional<ColumnName> column_headed(std::string_view heading, std::string_view file_name) {
  if (heading.size() > kLongestHeading) return std::nullopt;
  const std::string word(heading);
  if (auto column = match(word, aliases())) return column;
  if (is_drawn(word)) return ColumnName{word};
  const auto has = [&](const char* part) { return file_name.find(part) != std::string::npos; };
  return has("kbal") || has("RSTE_k_") ? match(word, terms_of_budget()) : std::nullopt;
}

bool is_outer_height(std::string_view heading) {
  return heading == "y" || heading == "y/h" || heading == "y/delta";
}

}  // namespace millrace::inline files
