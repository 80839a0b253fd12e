#include "files/report/wall_profiles.hpp"

#include <charconv>
#include <optional>

#include "base/error.hpp"

namespace millrace::inline files {
namespace {

constexpr std::uintmax_t kLargestTable = 64 << 20;

// The headings of the public channel databases.
const std::map<std::string_view, std::string_view> kOtherNames{
    {"y+", "y_plus"}, {"y^+", "y_plus"}, {"Umean", "u_mean"}, {"U", "u_mean"}, {"U+", "u_mean"},
    {"R_uu", "uu"},   {"R_vv", "vv"},    {"R_ww", "ww"},      {"R_uv", "uv"},  {"u'u'", "uu"},
    {"v'v'", "vv"},   {"w'w'", "ww"},    {"u'v'", "uv"}};

using Fields = std::vector<std::string_view>;

std::string_view trimmed(std::string_view text, std::string_view blanks = " \t\r\"") {
  text.remove_prefix(std::min(text.find_first_not_of(blanks), text.size()));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

// Takes the text before the next of `separators` off `text`.
std::string_view take(std::string_view& text, std::string_view separators) {
  const std::string_view field = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

// Between commas, a field may be empty.
Fields fields_of(std::string_view line) {
  Fields fields;
  const auto commas = static_cast<std::size_t>(std::ranges::count(line, ','));
  while (commas > 0 ? fields.size() <= commas : !line.empty())
    if (const auto field = trimmed(take(line, commas > 0 ? "," : " \t"));
        commas > 0 || !field.empty())
      fields.push_back(field);
  return fields;
}

std::optional<double> number_in(std::string_view field) {
  double value = std::numeric_limits<double>::quiet_NaN();
  if (field.starts_with('+')) field.remove_prefix(1);
  const auto [end, error] = std::from_chars(field.begin(), field.end(), value);
  if (field.empty() || (error == std::errc() && end == field.end())) return value;
  return std::nullopt;
}

bool is_number(std::string_view field) { return !field.empty() && number_in(field); }

std::vector<std::string> column_names(const std::vector<Fields>& headings, std::size_t count,
                                      const Path& path) {
  for (auto heading = headings.rbegin(); heading != headings.rend(); ++heading) {
    std::vector<std::string> names;
    for (const std::string_view name : *heading)
      names.emplace_back(kOtherNames.contains(name) ? kOtherNames.at(name) : name);
    if (names.size() != count || std::ranges::count(names, "y_plus") == 0) continue;
    for (const std::string& name : names)
      if (!name.empty() && std::ranges::count(names, name) > 1)
        fail<BadInput>("{} has two columns for {}", path.string(), name);
    return names;
  }
  fail<BadInput>(
      "{} needs a row that names its {} columns, one of them y_plus, as in "
      "\"y_plus,u_mean,uu\"",
      path.string(), count);
}

}  // namespace

WallProfiles wall_profiles_of(const Statistics& statistics, const Case& settings) {
  constexpr std::string_view kFolded = "folded/";
  WallProfiles profiles{.y_plus =
                            statistics.in_wall_units(coordinate_of(Abscissa::y, settings)).values};
  std::erase_if(profiles.y_plus, [&](double y) { return y > statistics.re_tau(); });
  for (const Quantity& plain : statistics.quantities()) {
    // The folded ones come later, and replace the others.
    const bool folded = plain.abscissae == std::vector{Abscissa::lower_y};
    if (!folded && plain.abscissae != std::vector{Abscissa::y}) continue;
    std::string name = plain.name.substr(folded ? kFolded.size() : 0);
    std::ranges::replace(name, '/', '_');
    const Quantity quantity = statistics.in_wall_units(plain);
    profiles.columns[name] = quantity.values;
    profiles.columns[name + "_error"] = quantity.errors;
  }
  for (auto& [name, values] : profiles.columns) values.resize(profiles.y_plus.size());
  return profiles;
}

WallProfiles read_wall_profiles(const Path& path) {
  if (!std::filesystem::is_regular_file(path)) fail<BadInput>("{} is not a file", path.string());
  if (std::filesystem::file_size(path) > kLargestTable)
    fail<BadInput>("{} is over {} MB, too large for a table of profiles", path.string(),
                   kLargestTable >> 20);
  const std::string content = read_file(path);
  std::string_view text = content;
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (text.find('\0') != std::string_view::npos)
    fail<BadInput>("{} is not text in UTF-8; save it as CSV in that encoding", path.string());

  WallProfiles profiles{path.filename().string()};
  std::vector<Fields> headings;
  std::vector<std::string> names;
  for (Index number = 1; !text.empty(); ++number) {
    const std::string_view line = trimmed(take(text, "\n"), " \t\r");
    const Fields fields = fields_of(trimmed(line, "#%"));
    if (std::ranges::all_of(fields, &std::string_view::empty)) continue;
    if (line.starts_with('#') || line.starts_with('%') ||
        (names.empty() && std::ranges::none_of(fields, is_number))) {
      headings.push_back(fields);
      continue;
    }
    if (names.empty()) names = column_names(headings, fields.size(), path);
    if (fields.size() != names.size())
      fail<BadInput>("{} line {} has {} values, but there are {} columns", path.string(), number,
                     fields.size(), names.size());
    for (std::size_t column = 0; column < names.size(); ++column) {
      const std::optional<double> value = number_in(fields[column]);
      if (!value)
        fail<BadInput>("{} line {}: \"{:.40}\" is not a number", path.string(), number,
                       fields[column]);
      (names[column] == "y_plus" ? profiles.y_plus : profiles.columns[names[column]])
          .push_back(*value);
    }
  }
  if (profiles.y_plus.empty())
    fail<BadInput>(
        "{} has no rows of numbers, with commas or spaces between them and a point "
        "before the decimals",
        path.string());
  profiles.columns.erase("");
  return profiles;
}

}  // namespace millrace::inline files
