// What the headings of published tables mean.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace millrace::inline files {

struct ColumnName {
  enum class Given { plain, root, negated };

  std::string name;  // as in statistics_folded.csv
  Given given = Given::plain;

  double value_of(double number) const {
    return given == Given::root ? number * number : given == Given::negated ? -number : number;
  }
};

// Nothing unless that column is y_plus or can be drawn. The databases head the budgets of all
// stresses alike, so only the file's name tells that of k.
std::optional<ColumnName> column_headed(std::string_view heading, std::string_view file_name);

// Whether it heads a height in other units, which y_plus makes needless.
bool is_outer_height(std::string_view heading);

}  // namespace millrace::inline files
