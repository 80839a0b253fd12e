// Words that people in the field use for what a case file calls something else.
#pragma once

#include <optional>
#include <string_view>

namespace millrace::inline cases {

// What to give in place of a key that is such a word, or has one among its parts.
std::optional<std::string_view> advice_for_word(std::string_view key);

}  // namespace millrace::inline cases
