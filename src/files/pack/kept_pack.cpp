#include "files/pack/kept_pack.hpp"

#include <regex>

namespace millrace::inline files {
namespace {

Bytes read_needed(const Place& place, const std::string& name) {
  try {
    return place.read_whole(name);
  } catch (const NoSuchFile&) {
    fail<KeptDamage>("{} is missing", name);
  }
}

}  // namespace

std::string GenerationName::text() const {
  return fmt::format("kept-{:06}-step-{}-{:x}.index", number, step, author);
}

std::optional<GenerationName> GenerationName::parse(const std::string& name) {
  static const std::regex pattern(R"(kept-(\d{6,18})-step-(\d{1,18})-([0-9a-f]{1,15})\.index)");
  std::smatch parts;
  if (!std::regex_match(name, parts, pattern)) return std::nullopt;
  return GenerationName{std::stoll(parts[1]), Step(std::stoll(parts[2])),
                        std::stoll(parts[3], nullptr, 16)};
}

std::vector<GenerationName> generations_in(const FileSizes& files) {
  std::vector<GenerationName> names;
  for (const auto& [name, bytes] : files)
    if (const auto parsed = GenerationName::parse(name)) names.push_back(*parsed);
  std::ranges::sort(names, std::greater(), &GenerationName::number);
  return names;
}

std::string kept_name(const PackedRows& run) {
  return fmt::format("rows/{:016x}.rows", run.checksum);
}

bool is_kept_name(const std::string& name) {
  static const std::regex pattern(
      R"((rows/[0-9a-f]{16}\.rows|(save|records)(-\d+){3}/\d+-[0-9a-f]{16}\.data))");
  const std::string whole =
      is_partial_path(name) ? Path(name).replace_extension().replace_extension().string() : name;
  return GenerationName::parse(whole) || std::regex_match(whole, pattern);
}

FileSizes files_of(const PackIndex& index) {
  FileSizes files;
  for (const PackedRows& run : index.rows) files[kept_name(run)] = run.bytes;
  for (const PackedDataset& dataset : index.datasets)
    for (const ShardRecord& shard : dataset.manifest.shards)
      files[kept_name(Copy::whole(dataset.manifest.id, shard))] = shard.bytes;
  return files;
}

bool has_file(const FileSizes& files, const std::string& name, Index bytes) {
  const auto found = files.find(name);
  return found != files.end() && found->second == bytes;
}

PackIndex read_generation(const Place& place, const std::string& name) {
  std::optional<PackIndex> index = PackIndex::parse(text_of(read_needed(place, name)), name);
  if (!index) fail<KeptDamage>("{} fails its checksum", name);
  return std::move(*index);
}

void require_files(const PackIndex& index, const FileSizes& present) {
  for (const auto& [name, bytes] : files_of(index))
    if (!has_file(present, name, bytes))
      fail<KeptDamage>("{} {}", name, present.contains(name) ? "has the wrong size" : "is missing");
}

Bytes read_rows(const Place& place, const PackedRows& run) {
  Bytes rows = read_needed(place, kept_name(run));
  if (checksum(rows) != run.checksum) fail<KeptDamage>("{} fails its checksum", kept_name(run));
  return rows;
}

}  // namespace millrace::inline files
