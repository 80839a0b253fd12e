// One of several equal shares of an export or a pack, each of which a machine can move alone.
#pragma once

#include <string>
#include <string_view>

#include "grid/box.hpp"

namespace millrace::inline files {

struct Part {
  // A reader of the whole may have every part open at once.
  static constexpr Index kMost = 1000;

  Index number = 1;
  Index count = 1;

  // From "K/N". Throws BadInput.
  static Part parse(std::string_view text);
  // As in "03-of-16".
  std::string name() const;
  // Whether a file's name has that of this part or a sibling, at its end or before a dot.
  bool is_named_in(const std::string& file) const {
    return (file + ".").find("-of-" + std::to_string(count) + ".") != std::string::npos;
  }
  Range of(Range whole) const { return whole.part(number - 1, count); }
};

}  // namespace millrace::inline files
