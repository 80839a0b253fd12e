#include "cluster/client/upload.hpp"

#include <fcntl.h>

#include <atomic>
#include <future>
#include <semaphore>

#include "base/json.hpp"
#include "base/lanes.hpp"
#include "files/import/upload_slabs.hpp"

namespace millrace::inline client {
namespace {

constexpr int kMostFreshStarts = 4;
constexpr int kMostRounds = 8;  // in which every slab that was missing is sent
// A slab waits longer for its fragments than it takes to send, and is not held meanwhile.
constexpr Index kLanes = 24;
constexpr Index kBytesInMemory = Index{300} << 20;
constexpr Index kLargestRelayedSlab = Index{64} << 20;
constexpr Seconds kTurnPause{1};
constexpr Seconds kKeepOpenPause{60};
constexpr double kLeastPatienceSeconds = 5;
// A worker paces the fragments while its job steps, and may first have its own save to protect.
constexpr double kSlowestProtectingBytesPerSecond = 5e6;

// Tells a later command of an upload that this one leaves unfinished. It is only a saving, so the
// folder may be read-only, or another command may be sending the same field.
class UploadNote {
 public:
  UploadNote(const ClusterFolder& folder, std::uint64_t fingerprint) {
    try {
      File file(folder.path / fmt::format(".upload-{:016x}", fingerprint), O_RDWR | O_CREAT);
      if (!file.try_lock()) return;
      earlier_ = read_file(file.path());
      earlier_.resize(std::min(earlier_.size(), earlier_.find('\n')));
      file_ = std::move(file);
    } catch (const std::system_error&) {
      earlier_.clear();
    }
  }

  const std::string& earlier() const { return earlier_; }

  void keep(const std::string& upload) {
    try {
      if (file_) file_->write_at(0, bytes_of(upload + '\n'));
    } catch (const std::system_error&) {
      discard();
    }
  }

  void discard() {
    std::error_code ignored;
    if (file_) std::filesystem::remove(file_->path(), ignored);
    file_.reset();
  }

 private:
  std::optional<File> file_;
  std::string earlier_;
};

// Gives the shard's checksum once it is on its owner. Throws Unreachable.
std::uint64_t send_directly(Transfer& transfer, const Json& place, Index bytes,
                            const Payload& payload) {
  const auto shard = place.at("shard").get<ShardId>();
  const Copy copy{shard, bytes, shard_checksum(shard, bytes, payload)};
  const NodeName owner = place.at("owner");
  try {
    send_shard(copy, payload, owner, place.at("directory"), place.at("right").get<TlsKey>(),
               Seconds(kLeastPatienceSeconds +
                       static_cast<double>(bytes) / kSlowestProtectingBytesPerSecond));
  } catch (const BadInput&) {
    throw;
  } catch (const std::runtime_error& error) {
    fail<Unreachable>(
        "cannot send {} MB to {}, and over {} MiB cannot pass through a coordinator: {}",
        bytes / 1'000'000, owner, kLargestRelayedSlab >> 20, error.what());
  }
  transfer.note_progress();
  return copy.shard_checksum;
}

// The coordinator makes the shard's checksum, so another guards the bytes until then.
void relay(Transfer& transfer, const std::string& path, Index bytes, const Payload& payload) {
  std::string body;
  body.reserve(bytes);
  payload([&](ByteView run) { body.append(text_of(run)); });
  const std::uint64_t sum = checksum(bytes_of(body));
  payload([rest = std::string_view(body)](ByteView run) mutable {
    if (!rest.starts_with(text_of(run))) fail("the data changed while it was being sent");
    rest.remove_prefix(run.size());
  });
  transfer.carry({.method = "PUT",
                  .path = path,
                  .body = std::move(body),
                  .content_type = "application/octet-stream",
                  .body_checksum = sum});
}

// Null if the workers are out of reach.
Json direct_place(Transfer& transfer, const std::string& path) {
  Json place;
  try {
    transfer.persist([&](Client& client) { place = client.post(path + "/place"); });
  } catch (const NotFound&) {
    return {};  // the coordinator is an older one, or will say what is wrong
  }
  return transfer.reaches_workers(place.at("directory"), place.at("right")) ? place : Json();
}

// Returns once the slab is protected. Throws Unreachable.
void report_sent(Client& client, const std::string& path, Index bytes, std::uint64_t checksum) {
  client.send({.method = "POST",
               .path = path + "/sent",
               .body = Json{{"checksum", checksum}}.dump(),
               .work_seconds = static_cast<double>(bytes) / kSlowestProtectingBytesPerSecond});
}

// Waits for its turn: each other upload ends, or lapses.
Json open_upload(Transfer& transfer, const Client& client, const Json& request) {
  for (bool has_waited = false;; std::this_thread::sleep_for(kTurnPause)) {
    try {
      Json begun;
      transfer.persist([&](Client& lane) { begun = lane.post("/v1/uploads", request); });
      return begun;
    } catch (const Busy& error) {
      if (!std::exchange(has_waited, true))
        client.announce(fmt::format("Waiting: {}", error.what()));
    }
  }
}

class FieldSender {
 public:
  FieldSender(const Client& client, const StartField& field, const UploadOptions& options)
      : client_(client), field_(field), options_(options), transfer_(client) {
    names_.insert(names_.end(), field.scalars.begin(), field.scalars.end());
    slabs_ = upload_slabs(field.grid, std::ssize(names_), field.heights_at_once);
    own_ = options.part.value_or(Part{}).of({0, std::ssize(slabs_)});
    if (!options.part) upload_ = note_.emplace(client.folder(), options.fingerprint).earlier();
  }

  // The leader has the last word, since a slab that it took may be lost while the others are sent.
  Uploaded send() {
    if (own_.contains(0)) keep_open_during(options_.check);
    keep_open_during([&] {
      for (Index number = own_.begin; number < own_.end; ++number)
        first_sums_[number] = checksum(bytes_of(std::span<const double>(values_of(number))));
      options_.open_again();
    });
    Json begun = open(true);
    if (!keep_open_during([&] { return has_same_slabs(begun); })) {
      if (options_.part)
        throw BadInput("this part has been sent with other values; give all a new --request-id");
      upload_.clear();
      begun = open();
    }
    for (int rounds = 0;; begun = open()) {
      std::vector<Slab> missing;
      for (const Index number : begun.at("missing"))
        if (own_.contains(number)) missing.push_back({number, bytes_of_slab(number)});
      if (missing.empty()) break;
      if (rounds == kMostRounds)
        fail("the initial field could not be sent: the workers keep losing parts of it");
      if (const Index stored = own_.size() - std::ssize(missing); stored > 0)
        client_.announce(fmt::format("The upload goes on from {}%", 100 * stored / own_.size()));
      if (try_sending(missing)) ++rounds;
    }
    if (note_) note_->discard();
    return {upload_, parts_with(begun.at("missing"))};
  }

 private:
  Index bytes_of_slab(Index number) const {
    return std::ssize(names_) * slabs_.at(number).size() * Index{sizeof(double)};
  }

  std::vector<double> values_of(Index number) {
    const Box& slab = slabs_[number];
    std::vector<double> values(names_.size() * slab.size());
    const std::lock_guard lock(reading_);
    for (double* next = values.data(); const std::string& name : names_)
      field_.arrays->read(name, View::packed(std::exchange(next, next + slab.size()), slab));
    return values;
  }

  // Reads the slab when it is first wanted. It is compared once it has its shard's checksum.
  Payload payload_of(Index number) {
    return [this, number, values = std::vector<double>()](const auto& add) mutable {
      const bool is_first = values.empty();
      if (is_first) values = values_of(number);
      const ByteView bytes = bytes_of(std::span(values));
      add(bytes);
      if (is_first && checksum(bytes) != first_sums_.at(number)) refuse_two_readings();
    };
  }

  // Reading a large file can take longer than the leader keeps an idle upload.
  template <class Reading>
  std::invoke_result_t<Reading> keep_open_during(const Reading& reading) {
    auto result = std::async(std::launch::async, reading);
    while (result.wait_for(kKeepOpenPause) != std::future_status::ready) open();
    return result.get();
  }

  Json open(bool wants_checksums = false) {
    Json request{{"grid", field_.grid},
                 {"slabs", slabs_},
                 {"scalars", field_.scalars},
                 {"resume", upload_},
                 {"checksums", wants_checksums}};
    if (options_.part) request["key"] = fmt::format("{:016x}", options_.fingerprint);
    Json begun = open_upload(transfer_, client_, request);
    if (std::exchange(upload_, begun.at("upload")) != begun.at("upload")) ++fresh_starts_;
    if (note_) note_->keep(upload_);
    return begun;
  }

  // Whether those of its slabs that the cluster has had are those of the field as it is now.
  bool has_same_slabs(const Json& begun) {
    const std::map<Rank, std::uint64_t> sums = begun.value("checksums", Json::array());
    return std::ranges::all_of(sums, [&](const auto& sent) {
      const auto& [slab, sum] = sent;
      return !own_.contains(slab.value) ||
             sum == shard_checksum({begun.at("dataset"), slab}, bytes_of_slab(slab.value),
                                   payload_of(slab.value));
    });
  }

  // False if a new leader must be told of the upload.
  bool try_sending(std::span<const Slab> slabs) {
    try {
      send_slabs(transfer_, upload_, slabs, std::bind_front(&FieldSender::payload_of, this));
      return true;
    } catch (const NotFound& lost) {
      if (fresh_starts_ >= kMostFreshStarts)
        fail("the initial field could not be sent: {}", lost.what());
      return false;
    } catch (const BadInput&) {
      if (note_) note_->discard();
      throw;
    }
  }

  std::set<Index> parts_with(const std::vector<Index>& rising_slabs) const {
    std::set<Index> numbers;
    for (Part part{1, options_.part.value_or(Part{}).count}; const Index slab : rising_slabs) {
      while (part.of({0, std::ssize(slabs_)}).end <= slab) ++part.number;
      numbers.insert(part.number);
    }
    return numbers;
  }

  const Client& client_;
  const StartField& field_;
  const UploadOptions& options_;
  Transfer transfer_;
  std::vector<std::string> names_{"u", "v", "w"};
  std::vector<Box> slabs_;
  Range own_;                                  // the numbers of the slabs that it is to send
  std::optional<UploadNote> note_;             // a part needs none, since the leader knows its key
  std::map<Index, std::uint64_t> first_sums_;  // of those slabs' values
  std::string upload_;
  int fresh_starts_ = 0;
  std::mutex reading_;
};

}  // namespace

void send_slabs(Transfer& transfer, const std::string& upload, std::span<const Slab> slabs,
                const std::function<Payload(Index number)>& open) {
  if (slabs.empty()) return;
  const Index fitting = kBytesInMemory / std::max<Index>(slabs.front().bytes, 1);
  std::counting_semaphore<> turns(fitting == 0 ? 2 : std::clamp(fitting, kLanes / 4, kLanes / 2));
  const auto take_turn = [&] {
    turns.acquire();
    return std::shared_ptr<void>(&turns, [](auto* held) { held->release(); });
  };
  std::atomic<Index> next = 0;
  for_each_in_lanes(0, std::ssize(slabs), kLanes, [&](Index /*task*/) {
    auto turn = take_turn();
    const Slab& slab = slabs[next++];
    const Index number = slab.number;
    const Index bytes = slab.bytes;
    const std::string path = fmt::format("/v1/uploads/{}/{}", upload, number);
    const auto send_to = [&](Client& client, const Json& place) {
      const std::uint64_t checksum = send_directly(transfer, place, bytes, open(number));
      turn.reset();
      report_sent(client, path, bytes, checksum);
    };
    if (bytes > kLargestRelayedSlab)
      return transfer.persist(
          [&](Client& client) { send_to(client, client.post(path + "/place")); });

    bool is_stored = false;
    if (const Json place = direct_place(transfer, path); !place.is_null()) {
      transfer.persist([&](Client& client) {
        try {
          send_to(client, place);
          is_stored = true;
        } catch (const Unreachable&) {
          // A coordinator may do better, and waits for the machines if it cannot.
        }
      });
    }
    if (is_stored) return;
    if (!turn) turn = take_turn();
    relay(transfer, path, bytes, open(number));
  });
}

void refuse_two_readings(std::string_view what) {
  fail(
      "two readings of {} differ, so either a file is being changed or this machine gave wrong "
      "bits; run this again",
      what);
}

Uploaded upload_field(const Client& client, const StartField& field, const UploadOptions& options) {
  return FieldSender(client, field, options).send();
}

}  // namespace millrace::inline client
