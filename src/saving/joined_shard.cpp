#include "saving/joined_shard.hpp"

#include "base/error.hpp"
#include "saving/copy_file.hpp"
#include "saving/dataset_reader.hpp"
#include "saving/shard_upload.hpp"

namespace millrace::inline saving::storage {
namespace {

constexpr Index kValuesAtOnce = Index{1} << 19;

// Empty if the source lacks that array.
Range rows_for(const Piece& wanted, const JoinSource& source) {
  if (source.rows_before) {
    const auto before = source.rows_before->find(wanted.array);
    const Index first = before == source.rows_before->end() ? 0 : before->second;
    return {first + wanted.box.y.begin, first + wanted.box.y.end};
  }
  for (const ShardRecord& shard : source.shards)
    for (const Piece& piece : shard.pieces)
      if (piece.array == wanted.array) return piece.box.y;
  return {};
}

void copy_rows(DatasetReader& reader, const std::string& array, const Box& box,
               const std::function<void(Index)>& before_read,
               const std::function<void(ByteView)>& add) {
  const Index at_once = std::max<Index>(kValuesAtOnce / (box.z.size() * box.x.size()), 1);
  std::vector<double> values;
  for (Index row = box.y.begin; row < box.y.end; row += at_once) {
    const Box some{{row, std::min(row + at_once, box.y.end)}, box.z, box.x};
    values.resize(some.size());
    before_read(some.size() * Index{sizeof(double)});
    const WordSum sum = reader.read_summed(array, View::packed(values.data(), some));
    add(bytes_of(std::span(values)));
    require_as_read(word_sum(values), sum, array);
  }
}

}  // namespace

void write_joined_shard(const Home& home, const ProtectTask& task,
                        const std::function<void(Index)>& before_read, ProtectResult& result) {
  const Payload payload = [&](const std::function<void(ByteView)>& add) {
    result.damage.clear();
    for (const Piece& piece : task.record.pieces) {
      if (piece.box.empty()) continue;
      Index rows = 0;
      for (const JoinSource& part : task.parts) {
        const Box box{rows_for(piece, part), piece.box.z, piece.box.x};
        DatasetReader reader({part.dataset, {}, part.shards}, task.directory, home.key, home.name,
                             home.folder);
        copy_rows(reader, piece.array, box, before_read, add);
        std::ranges::copy(reader.damage(), std::back_inserter(result.damage));
        rows += box.y.size();
      }
      if (rows != piece.box.y.size())
        fail("the parts have {} rows of {}, and not {}", rows, piece.array, piece.box.y.size());
    }
  };
  const ShardId id{task.dataset, task.record.rank};
  result.record.checksum = shard_checksum(id, task.record.bytes, payload);
  if (task.record.checksum != 0 && result.record.checksum != task.record.checksum)
    fail<Unreadable>("{} has other records for those steps", task.parts.front().dataset.text());
  if (!may_exist(final_path(home.folder, Copy::whole(task.dataset, result.record))))
    write_shard(home.folder, task.dataset, task.record, payload, result.record.checksum,
                task.purpose);
}

Bytes keep_manifest(const Home& home, const ProtectTask& task) {
  const Path path = home.folder / task.dataset.text() / "manifest";
  const std::string text = may_exist(path) ? read_file(path) : "";
  Bytes stored(text.begin(), text.end());
  if (task.only_checks) return stored;
  if (stored == task.manifest) return {};
  std::filesystem::create_directory(path.parent_path());
  write_file_durably(path, task.manifest.value());
  sync_folder(home.folder);
  return {};
}

}  // namespace millrace::inline saving::storage
