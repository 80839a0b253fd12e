// Setting one key in the text of a case file.
#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "case/case_file.hpp"
#include "case/key.hpp"

namespace millrace::inline cases {
namespace {

std::optional<toml::table> try_to_parse(std::string_view text) {
  try {
    return parse_toml(text, "");
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

template <class Node>
std::string as_toml(const Node& node) {
  std::ostringstream out;
  out << node;
  return out.str();
}

// `value` as it is if it is one line of TOML, and else in quotes.
std::string spelling_of(std::string_view value) {
  const bool one_line = value.find_first_of("\r\n") == std::string_view::npos;
  return one_line && try_to_parse(fmt::format("value = {}", value))
             ? std::string(value)
             : as_toml(toml::value<std::string>(std::string(value)));
}

// `name`, and the keys that cannot be given with it.
std::vector<std::string_view> displaced_by(std::string_view table_name, std::string_view name) {
  std::vector<std::string_view> names{name};
  for (const TableKeys& table : case_schema())
    for (const auto& rivals : table.rivals)
      if (table.table == table_name && std::ranges::count(rivals, name) > 0)
        names.insert(names.end(), rivals.begin(), rivals.end());
  return names;
}

// The table at `path`, which is made if it is missing and is not one of a list.
toml::table& table_at(toml::table& document, const toml::path& path, std::string_view key) {
  if (path.empty()) return document;
  if (!document.at_path(path) && path.leaf()[0].type() == toml::path_component_type::key)
    table_at(document, path.parent(), key).insert(path.leaf()[0].key(), toml::table());
  toml::table* const table = document.at_path(path).as_table();
  if (table == nullptr) fail<BadInput>("cannot set {}: the case has no table {}", key, path.str());
  return *table;
}

// Takes out the lines of the `displaced` keys, and puts `line` in the place of one of them, or else
// under the table's header. Right only for the usual way of writing a table.
std::string edit_lines(std::string_view text, const toml::table& table, const toml::path& path,
                       const std::vector<std::string_view>& displaced, const std::string& line) {
  if (!table.source().begin) return fmt::format("{}\n[{}]\n{}\n", text, path.str(), line);
  std::vector<std::string> lines{""};  // numbered from 1
  std::istringstream in{std::string(text)};
  for (std::string read; std::getline(in, read);) lines.push_back(read + '\n');
  std::size_t place = path.empty() ? 0 : table.source().begin.line;
  for (const std::string_view name : displaced)
    if (const toml::node* const old = table.get(name)) {
      place = old->source().begin.line;
      for (std::size_t at = place; at <= old->source().end.line && at < lines.size(); ++at)
        lines[at].clear();
    }
  if (!line.empty()) lines.at(place) += line + '\n';
  return fmt::to_string(fmt::join(lines, ""));
}

// `edited` keeps the comments, so it is used if it came out right.
std::string text_of(const toml::table& document, const std::string& edited) {
  return try_to_parse(edited) == document ? edited : as_toml(document) + '\n';
}

}  // namespace

std::string with_key(std::string_view text, std::string_view file_name, std::string_view key,
                     std::string_view value) {
  constexpr std::size_t kLongestKey = 100;
  const toml::path path(key.substr(0, kLongestKey));
  if (path.empty() || path.leaf()[0].type() != toml::path_component_type::key)
    fail<BadInput>("cannot set \"{:.100}\": write a key as in flow.re_bulk", key);
  std::string table_name;
  std::string name;
  for (const toml::path_component& part : path) {
    if (part.type() != toml::path_component_type::key) continue;
    table_name = dotted(table_name, name);
    name = part.key();
    if (const auto complaint = complaint_about_key(case_schema(), table_name, name))
      fail<BadInput>("cannot set {:.100}: {} {}", key, name, *complaint);
  }

  toml::table document = parse_toml(text, file_name);
  // A Reynolds number gives the drive as well as the viscosity, and the drive is not replaced.
  for (const auto& [reynolds, drive] : {std::pair{"flow.re_bulk", "flow.bulk_velocity"},
                                        std::pair{"flow.re_tau", "flow.pressure_gradient"}})
    if (table_name == "flow" && name == "viscosity" && document.at_path(reynolds))
      return with_key(with_key(text, file_name, drive, "1.0"), file_name, key, value);
  toml::table& table = table_at(document, path.parent(), key);
  const std::vector<std::string_view> displaced = displaced_by(table_name, name);
  const std::string line = fmt::format("{} = {}", name, spelling_of(value));
  const std::string edited = edit_lines(text, table, path.parent(), displaced, line);
  for (const std::string_view old : displaced) table.erase(old);
  table.insert(name, parse_toml(line, key)[name]);
  return text_of(document, edited);
}

std::string without_key(std::string_view text, std::string_view file_name,
                        std::string_view table_name, std::string_view name) {
  toml::table document = parse_toml(text, file_name);
  toml::table* const table = document[table_name].as_table();
  if (table == nullptr || !table->contains(name)) return std::string(text);
  const std::string edited = edit_lines(text, *table, toml::path(table_name), {name}, "");
  table->erase(name);
  return text_of(document, edited);
}

}  // namespace millrace::inline cases
