#include "base/printable.hpp"

namespace millrace::inline base {

std::string printable(std::string_view text, std::string_view kept) {
  std::string shown;
  for (const char letter : text) {
    const auto byte = static_cast<unsigned char>(letter);
    // U+0080 to U+009F.
    if (shown.ends_with('\xC2') && byte >= 0x80 && byte < 0xA0)
      shown.back() = '?';
    else
      shown += (byte < 0x20 || byte == 0x7F) && kept.find(letter) == std::string_view::npos
                   ? '?'
                   : letter;
  }
  return shown;
}

}  // namespace millrace::inline base
