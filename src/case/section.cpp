#include "case/section.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <numeric>
#include <span>
#include <sstream>

#include "base/error.hpp"
#include "case/case_file.hpp"
#include "case/other_words.hpp"

namespace millrace::inline cases {
namespace {

constexpr std::size_t kLongestQuote = 60;
// Each dot of a dotted key costs the TOML reader a level of recursion.
constexpr Index kMostDots = 20'000;

// Levenshtein distance, ignoring the case of `typed`.
std::size_t edit_distance(std::string_view typed, std::string_view known) {
  std::vector<std::size_t> row(known.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const unsigned char letter : typed.substr(0, kLongestQuote)) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t replaced = diagonal + (std::tolower(letter) == known[i - 1] ? 0 : 1);
      diagonal = row[i];
      row[i] = std::min({replaced, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

// An abbreviation such as "visc" is nearer to its word than its missing letters suggest.
std::size_t distance(std::string_view typed, std::string_view word) {
  const bool abbreviates = typed.size() >= 3 && word.find(typed) != std::string_view::npos;
  return abbreviates ? 1 : edit_distance(typed, word);
}

std::string_view nearest(std::string_view typed, const std::vector<std::string_view>& words) {
  return *std::min_element(words.begin(), words.end(),
                           [&](auto a, auto b) { return distance(typed, a) < distance(typed, b); });
}

bool holds(const std::vector<std::string_view>& keys, std::string_view key) {
  return std::find(keys.begin(), keys.end(), key) != keys.end();
}

std::string as_written(const toml::node& node) {
  if (node.is_table()) return "a table";
  if (const auto* array = node.as_array()) return fmt::format("a list of {}", array->size());
  if (const auto* real = node.as_floating_point()) return fmt::format("{}", real->get());
  if (const auto* text = node.as_string())
    return text->get().size() > kLongestQuote ? "a long text"
                                              : fmt::format("the text \"{}\"", text->get());
  std::ostringstream out;
  out << toml::toml_formatter(node);
  return out.str();
}

std::optional<double> numeric(const toml::node& node) {
  if (const auto* integer = node.as_integer()) return static_cast<double>(integer->get());
  return node.value_exact<double>();
}

std::string line_of(std::string_view text, std::size_t number) {
  std::istringstream lines{std::string(text)};
  std::string line;
  while (number > 0 && std::getline(lines, line)) --number;
  // The line may be what made the file invalid, and the message must be printable.
  std::erase(line, '\r');
  std::replace_if(
      line.begin(), line.end(), [](unsigned char c) { return !std::isprint(c); }, '?');
  return line.substr(0, 2 * kLongestQuote);
}

bool is_same(const toml::node& a, const toml::node& b) {
  return a.visit([&]<class Node>(const Node& own) { return b.is<Node>() && own == *b.as<Node>(); });
}

// What `original` has where `edited` has `node`, if that is the same value, or a table too.
const toml::node* counterpart(const toml::node& node, const toml::node& edited,
                              const toml::node& original) {
  if (&node == &edited)
    return (node.is_table() && original.is_table()) || is_same(node, original) ? &original
                                                                               : nullptr;
  if (edited.is_table() && original.is_table())
    for (const auto& [key, member] : *edited.as_table())
      if (const toml::node* const old = original.as_table()->get(key))
        if (const toml::node* const found = counterpart(node, member, *old)) return found;
  if (edited.is_array() && original.is_array())
    for (std::size_t n = 0; n < std::min(edited.as_array()->size(), original.as_array()->size());
         ++n)
      if (const toml::node* const found =
              counterpart(node, (*edited.as_array())[n], (*original.as_array())[n]))
        return found;
  return nullptr;
}

}  // namespace

toml::table parse_toml(std::string_view text, std::string_view file) {
  if (std::ssize(text) > kLargestCaseBytes || std::ranges::count(text, '.') > kMostDots)
    fail<BadInput>("{} is too large for a case file, which has at most {} bytes and {} dots", file,
                   kLargestCaseBytes, kMostDots);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const auto line = error.source().begin.line;
    fail<BadInput>(
        "{} line {}: {}\n    {}\nA case file is TOML, saved as UTF-8: key = value on each line, "
        "text in straight quotes, numbers like 0.5 or 3.5e-4, and comments after #",
        file, line, error.description(), line_of(text, line));
  }
}

std::optional<std::size_t> Origin::line_of(const toml::node& node) const {
  const toml::node* const written = original ? counterpart(node, *edited, *original) : &node;
  if (written == nullptr || !written->source().begin) return std::nullopt;
  return written->source().begin.line;
}

void Entry::reject(std::string_view complaint) const {
  const auto line = origin_.line_of(*node_);
  fail<BadInput>("{}{}: {} {}", origin_.file, line ? fmt::format(" line {}", *line) : "",
                 key_.empty() ? "the case" : key_, complaint);
}

void Entry::expected(std::string_view what) const {
  reject(fmt::format("must be {}, but is {}", what, as_written(*node_)));
}

double Entry::number(const AllowedRange& interval) const {
  const auto value = numeric(*node_);
  if (value && std::isfinite(*value)) {
    if (interval.high == kLargestNumber && *value > interval.high)
      expected(fmt::format("at most {:g}", interval.high));
    if (*value < interval.low &&
        (interval.low == -kLargestNumber || (interval.low == kSmallestNumber && *value > 0)))
      expected(fmt::format("at least {:g}", interval.low));
  }
  if (!value || !(*value >= interval.low && *value <= interval.high))
    expected(fmt::format("{}{}", interval.description, is_text() ? ", without quotes" : ""));
  return *value;
}

Index Entry::whole(Index low, Index high) const {
  const auto value = numeric(*node_);
  if (!value || std::floor(*value) != *value || *value < static_cast<double>(low) ||
      *value > static_cast<double>(high))
    expected(fmt::format("a whole number from {} to {}{}", low, high,
                         is_text() ? ", without quotes" : ""));
  return static_cast<Index>(*value);
}

std::vector<double> Entry::numbers(std::size_t longest, const AllowedRange& interval) const {
  std::vector<double> values;
  for (const Entry& entry : list(longest)) values.push_back(entry.number(interval));
  return values;
}

bool Entry::boolean() const {
  if (!node_->is_boolean()) expected("true or false, without quotes");
  return node_->as_boolean()->get();
}

std::string Entry::text(std::size_t longest) const {
  if (!is_text()) expected("text in quotes");
  const std::string& value = node_->as_string()->get();
  if (value.empty() || value.size() > longest)
    reject(fmt::format("must have from 1 to {} bytes, but has {}", longest, value.size()));
  if (std::any_of(value.begin(), value.end(), [](unsigned char c) { return std::iscntrl(c); }))
    reject("holds a control character; remove it, or write each backslash twice");
  return value;
}

std::size_t Entry::choice(const std::vector<std::string_view>& words) const {
  const auto found = std::find(words.begin(), words.end(), node_->value_or(std::string_view()));
  if (found == words.end()) expected(fmt::format("one of \"{}\"", fmt::join(words, "\", \"")));
  return found - words.begin();
}

std::vector<Entry> Entry::list(std::size_t longest) const {
  const toml::array* array = node_->as_array();
  if (array == nullptr || array->size() > longest)
    expected(fmt::format("a list in square brackets, of at most {}", longest));
  std::vector<Entry> entries;
  for (const toml::node& element : *array) entries.emplace_back(element, key_, origin_);
  return entries;
}

std::vector<Entry> Entry::tuple(std::size_t size, std::string_view example) const {
  if (!node_->is_array() || node_->as_array()->size() != size)
    expected(fmt::format("a list of {} numbers, as in {}", size, example));
  return list(size);
}

std::string dotted(std::string_view table, std::string_view key) {
  return table.empty() ? std::string(key) : fmt::format("{}.{}", table, key);
}

std::optional<std::string> complaint_about_key(const Schema& schema, std::string_view table,
                                               std::string_view key) {
  const auto known = std::ranges::find(schema, table, &TableKeys::table);
  if (known == schema.end()) return fmt::format("is an unknown key; {} is not a table", table);
  if (holds(known->keys, key)) return std::nullopt;
  const std::string_view here = nearest(key, known->keys);
  for (const TableKeys& other : schema)
    if (holds(other.keys, key))
      return fmt::format("is an unknown key; it belongs {} (the nearest key here is {})",
                         other.table.empty() ? "at the top, before any table"
                                             : fmt::format("under [{}]", other.table),
                         here);
  if (const auto advice = advice_for_word(key))
    return fmt::format("is an unknown key; {}", *advice);
  if (2 * distance(key, here) > std::max(key.size(), here.size()))
    return fmt::format("is an unknown key; the keys here are {}", fmt::join(known->keys, ", "));
  return fmt::format("is an unknown key; did you mean {}?", here);
}

Section::Section(Entry entry, const Schema& schema)
    : entry_(std::move(entry)), table_(entry_.node_->as_table()) {
  if (table_ == nullptr) entry_.expected(fmt::format("a table, begun with [{}]", entry_.key_));
  for (const auto& [key, node] : *table_)
    if (const auto complaint = complaint_about_key(schema, entry_.key_, key.str()))
      Entry(node, dotted(entry_.key_, key.str().substr(0, kLongestQuote)), entry_.origin_)
          .reject(*complaint);
  if (const auto own = std::ranges::find(schema, entry_.key_, &TableKeys::table);
      own != schema.end())
    for (const auto& rivals : own->rivals) exclusive(rivals);
}

std::optional<Entry> Section::find(std::string_view key) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr) return std::nullopt;
  return Entry(*node, dotted(entry_.key_, key), entry_.origin_);
}

Entry Section::require(const Need& need) const {
  for (const std::string_view key : need.keys)
    if (auto entry = find(key)) return *entry;
  const auto others = std::span(need.keys).subspan(1);
  reject(fmt::format("lacks {0}; add a line such as {0} = {1}{2}{3}", need.keys[0], need.example,
                     others.empty() ? "" : ", or give ", fmt::join(others, " or ")));
}

void Section::exclusive(const std::vector<std::string_view>& keys) const {
  std::optional<Entry> first;
  for (const std::string_view key : keys) {
    const auto entry = find(key);
    if (entry && first) {
      const auto line = entry_.origin_.line_of(*first->node_);
      entry->reject(fmt::format("cannot be given together with {}{}; remove one of them",
                                first->key_, line ? fmt::format(" (line {})", *line) : ""));
    }
    if (entry) first = entry;
  }
}

}  // namespace millrace::inline cases
