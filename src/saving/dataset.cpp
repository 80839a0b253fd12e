#include "saving/dataset.hpp"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/json.hpp"
#include "saving/coded_shard.hpp"

namespace millrace::inline saving {

MILLRACE_JSON_ENUM(WriteClass, {WriteClass::save, "save"}, {WriteClass::rescue, "rescue"},
                   {WriteClass::other, "other"})
MILLRACE_JSON_ENUM(DatasetKind, {DatasetKind::save, "save"}, {DatasetKind::records, "records"},
                   {DatasetKind::upload, "upload"})

namespace {

constexpr Index kNewestManifestFormat = 3;
constexpr std::size_t kLongestJobId = 128;

bool is_plain(const DatasetId& id) {
  constexpr std::string_view kAllowed =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";
  return !id.job.empty() && id.job.size() <= kLongestJobId &&
         id.job.find_first_not_of(kAllowed) == std::string::npos && id.attempt.value >= 0 &&
         id.step.value >= 0;
}

// Takes "-NUMBER" off the end of `text`; -1 if it is not there.
Index take_last_number(std::string_view& text) {
  const std::size_t dash = text.rfind('-');
  if (dash == std::string_view::npos) return -1;
  Index number = -1;
  std::from_chars(text.data() + dash + 1, text.data() + text.size(), number);
  text = text.substr(0, dash);
  return number;
}

// Adds boxes that together are what `part` leaves of `box`.
void add_remainder(Box box, const Box& part, std::vector<Box>& remainder) {
  const Box common = box.intersect(part);
  if (common.empty()) return remainder.push_back(box);
  for (const auto axis : {&Box::y, &Box::z, &Box::x}) {
    const Range whole = box.*axis, inner = common.*axis;
    for (const Range side : {Range{whole.begin, inner.begin}, Range{inner.end, whole.end}}) {
      box.*axis = side;
      if (!side.empty()) remainder.push_back(box);
    }
    box.*axis = inner;
  }
}

}  // namespace

Index cells_held(std::span<const ShardRecord> shards, std::string_view array, const Box& box) {
  std::vector<Box> lacking{box};
  for (const ShardRecord& shard : shards)
    for (const Piece& piece : shard.pieces)
      if (!piece.box.intersect(box).empty() && piece.array == array)
        for (const Box& gap : std::exchange(lacking, {})) add_remainder(gap, piece.box, lacking);
  Index cells = box.size();
  for (const Box& gap : lacking) cells -= gap.size();
  return cells;
}

std::string DatasetId::text() const {
  if (!is_plain(*this)) fail("\"{:.128}\" cannot name a dataset", job);
  return fmt::format("{}-{}-{}-{}", kDatasetKindNames[static_cast<int>(kind)].second, job, attempt,
                     step);
}

std::optional<DatasetId> DatasetId::parse(std::string_view text) {
  std::string_view rest = text;
  const Step step(take_last_number(rest));
  const Attempt attempt(take_last_number(rest));
  const JobId job(rest.substr(rest.find('-') + 1));
  for (const auto& known : kDatasetKindNames) {
    const DatasetId id{job, attempt, step, known.first};
    if (is_plain(id) && id.text() == text) return id;
  }
  return std::nullopt;
}

bool ShardRecord::is_needed_for(const std::vector<Box>& cells, Range heights) const {
  return std::ranges::any_of(pieces, [&](const Piece& piece) {
    if (piece.is_statistic()) return !piece.box.y.intersect(heights).empty();
    // A shard's fields all have the same box.
    const Box& block = pieces.front().box;
    if (piece.is_average())
      return std::ranges::any_of(cells, [&](const Box& box) {
        return (piece.array.ends_with("_z") || !block.x.intersect(box.x).empty()) &&
               (piece.array.ends_with("_x") || !block.z.intersect(box.z).empty());
      });
    const bool is_field = piece.box == block;
    return std::ranges::any_of(cells, [&](const Box& box) {
      return is_field ? !piece.box.intersect(box).empty() : !piece.box.y.intersect(box.y).empty();
    });
  });
}

Manifest Manifest::part_for(const std::vector<Box>& cells, Range heights) const {
  Manifest part{id, header, {}};
  for (const ShardRecord& shard : shards)
    if (shard.is_needed_for(cells, heights)) part.shards.push_back(shard);
  return part;
}

Index Manifest::format() const {
  if (std::ranges::any_of(shards, storage::is_coded)) return 3;
  for (const ShardRecord& shard : shards)
    for (const Piece& piece : shard.pieces)
      if (piece.form != ArrayForm{}) return 2;
  return 1;
}

template <class T, class Kept>
void to_json(Json& json, const InternedList<T, Kept>& list) {
  json = list.to_vector();
}

template <class T, class Kept>
void from_json(const Json& json, InternedList<T, Kept>& list) {
  list = json.get<std::vector<T>>();
}

MILLRACE_JSON(DatasetId, job, attempt, step, kind)
MILLRACE_JSON(ShardId, dataset, rank)
MILLRACE_JSON(Placement, owner, data_fragments, holders)

void to_json(Json& json, const Piece& value) {
  json = {{"array", value.array}, {"box", value.box}};
  if (value.form.is_float) json["float"] = true;
  if (value.form.has_profile) json["profile"] = true;
}

void from_json(const Json& json, Piece& value) {
  value = {
      json.at("array"), json.at("box"), {json.value("float", false), json.value("profile", false)}};
}

MILLRACE_JSON(ShardRecord, rank, pieces, bytes, checksum, placement)
MILLRACE_JSON(Damage, shard, node, what)
MILLRACE_JSON(CopyKind, data_fragments, fragment)
MILLRACE_JSON(Listing, dataset, copies)
MILLRACE_JSON(LostCopy, id, shard, kind, what)

// Hexadecimal would double the scalars, and an array of numbers takes 16 bytes for each in memory.
void to_json(Json& json, const DatasetHeader& value) {
  json = {{"field", value.field}, {"scalars", Json::object()}};
  for (const auto& [name, bytes] : value.scalars) json["scalars"][name] = Json::binary(bytes);
}

void from_json(const Json& json, DatasetHeader& value) {
  json.at("field").get_to(value.field);
  value.scalars.clear();
  for (const auto& [name, bytes] : json.at("scalars").get_ref<const Json::object_t&>()) {
    // As text, the library writes a binary value as {"bytes": [...]}.
    value.scalars[name] =
        bytes.is_binary() ? Bytes(bytes.get_binary()) : bytes.at("bytes").get<Bytes>();
  }
}

void to_json(Json& json, const Manifest& value) {
  json = {{"version", value.format()},
          {"id", value.id},
          {"header", value.header},
          {"shards", value.shards}};
}

void from_json(const Json& json, Manifest& value) {
  if (const Index version = json.at("version"); version < 1 || version > kNewestManifestFormat)
    fail("this manifest has format {}, and this millrace reads only up to {}: upgrade millrace",
         version, kNewestManifestFormat);
  json.at("id").get_to(value.id);
  json.at("header").get_to(value.header);
  json.at("shards").get_to(value.shards);
}

}  // namespace millrace::inline saving
