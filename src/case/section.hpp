// One table of a case file, read with messages that give the file, the line, the key and the
// remedy.
#pragma once

#include <toml++/toml.h>

#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "case/case.hpp"

namespace millrace::inline cases {

// Throws BadInput, quoting the line, if `text` is not TOML or is too large.
toml::table parse_toml(std::string_view text, std::string_view file);

// A range that ends at one of these leaves it unsaid. They keep products of settings finite.
inline constexpr double kLargestNumber = 1e30;
inline constexpr double kSmallestNumber = 1e-30;

// The numbers that a key accepts, and how to say so.
struct AllowedRange {
  double low = std::numeric_limits<double>::lowest();
  double high = std::numeric_limits<double>::max();
  std::string_view description = "a finite number";
};

// Where a case's values were written.
struct Origin {
  std::string_view file;
  // Both are set if keys have been changed since the file was read: what is parsed, and the file.
  const toml::table* edited = nullptr;
  const toml::table* original = nullptr;

  // In the file. Nothing for a value that the file lacks.
  std::optional<std::size_t> line_of(const toml::node& node) const;
};

// A value and the key that it was found under. Each accessor throws BadInput on any other type.
class Entry {
 public:
  Entry(const toml::node& node, std::string key, Origin origin)
      : node_(&node), key_(std::move(key)), origin_(origin) {}

  double number(const AllowedRange& interval = {}) const;
  // Accepts 1e5 and 256.0 too.
  Index whole(Index low, Index high) const;
  Step step(Index low) const { return Step(whole(low, kMostSteps)); }
  std::vector<double> numbers(std::size_t longest, const AllowedRange& interval) const;
  bool boolean() const;
  std::string text(std::size_t longest) const;
  bool is_text() const { return node_->is_string(); }
  bool is_list() const { return node_->is_array(); }
  bool is(std::string_view word) const { return node_->value_or(std::string_view()) == word; }
  // The position of the value among `words`.
  std::size_t choice(const std::vector<std::string_view>& words) const;
  std::vector<Entry> list(std::size_t longest) const;
  // A list of exactly `size` values, as in `example`.
  std::vector<Entry> tuple(std::size_t size, std::string_view example) const;

  // Throws "FILE line N: KEY `complaint`", without a line if the file lacks the value.
  [[noreturn]] void reject(std::string_view complaint) const;

 private:
  friend class Section;
  [[noreturn]] void expected(std::string_view what) const;

  const toml::node* node_;
  std::string key_;
  Origin origin_;
};

// Of each set, at most one key may be given.
using Rivals = std::vector<std::vector<std::string_view>>;

// The keys that each table may hold. The top level's name is empty.
struct TableKeys {
  std::string table;
  std::vector<std::string_view> keys;
  Rivals rivals;
};
using Schema = std::vector<TableKeys>;

// "table.key", or the key alone at the top level.
std::string dotted(std::string_view table, std::string_view key);

// Nothing if `table` may hold `key`, and else "is an unknown key", with a suggestion.
std::optional<std::string> complaint_about_key(const Schema& schema, std::string_view table,
                                               std::string_view key);

// One of these keys must be given. The first is suggested, with the value `example`.
struct Need {
  std::vector<std::string_view> keys;
  std::string_view example;
};

class Section {
 public:
  // Throws BadInput if `entry` is not a table, or holds rivals, or a key that `schema` does not
  // list for it.
  Section(Entry entry, const Schema& schema);

  std::optional<Entry> find(std::string_view key) const;
  Entry require(const Need& need) const;
  [[noreturn]] void reject(std::string_view complaint) const { entry_.reject(complaint); }

 private:
  // Throws BadInput if more than one of `keys` is present.
  void exclusive(const std::vector<std::string_view>& keys) const;

  Entry entry_;
  const toml::table* table_;
};

}  // namespace millrace::inline cases
