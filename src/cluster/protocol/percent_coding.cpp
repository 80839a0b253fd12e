#include "cluster/protocol/percent_coding.hpp"

#include <cctype>
#include <charconv>
#include <cstdint>

#include "base/error.hpp"

namespace millrace::inline protocol {

std::string percent_encoded(std::string_view text) {
  constexpr std::string_view kPlainMarks = "-._~";
  std::string encoded;
  for (const char letter : text) {
    const auto byte = static_cast<std::uint8_t>(letter);
    const bool plain = std::isalnum(byte) != 0 || kPlainMarks.find(letter) != kPlainMarks.npos;
    encoded += plain ? std::string(1, letter) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string with_query(std::string path, const std::map<std::string, std::string>& parameters) {
  for (char separator = '?'; const auto& [name, value] : parameters)
    path += std::exchange(separator, '&') + percent_encoded(name) + '=' + percent_encoded(value);
  return path;
}

std::string percent_decoded(std::string_view text) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const std::string_view digits = text[at] == '%' ? text.substr(at + 1, 2) : "";
    std::uint8_t byte = text[at];
    if (text[at] == '%' &&
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.begin() + 2)
      throw BadInput("a % in the address must be followed by two hexadecimal digits");
    plain.push_back(static_cast<char>(byte));
    at += digits.size();
  }
  return plain;
}

}  // namespace millrace::inline protocol
