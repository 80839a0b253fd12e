#include "client/transfer.hpp"

#include "base/json.hpp"

namespace millrace {
namespace {

constexpr Index kPointsInASlab = 1 << 20;
constexpr double kSlabSeconds = 60;

class RemoteArrays : public ArraySource {
 public:
  RemoteArrays(Client& client, DatasetId id) : client_(client), id_(std::move(id)) {}

  void read(std::string_view name, const View& into) override {
    for (const Box& slab : slabs_of(into.box, kPointsInASlab)) {
      const Json wanted{{"dataset", id_}, {"array", name}, {"box", slab}};
      const std::string bytes = client_.send({.method = "POST",
                                              .path = "/v1/datasets/read",
                                              .body = wanted.dump(),
                                              .work_seconds = kSlabSeconds});
      if (bytes.size() != slab.size() * sizeof(double))
        fail("the cluster sent {} bytes for {} values of {}", bytes.size(), slab.size(), name);
      copy_overlap(ConstView::packed(reinterpret_cast<const double*>(bytes.data()), slab), into);
    }
  }

 private:
  Client& client_;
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
  // The cluster keeps an index entry for each slab, so these are as large as a request may be.
  const std::vector<Box> slabs = slabs_of(grid.cells(), 2 * kPointsInASlab);
  std::string upload = client.post("/v1/uploads", {{"grid", grid}, {"slabs", slabs}}).at("upload");
  std::vector<double> values;
  for (std::size_t index = 0; index < slabs.size(); ++index) {
    const Box& slab = slabs[index];
    values.resize(3 * slab.size());
    double* next = values.data();
    for (const char* name : {"u", "v", "w"}) {
      velocity.read(name, View::packed(next, slab));
      next += slab.size();
    }
    client.send({"PUT", fmt::format("/v1/uploads/{}/{}", upload, index),
                 std::string(text_of(bytes_of(std::span(values)))), "application/octet-stream",
                 kSlabSeconds});
  }
  return upload;
}

StoredDataset open_dataset(Client& client, const DatasetId& id) {
  const std::string header =
      client.send({"POST", "/v1/datasets/header", Json{{"dataset", id}}.dump()});
  return {decode<DatasetHeader>(bytes_of(header)), std::make_shared<RemoteArrays>(client, id)};
}

}  // namespace millrace
