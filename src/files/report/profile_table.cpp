#include "files/report/profile_table.hpp"

#include <charconv>
#include <cmath>
#include <optional>
#include <span>
#include <utility>

#include "base/error.hpp"
#include "files/report/column_names.hpp"

namespace millrace::inline files {
namespace {

constexpr std::uintmax_t kLargestTable = 64 << 20;
// A row is tried against only the latest few headings, and a longer line than this is none.
constexpr std::size_t kMostHeadings = 256, kLongestHeading = 64 << 10;

// What spreadsheets, R and people write for a missing value.
constexpr std::array<std::string_view, 13> kGaps{"",       "#N/A",  "#DIV/0!", "#VALUE!", "#REF!",
                                                 "#NAME?", "#NUM!", "#NULL!",  "NA",      "N/A",
                                                 "n/a",    "-",     "--"};

constexpr std::string_view kBlanks = " \t";
constexpr std::array<std::string_view, 4> kSeparators{",", ";", "\t", kBlanks};

using Fields = std::vector<std::string_view>;

std::string_view trimmed(std::string_view text, std::string_view blanks = " \t\r\"") {
  text.remove_prefix(std::min(text.find_first_not_of(blanks), text.size()));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

// Only between blanks can a field not be empty. One in quotes may hold separators.
Fields fields_of(std::string_view line, std::string_view separators) {
  Fields fields;
  for (std::size_t begin = 0; begin <= line.size();) {
    std::size_t end = line.find_first_not_of(' ', begin);
    if (end == std::string_view::npos || line[end] != '"' ||
        (separators == kBlanks && end != begin))
      end = begin;
    while (end < line.size() && line[end] == '"')
      end = std::min(line.find('"', end + 1), line.size()) + 1;
    end = std::min(line.find_first_of(separators, end), line.size());
    if (separators != kBlanks || end > begin)
      fields.push_back(trimmed(line.substr(begin, end - begin)));
    begin = end + 1;
  }
  return fields;
}

// Takes a line off `text`.
std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, text.size()));
  return line;
}

// Fortran writes D for the E of a double, and leaves the letter out before three digits.
std::string with_exponent_as_in_c(std::string_view field) {
  constexpr std::size_t kSignAndThreeDigits = 4;
  std::string text(field);
  const std::size_t mark = text.find_first_not_of("0123456789.", 1);
  if (mark == std::string::npos) return text;
  if (text[mark] == 'D' || text[mark] == 'd')
    text[mark] = 'e';
  else if ((text[mark] == '+' || text[mark] == '-') && text.find('.') < mark &&
           text.size() - mark == kSignAndThreeDigits)
    text.insert(mark, "e");
  return text;
}

// NaN for a gap.
std::optional<double> number_in(std::string_view field) {
  if (std::ranges::count(kGaps, field) > 0) return std::numeric_limits<double>::quiet_NaN();
  if (field.starts_with('+')) field.remove_prefix(1);
  const std::string text = with_exponent_as_in_c(field);
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size()) return value;
  return std::nullopt;
}

bool is_comment(std::string_view line) {
  line = trimmed(line, kBlanks);
  const std::string_view first = line.substr(0, line.find_first_of(",; \t"));
  return (line.starts_with('#') || line.starts_with('%')) && !number_in(first);
}

bool has_number(std::string_view line) {
  return std::ranges::any_of(fields_of(line, ",; \t"), [](std::string_view field) {
    return !std::isnan(number_in(field).value_or(NAN));
  });
}

// As "y+ >30" does. No column is named so.
bool mentions_a_number(std::string_view comment) {
  return std::ranges::any_of(fields_of(comment, ",; \t<>=~"), [](std::string_view word) {
    return !std::isnan(number_in(word).value_or(NAN));
  });
}

struct Heading {
  Fields names;  // as the table spells them
  std::string_view separators;
  // Once the heading is chosen, one for each name. Those that are not drawn have no name.
  std::vector<ColumnName> columns;
  std::optional<bool> has_row_names;  // once it is chosen; the first row decides for all

  std::optional<Fields> split(std::string_view row) const {
    if (has_row_names)
      return *has_row_names ? values_after_name(row, separators) : plain_values(row);
    // Taken for blanks, a numbered row's tabs would lose a gap, and its number make up the count.
    const bool is_numbered = values_after_name(row, "\t") && number_in(fields_of(row, "\t")[0]);
    if (std::optional<Fields> values = plain_values(row); values && !is_numbered) return values;
    // In a first row that ends with a separator, the name may be a value.
    const std::optional<Fields> values = values_after_name(row, separators);
    return values && values->back().empty() ? std::nullopt : values;
  }

  // A row may be separated in another way than its heading, which is often a comment.
  std::optional<Fields> plain_values(std::string_view row) const {
    if (Fields fields = fields_of(row, separators); fields.size() == names.size()) return fields;
    for (const std::string_view other : kSeparators)
      if (Fields fields = fields_of(row, other); fields.size() == names.size()) return fields;
    return std::nullopt;
  }

  // R puts each row's name first, in quotes, and gives that column no heading. It quotes no number.
  std::optional<Fields> values_after_name(std::string_view row, std::string_view between) const {
    if (!row.starts_with('"')) return std::nullopt;
    const Fields fields = fields_of(row, between);
    if (fields.size() != names.size() + 1) return std::nullopt;
    Fields values(fields.begin() + 1, fields.end());
    const auto is_quoted_number = [&](std::string_view value) {
      return !value.empty() && row[value.data() - row.data() - 1] == '"' &&
             !std::isnan(number_in(value).value_or(NAN));
    };
    if (std::ranges::any_of(values, is_quoted_number)) return std::nullopt;
    return values;
  }
};

bool is_y_plus(std::string_view word) {
  return (word.starts_with('y') || word.starts_with('Y')) &&
         column_headed(word, "").value_or(ColumnName{}).name == "y_plus";
}

// Adds each way of splitting `line` by which it names y_plus, and returns whether there is one. It
// replaces any earlier heading that would fit just the same rows.
bool add_headings(std::string_view line, std::vector<Heading>& headings) {
  if (line.size() > kLongestHeading) return false;
  if (is_comment(line)) line = trimmed(line, "#% \t");
  bool has_added = false;
  for (auto separators = kSeparators.rbegin(); separators != kSeparators.rend(); ++separators) {
    Fields names = fields_of(line, *separators);
    if (std::ranges::none_of(names, is_y_plus)) continue;
    std::erase_if(headings, [&](const Heading& each) {
      return each.names.size() == names.size() && each.separators == *separators;
    });
    headings.push_back({std::move(names), *separators});
    has_added = true;
  }
  return has_added;
}

[[noreturn]] void refuse_unnamed(std::string_view row, const Path& path) {
  fail<BadInput>(
      "{} needs a row that names its {} columns, one of them y_plus, as in \"y_plus,u_mean,uu\"",
      path.string(),
      fields_of(row, row.find(',') == std::string_view::npos ? kBlanks : ",").size());
}

// The last that fits the first row. Of an rms and its variance, it draws the variance.
Heading heading_for(std::string_view row, const std::vector<Heading>& headings, const Path& path) {
  const auto found = std::find_if(headings.rbegin(), headings.rend(),
                                  [&](const Heading& each) { return each.split(row).has_value(); });
  if (found == headings.rend()) refuse_unnamed(row, path);
  Heading heading = *found;
  heading.has_row_names = heading.split(row) != heading.plain_values(row);
  std::vector<ColumnName>& columns = heading.columns;
  for (const std::string_view name : heading.names)
    columns.push_back(column_headed(name, path.filename().string()).value_or(ColumnName{}));
  const auto is_repeated = [&](const ColumnName& column) {
    return !column.name.empty() && std::ranges::count(columns, column.name, &ColumnName::name) > 1;
  };
  for (ColumnName& column : columns)
    if (column.given == ColumnName::Given::root && is_repeated(column)) column.name.clear();
  if (const auto twice = std::ranges::find_if(columns, is_repeated); twice != columns.end())
    fail<BadInput>("{} has two columns for {}", path.string(), twice->name);
  return heading;
}

void note_unread_columns(const Heading& heading, std::vector<std::string>& unread) {
  for (std::size_t column = 0; const std::string_view name : heading.names)
    if (heading.columns[column++].name.empty() && !name.empty() && !is_outer_height(name) &&
        std::ranges::count(unread, name) == 0)
      unread.emplace_back(name);
}

void add_row(std::string_view row, const Heading& heading, const std::string& place,
             WallProfiles& profiles) {
  const std::optional<Fields> fields = heading.split(row);
  if (!fields)
    fail<BadInput>("{} has {} values, but there are {} columns", place,
                   fields_of(row, heading.separators).size(), heading.names.size());
  std::map<std::string_view, double> values;
  for (std::size_t column = 0; column < fields->size(); ++column) {
    const std::string& name = heading.columns[column].name;
    if (name.empty()) continue;
    const std::optional<double> value = number_in((*fields)[column]);
    if (!value)
      fail<BadInput>("{}: \"{:.40}\" is not a number; write {} as in 1234.5 or 1e-3", place,
                     (*fields)[column], name);
    values[name] = heading.columns[column].value_of(*value);
  }
  if (std::ranges::all_of(values, [](const auto& each) { return std::isnan(each.second); })) return;
  if (!std::isfinite(values.at("y_plus")))
    fail<BadInput>("{} has values but no y_plus; give it, or remove the line", place);
  profiles.y_plus.push_back(values.extract("y_plus").mapped());
  for (const auto& [name, value] : values) {
    profiles.columns[std::string(name)].push_back(value);
    profiles.own_y_plus[std::string(name)].push_back(profiles.y_plus.back());
  }
}

bool fits_any(const std::vector<Heading>& headings, std::string_view row) {
  return std::ranges::any_of(headings,
                             [&](const Heading& each) { return each.split(row).has_value(); });
}

// Whether the comments before `row` are only remarks on the block that has `y_plus` so far,
// although one of them could be the heading `next`.
bool goes_on(const Heading& heading, const Heading& next, const Fields& comments,
             std::string_view row, std::span<const double> y_plus) {
  const std::optional<Fields> fields = heading.split(row);
  if (!fields || comments.empty() || y_plus.empty()) return false;
  const auto column = std::ranges::find_if(heading.names, is_y_plus) - heading.names.begin();
  const double step = number_in((*fields)[column]).value_or(NAN) - y_plus.back();
  const bool draws = std::ranges::any_of(next.columns, [](const ColumnName& own) {
    return !own.name.empty() && own.name != "y_plus";
  });
  return !draws && (y_plus.back() < y_plus.front() ? step < 0 : step > 0);
}

// For a row that follows a comment which was not taken for its heading.
void require_same_block(std::string_view comment, const Heading& heading, const std::string& place,
                        std::span<const double> y_plus) {
  comment = trimmed(comment, "#% \t");
  const bool has_a_word_for_each = heading.split(comment) && !mentions_a_number(comment);
  const bool names_a_column = std::ranges::any_of(
      fields_of(comment, ",; \t"),
      [](std::string_view word) { return column_headed(word, "").has_value(); });
  const auto last = y_plus.rbegin();
  const bool begins_again = y_plus.size() > 2 && (last[0] - last[1]) * (last[1] - last[2]) < 0;
  // Past the middle of a whole channel y_plus turns too, but it does not leap back.
  const bool leaps_back =
      begins_again && std::abs(last[0] - y_plus.front()) < std::abs(last[0] - last[1]);
  if (leaps_back || (begins_again ? has_a_word_for_each || names_a_column
                                  : has_a_word_for_each && names_a_column))
    fail<BadInput>(
        "{} begins another block, which needs a heading that names each of its columns, one of "
        "them y_plus",
        place);
}

std::string text_in(const Path& path) {
  if (!std::filesystem::is_regular_file(path)) fail<BadInput>("{} is not a file", path.string());
  if (std::filesystem::file_size(path) > kLargestTable)
    fail<BadInput>("{} is over {} MB, too large for a table of profiles", path.string(),
                   kLargestTable >> 20);
  std::string text = read_file(path);
  if (text.starts_with("\xEF\xBB\xBF")) text.erase(0, 3);
  if (text.find('\0') != std::string::npos)
    fail<BadInput>("{} is not text in UTF-8; save it as CSV in that encoding", path.string());
  return text;
}

}  // namespace

std::map<std::string, std::vector<double>> read_plain_columns(const Path& path) {
  const auto require = [&](bool sound) {
    if (!sound) fail<BadInput>("{} is damaged; export the job again", path.string());
  };
  const std::string content = text_in(path);
  std::string_view text = content;
  const Fields names = fields_of(take_line(text), ",");
  std::map<std::string, std::vector<double>> columns;
  while (!text.empty()) {
    const Fields row = fields_of(take_line(text), ",");
    require(row.size() == names.size());
    for (std::size_t column = 0; column < row.size(); ++column) {
      const std::optional<double> value = number_in(row[column]);
      require(value.has_value());
      columns[std::string(names[column])].push_back(*value);
    }
  }
  require(columns.contains("y") && columns.size() == names.size());
  return columns;
}

WallProfiles read_wall_profiles(const Path& path) {
  const std::string content = text_in(path);
  std::string_view text = content;
  WallProfiles profiles{path.filename().string()};
  std::vector<Heading> headings;
  std::optional<Heading> heading;
  std::string_view unnamed;  // the last line with numbers that came before any heading
  std::size_t first_of_block = 0;
  Fields comments;  // since the latest row
  for (Index number = 1; !text.empty(); ++number) {
    const std::string_view line = take_line(text);
    if (trimmed(line, ",; \t\"").empty()) continue;
    if (headings.size() > kMostHeadings)
      headings.erase(headings.begin(), headings.end() - kMostHeadings / 2);
    const bool may_be_heading = (!heading || line.find_first_of("yY") != std::string_view::npos) &&
                                add_headings(line, headings);
    if (heading && is_comment(line)) comments.push_back(line);
    if (may_be_heading || is_comment(line) || (!heading && !has_number(line))) continue;
    if (!heading && headings.empty()) {
      unnamed = line;
      const Fields words = fields_of(line, ",; \t");
      if (words.size() > 1 &&
          std::ranges::all_of(words, [](auto word) { return number_in(word).has_value(); }))
        ++profiles.unread_rows;
      continue;
    }
    const auto block = [&] { return std::span(profiles.y_plus).subspan(first_of_block); };
    if (!heading || fits_any(headings, line)) {
      const Heading next = heading_for(line, headings, path);
      if (!heading || !goes_on(*heading, next, comments, line, block())) {
        heading = next;
        note_unread_columns(next, profiles.unread_columns);
        comments.clear();
        first_of_block = profiles.y_plus.size();
      }
    }
    headings.clear();
    const std::string place = fmt::format("{} line {}", path.string(), number);
    add_row(line, *heading, place, profiles);
    for (const std::string_view comment : std::exchange(comments, {}))
      require_same_block(comment, *heading, place, block());
  }
  if (!heading && headings.empty() && !unnamed.empty()) refuse_unnamed(unnamed, path);
  if (profiles.y_plus.empty())
    fail<BadInput>(
        "{} has no rows of numbers, with commas or spaces between them and a point "
        "before the decimals",
        path.string());
  return profiles;
}

}  // namespace millrace::inline files
