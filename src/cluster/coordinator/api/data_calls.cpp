#include "cluster/coordinator/api/call.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/keeper.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kLargestExtent = Index{1} << 40;

DatasetId dataset_in(const Json& body) {
  try {
    auto id = body.at("dataset").get<DatasetId>();
    id.text();  // refuses an id that could not be a file's name
    return id;
  } catch (const std::runtime_error& error) {
    fail<BadInput>("`dataset` is not as a hold gives it: {}", error.what());
  }
}

void require_transferable(const Box& box) {
  double bytes = sizeof(double);
  for (const Range range : {box.y, box.z, box.x}) {
    if (range.begin < 0 || range.empty() || range.end > kLargestExtent)
      fail<BadInput>("each of the box's ranges needs 0 <= begin < end");
    bytes *= static_cast<double>(range.size());
  }
  if (bytes > kLargestTransfer)
    throw HttpError(413, fmt::format("a box may hold at most {} bytes", kLargestTransfer));
}

void require_stored(const Manifest& manifest, const std::string& array, const Box& box) {
  Index cells = 0;
  for (const ShardRecord& shard : manifest.shards)
    for (const Piece& piece : shard.pieces)
      if (piece.array == array) cells += piece.box.intersect(box).size();
  if (cells < box.size())
    fail<BadInput>("dataset {} has no array {} over that box", manifest.id.text(), array);
}

// The boxes of u, which the other fields share.
std::vector<Box> blocks_of(const Manifest& manifest) {
  std::vector<Box> blocks;
  for (const ShardRecord& shard : manifest.shards)
    for (const Piece& piece : shard.pieces)
      if (piece.array == "u") blocks.push_back(piece.box);
  return blocks;
}

// With only the shards that the box needs, of what may be thousands.
Manifest part_with(const Manifest& manifest, const std::string& array, const Box& box) {
  Manifest part{.id = manifest.id};
  for (const ShardRecord& shard : manifest.shards)
    if (std::ranges::any_of(shard.pieces, [&](const Piece& piece) {
          return piece.array == array && !piece.box.intersect(box).empty();
        }))
      part.shards.push_back(shard);
  return part;
}

// Machines that cannot be reached may come back.
HttpResponse temporary_failure(const std::exception& error) {
  return json_response({{"error", error.what()}, {"temporary", true}}, 500);
}

}  // namespace

DatasetAccess access_to(const Call& call, const DatasetId& id) {
  auto access = call.leadership.view([&](const Leader& leader) { return leader.dataset(id); });
  if (!access) throw HttpError(404, fmt::format("there is no dataset {}", id.text()));
  return std::move(*access);
}

HttpResponse show_header(const Call& call) {
  const DatasetAccess access = access_to(call, dataset_in(json_body(call.request)));
  Json header = access.manifest->header;
  header["blocks"] = blocks_of(*access.manifest);
  return cbor_response(header);
}

HttpResponse read_box(const Call& call) {
  const Json body = json_body(call.request);
  const std::string array = body.at("array");
  const auto box = body.at("box").get<Box>();
  require_transferable(box);
  const DatasetAccess access = access_to(call, dataset_in(body));
  Manifest part = part_with(*access.manifest, array, box);
  require_stored(part, array, box);

  DatasetReader reader(std::move(part), access.directory, call.key);
  const auto report_damage = [&] {
    if (!reader.damage().empty()) call.ask("damage", "", {{"damage", reader.damage()}});
  };
  std::string values(box.size() * sizeof(double), '\0');
  try {
    reader.read(array, View::packed(reinterpret_cast<double*>(values.data()), box));
  } catch (const Unreadable& error) {
    if (reader.damage().empty()) return temporary_failure(error);
    report_damage();
    throw;
  }
  report_damage();
  return {200, std::move(values), kBinaryType};
}

HttpResponse begin_upload(const Call& call) {
  return response_for(call.ask("upload", "", json_body(call.request)));
}

HttpResponse upload_slab(const Call& call) {
  const std::string& upload = call.arguments.at(0);
  const auto index = parse_number<Index>("the slab", call.arguments.at(1), 0, kLargestExtent);
  const Reply place = call.ask("slab_place", upload, {{"slab", index}});
  if (place.status == 409) return temporary_failure(Refused(place.body.value("error", "")));
  if (place.status != 200) return response_for(place);
  const auto box = place.body.at("box").get<Box>();

  const std::string& body = call.request.body;
  const Index cells = box.size();
  if (const std::size_t expected = 3 * cells * sizeof(double); body.size() != expected)
    fail<BadInput>("slab {} needs {} bytes, not {}", index, expected, body.size());
  const auto* values = reinterpret_cast<const double*>(body.data());
  std::vector<NamedArray> arrays;
  for (const char* name : {"u", "v", "w"})
    arrays.push_back({name, ConstView::packed(&values[arrays.size() * cells], box)});

  ShardRecord record;
  try {
    record = upload_shard(place.body.at("shard").get<ShardId>(), arrays,
                          place.body.at("placement").get<Placement>(),
                          place.body.at("directory").get<Directory>(), call.key);
  } catch (const std::runtime_error& error) {
    return temporary_failure(error);
  }
  return response_for(call.ask("slab_done", upload, {{"record", record}}));
}

}  // namespace millrace::coordinator
