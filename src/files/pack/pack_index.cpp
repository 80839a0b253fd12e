#include "files/pack/pack_index.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include "base/lanes.hpp"

namespace millrace::inline files {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kOpening = "millrace pack ";
constexpr Index kReadBytes = 1 << 20;
constexpr Index kCheckingLanes = 4;

template <class... Args>
[[noreturn]] void refuse(const Path& file, fmt::format_string<Args...> what, Args&&... args) {
  fail<BadInput>("the pack is damaged: {} {}; copy it again, or pack the job again", file.string(),
                 fmt::format(what, std::forward<Args>(args)...));
}

File open_sized(const Path& path, Index bytes) {
  if (!fs::exists(path)) refuse(path, "is missing");
  File file(path, O_RDONLY);
  if (file.size() != bytes) refuse(path, "has {} bytes, and should have {}", file.size(), bytes);
  return file;
}

std::string sum_of(std::string_view text) {
  return fmt::format("{:016x}", checksum(bytes_of(text)));
}

void require_all_parts(const std::vector<PackIndex>& indexes, const Path& folder) {
  constexpr std::size_t kMostNamed = 8;
  const PackIndex& first = indexes.front();
  const std::string id = first.id();
  std::vector<Index> missing;
  for (Index number = 1; number <= first.part.count; ++number) missing.push_back(number);
  for (const PackIndex& index : indexes) {
    if (index.id() != id)
      fail<BadInput>(
          "{} holds parts of two packs: part {} is of job {} at step {}, and part {} of job {} at "
          "step {}",
          folder.string(), first.part.name(), first.job, first.step, index.part.name(), index.job,
          index.step);
    if (index.has_another_case_than(first))
      fail<BadInput>(
          "{} holds parts of two packs: the job's case was changed between part {} and part {}",
          folder.string(), first.part.name(), index.part.name());
    std::erase(missing, index.part.number);
  }
  if (missing.empty()) return;
  fail<BadInput>("the pack in {} is not whole: of its {} parts, these are missing: {}{}",
                 folder.string(), first.part.count,
                 fmt::join(std::span(missing).first(std::min(missing.size(), kMostNamed)), ", "),
                 missing.size() > kMostNamed ? " and more" : "");
}

}  // namespace

MILLRACE_JSON(Part, number, count)
MILLRACE_JSON(PackedDataset, manifest, is_snapshot)
MILLRACE_JSON(PackedRows, bytes, checksum)
MILLRACE_JSON(PackIndex, part, job, submitted, step, edition, records, datasets, rows, lost)

std::string PackIndex::id() const {
  std::uint64_t sum = checksum(encode(Json{job, submitted, step, part.count}));
  for (const PackedDataset& dataset : datasets)
    for (const ShardRecord& shard : dataset.manifest.shards)
      sum = checksum(bytes_of(std::span(&shard.checksum, 1)), sum);
  return fmt::format("{:016x}", sum);
}

std::vector<PackedShard> PackIndex::shards() const {
  std::vector<PackedShard> own;
  for (Index dataset = 0, offset = 0; dataset < std::ssize(datasets); ++dataset) {
    const Range share = part.of({0, std::ssize(datasets[dataset].manifest.shards)});
    for (Index shard = share.begin; shard < share.end; ++shard) {
      own.push_back({dataset, shard, offset});
      offset += record_of(own.back()).bytes;
    }
  }
  return own;
}

Index PackIndex::data_bytes() const {
  const std::vector<PackedShard> own = shards();
  return own.empty() ? 0 : own.back().offset + record_of(own.back()).bytes;
}

Path PackIndex::path(const Path& folder, const Part& part) {
  return folder / fmt::format("part-{}.index", part.name());
}

Path PackIndex::data_path(const Path& folder) const {
  return path(folder, part).replace_extension(id() + ".data");
}

Path PackIndex::rows_path(const Path& folder) const {
  return data_path(folder).replace_extension("rows");
}

std::vector<Path> PackIndex::all_in(const Path& folder) {
  std::vector<Path> found;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(folder, ignored))
    if (entry.path().extension() == ".index" &&
        entry.path().filename().string().starts_with("part-"))
      found.push_back(entry.path());
  std::ranges::sort(found);
  return found;
}

std::string PackIndex::text() const {
  Index format = 1;
  for (const PackedDataset& dataset : datasets)
    format = std::max(format, dataset.manifest.format());
  const std::string text = fmt::format("{}{}\n{}", kOpening, format, text_of(encode(*this)));
  return text + sum_of(text);
}

std::optional<PackIndex> PackIndex::parse(std::string_view whole, const std::string& name) {
  const std::size_t sum_at = whole.size() - std::min(whole.size(), sum_of("").size());
  const std::string_view text = whole.substr(0, sum_at);
  if (!text.starts_with(kOpening) || !whole.ends_with(sum_of(text))) return std::nullopt;
  const std::string_view format = text.substr(0, text.find('\n')).substr(kOpening.size());
  if (format != "1" && format != "2" && format != "3")
    fail<BadInput>("{} has format {:.20}, and this millrace reads only up to 3: use a newer one",
                   name, format);
  return decode<PackIndex>(bytes_of(text.substr(text.find('\n') + 1)));
}

void PackIndex::write(const Path& folder) const {
  write_file_durably(path(folder, part), bytes_of(text()));
}

PackIndex PackIndex::read(const Path& path) {
  std::optional<PackIndex> index = parse(read_file(path), path);
  if (!index) refuse(path, "fails its checksum");
  return std::move(*index);
}

Json as_binary(Json records) {
  for (Json& record : records) record = Json::binary(record.get<Bytes>());
  return records;
}

Payload payload_in(const File& data, const PackIndex& index, const PackedShard& shard) {
  return [&data, whole = index.copy_of(shard), offset = shard.offset](const auto& add) {
    const Payload read = [&](const auto& take) {
      Bytes run;
      for (Index done = 0; done < whole.shard_bytes; done += std::ssize(run)) {
        run.resize(std::min(kReadBytes, whole.shard_bytes - done));
        data.read_at(offset + done, run);
        take(run);
      }
    };
    if (!pass_on_shard(whole, read, add))
      refuse(data.path(), "fails the checksum of shard {} of {}", whole.shard.rank,
             whole.shard.dataset.text());
  };
}

void verify_data(const PackIndex& index, const Path& folder) {
  const File data = open_sized(index.data_path(folder), index.data_bytes());
  const std::vector<PackedShard> shards = index.shards();
  for_each_in_lanes(0, std::ssize(shards), kCheckingLanes, [&](Index number) {
    payload_in(data, index, shards[number])([](ByteView) {});
  });
}

void for_each_run_of_rows(const PackIndex& index, const Path& folder,
                          const std::function<void(ByteView)>& visit) {
  if (index.rows.empty()) return;
  Index bytes = 0;
  for (const PackedRows& run : index.rows) bytes += run.bytes;
  const File file = open_sized(index.rows_path(folder), bytes);
  for (Index offset = 0; const PackedRows& run : index.rows) {
    Bytes rows(run.bytes);
    file.read_at(std::exchange(offset, offset + run.bytes), rows);
    if (checksum(rows) != run.checksum) refuse(file.path(), "fails its checksum");
    visit(rows);
  }
}

std::vector<PackIndex> open_pack(const Path& folder, const std::optional<Part>& only) {
  const std::vector<Path> paths =
      only ? std::vector{PackIndex::path(folder, *only)} : PackIndex::all_in(folder);
  if (paths.empty() || !fs::exists(paths.front()))
    fail<BadInput>("{} holds no {}pack, or only one that was not finished: it has no file {}",
                   folder.string(), only ? "such part of a " : "",
                   only ? paths.front().filename().string() : "part-*.index");
  std::vector<PackIndex> indexes;
  for (const Path& path : paths) {
    indexes.push_back(PackIndex::read(path));
    if (path != PackIndex::path(folder, indexes.back().part))
      refuse(path, "is the index of part {}", indexes.back().part.name());
  }
  if (!only) require_all_parts(indexes, folder);
  // What is quick to find is refused before the data is read.
  for (const PackIndex& index : indexes) {
    open_sized(index.data_path(folder), index.data_bytes());
    for_each_run_of_rows(index, folder, [](ByteView) {});
  }
  for (const PackIndex& index : indexes) verify_data(index, folder);
  return indexes;
}

}  // namespace millrace::inline files
