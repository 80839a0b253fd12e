#include "cluster/coordinator/api/wide_reader.hpp"

#include <atomic>

#include "base/error.hpp"
#include "base/lanes.hpp"

namespace millrace::coordinator {

WideReader::WideReader(leader::DatasetAccess access, ClusterKey key)
    : access_(std::move(access)), key_(std::move(key)) {}

DatasetReader& WideReader::reader_of(Index lane) {
  if (!readers_[lane]) {
    const std::vector<ShardRecord>& shards = access_.manifest->shards;
    Manifest part{.id = access_.manifest->id};
    for (Index shard = lane; shard < std::ssize(shards); shard += kLanes)
      part.shards.push_back(shards[shard]);
    readers_[lane] = std::make_unique<DatasetReader>(std::move(part), access_.directory, key_);
  }
  return *readers_[lane];
}

WordSum WideReader::read_summed(std::string_view name, const View& into) {
  const std::vector<ShardRecord>& shards = access_.manifest->shards;
  std::map<Index, std::vector<Box>> parts;  // by lane
  Index cells = 0;
  for (Index shard = 0; shard < std::ssize(shards); ++shard)
    for (const Piece& piece : shards[shard].pieces)
      if (const Box part = piece.box.intersect(into.box); !part.empty() && piece.array == name) {
        parts[shard % kLanes].push_back(part);
        cells += part.size();
      }
  if (cells < into.box.size())
    fail<Unreadable>("{} lacks some of the wanted cells of \"{}\"", access_.manifest->id.text(),
                     name);
  std::atomic<WordSum> sum = 0;
  for_each_in_lanes(0, std::ssize(parts), kLanes, [&](Index number) {
    const auto& [lane, boxes] = *std::next(parts.begin(), number);
    for (const Box& box : boxes) sum += reader_of(lane).read_summed(name, into.sub(box));
  });
  return sum;
}

}  // namespace millrace::coordinator
