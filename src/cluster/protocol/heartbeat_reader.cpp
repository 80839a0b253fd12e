#include "cluster/protocol/heartbeat_reader.hpp"

#include "base/cbor_reader.hpp"
#include "base/json.hpp"

namespace millrace::inline protocol {
namespace {

using KindsByName = std::map<std::string_view, DatasetKind>;

DatasetKind kind_named(std::string_view name, KindsByName& known) {
  if (!known.contains(name)) known[name] = Json(name).get<DatasetKind>();
  return known[name];
}

std::vector<DatasetId> read_inventory(CborReader& reader) {
  std::vector<DatasetId> inventory;
  KindsByName kinds;
  for (auto datasets = reader.enter_array(); datasets > 0; --datasets) {
    DatasetId& id = inventory.emplace_back();
    for (auto members = reader.enter_object(); members > 0; --members) {
      const std::string_view member = reader.read_text();
      if (member == "job")
        id.job = reader.read_text();
      else if (member == "attempt")
        id.attempt = Attempt(reader.read_integer());
      else if (member == "step")
        id.step = Step(reader.read_integer());
      else if (member == "kind")
        id.kind = kind_named(reader.read_text(), kinds);
      else
        reader.skip();
    }
  }
  return inventory;
}

}  // namespace

Heartbeat decode_heartbeat(ByteView frame) {
  CborReader reader(frame);
  for (auto members = reader.enter_object(); members > 0; --members) {
    if (reader.read_text() != "inventory" || reader.is_at_null()) {
      reader.skip();
      continue;
    }
    Bytes others(frame.begin(), reader.rest().begin());
    std::vector<DatasetId> inventory = read_inventory(reader);
    others.push_back(CborReader::kNull);
    others.insert(others.end(), reader.rest().begin(), reader.rest().end());
    auto heartbeat = decode<Heartbeat>(others);
    heartbeat.inventory = std::move(inventory);
    return heartbeat;
  }
  return decode<Heartbeat>(frame);
}

}  // namespace millrace::inline protocol
