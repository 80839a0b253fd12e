// Text that is safe on a terminal.
#pragma once

#include <string>
#include <string_view>

namespace millrace::inline base {

// UTF-8 `text` with a question mark for each control character, other than those in `kept`.
std::string printable(std::string_view text, std::string_view kept = "");

}  // namespace millrace::inline base
