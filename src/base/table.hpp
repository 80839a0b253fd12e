// Arrays that are built once and then only read, perhaps for weeks.
#pragma once

#include <concepts>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

// Throws WrongBits unless every Table of this process still holds what it was given. Any thread.
void verify_tables();

// Has `verify_tables` check some bytes for as long as it lives.
class TableEntry {
 public:
  explicit TableEntry(ByteView bytes);
  TableEntry(const TableEntry&) = delete;
  TableEntry& operator=(const TableEntry&) = delete;
  ~TableEntry();

 private:
  friend void verify_tables();

  ByteView bytes_;
  std::uint64_t checksum_;
  TableEntry* older_ = nullptr;
  TableEntry* newer_ = nullptr;
};

// Build the values in a std::vector or a BufferOf, and move that in. Only their own bytes are
// checked, so whatever they point to needs a Table too. Copies share the values.
template <class T>
class Table {
 public:
  Table() = default;
  template <class Array>
  requires(!std::same_as<Array, Table>) && requires(Array array) {
    { array.data() } -> std::same_as<T*>;
  }
  Table(Array values) {  // NOLINT(google-explicit-constructor)
    struct Owner {
      explicit Owner(Array&& given) : array(std::move(given)) {}

      const Array array;
      const std::span<const T> all{array.data(), static_cast<std::size_t>(array.size())};
      TableEntry entry{bytes_of(all)};
    };
    auto owner = std::make_shared<Owner>(std::move(values));
    values_ = owner->all;
    owner_ = std::move(owner);
  }

  const T* data() const { return values_.data(); }
  std::size_t size() const { return values_.size(); }
  bool empty() const { return values_.empty(); }
  const T& operator[](Index i) const { return values_[i]; }
  const T& front() const { return values_.front(); }
  const T& back() const { return values_.back(); }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size(); }

 private:
  std::span<const T> values_;
  std::shared_ptr<const void> owner_;
};

// Of value(n) for each n in [0, count).
template <class Value>
auto tabulate(Index count, const Value& value) {
  std::vector<decltype(value(count))> values;
  values.reserve(count);
  for (Index n = 0; n < count; ++n) values.push_back(value(n));
  return Table<decltype(value(count))>(std::move(values));
}

}  // namespace millrace::inline base
