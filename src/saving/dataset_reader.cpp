#include "saving/dataset_reader.hpp"

#include <cstring>
#include <functional>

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
    for (const Move& move : moves_) {
      std::memcpy(move.to.data(), &chunks[move.from], move.to.size());
      sum_ += word_sum(chunks.subspan(move.from, move.to.size()));
    }
    fetcher_.verify_fetched();
    numbers_.clear();
    moves_.clear();
  }

  WordSum sum() const { return sum_; }  // of all that it has copied out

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
  WordSum sum_ = 0;
};

// The wanted part of one piece, which begins at byte `start` of its shard.
struct PieceReader {
  // Each line's stored values go to the start of that line in `into`, however wide its cells are.
  template <class Real>
  void read(const BasicView<Real>& into, std::span<double> profile) {
    const Box& box = piece.box;
    if (piece.form.has_profile)
      gather.add(start + (part.y.begin - box.y.begin) * Index{sizeof(double)},
                 writable_bytes_of(profile));
    else
      std::ranges::fill(profile, 0.0);
    const Index width = piece.form.value_bytes();
    for (Index j = part.y.begin; j < part.y.end; ++j) {
      for (Index k = part.z.begin; k < part.z.end; ++k) {
        const Index line = (j - box.y.begin) * box.z.size() + (k - box.z.begin);
        const Index cell = line * box.x.size() + (part.x.begin - box.x.begin);
        gather.add(start + piece.profile_bytes() + cell * width,
                   writable_bytes_of(std::span(&into(j, k, part.x.begin), part.x.size()))
                       .first(part.x.size() * width));
      }
    }
    gather.flush();
  }

  WordSum read_whole(const View& into) {
    std::vector<double> profile(piece.form.has_profile ? part.y.size() : 0);
    read(into, profile);
    WordSum sum = gather.sum();
    if (piece.form == ArrayForm{}) return sum;
    std::vector<float> floats(piece.form.is_float ? part.x.size() : 0);
    for (Index j = part.y.begin; j < part.y.end; ++j) {
      for (Index k = part.z.begin; k < part.z.end; ++k) {
        const std::span line(&into(j, k, part.x.begin), part.x.size());
        sum -= word_sum(bytes_of(line).first(line.size() * piece.form.value_bytes()));
        if (piece.form.is_float) {
          std::memcpy(floats.data(), line.data(), std::span(floats).size_bytes());
          std::ranges::copy(floats, line.begin());
        }
        if (piece.form.has_profile)
          for (const double mean = profile[j - part.y.begin]; double& value : line) value += mean;
        sum += word_sum(bytes_of(line));
      }
    }
    return sum - word_sum(profile);
  }

  Gather gather;
  Index start;
  const Piece& piece;
  Box part;
};

}  // namespace

struct DatasetReader::State {
  State(Manifest index, ShardFetcher source)
      : manifest(std::move(index)), fetcher(std::move(source)) {}

  // `read` returns the sum of what it gives, and this that of the whole.
  WordSum for_each_piece(std::string_view name, const AnyView& into,
                         const std::function<WordSum(PieceReader)>& read) {
    const Box& box = box_of(into);
    if (const Index cells = cells_held(manifest.shards, name, box); cells < box.size())
      fail<Unreadable>("{} holds only {} of the {} wanted cells of \"{}\"", manifest.id.text(),
                       cells, box.size(), name);
    std::vector<PieceReader> readers;
    Index cells = 0;
    for (const ShardRecord& shard : manifest.shards) {
      Index start = 0;
      for (const Piece& piece : shard.pieces) {
        if (const Box part = piece.box.intersect(box); !part.empty() && piece.array == name) {
          readers.push_back({{fetcher, manifest.id, shard}, start, piece, part});
          cells += part.size();
        }
        start += piece.bytes();
      }
    }
    // Where pieces overlap, each takes the place of what was there.
    const bool overlap = cells > box.size();
    WordSum sum = overlap ? word_sum(into) : 0;
    for (const PieceReader& reader : readers) {
      if (overlap) sum -= word_sum(sub_view(into, reader.part));
      sum += read(reader);
    }
    return sum;
  }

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

WordSum DatasetReader::read_summed(std::string_view name, const View& into) {
  return state_->for_each_piece(name, into,
                                [&](PieceReader reader) { return reader.read_whole(into); });
}

WordSum DatasetReader::read_split(std::string_view name, const AnyView& fluctuation,
                                  std::span<double> profile) {
  const Box& box = box_of(fluctuation);
  std::ranges::fill(profile, 0.0);
  return state_->for_each_piece(name, fluctuation, [&](PieceReader reader) {
    if (reader.piece.form.is_float == std::holds_alternative<View>(fluctuation))
      fail("{} holds \"{}\" in the other precision", state_->manifest.id.text(), name);
    const Range y = reader.part.y;
    const std::span own = profile.subspan(y.begin - box.y.begin, y.size());
    const WordSum replaced = word_sum(own);  // which an earlier piece may have given
    std::visit([&](const auto& into) { reader.read(into, own); }, fluctuation);
    return reader.gather.sum() - replaced;
  });
}

const std::vector<Damage>& DatasetReader::damage() const { return state_->fetcher.damage(); }

}  // namespace millrace::inline saving
