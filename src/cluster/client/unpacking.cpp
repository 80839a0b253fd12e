// The client's side of leader/requests/unpacking.hpp.
#include <fcntl.h>

#include <set>

#include "base/lanes.hpp"
#include "cluster/client/packing.hpp"
#include "cluster/client/upload.hpp"
#include "saving/kept/kept_shard.hpp"

namespace millrace::inline client {
namespace {

constexpr int kMostLeaders = 5;
constexpr double kStageSeconds = 30;
constexpr Seconds kFirstPause{0.1};
constexpr Seconds kLongestPause{2};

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
  Unpacking(const Client& client, const PackSource& source, std::optional<Index> workers)
      : client_(client),
        transfer_(client),
        source_(source),
        pack_(source.parts.front()),
        damage_(pack_.datasets.size()) {
    for (const PackIndex& part : source.parts) shards_.push_back(part.shards());
    job_ = {{"pack", pack_.id()}, {"edition", pack_.edition},  {"records", pack_.records},
            {"step", pack_.step}, {"parts", pack_.part.count}, {"datasets", sound_datasets()},
            {"workers", workers}};
  }

  Unpacked run() {
    const Json begun = ask("begin", job_);
    id_ = begun.at("job");
    for (int leaders = 1;; ++leaders) {
      try {
        send_parts();
        job_["datasets"] = sound_datasets();
        const Json finished = ask("finish", job_);
        Unpacked made{id_, finished.value("missing", std::vector<Index>()), finished.at("is_whole"),
                      begun.at("warnings")};
        warn_of_damage(made.warnings);
        const bool waits_for_others = std::ssize(source_.parts) < pack_.part.count &&
                                      std::ranges::count(made.missing, pack_.part.number) == 0;
        if (made.is_whole || waits_for_others) return made;
        throw NotFound("the leader has lost track of some of its shards");
      } catch (const KeptFault&) {
        if (!ask("abandon", Json::object()).at("is_whole")) throw;
        return {id_, {}, true, begun.at("warnings")};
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

  Json sound_datasets() const {
    Json datasets = Json::array();
    for (Index number = 0; number < std::ssize(pack_.datasets); ++number)
      if (const PackedDataset& dataset = pack_.datasets[number]; damage_[number].empty())
        datasets.push_back({{"id", id_of(number)},
                            {"shards", dataset.manifest.shards.size()},
                            {"bytes", bytes_in(dataset.manifest)},
                            {"is_snapshot", dataset.is_snapshot}});
    return datasets;
  }

  void warn_of_damage(Json& warnings) const {
    Step recorded;
    for (Index number = 1; number < std::ssize(damage_); ++number) {
      const DatasetId id = id_of(number);
      const std::string what = id.kind == DatasetKind::records
                                   ? fmt::format("planes and probes after step {} up to step {}",
                                                 std::exchange(recorded, id.step), id.step)
                                   : fmt::format("its snapshot of step {}", id.step);
      if (!damage_[number].empty())
        warnings.push_back(fmt::format("the new job lacks {}, since {}", what, damage_[number]));
    }
    for (const DatasetId& id : pack_.lost)
      warnings.push_back(fmt::format(
          "the new job lacks {} step {}, since its cluster had lost the manifest",
          id.kind == DatasetKind::records ? "some planes and probes before" : "its field of",
          id.step));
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
    for_each_in_lanes(1, datasets, datasets_at_once(), [&](Index number) { send_output(number); });
    source_.for_each_run_of_rows([&](ByteView rows) {
      ask("rows",
          {{"checksum", checksum(rows)}, {"rows", Json::binary({rows.begin(), rows.end()})}});
    });
  }

  void send_output(Index number) {
    try {
      if (damage_[number].empty()) send_dataset(number);
    } catch (const KeptDamage& damage) {
      if (!source_.can_lack(pack_.datasets[number].manifest.id)) throw;
      damage_[number] = damage.what();
    }
  }

  void send_dataset(Index number) {
    Manifest manifest = pack_.datasets[number].manifest;
    manifest.id = id_of(number);
    Json opened = ask("dataset", {{"manifest", manifest}});
    bool workers_failed = false;
    if (workers_read_ && !opened.at("missing").empty()) {
      workers_failed = !let_workers_read(pack_.datasets[number].manifest, opened.at("upload"));
      opened = ask("dataset", {{"manifest", manifest}});
    }
    const std::set<Index> missing = opened.at("missing");
    std::vector<Slab> slabs;
    std::map<Index, Payload> payloads;
    for (Index part = 0; part < std::ssize(shards_); ++part) {
      for (const PackedShard& shard : shards_[part]) {
        if (shard.dataset != number || !missing.contains(shard.shard)) continue;
        slabs.push_back({shard.shard, pack_.record_of(shard).bytes});
        payloads[shard.shard] = source_.payload(part, shard);
      }
    }
    send_slabs(transfer_, opened.at("upload"), slabs,
               [&](Index slab) { return payloads.at(slab); });
    if (workers_failed) workers_read_ = false;
  }

  // False if they fail. What they leave is sent from here, which settles whose fault that is.
  bool let_workers_read(const Manifest& manifest, const std::string& upload) {
    Json body = source_.place;
    body["dataset"] = manifest.id;
    for (const ShardRecord& shard : manifest.shards)
      body["shards"].push_back({shard.rank, shard.checksum});
    Json answer;
    for (Seconds pause = kFirstPause;; pause = std::min(1.5 * pause, kLongestPause)) {
      transfer_.persist([&](Client& client) {
        answer = client.post(fmt::format("/v1/uploads/{}/fetch", upload), body);
      });
      transfer_.note_progress();
      if (answer.at("is_done")) break;
      std::this_thread::sleep_for(pause);
    }
    const std::string error = answer.value("error", "");
    if (!error.empty() && !has_announced_.exchange(true))
      client_.announce(
          fmt::format("The workers cannot read the copy, so it is read from here: {}", error));
    return error.empty();
  }

  const Client& client_;
  Transfer transfer_;
  const PackSource& source_;
  const PackIndex& pack_;
  std::vector<std::string> damage_;               // by dataset; empty unless it is left out
  std::vector<std::vector<PackedShard>> shards_;  // by part
  std::atomic<bool> workers_read_ = !source_.place.is_null();
  std::atomic<bool> has_announced_ = false;
  Json job_;
  JobId id_;
};

}  // namespace

Unpacked unpack_job(const Client& client, const PackSource& source, std::optional<Index> workers) {
  return Unpacking(client, source, workers).run();
}

void close_unpacking(const Client& client, const JobId& job) {
  Client own = client.another();
  ask_for_stage(own, "close", {{"job", job}});
}

}  // namespace millrace::inline client
