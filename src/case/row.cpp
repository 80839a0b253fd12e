#include "case/row.hpp"

#include "base/json.hpp"

namespace millrace::inline cases {

double& Row::operator[](std::string_view name) {
  for (const auto& [known, column] : kRowColumns)
    if (known == name) return this->*column;
  const auto found = extra.find(name);
  return (found != extra.end() ? found : extra.emplace(name, 0).first)->second;
}

std::uint64_t Row::hash() const {
  std::uint64_t sum = checksum(bytes_of(std::span(&step, 1)));
  for_each_column(
      [&](std::string_view, double value) { sum = checksum(bytes_of(std::span(&value, 1)), sum); });
  return sum;
}

void to_json(Json& json, const Row& value) {
  json["step"] = value.step;
  value.for_each_column(
      [&](std::string_view name, double number) { json[std::string(name)] = number; });
}

void from_json(const Json& json, Row& value) {
  value = {json.at("step").get<Step>()};
  for (const auto& [name, number] : json.get_ref<const Json::object_t&>())
    if (name != "step") number.get_to(value[name]);
}

}  // namespace millrace::inline cases
