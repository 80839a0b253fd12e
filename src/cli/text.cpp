#include "cli/text.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "base/json.hpp"
#include "base/printable.hpp"

namespace millrace::inline cli {
namespace {

// In UTF-8 characters.
std::size_t width_of(const std::string& text) {
  return std::count_if(text.begin(), text.end(), [](char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace

std::string duration_text(double seconds) {
  constexpr double kHour = 3600;
  constexpr double kDay = 24 * kHour;
  if (seconds < 0.9995) return fmt::format("{:.3g} ms", seconds * 1e3);
  if (seconds < 10) return fmt::format("{:.1f} s", seconds);
  if (seconds >= 2 * kDay) return fmt::format("{:.1f} days", seconds / kDay);
  const auto whole = std::lround(seconds);
  if (whole < 60) return fmt::format("{} s", whole);
  if (whole < 3600) return fmt::format("{} min {:02} s", whole / 60, whole % 60);
  return fmt::format("{} h {:02} min", whole / 3600, whole / 60 % 60);
}

std::string bytes_text(double bytes) {
  for (const char* unit : {"B", "kB", "MB", "GB"}) {
    if (bytes < 999.5) return fmt::format("{:.3g} {}", bytes, unit);
    bytes /= 1000;
  }
  return fmt::format("{:.1f} TB", bytes);
}

std::string date_text(double unix_seconds) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(static_cast<time_t>(unix_seconds)));
}

std::string plain_text(const Json& value) {
  if (value.is_null()) return "-";
  return printable(value.is_string() ? value.get<std::string>() : value.dump(), "\n");
}

void print_table(const TextTable& rows) {
  std::vector<std::size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], width_of(row[column]));
  }
  for (const auto& row : rows) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column)
      line.append(row[column]).append(widths[column] + 2 - width_of(row[column]), ' ');
    fmt::print("{}\n", printable(line.erase(line.find_last_not_of(' ') + 1), "\n"));
  }
}

void print_json(const Json& value) { fmt::print("{}\n", value.dump(2, ' ', true)); }

void remark(std::string_view line) {
  std::fputs(fmt::format("{}\n", printable(line, "\n\t")).c_str(), stderr);
}

void remark_warnings(const Json& warnings) {
  for (const Json& warning : warnings) remark("Warning: " + plain_text(warning));
}

}  // namespace millrace::inline cli
