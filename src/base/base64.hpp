// Bytes as text.
#pragma once

#include <string>
#include <string_view>

namespace millrace::inline base {

std::string to_base64(std::string_view plain);
// Throws if `coded` is malformed.
std::string from_base64(std::string_view coded);

}  // namespace millrace::inline base
