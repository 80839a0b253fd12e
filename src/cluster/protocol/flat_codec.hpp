// The encoding of what workers and the leader say to each other. It has no names and builds no
// tree, so a leader can read ten thousand heartbeats in a few hundredths of a second.
//
// A record is its length, and then its members in the order of their declaration. A reader skips
// members that it does not know, and leaves those that are absent at their defaults. So within one
// protocol a record may gain members at its end, and change in no other way.
#pragma once

#include <cstring>
#include <ranges>
#include <tuple>

#include "base/json.hpp"
#include "cluster/protocol/attempt.hpp"

namespace millrace::inline protocol {

// For records that are stored too, and so have a versioned JSON form. That travels, as CBOR.
template <class T>
inline constexpr bool kTravelsAsCbor =
    std::is_same_v<T, Case> || std::is_same_v<T, Layout> || std::is_same_v<T, Conversion> ||
    std::is_same_v<T, DatasetHeader>;

namespace flat {

struct AnyMember {
  template <class T>
  operator T() const;  // NOLINT(google-explicit-constructor)
};

template <class T, class... Found>
constexpr std::size_t count_members() {
  if constexpr (requires { T{Found{}..., AnyMember{}}; })
    return count_members<T, Found..., AnyMember>();
  else
    return sizeof...(Found);
}

template <class T>
void for_each_member(T& record, const auto& visit) {
  constexpr std::size_t kCount = count_members<std::remove_const_t<T>>();
  static_assert(kCount >= 1 && kCount <= 20);
  const auto visit_all = [&](auto&... members) { (visit(members), ...); };
#define MILLRACE_MEMBERS(count, ...) \
  if constexpr (kCount == (count)) { \
    auto& [__VA_ARGS__] = record;    \
    visit_all(__VA_ARGS__);          \
  }
  MILLRACE_MEMBERS(1, a)
  MILLRACE_MEMBERS(2, a, b)
  MILLRACE_MEMBERS(3, a, b, c)
  MILLRACE_MEMBERS(4, a, b, c, d)
  MILLRACE_MEMBERS(5, a, b, c, d, e)
  MILLRACE_MEMBERS(6, a, b, c, d, e, f)
  MILLRACE_MEMBERS(7, a, b, c, d, e, f, g)
  MILLRACE_MEMBERS(8, a, b, c, d, e, f, g, h)
  MILLRACE_MEMBERS(9, a, b, c, d, e, f, g, h, i)
  MILLRACE_MEMBERS(10, a, b, c, d, e, f, g, h, i, j)
  MILLRACE_MEMBERS(11, a, b, c, d, e, f, g, h, i, j, k)
  MILLRACE_MEMBERS(12, a, b, c, d, e, f, g, h, i, j, k, l)
  MILLRACE_MEMBERS(13, a, b, c, d, e, f, g, h, i, j, k, l, m)
  MILLRACE_MEMBERS(14, a, b, c, d, e, f, g, h, i, j, k, l, m, n)
  MILLRACE_MEMBERS(15, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o)
  MILLRACE_MEMBERS(16, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p)
  MILLRACE_MEMBERS(17, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q)
  MILLRACE_MEMBERS(18, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r)
  MILLRACE_MEMBERS(19, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s)
  MILLRACE_MEMBERS(20, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t)
#undef MILLRACE_MEMBERS
}

template <class T>
concept Raw = std::is_floating_point_v<T> || std::is_same_v<T, std::uint64_t>;  // checksums
template <class T>
concept Run = std::is_same_v<T, std::string> || std::is_same_v<T, Bytes>;
template <class T>
concept Counter = requires(T number) {
  []<class Kind>(Number<Kind>) {}(number);
};
template <class T>
concept Optional = std::is_same_v<T, std::optional<typename T::value_type>>;
template <class T>
concept Tuple = requires {
  std::tuple_size<T>::value;
};

class Writer {
 public:
  Bytes bytes;

  template <class T>
  void operator()(const T& value) {
    if constexpr (Raw<T>) {
      append(bytes_of(std::span(&value, 1)));
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      number(static_cast<std::uint64_t>(value));
    } else if constexpr (Counter<T>) {
      (*this)(value.value);
    } else if constexpr (Run<T>) {
      number(value.size());
      append(bytes_of(std::span(value)));
    } else if constexpr (Optional<T>) {
      (*this)(value.has_value());
      if (value) (*this)(*value);
    } else if constexpr (Tuple<T>) {
      std::apply([this](const auto&... parts) { ((*this)(parts), ...); }, value);
    } else if constexpr (std::ranges::range<T>) {
      number(value.size());
      for (const auto& entry : value) (*this)(entry);
    } else if constexpr (std::is_aggregate_v<T> && !kTravelsAsCbor<T>) {
      const std::size_t place = bytes.size();
      bytes.push_back(0);
      for_each_member(value, std::ref(*this));
      put_length_at(place);
    } else {
      (*this)(encode(value));
    }
  }

 private:
  void number(std::uint64_t value);
  void append(ByteView more);
  void put_length_at(std::size_t place);
};

class Reader {
 public:
  explicit Reader(ByteView bytes) : rest_(bytes) {}

  template <class T>
  void operator()(T& value) {
    if constexpr (Raw<T>) {
      std::memcpy(&value, take(sizeof value).data(), sizeof value);
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(number());
    } else if constexpr (std::is_enum_v<T>) {
      static const std::uint64_t count = count_names<T>();
      const std::uint64_t place = number();
      if (place >= count) fail("a message has a value that this millrace does not know");
      value = static_cast<T>(place);
    } else if constexpr (Counter<T>) {
      (*this)(value.value);
    } else if constexpr (Run<T>) {
      const ByteView run = take(number());
      const auto* const first = reinterpret_cast<const typename T::value_type*>(run.data());
      value.assign(first, first + run.size());
    } else if constexpr (Optional<T>) {
      value.reset();
      if (number() != 0) (*this)(value.emplace());
    } else if constexpr (Tuple<T>) {
      std::apply([this](auto&... parts) { ((*this)(parts), ...); }, value);
    } else if constexpr (requires { typename T::mapped_type; }) {
      for (std::uint64_t left = number(); left > 0; --left) {
        typename T::key_type key{};
        (*this)(key);
        (*this)(value.try_emplace(value.end(), std::move(key))->second);
      }
    } else if constexpr (requires { value.to_vector(); }) {
      decltype(value.to_vector()) entries;
      (*this)(entries);
      value = entries;
    } else if constexpr (std::ranges::range<T>) {
      const std::uint64_t count = number();
      value.clear();
      value.reserve(std::min<std::uint64_t>(count, 64));
      while (value.size() < count) (*this)(value.emplace_back());
    } else if constexpr (std::is_aggregate_v<T> && !kTravelsAsCbor<T>) {
      Reader members(take(number()));
      for_each_member(value, [&](auto& member) {
        if (!members.rest_.empty()) members(member);
      });
    } else {
      value = decode<T>(take(number()));
    }
  }

 private:
  template <class Enum>
  static std::uint64_t count_names() {
    std::uint64_t count = 0;
    while (Json(static_cast<Enum>(count)).is_string()) ++count;
    return count;
  }

  std::uint64_t number();
  ByteView take(std::uint64_t count);

  ByteView rest_;
};

}  // namespace flat

template <class T>
Bytes flatten(const T& value) {
  flat::Writer writer;
  writer.bytes.reserve(128);
  writer(value);
  return std::move(writer.bytes);
}

template <class T>
T unflatten(ByteView bytes) {
  T value{};
  flat::Reader{bytes}(value);
  return value;
}

}  // namespace millrace::inline protocol
