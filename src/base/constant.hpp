// Small values that are worked out once and then only read, perhaps for weeks.
#pragma once

#include <type_traits>

#include "base/table.hpp"

namespace millrace::inline base {

// `verify_tables` checks it. Copies share the value.
template <class T>
class Constant {
 public:
  explicit Constant(const T& value) : held_(std::vector<T>(1, value)) {}

  const T& operator*() const { return held_.front(); }
  const T* operator->() const { return held_.data(); }

 private:
  Table<T> held_;
};

// Likewise for a value that stays where it is, and outlives the entry.
template <class T>
TableEntry entry_for(const T& value) {
  static_assert(std::is_trivially_destructible_v<T>, "what it owns would not be checked");
  return TableEntry(bytes_of(std::span(&value, 1)));
}

}  // namespace millrace::inline base
