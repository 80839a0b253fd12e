#include "files/pack/kept_pack.hpp"

#include <regex>

namespace millrace::inline files {
namespace {

Bytes read_needed(const Place& place, const std::string& name) {
  try {
    return place.read_whole(name);
  } catch (const NoSuchFile&) {
    fail<KeptDamage>("{} is missing", name);
  } catch (const UnreadableFile& error) {
    throw KeptReadError(error.what());
  }
}

Bytes read_run(const Place& place, const PackedRows& run, const std::string& name) {
  Bytes rows = read_needed(place, name);
  if (checksum(rows) != run.checksum) fail<KeptDamage>("{} fails its checksum", name);
  return rows;
}

}  // namespace

void mark_target(const Place& target) {
  if (!may_have(target, kTargetsMark))
    target.write_whole(kTargetsMark,
                       bytes_of("millrace keeps jobs here only while it finds this file.\n"));
}

bool may_have(const Place& place, const std::string& name) {
  try {
    place.read(name, 0, 1);
    return true;
  } catch (const UnreadableFile&) {
    return true;
  } catch (const NoSuchFile&) {
    return false;
  }
}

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

std::string GenerationName::claim() const { return Path(text()).replace_extension(".claim"); }

std::optional<GenerationName> GenerationName::of_index_or_claim(const std::string& name) {
  return parse(name.ends_with(".claim") ? Path(name).replace_extension(".index").string() : name);
}

std::vector<GenerationName> generations_in(const FileSizes& files) {
  std::vector<GenerationName> names;
  for (const auto& [name, bytes] : files)
    if (const auto parsed = GenerationName::parse(name)) names.push_back(*parsed);
  std::ranges::sort(names, std::greater(), &GenerationName::number);
  return names;
}

std::array<std::string, 2> kept_names(const PackedRows& run) {
  return {fmt::format("rows/{:016x}.rows", run.checksum),
          fmt::format("spare-rows/{:016x}.rows", run.checksum)};
}

bool is_kept_name(const std::string& name) {
  static const std::regex pattern(
      R"(((spare-)?rows/[0-9a-f]{16}\.rows|(save|records)(-\d+){3}/\d+-[0-9a-f]{16}\.data)"
      R"((\.doubted)?))");
  const std::string whole =
      is_partial_path(name) ? Path(name).replace_extension().replace_extension().string() : name;
  return GenerationName::of_index_or_claim(whole) || std::regex_match(whole, pattern);
}

bool may_be_needed_at(const std::string& name, Step step) {
  if (!name.ends_with(".data")) return name.ends_with(".rows");
  return std::strtoll(&name[name.rfind('-', name.find('/')) + 1], nullptr, 10) <= step.value;
}

FileSizes files_of(const Manifest& manifest) {
  FileSizes files;
  for (const ShardRecord& shard : manifest.shards)
    files[kept_name(Copy::whole(manifest.id, shard))] = shard.bytes;
  return files;
}

FileSizes files_of(const PackIndex& index) {
  FileSizes files;
  for (const PackedRows& run : index.rows)
    for (const std::string& name : kept_names(run)) files[name] = run.bytes;
  for (const PackedDataset& dataset : index.datasets) files.merge(files_of(dataset.manifest));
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

std::vector<const ShardRecord*> shards_not_in(const FileSizes& files, const Manifest& manifest) {
  std::vector<const ShardRecord*> missing;
  for (const ShardRecord& shard : manifest.shards)
    if (!has_file(files, kept_name(Copy::whole(manifest.id, shard)), shard.bytes))
      missing.push_back(&shard);
  return missing;
}

std::optional<std::string> lack_of(const FileSizes& needed, const FileSizes& present) {
  for (const auto& [name, bytes] : needed)
    if (!has_file(present, name, bytes))
      return name + (present.contains(name) ? " has the wrong size" : " is missing");
  return std::nullopt;
}

void require_files(const FileSizes& needed, const FileSizes& present) {
  if (const auto lack = lack_of(needed, present)) throw KeptDamage(*lack);
}

std::optional<Bytes> sound_rows(const Place& place, const PackedRows& run,
                                const std::string& name) {
  try {
    return read_run(place, run, name);
  } catch (const KeptFault&) {
    return std::nullopt;
  }
}

Bytes read_rows(const Place& place, const PackedRows& run) {
  const auto [name, spare] = kept_names(run);
  try {
    return read_run(place, run, name);
  } catch (const KeptReadError&) {
    if (std::optional<Bytes> rows = sound_rows(place, run, spare)) return std::move(*rows);
    throw;
  } catch (const KeptDamage& first) {
    try {
      return read_run(place, run, spare);
    } catch (const KeptDamage& second) {
      fail<KeptDamage>("{}, and {}", first.what(), second.what());
    }
  }
}

}  // namespace millrace::inline files
