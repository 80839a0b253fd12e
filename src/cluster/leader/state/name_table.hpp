// A map by node name, for the leader's thousands of workers. Like std::map it is walked in the
// order of the names, and never moves an entry. But it finds one by its hash, and a walk reads an
// array.
#pragma once

#include <algorithm>
#include <unordered_map>
#include <vector>

#include "saving/dataset.hpp"

namespace millrace::leader {

// Adding or erasing an entry invalidates every iterator.
template <class Value>
class NameTable {
 public:
  using Entry = std::pair<const NodeName, Value>;

  template <class Seen>
  class Iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    explicit Iterator(Entry* const* place) : place_(place) {}
    Seen& operator*() const { return **place_; }
    Iterator& operator++() { return *this = Iterator(place_ + 1); }
    Iterator operator++(int) { return Iterator(place_++); }
    bool operator==(const Iterator&) const = default;

   private:
    Entry* const* place_ = nullptr;
  };

  NameTable() = default;
  NameTable(NameTable&&) noexcept = default;
  NameTable& operator=(NameTable&&) noexcept = default;

  auto begin() { return Iterator<Entry>(sorted_.data()); }
  auto end() { return Iterator<Entry>(sorted_.data() + size()); }
  auto begin() const { return Iterator<const Entry>(sorted_.data()); }
  auto end() const { return Iterator<const Entry>(sorted_.data() + size()); }
  std::size_t size() const { return sorted_.size(); }
  bool contains(const NodeName& name) const { return entries_.contains(name); }
  Value& at(const NodeName& name) { return entries_.at(name); }
  const Value& at(const NodeName& name) const { return entries_.at(name); }

  // Null if there is none.
  Value* find(const NodeName& name) { return const_cast<Value*>(std::as_const(*this).find(name)); }
  const Value* find(const NodeName& name) const {
    const auto found = entries_.find(name);
    return found == entries_.end() ? nullptr : &found->second;
  }

  Value& operator[](const NodeName& name) {
    const auto [entry, is_new] = entries_.try_emplace(name);
    if (is_new) sorted_.insert(place_of(name), &*entry);
    return entry->second;
  }

  void erase(const NodeName& name) {
    const auto found = entries_.find(name);
    if (found == entries_.end()) return;
    sorted_.erase(place_of(name));
    entries_.erase(found);
  }

 private:
  auto place_of(const NodeName& name) const {
    return std::ranges::lower_bound(sorted_, name, {}, &Entry::first);
  }

  std::unordered_map<NodeName, Value> entries_;
  std::vector<Entry*> sorted_;
};

}  // namespace millrace::leader
