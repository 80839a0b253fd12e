#include "cluster/client/transfer.hpp"

#include <fcntl.h>

#include <thread>

#include "base/clock.hpp"
#include "base/json.hpp"
#include "base/lanes.hpp"
#include "files/slabs.hpp"

namespace millrace::inline client {
namespace {

constexpr double kSlabSeconds = 60;
constexpr double kSlowestStoringBytesPerSecond = 5e6;
// Long enough for machines to start again after a power cut.
constexpr double kLongestStallSeconds = 600;
constexpr double kRoundSeconds = 2;
constexpr Seconds kRetryPause{0.5};
constexpr int kMostFreshStarts = 4;

class RemoteArrays : public ArraySource {
 public:
  RemoteArrays(std::shared_ptr<Transfer> transfer, DatasetId id)
      : transfer_(std::move(transfer)), id_(std::move(id)) {}

  void read(std::string_view name, const View& into) override {
    const std::vector<Box> slabs = slabs_of(into.box, kSlabPoints);
    for_each_in_lanes(0, std::ssize(slabs), Transfer::kLanes, [&](Index index) {
      const Box& slab = slabs[index];
      const Json wanted{{"dataset", id_}, {"array", name}, {"box", slab}};
      const std::string bytes = transfer_->carry({"POST", "/v1/datasets/read", wanted.dump()});
      if (bytes.size() != slab.size() * sizeof(double))
        fail("the cluster sent {} bytes for {} values of {}", bytes.size(), slab.size(), name);
      copy_overlap(ConstView::packed(reinterpret_cast<const double*>(bytes.data()), slab), into);
    });
  }

 private:
  std::shared_ptr<Transfer> transfer_;
  DatasetId id_;
};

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

// The cluster keeps an index entry for each slab, so a large grid has the largest that may be sent.
Index points_in_an_upload(const Grid& grid) {
  return std::clamp<Index>(grid.points() / 1000, 1 << 18, 1 << 21);
}

std::string velocity_over(const Box& slab, ArraySource& velocity, std::mutex& reading) {
  std::string bytes(3 * slab.size() * sizeof(double), '\0');
  auto* next = reinterpret_cast<double*>(bytes.data());
  const std::lock_guard lock(reading);
  for (const char* name : {"u", "v", "w"}) {
    velocity.read(name, View::packed(next, slab));
    next += slab.size();
  }
  return bytes;
}

}  // namespace

Transfer::Transfer(const Client& model) : model_(model.another()) {}

void Transfer::persist(const std::function<void(Client&)>& requests) {
  std::list<Client> own;
  std::unique_lock lock(mutex_);
  if (idle_.empty()) idle_.push_back(model_.another());
  own.splice(own.end(), idle_, idle_.begin());
  for (bool done = false; !done; lock.lock()) {
    own.front().set_patience(carried_at_ ? kRoundSeconds : Client::kUsualPatience);
    lock.unlock();
    try {
      requests(own.front());
      done = true;
    } catch (const Unreachable& error) {
      wait_or_rethrow(error);
    }
  }
  idle_.splice(idle_.begin(), own);
}

void Transfer::wait_or_rethrow(const Unreachable& error) {
  std::unique_lock lock(mutex_);
  if (!carried_at_ || monotonic_seconds() - *carried_at_ > kLongestStallSeconds) throw;
  if (!std::exchange(is_waiting_, true)) model_.announce(fmt::format("Waiting: {}", error.what()));
  lock.unlock();
  std::this_thread::sleep_for(kRetryPause);
}

// A coordinator that has lost power never answers, and looks like one that is still at work. So
// the first try is given up early, and each later one is allowed longer.
std::string Transfer::carry(HttpRequest request) {
  request.work_seconds = static_cast<double>(request.body.size()) / kSlowestStoringBytesPerSecond;
  std::string answer;
  persist([&](Client& client) {
    for (;; request.work_seconds = std::min(2 * request.work_seconds + 5, kSlabSeconds)) {
      try {
        answer = client.send(request);
        return;
      } catch (const Unanswered&) {
        if (request.work_seconds == kSlabSeconds) throw;
      }
    }
  });
  const std::lock_guard lock(mutex_);
  carried_at_ = monotonic_seconds();
  is_waiting_ = false;
  return answer;
}

StoredDataset open_dataset(const std::shared_ptr<Transfer>& transfer, const DatasetId& id) {
  Json header;
  transfer->persist([&](Client& client) {
    header = parse_cbor(
        bytes_of(client.send({"POST", "/v1/datasets/header", Json{{"dataset", id}}.dump()})));
  });
  return {header.get<DatasetHeader>(), std::make_shared<RemoteArrays>(transfer, id),
          header.value("blocks", std::vector<Box>()), Transfer::kLanes};
}

std::string upload_velocity(const Client& client, const Grid& grid, ArraySource& velocity,
                            std::uint64_t fingerprint) {
  const std::vector<Box> slabs = slabs_of(grid.cells(), points_in_an_upload(grid));
  Transfer transfer(client);
  UploadNote note(client.folder(), fingerprint);
  std::string upload = note.earlier();
  std::mutex reading;
  for (int fresh_starts = 0;;) {
    Json begun;
    transfer.persist([&](Client& lane) {
      begun = lane.post("/v1/uploads", {{"grid", grid}, {"slabs", slabs}, {"resume", upload}});
    });
    if (begun.at("upload") != upload) ++fresh_starts;
    note.keep(upload = begun.at("upload"));
    const Index stored = begun.value("stored", 0);
    if (stored > 0)
      client.announce(fmt::format("The upload goes on from {}%", 100 * stored / std::ssize(slabs)));
    try {
      for_each_in_lanes(stored, std::ssize(slabs), Transfer::kLanes, [&](Index index) {
        transfer.carry({"PUT", fmt::format("/v1/uploads/{}/{}", upload, index),
                        velocity_over(slabs[index], velocity, reading),
                        "application/octet-stream"});
      });
      note.discard();
      return upload;
    } catch (const NotFound& lost) {
      // A new leader must be told of the upload.
      if (fresh_starts == kMostFreshStarts)
        fail("the initial field could not be sent: {}", lost.what());
    } catch (const BadInput&) {
      note.discard();
      throw;
    }
  }
}

}  // namespace millrace::inline client
