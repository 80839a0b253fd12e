#include "case/row.hpp"

#include "base/json.hpp"

namespace millrace::inline cases {

static_assert(sizeof(Row) == sizeof(Step) + kRowColumns.size() * sizeof(double));

void to_json(Json& json, const Row& value) {
  json["step"] = value.step;
  for (const auto& [name, column] : kRowColumns) json[std::string(name)] = value.*column;
}

void from_json(const Json& json, Row& value) {
  json.at("step").get_to(value.step);
  for (const auto& [name, column] : kRowColumns) json.at(std::string(name)).get_to(value.*column);
}

}  // namespace millrace::inline cases
