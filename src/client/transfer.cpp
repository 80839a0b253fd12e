#include "client/transfer.hpp"

#include <atomic>
#include <future>
#include <mutex>

#include "base/json.hpp"

namespace millrace {
namespace {

constexpr Index kPointsInARead = 1 << 18;
constexpr double kSlabSeconds = 60;

// A slab passes through a worker, a coordinator and this process in turn, so with only one under
// way each of them would mostly wait.
class Lanes {
 public:
  explicit Lanes(const Client& model) {
    for (int lane = 0; lane < kLanes; ++lane) clients_.push_back(model.another());
  }

  // Calls body(index, client) for each index in [0, count), and throws the first error.
  void for_each(std::size_t count, const std::function<void(std::size_t, Client&)>& body) {
    std::atomic<std::size_t> next = 0;
    const auto work = [&](Client* client) {
      try {
        for (std::size_t index = next++; index < count; index = next++) body(index, *client);
      } catch (...) {
        next = count;
        throw;
      }
    };
    std::vector<std::future<void>> lanes;
    for (Client& client : clients_)
      if (lanes.size() < count) lanes.push_back(std::async(std::launch::async, work, &client));
    for (auto& lane : lanes) lane.get();
  }

 private:
  static constexpr int kLanes = 4;
  std::vector<Client> clients_;
};

// The cluster keeps an index entry for each slab, so a large grid has the largest that may be sent.
Index points_in_an_upload(const Grid& grid) {
  return std::clamp<Index>(grid.points() / 1000, 1 << 18, 1 << 21);
}

class RemoteArrays : public ArraySource {
 public:
  RemoteArrays(const Client& client, DatasetId id) : lanes_(client), id_(std::move(id)) {}

  void read(std::string_view name, const View& into) override {
    const std::vector<Box> slabs = slabs_of(into.box, kPointsInARead);
    lanes_.for_each(slabs.size(), [&](std::size_t index, Client& client) {
      const Box& slab = slabs[index];
      const Json wanted{{"dataset", id_}, {"array", name}, {"box", slab}};
      const std::string bytes = client.send({.method = "POST",
                                             .path = "/v1/datasets/read",
                                             .body = wanted.dump(),
                                             .work_seconds = kSlabSeconds});
      if (bytes.size() != slab.size() * sizeof(double))
        fail("the cluster sent {} bytes for {} values of {}", bytes.size(), slab.size(), name);
      copy_overlap(ConstView::packed(reinterpret_cast<const double*>(bytes.data()), slab), into);
    });
  }

 private:
  Lanes lanes_;
  DatasetId id_;
};

}  // namespace

std::vector<Box> slabs_of(const Box& box, Index most_points) {
  if (box.empty()) return {};
  const Index lines = std::max<Index>(most_points / box.x.size(), 1);
  const Index planes = std::max<Index>(lines / box.z.size(), 1);
  std::vector<Box> slabs;
  for (Index j = box.y.begin; j < box.y.end; j += planes)
    for (Index k = box.z.begin; k < box.z.end; k += lines)
      slabs.push_back(box.intersect({{j, j + planes}, {k, k + lines}, box.x}));
  return slabs;
}

std::string upload_velocity(Client& client, const Grid& grid, ArraySource& velocity) {
  const std::vector<Box> slabs = slabs_of(grid.cells(), points_in_an_upload(grid));
  std::string upload = client.post("/v1/uploads", {{"grid", grid}, {"slabs", slabs}}).at("upload");
  std::mutex reading;
  Lanes(client).for_each(slabs.size(), [&](std::size_t index, Client& lane) {
    const Box& slab = slabs[index];
    std::string bytes(3 * slab.size() * sizeof(double), '\0');
    auto* next = reinterpret_cast<double*>(bytes.data());
    for (const char* name : {"u", "v", "w"}) {
      const std::lock_guard lock(reading);
      velocity.read(name, View::packed(next, slab));
      next += slab.size();
    }
    lane.send({"PUT", fmt::format("/v1/uploads/{}/{}", upload, index), std::move(bytes),
               "application/octet-stream", kSlabSeconds});
  });
  return upload;
}

StoredDataset open_dataset(Client& client, const DatasetId& id) {
  const std::string header =
      client.send({"POST", "/v1/datasets/header", Json{{"dataset", id}}.dump()});
  return {decode<DatasetHeader>(bytes_of(header)), std::make_shared<RemoteArrays>(client, id)};
}

}  // namespace millrace
