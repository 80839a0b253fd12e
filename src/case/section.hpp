// One table of a case file, read with messages that give the file, the line, the key and the
// remedy.
#pragma once

#include <toml++/toml.h>

#include <initializer_list>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/numbers.hpp"

namespace millrace::inline cases {

// Throws BadInput, quoting the line, if `text` is not TOML.
toml::table parse_toml(std::string_view text, std::string_view file);

// The numbers that a key accepts, and how to say so.
struct Interval {
  double low = std::numeric_limits<double>::lowest();
  double high = std::numeric_limits<double>::max();
  std::string_view description = "a finite number";
};

// A value and the key that it was found under. Each accessor throws BadInput on any other type.
class Entry {
 public:
  Entry(const toml::node& node, std::string key, std::string_view file)
      : node_(&node), key_(std::move(key)), file_(file) {}

  double number(const Interval& interval = {}) const;
  // Accepts 1e5 and 256.0 too.
  Index whole(Index low, Index high) const;
  bool boolean() const;
  std::string text(std::size_t longest) const;
  bool is_text() const { return node_->is_string(); }
  bool is(std::string_view word) const { return node_->value_or(std::string_view()) == word; }
  // The position of the value among `words`.
  std::size_t choice(const std::vector<std::string_view>& words) const;
  std::vector<Entry> list(std::size_t longest) const;
  // A list of exactly `size` values, as in `example`.
  std::vector<Entry> tuple(std::size_t size, std::string_view example) const;

  // Throws "FILE line N: KEY `complaint`".
  [[noreturn]] void reject(std::string_view complaint) const;

 private:
  friend class Section;
  [[noreturn]] void expected(std::string_view what) const;

  const toml::node* node_;
  std::string key_;
  std::string_view file_;
};

// The keys that each table may hold. The top level's name is empty.
struct TableKeys {
  std::string_view table;
  std::vector<std::string_view> keys;
};
using Schema = std::vector<TableKeys>;

class Section {
 public:
  // Throws BadInput if `entry` is not a table, or holds a key that `schema` does not list for it.
  Section(Entry entry, const Schema& schema);

  std::optional<Entry> find(std::string_view key) const;
  // `example` is a value to suggest if the key is missing.
  Entry require(std::string_view key, std::string_view example) const;
  // Throws BadInput if more than one of `keys` is present.
  void exclusive(std::initializer_list<std::string_view> keys) const;
  [[noreturn]] void reject(std::string_view complaint) const { entry_.reject(complaint); }

 private:
  std::string qualified(std::string_view key) const;
  std::string suggestion(std::string_view unknown, const Schema& schema) const;

  Entry entry_;
  const toml::table* table_;
};

}  // namespace millrace::inline cases
