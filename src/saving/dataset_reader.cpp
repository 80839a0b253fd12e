#include "saving/dataset_reader.hpp"

#include <cstring>

#include "base/error.hpp"
#include "saving/shard_fetcher.hpp"

namespace millrace::inline saving {
namespace {

using namespace storage;

// Gathers the wanted bytes of one shard into batches of chunks, and copies them out.
class Gather {
 public:
  Gather(ShardFetcher& fetcher, const DatasetId& dataset, const ShardRecord& shard)
      : fetcher_(fetcher), whole_(Copy::whole(dataset, shard)), placement_(shard.placement) {}

  // Offsets in the shard must rise from call to call.
  void add(Index offset, std::span<std::uint8_t> into) {
    while (!into.empty()) {
      const Index number = offset / kPayloadBytes;
      const Index within = offset % kPayloadBytes;
      if (numbers_.empty() || numbers_.back() != number) {
        if (is_batch_full(number)) flush();
        numbers_.push_back(number);
      }
      const Index count = std::min(std::ssize(into), kPayloadBytes - within);
      moves_.push_back({(std::ssize(numbers_) - 1) * kChunkBytes + within, into.first(count)});
      into = into.subspan(count);
      offset += count;
    }
  }

  void flush() {
    const ByteView chunks = fetcher_.fetch(whole_, placement_, numbers_);
    for (const Move& move : moves_) std::memcpy(move.to.data(), &chunks[move.from], move.to.size());
    numbers_.clear();
    moves_.clear();
  }

 private:
  struct Move {
    Index from;  // in the batch
    std::span<std::uint8_t> to;
  };

  // A batch ends with a stripe, so that none is decoded twice.
  bool is_batch_full(Index next) const {
    const Index k = std::max<Index>(placement_.data_fragments, 1);
    return std::ssize(numbers_) >= ShardFetcher::kBatchChunks && next / k != numbers_.back() / k;
  }

  ShardFetcher& fetcher_;
  Copy whole_;
  const Placement& placement_;
  std::vector<Index> numbers_;
  std::vector<Move> moves_;
};

// Copies `part` of a piece that begins at byte `start` of its shard.
void read_part(Gather gather, Index start, const Box& piece, const Box& part, const View& into) {
  for (Index j = part.y.begin; j < part.y.end; ++j) {
    for (Index k = part.z.begin; k < part.z.end; ++k) {
      const Index line = (j - piece.y.begin) * piece.z.size() + (k - piece.z.begin);
      const Index cell = line * piece.x.size() + (part.x.begin - piece.x.begin);
      gather.add(start + cell * Index{sizeof(double)},
                 writable_bytes_of(std::span(&into(j, k, part.x.begin), part.x.size())));
    }
  }
  gather.flush();
}

}  // namespace

struct DatasetReader::State {
  State(Manifest index, ShardFetcher source)
      : manifest(std::move(index)), fetcher(std::move(source)) {}

  Manifest manifest;
  ShardFetcher fetcher;
};

DatasetReader::DatasetReader(std::unique_ptr<State> state) : state_(std::move(state)) {
  for (const ShardRecord& shard : state_->manifest.shards) validate(shard);
}

DatasetReader::DatasetReader(Manifest manifest, Directory directory, ClusterKey key, NodeName here,
                             Path folder)
    : DatasetReader(std::make_unique<State>(
          std::move(manifest), ShardFetcher(CopySource(std::move(directory), std::move(key),
                                                       std::move(here), std::move(folder))))) {}

std::unique_ptr<DatasetReader> DatasetReader::with_right(Manifest manifest, Directory directory,
                                                         TlsKey right) {
  ShardFetcher fetcher(CopySource(std::move(directory), std::move(right), {}, {}),
                       ShardFetcher::Silence::give_up);
  return std::unique_ptr<DatasetReader>(
      new DatasetReader(std::make_unique<State>(std::move(manifest), std::move(fetcher))));
}

DatasetReader::~DatasetReader() = default;

void DatasetReader::read(std::string_view name, const View& into) {
  const Manifest& manifest = state_->manifest;
  Index cells = 0;
  for (const ShardRecord& shard : manifest.shards) {
    Index start = 0;
    for (const Piece& piece : shard.pieces) {
      if (const Box part = piece.box.intersect(into.box); !part.empty() && piece.array == name) {
        read_part({state_->fetcher, manifest.id, shard}, start, piece.box, part, into);
        cells += part.size();
      }
      start += piece.box.size() * Index{sizeof(double)};
    }
  }
  if (cells < into.box.size())
    fail<Unreadable>("{} holds only {} of the {} wanted cells of \"{}\"", manifest.id.text(), cells,
                     into.box.size(), name);
}

const std::vector<Damage>& DatasetReader::damage() const { return state_->fetcher.damage(); }

}  // namespace millrace::inline saving
