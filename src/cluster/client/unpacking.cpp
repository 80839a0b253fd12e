// The client's side of leader/requests/unpacking.hpp.
#include <fcntl.h>

#include <set>

#include "base/lanes.hpp"
#include "cluster/client/packing.hpp"
#include "cluster/client/upload.hpp"

namespace millrace::inline client {
namespace {

constexpr int kMostLeaders = 5;
constexpr double kStageSeconds = 30;

Json ask_for_stage(Client& client, const std::string& stage, const Json& body) {
  return Json::parse(
      client.send({"PUT", "/v1/unpack/" + stage, std::string(text_of(Json::to_cbor(body))),
                   "application/cbor", kStageSeconds}));
}

Index bytes_in(const Manifest& manifest) {
  Index bytes = 0;
  for (const ShardRecord& shard : manifest.shards) bytes += shard.bytes;
  return bytes;
}

class Unpacking {
 public:
  Unpacking(const Client& client, Path folder, const std::vector<PackIndex>& parts,
            std::optional<Index> workers)
      : transfer_(client), folder_(std::move(folder)), parts_(parts), pack_(parts.front()) {
    Json datasets = Json::array();
    for (Index number = 0; number < std::ssize(pack_.datasets); ++number) {
      const PackedDataset& dataset = pack_.datasets[number];
      datasets.push_back({{"id", id_of(number)},
                          {"shards", dataset.manifest.shards.size()},
                          {"bytes", bytes_in(dataset.manifest)},
                          {"is_snapshot", dataset.is_snapshot}});
    }
    job_ = {{"pack", pack_.id()}, {"edition", pack_.edition},  {"records", pack_.records},
            {"step", pack_.step}, {"parts", pack_.part.count}, {"datasets", std::move(datasets)},
            {"workers", workers}};
  }

  Unpacked run() {
    const Json begun = ask("begin", job_);
    id_ = begun.at("job");
    for (int leaders = 1;; ++leaders) {
      try {
        send_parts();
        const Json finished = ask("finish", job_);
        Unpacked made{id_, finished.value("missing", std::vector<Index>()), finished.at("is_whole"),
                      begun.at("warnings")};
        const bool waits_for_others = std::ssize(parts_) < pack_.part.count &&
                                      std::ranges::count(made.missing, pack_.part.number) == 0;
        if (made.is_whole || waits_for_others) return made;
        throw NotFound("the leader has lost track of some of its shards");
      } catch (const NotFound& lost) {
        // A new leader must be told of the datasets.
        if (leaders == kMostLeaders) fail("job {} could not be unpacked: {}", id_, lost.what());
      }
    }
  }

 private:
  // Without its job. A start field becomes a save of step 0, which no attempt makes.
  DatasetId id_of(Index dataset) const {
    const DatasetId& id = pack_.datasets[dataset].manifest.id;
    return pack_.step == Step(0) ? DatasetId{"", Attempt(1)}
                                 : DatasetId{"", id.attempt, id.step, id.kind};
  }

  Json ask(const std::string& stage, Json body) {
    body["job"] = id_;
    Json answer;
    transfer_.persist([&](Client& client) { answer = ask_for_stage(client, stage, body); });
    return answer;
  }

  // A small dataset's time goes in waiting for the leader's commits, which many can share.
  Index datasets_at_once() const {
    constexpr Index kFewest = 4, kMost = 32, kBytesAtOnce = Index{64} << 20;
    Index count = kMost;
    for (Index number = 1; number < std::ssize(pack_.datasets); ++number) {
      const Manifest& manifest = pack_.datasets[number].manifest;
      const Index bytes = 1 + bytes_in(manifest);
      count = std::min(
          {count, kBytesAtOnce / bytes, kMost / std::max<Index>(std::ssize(manifest.shards), 1)});
    }
    return std::max(count, kFewest);
  }

  void send_parts() {
    // The save is by far the largest, and goes alone.
    const Index datasets = std::ssize(pack_.datasets);
    if (datasets > 0) send_dataset(0);
    for_each_in_lanes(1, datasets, datasets_at_once(), [&](Index number) { send_dataset(number); });
    for_each_run_of_rows(pack_, folder_, [&](ByteView rows) {
      ask("rows", {{"rows", Json::binary({rows.begin(), rows.end()})}});
    });
  }

  void send_dataset(Index number) {
    Manifest manifest = pack_.datasets[number].manifest;
    manifest.id = id_of(number);
    const Json opened = ask("dataset", {{"manifest", manifest}});
    const std::set<Index> missing = opened.at("missing");
    std::vector<Slab> slabs;
    std::map<Index, Payload> payloads;
    for (const Source& source : sources_) {
      for (const PackedShard& shard : source.shards) {
        if (shard.dataset != number || !missing.contains(shard.shard)) continue;
        slabs.push_back({shard.shard, pack_.record_of(shard).bytes});
        payloads[shard.shard] = payload_in(source.data, pack_, shard);
      }
    }
    send_slabs(transfer_, opened.at("upload"), slabs,
               [&](Index slab) { return payloads.at(slab); });
  }

  struct Source {
    File data;
    std::vector<PackedShard> shards;
  };

  std::vector<Source> open_sources() const {
    std::vector<Source> sources;
    for (const PackIndex& part : parts_)
      sources.push_back({File(part.data_path(folder_), O_RDONLY), part.shards()});
    return sources;
  }

  Transfer transfer_;
  Path folder_;
  const std::vector<PackIndex>& parts_;
  const PackIndex& pack_;
  std::vector<Source> sources_ = open_sources();
  Json job_;
  JobId id_;
};

}  // namespace

Unpacked unpack_job(const Client& client, const Path& folder, const std::vector<PackIndex>& parts,
                    std::optional<Index> workers) {
  return Unpacking(client, folder, parts, workers).run();
}

void close_unpacking(const Client& client, const JobId& job) {
  Client own = client.another();
  ask_for_stage(own, "close", {{"job", job}});
}

}  // namespace millrace::inline client
