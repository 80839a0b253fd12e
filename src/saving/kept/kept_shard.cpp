#include "saving/kept/kept_shard.hpp"

#include "saving/shard_upload.hpp"

namespace millrace::inline saving {

std::string kept_folder(const DatasetId& dataset) { return dataset.text() + "/"; }

std::string kept_name(const Copy& whole) {
  return fmt::format("{}{}-{:016x}.data", kept_folder(whole.shard.dataset), whole.shard.rank,
                     whole.shard_checksum);
}

Payload kept_payload(const Place& place, const Copy& whole) {
  return [&place, whole](const auto& add) {
    const std::string name = kept_name(whole);
    try {
      if (!pass_on_shard(whole, place.payload(name), add))
        fail<KeptDamage>("{} fails its checksum", name);
    } catch (const NoSuchFile&) {
      fail<KeptDamage>("{} is missing", name);
    } catch (const UnreadableFile& error) {
      throw KeptReadError(error.what());
    }
  };
}

}  // namespace millrace::inline saving
