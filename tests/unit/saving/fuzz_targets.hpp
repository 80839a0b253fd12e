// What must hold for any input to the readers of this layer. Each target returns false if a reader
// has accepted something wrong. Nothing here opens a connection.
#pragma once

#include <cstring>

#include "base/json.hpp"
#include "saving/storage_cluster.hpp"
#include "saving/storage_link.hpp"

namespace millrace::inline saving::storage {

class SavingFuzzTargets {
 public:
  SavingFuzzTargets() {
    ShardRecord record =
        write_shard(folder_.path(), {kSave, Rank(0)}, std::array{KnownArray("u", kBox).named()});
    record.placement = {"here", 2, {"a", "b", "c", "d"}};
    copy_ = Copy::whole(kSave, record);
    manifest_ = {kSave, {{}, {{"simulation", {1, 2, 3}}}}, {record}};
    shard_ = read_file(unsynced_path(folder_.path(), copy_));
    write_file_durably(final_path(folder_.path(), copy_), bytes_of(shard_));
  }

  Bytes valid_manifest() const { return encode(manifest_); }
  Bytes valid_request() const {
    return Json::to_cbor({{"verb", "read"},
                          {"copy", copy_},
                          {"runs", std::vector<Range>{{0, 1}, {1, 2}}},
                          {"task", ProtectTask{kSave, manifest_.shards[0], Placement{"here"}}}});
  }
  ByteView valid_shard() const { return bytes_of(shard_); }

  // A manifest is read and written back unchanged, and reading by it stays within bounds.
  bool manifest(ByteView input) const {
    try {
      const auto manifest = decode<Manifest>(input);
      if (decode<Manifest>(encode(manifest)).shards != manifest.shards) return false;
      DatasetReader reader(manifest.part_for({kBox}), {}, {}, "here", folder_.path());
      reads_known_values(reader, "u", {{1, 2}, {0, 2}, {5, 50}});
    } catch (const std::exception&) {
      return true;
    }
    return true;
  }

  // Adds the checksum that a sender would, or no changed request would reach the other checks.
  static StorageRequest parse_with_sum(ByteView input) {
    Json message = parse_cbor(input);
    message["sum"] = checksum(Json::to_cbor(message));
    return parse_storage_request(Json::to_cbor(message));
  }

  // A request names a file two levels inside the folder, and only chunks of that file.
  static bool request(ByteView input) {
    try {
      const StorageRequest request = parse_with_sum(input);
      if (request.verb == StorageVerb::rekey) return true;  // it names no file
      const Path path = Path(request.copy.name()).lexically_normal();
      return path.is_relative() && std::distance(path.begin(), path.end()) == 2 &&
             DatasetId::parse(path.begin()->string()) == request.copy.shard.dataset &&
             request.copy.file_bytes() > 0 &&
             std::all_of(request.runs.begin(), request.runs.end(), [&](const Range& run) {
               return run.intersect({0, request.copy.chunks()}) == run;
             });
    } catch (const std::exception&) {
      return true;
    }
  }

  // Whatever the file holds, it gives the saved values or none.
  bool shard(ByteView input) const {
    const Path path = final_path(folder_.path(), copy_);
    File(path, O_WRONLY).write_at(0, input);
    std::filesystem::resize_file(path, input.size());
    bool is_right = true;
    try {
      DatasetReader reader(manifest_, {}, {}, "here", folder_.path());
      is_right = reads_known_values(reader, "u", kBox);
    } catch (const Unreadable&) {
      is_right = !text_of(input).starts_with(shard_);
    }
    File(path, O_WRONLY).write_at(0, valid_shard());
    return is_right;
  }

 private:
  static constexpr Box kBox{{0, 3}, {0, 14}, {0, 100}};

  TemporaryFolder folder_;
  Copy copy_;
  Manifest manifest_;
  std::string shard_;
};

}  // namespace millrace::inline saving::storage
