#include "files/part.hpp"

#include <charconv>

#include "base/error.hpp"

namespace millrace::inline files {

Part Part::parse(std::string_view text) {
  const auto number_in = [](std::string_view digits) {
    Index number = 0;
    return std::from_chars(digits.begin(), digits.end(), number).ptr == digits.end() ? number : 0;
  };
  const std::size_t slash = text.find('/');
  const Part part{number_in(text.substr(0, slash)), number_in(text.substr(slash + 1))};
  if (slash == std::string_view::npos || part.number < 1 || part.number > part.count ||
      part.count > kMost)
    fail<BadInput>("--part is \"{}\"; write K/N, with K from 1 to N, and N at most {}", text,
                   kMost);
  return part;
}

std::string Part::name() const {
  return fmt::format("{:0{}}-of-{}", number, fmt::formatted_size("{}", count), count);
}

}  // namespace millrace::inline files
