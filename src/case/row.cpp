#include "case/row.hpp"

#include <cmath>

#include "base/json.hpp"

namespace millrace::inline cases {
namespace {

// Stored logs have these. All NaNs count alike, since CBOR keeps only one kind.
std::uint64_t seal_for(const Row& row) {
  const auto plain = [](double value) { return std::isnan(value) ? std::nan("") : value; };
  std::array<double, 11> values{};
  static_assert(values.size() == kRowColumns.size(), "a new column must not change older seals");
  std::ranges::transform(kRowColumns, values.begin(),
                         [&](const auto& column) { return plain(row.*column.second); });
  std::uint64_t sum = checksum(bytes_of(std::span<double>(values)), row.step.value);
  for (const auto& [name, value] : row.extra) {
    const double number = plain(value);
    sum = checksum(bytes_of(std::span(&number, 1)), checksum(bytes_of(name), sum));
  }
  return sum;
}

}  // namespace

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

void Row::put_seal() { seal = seal_for(*this); }

bool Row::is_sound() const { return seal == 0 || seal == seal_for(*this); }

bool Row::operator==(const Row& other) const {
  const auto is_same = [&](const auto& column) {
    return this->*column.second == other.*column.second;
  };
  return step == other.step && extra == other.extra && std::ranges::all_of(kRowColumns, is_same);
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
