// A loop over the alternatives of a variant.
#pragma once

#include <type_traits>
#include <variant>

namespace millrace::inline base {

// Calls body<Kind>() for each, in their order.
template <class Variant>
void for_each_kind(const auto& body) {
  [&]<class... Kinds>(std::type_identity<std::variant<Kinds...>>) {
    (body.template operator()<Kinds>(), ...);
  }(std::type_identity<Variant>());
}

}  // namespace millrace::inline base
