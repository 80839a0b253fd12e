// How any text travels as one part of an address's path or query (RFC 3986).
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace millrace::inline protocol {

std::string percent_encoded(std::string_view text);
std::string with_query(std::string path, const std::map<std::string, std::string>& parameters);
// Throws BadInput.
std::string percent_decoded(std::string_view text);

}  // namespace millrace::inline protocol
