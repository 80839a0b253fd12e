// Declares a type's JSON form without the cost of including the whole JSON library.
#pragma once

#include <nlohmann/json_fwd.hpp>

namespace millrace::inline base {
using Json = nlohmann::json;
}

// Goes in the header; MILLRACE_JSON or MILLRACE_JSON_ENUM (base/json.hpp) goes in the source file.
#define MILLRACE_HAS_JSON(Type)                            \
  void to_json(::millrace::Json& json, const Type& value); \
  void from_json(const ::millrace::Json& json, Type& value)
