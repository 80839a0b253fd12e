#include "analysis/statistics/summary.hpp"
#include "cluster/coordinator/api/call.hpp"
#include "cluster/coordinator/credentials.hpp"
#include "grid/split_array.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/rights.hpp"
#include "saving/shard_upload.hpp"
#include "saving/storage_link.hpp"

namespace millrace::coordinator {
namespace {

constexpr Index kLargestExtent = Index{1} << 40;
// In memory. The manifest of a save on 10,000 workers takes about half of it.
constexpr Index kLargestTree = Index{256} << 20;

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
  if (cells_held(manifest.shards, array, box) < box.size())
    fail<BadInput>("dataset {} has no array {} over that box", manifest.id.text(), array);
}

// Nothing if the request wants whole values.
std::optional<bool> wants_float_fluctuation(const Json& body, const Manifest& manifest,
                                            const std::string& array) {
  if (!body.contains("fluctuation")) return std::nullopt;
  const auto& pieces = manifest.shards.front().pieces.kept();
  const bool is_float = std::ranges::find(pieces, array, &Piece::array)->form.is_float;
  if (const char* stored = is_float ? "float32" : "float64"; body["fluctuation"] != stored)
    fail<BadInput>("the fluctuation of {} is stored as \"{}\"", array, stored);
  return is_float;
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

// What a request reads, and from which shards.
struct Reading {
  Manifest part;
  Index bytes;
  std::function<WordSum(DatasetReader&, std::span<std::uint8_t> into)> fill;
};
using ReadingPlan = std::function<Reading(const Manifest&)>;

ReadingPlan plan_values(const Json& body) {
  const std::string array = body.at("array");
  const auto box = body.at("box").get<Box>();
  if (Json(box) != body.at("box"))
    throw HttpError(400, "each range of the box must be two whole numbers");
  require_transferable(box);
  return [&body, array, box](const Manifest& manifest) -> Reading {
    Manifest part = part_with(manifest, array, box);
    require_stored(part, array, box);
    const std::optional<bool> is_float = wants_float_fluctuation(body, part, array);
    return {std::move(part),
            is_float ? PackedParts::bytes(box, *is_float) : box.size() * Index{sizeof(double)},
            [array, box, is_float](DatasetReader& reader, std::span<std::uint8_t> into) {
              if (!is_float)
                return reader.read_summed(
                    array, View::packed(reinterpret_cast<double*>(into.data()), box));
              const PackedParts parts(into.data(), box, *is_float);
              return reader.read_split(array, parts.fluctuation, parts.profile);
            }};
  };
}

ReadingPlan plan_stored(const Json& body) {
  const Index shard = body.at("shard");
  const auto bytes = body.at("bytes").get<Range>();
  if (bytes.begin < 0 || bytes.empty() || (bytes.begin | bytes.end) % sizeof(WordSum) != 0)
    fail<BadInput>("`bytes` needs 0 <= begin < end, both multiples of {}", sizeof(WordSum));
  if (bytes.size() > kLargestTransfer)
    throw HttpError(413, fmt::format("a read may take at most {} bytes", kLargestTransfer));
  return [shard, bytes](const Manifest& manifest) -> Reading {
    if (!Range{0, std::ssize(manifest.shards)}.contains(shard) ||
        bytes.end > manifest.shards[shard].bytes)
      fail<BadInput>("dataset {} has no shard {} with those bytes", manifest.id.text(), shard);
    return {{manifest.id, {}, {manifest.shards[shard]}},
            bytes.size(),
            [bytes](DatasetReader& reader, std::span<std::uint8_t> into) {
              return reader.read_stored(0, bytes.begin, into);
            }};
  };
}

// Returns the memory that its tree will take.
Index require_modest_cbor(ByteView bytes, Index most = kLargestTree) {
  Index memory = 0;
  try {
    memory = memory_to_parse_cbor(bytes);
  } catch (const std::runtime_error& error) {
    fail<BadInput>("the body is not CBOR: {}", error.what());
  }
  if (memory > most) throw HttpError(413, "the body has too many items");
  return memory;
}

// A coordinator reads these for a job's status and plots.
void require_readable(const DatasetHeader& header) {
  for (const auto& [name, bytes] : header.scalars) {
    if (name != "convergence" && name != "observers") continue;
    require_modest_cbor(bytes, kLargestTree / 64);
    try {
      if (name == "observers")
        ObservedSummary::decoded(bytes);
      else
        parse_cbor(bytes);
    } catch (const std::exception& error) {
      fail<BadInput>("the pack's statistics cannot be read: {}", error.what());
    }
  }
}

// A token is revoked before the era ends, so one that still works after this gets no later era.
Index era_for(const Call& call) {
  const Index era = call.leadership.view(std::mem_fn(&Leader::era));
  if (!call.administrator && !call.leadership.store().user_with(digest_of(call.request.token)))
    throw HttpError(401, "the token has been revoked");
  return era;
}

// Machines that cannot be reached may come back.
HttpResponse temporary_failure(const std::exception& error) {
  return json_response({{"error", error.what()}, {"temporary", true}}, 500);
}

HttpResponse postponed(const std::exception& error) {
  return json_response({{"error", error.what()}, {"postponed", true}}, 503);
}

// Where the leader wants the slab that a request's path names.
struct SlabPlace {
  ShardId shard;
  ShardRecord record;
  Directory directory;
  Json boots;  // by which the leader tells whether a worker has restarted since
};

// With the slab's checksum, the leader refuses contents other than those that it was first sent
// with.
HttpResponse with_place(const Call& call, std::optional<std::uint64_t> checksum,
                        const std::function<HttpResponse(const SlabPlace&)>& answer) {
  const auto index = parse_number<Index>("the slab", call.arguments.at(1), 0, kLargestExtent);
  const Reply reply =
      call.ask("slab_place", call.arguments.at(0), {{"slab", index}, {"checksum", checksum}});
  if (reply.status == 409) return temporary_failure(Refused(reply.body.value("error", "")));
  if (reply.status != 200) return response_for(reply);
  SlabPlace place{reply.body.at("shard"), reply.body.at("record"), reply.body.at("directory"),
                  reply.body.at("boots")};
  place.record.checksum = checksum.value_or(0);
  return answer(place);
}

// Without a payload, the client must have sent the shard to its owner.
HttpResponse store_slab(const Call& call, const SlabPlace& place, const Payload& payload) {
  const auto& [shard, record, directory, boots] = place;
  try {
    if (payload)
      send_shard(Copy::whole(shard.dataset, record), payload, record.placement.owner, directory,
                 call.key);
    protect_sent_shard(shard.dataset, record, directory, call.key);
  } catch (const std::runtime_error& error) {
    const auto* const refusal = dynamic_cast<const storage::StorageRefusal*>(&error);
    // An owner that refuses for its own part may only be lacking the client's shard.
    call.ask("slab_failed", call.arguments.at(0),
             {{"owner", record.placement.owner},
              {"failed", refusal ? refusal->reply.failed : std::vector{record.placement.owner}},
              {"error", error.what()}});
    return temporary_failure(std::runtime_error(
        fmt::format("cannot store the upload on {}: {}", record.placement.owner, error.what())));
  }
  return response_for(
      call.ask("slab_done", call.arguments.at(0), {{"record", record}, {"boots", boots}}));
}

}  // namespace

DatasetId dataset_in(const Json& body) {
  try {
    auto id = body.at("dataset").get<DatasetId>();
    id.text();  // refuses an id that could not be a file's name
    return id;
  } catch (const std::runtime_error& error) {
    fail<BadInput>("`dataset` is not as a hold gives it: {}", error.what());
  }
}

DatasetAccess access_to(const Call& call, const DatasetId& id) {
  auto access = call.leadership.view([&](const Leader& leader) { return leader.dataset(id); });
  if (!access) throw HttpError(404, fmt::format("there is no dataset {}", id.text()));
  return std::move(*access);
}

HttpResponse show_header(const Call& call) {
  const Json body = json_body(call.request);
  const DatasetAccess access = access_to(call, dataset_in(body));
  Json header = access.manifest->header;
  header["blocks"] = blocks_of(*access.manifest);
  if (body.value("split", false) && !body.value("coded", false) && access.manifest->format() > 2)
    throw Refused("the cluster codes its saves, and only millrace 0.6.0 or later reads those");
  // A client that knows nothing of split arrays reads them whole, through a coordinator.
  if (body.value("direct", false) &&
      (body.value("split", false) || access.manifest->format() == 1)) {
    header["shards"] = access.manifest->shards;
    header["directory"] = access.directory;
    header["right"] =
        right_to_read(call.key, access.manifest->id.job, unix_seconds(), era_for(call));
  }
  return cbor_response(header);
}

HttpResponse read_box(const Call& call) {
  const Json body = json_body(call.request);
  const auto plan = body.contains("shard") ? plan_stored(body) : plan_values(body);
  // Before the addresses are taken, since a worker may call at any moment.
  const Directory unheard = call.leadership.view(std::mem_fn(&Leader::unheard));
  const DatasetAccess access = access_to(call, dataset_in(body));
  Reading reading = plan(*access.manifest);

  DatasetReader reader(std::move(reading.part), access.directory, call.key);
  const auto report_damage = [&] {
    if (!reader.damage().empty()) call.ask("damage", "", {{"damage", reader.damage()}});
  };
  std::string values(reading.bytes, '\0');
  WordSum sum = 0;
  try {
    sum = reading.fill(reader, writable_bytes_of(std::span(values)));
  } catch (const Unreadable& error) {
    report_damage();
    // A worker that has yet to call this leader may have another address than the stored one.
    if (std::ranges::any_of(unheard,
                            [&](auto& one) { return access.directory.contains(one.first); }))
      return postponed(error);
    if (reader.damage().empty() || dynamic_cast<const HoldersSilent*>(&error) != nullptr)
      return temporary_failure(error);
    if (call.leadership.view(
            [&](const Leader& leader) { return leader.may_be_made_again(access.manifest->id); }))
      return postponed(error);
    throw Unreadable(error.what() + call.leadership.view([&](const Leader& leader) {
      return leader.way_to_do_without(access.manifest->id);
    }));
  }
  report_damage();
  require_as_read(word_sum(bytes_of(values)), sum, body.value("array", "a shard"));
  if (body.value("summed", false)) values += text_of(bytes_of(std::span(&sum, 1)));
  return {200, std::move(values), kBinaryType};
}

HttpResponse begin_upload(const Call& call) {
  return response_for(call.ask("upload", "", json_body(call.request)));
}

HttpResponse unpack_job(const Call& call) {
  static std::mutex large;
  std::unique_lock turn(large, std::defer_lock);
  if (require_modest_cbor(bytes_of(call.request.body)) > kLargestTree / 16) turn.lock();
  Json body = parse_cbor(bytes_of(call.request.body));
  const std::string& stage = call.arguments.at(0);
  if (stage == "dataset") require_readable(body.at("manifest").at("header"));
  if (stage == "begin" || stage == "finish")
    for (const Json& record : body.at("records")) require_modest_cbor(record.get_binary());
  return response_for(call.ask("unpack", stage, std::move(body)));
}

HttpResponse upload_slab(const Call& call) {
  return with_place(call, {}, [&](const SlabPlace& place) {
    const ByteView body = bytes_of(call.request.body);
    const ShardRecord& record = place.record;
    if (std::ssize(body) != record.bytes)
      fail<BadInput>("slab {} needs {} bytes, not {}", record.rank, record.bytes, body.size());
    const Payload payload = [body](const auto& add) { add(body); };
    const std::uint64_t sum = shard_checksum(place.shard, record.bytes, payload);
    const std::string& given = call.request.body_checksum;
    if (!given.empty() && given != fmt::format("{:016x}", checksum(body)))
      fail<BadInput>("slab {} was damaged on its way; send it again", record.rank);
    return with_place(call, sum,
                      [&](const SlabPlace& fixed) { return store_slab(call, fixed, payload); });
  });
}

HttpResponse place_slab(const Call& call) {
  return with_place(call, {}, [&](const SlabPlace& place) {
    const NodeName& owner = place.record.placement.owner;
    return json_response({{"shard", place.shard},
                          {"owner", owner},
                          {"directory", place.directory},
                          {"right", right_to_store(call.key, place.shard, place.record.bytes,
                                                   unix_seconds(), era_for(call))}});
  });
}

HttpResponse accept_slab(const Call& call) {
  const std::uint64_t checksum = json_body(call.request).at("checksum");
  return with_place(call, checksum,
                    [&](const SlabPlace& place) { return store_slab(call, place, {}); });
}

}  // namespace millrace::coordinator
