// JSON forms of records, and their binary encoding (CBOR, which keeps every bit of a double).
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>
#include <utility>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/json_fwd.hpp"
#include "base/numbers.hpp"

namespace millrace::inline base {

template <class Kind>
void to_json(Json& json, const Number<Kind>& number) {
  json = number.value;
}
template <class Kind>
void from_json(const Json& json, Number<Kind>& number) {
  json.get_to(number.value);
}

// Throws on malformed or too deeply nested input.
Json parse_cbor(ByteView bytes);
// Roughly, and beyond the input's own size. A byte of input may take a hundred. Throws likewise.
Index memory_to_parse_cbor(ByteView bytes);

template <class T>
Bytes encode(const T& value) {
  return Json::to_cbor(Json(value));
}
template <class T>
T decode(ByteView bytes) {
  return parse_cbor(bytes).get<T>();
}

template <class T>
void read_member(const Json& json, const char* name, T& member) {
  const auto& members = json.get_ref<const Json::object_t&>();
  if (const auto found = members.find(name); found != members.end()) found->second.get_to(member);
}

}  // namespace millrace::inline base

template <class T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) {
    out = value ? json(*value) : json(nullptr);
  }
  static void from_json(const json& in, std::optional<T>& value) {
    value = in.is_null() ? std::nullopt : std::optional<T>(in.get<T>());
  }
};

#define MILLRACE_JSON_WRITE(member) json[#member] = value.member;
#define MILLRACE_JSON_READ(member) ::millrace::read_member(json, #member, value.member);

// A record as an object of the named members. An absent member keeps its default, so a record can
// gain members and still read what was stored before.
#define MILLRACE_JSON(Type, ...)                                                \
  void to_json(::millrace::Json& json, const Type& value) {                     \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(MILLRACE_JSON_WRITE, __VA_ARGS__)) \
  }                                                                             \
  void from_json(const ::millrace::Json& json, Type& value) {                   \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(MILLRACE_JSON_READ, __VA_ARGS__))  \
  }

// An enumeration as a string: MILLRACE_JSON_ENUM(Colour, {Colour::red, "red"}, ...).
#define MILLRACE_JSON_ENUM(Type, ...)                                                  \
  static constexpr std::pair<Type, std::string_view> k##Type##Names[] = {__VA_ARGS__}; \
  void to_json(::millrace::Json& json, const Type& value) {                            \
    for (const auto& [known, name] : k##Type##Names)                                   \
      if (known == value) json = name;                                                 \
  }                                                                                    \
  void from_json(const ::millrace::Json& json, Type& value) {                          \
    for (const auto& [known, name] : k##Type##Names)                                   \
      if (name == json.get_ref<const std::string&>()) return void(value = known);      \
    ::millrace::fail("unknown " #Type " \"{}\"", json.get_ref<const std::string&>());  \
  }
