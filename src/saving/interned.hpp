// Values that a process keeps only once, however many records have them. The leader has several
// manifests of each job, with the same few lists in each, and a name in twenty places of each.
#pragma once

#include <atomic>
#include <cstddef>
#include <initializer_list>
#include <iterator>
#include <utility>
#include <vector>

namespace millrace::inline saving {

// A counted pointer to a constant. Equal values have the same address, in all threads. interned.cpp
// lists the types.
template <class T>
class Interned {
 public:
  Interned() = default;  // an empty T
  explicit Interned(const T& value);
  Interned(const Interned& other) : entry_(other.entry_) {
    if (entry_ != nullptr) ++entry_->second;
  }
  Interned(Interned&& other) noexcept : entry_(std::exchange(other.entry_, nullptr)) {}
  Interned& operator=(Interned other) noexcept {
    std::swap(entry_, other.entry_);
    return *this;
  }
  ~Interned() {
    if (entry_ != nullptr) release();
  }

  const T& get() const { return entry_ != nullptr ? entry_->first : empty(); }
  operator const T&() const { return get(); }  // NOLINT(google-explicit-constructor)
  bool operator==(const Interned&) const = default;

 private:
  static const T& empty();
  void release();

  std::pair<const T, std::atomic<std::size_t>>* entry_ = nullptr;  // with the count of its users
};

// A list of T in one word. It reads like a vector. A change makes the whole list anew, so build a
// long one as a vector first. `Kept` is how the list has each T.
template <class T, class Kept = T>
class InternedList {
 public:
  using value_type = T;

  class const_iterator {
   public:
    using iterator_category = std::forward_iterator_tag;
    using value_type = T;
    using difference_type = std::ptrdiff_t;

    const_iterator() = default;
    explicit const_iterator(const Kept* at) : at_(at) {}
    const T& operator*() const { return *at_; }
    const_iterator& operator++() { return ++at_, *this; }
    const_iterator operator++(int) { return const_iterator(at_++); }
    difference_type operator-(const const_iterator& other) const { return at_ - other.at_; }
    bool operator==(const const_iterator&) const = default;

   private:
    const Kept* at_ = nullptr;
  };

  InternedList() = default;
  InternedList(std::initializer_list<T> values) : InternedList(std::vector<T>(values)) {}
  InternedList(const std::vector<T>& values)  // NOLINT(google-explicit-constructor)
      : kept_(std::vector<Kept>(values.begin(), values.end())) {}
  static InternedList of_kept(const std::vector<Kept>& kept) {
    InternedList list;
    list.kept_ = Interned<std::vector<Kept>>(kept);
    return list;
  }

  const std::vector<Kept>& kept() const { return kept_; }
  std::vector<T> to_vector() const { return {begin(), end()}; }
  const_iterator begin() const { return const_iterator(kept().data()); }
  const_iterator end() const { return const_iterator(kept().data() + size()); }
  std::size_t size() const { return kept().size(); }
  bool empty() const { return kept().empty(); }
  const T& operator[](std::size_t place) const { return kept()[place]; }
  const T& at(std::size_t place) const { return kept().at(place); }
  const T& front() const { return at(0); }
  bool operator==(const InternedList&) const = default;

  void push_back(const T& value) {
    std::vector<Kept> longer = kept();
    longer.emplace_back(value);
    *this = of_kept(longer);
  }
  void set(std::size_t place, const T& value) {
    std::vector<Kept> changed = kept();
    changed.at(place) = Kept(value);
    *this = of_kept(changed);
  }

 private:
  Interned<std::vector<Kept>> kept_;
};

}  // namespace millrace::inline saving
