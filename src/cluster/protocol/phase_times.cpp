#include "cluster/protocol/phase_times.hpp"

#include <cstring>

#include "base/json.hpp"

namespace millrace::inline protocol {

void to_json(Json& json, const PhaseTimes& value) {
  std::string names;
  std::vector<float> seconds;
  for (const auto& [name, working, waiting] : value.all) {
    names += name + '\n';
    seconds.insert(seconds.end(), {static_cast<float>(working), static_cast<float>(waiting)});
  }
  const ByteView bytes = bytes_of(std::span(seconds));
  json = Json::array({names, Json::binary(Bytes(bytes.begin(), bytes.end()))});
}

void from_json(const Json& json, PhaseTimes& value) {
  std::string_view names = json.at(0).get_ref<const std::string&>();
  value.all.clear();
  std::array<float, 2> seconds{};
  for (ByteView rest = json.at(1).get_binary(); rest.size() >= sizeof seconds && !names.empty();
       rest = rest.subspan(sizeof seconds)) {
    std::memcpy(seconds.data(), rest.data(), sizeof seconds);
    const std::string_view name = names.substr(0, names.find('\n'));
    names.remove_prefix(std::min(name.size() + 1, names.size()));
    value.all.push_back({std::string(name), seconds[0], seconds[1]});
  }
}

}  // namespace millrace::inline protocol
