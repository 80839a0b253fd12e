#include "saving/dataset_reader.hpp"

#include <cstring>
#include <functional>

#include "base/error.hpp"
#include "saving/coded_shard.hpp"
#include "saving/shard_fetcher.hpp"

namespace millrace::inline saving {
namespace {

using namespace storage;

Gather gather_from(ShardFetcher& fetcher, const DatasetId& dataset, const ShardRecord& shard) {
  const auto fetch = [&fetcher, &shard, whole = Copy::whole(dataset, shard)](
                         std::span<const Index> numbers, const auto& use) {
    use(fetcher.fetch(whole, shard.placement, numbers));
    fetcher.verify_fetched();
  };
  return {fetch, std::max<Index>(shard.placement.data_fragments, 1)};
}

// The wanted part of one piece, which begins at byte `start` of its shard if that is plain.
struct PieceReader {
  // Each line's stored values go to the start of that line in `into`, however wide its cells are.
  // Returns the sum of those and of the profile.
  template <class Real>
  WordSum read(const BasicView<Real>& into, std::span<double> profile) {
    const Box& box = piece.box;
    const bool has_code = is_coded(shard);
    if (piece.form.has_profile)
      gather.add((has_code ? CodedLayout(shard.pieces.kept()).profiles[number] : start) +
                     (part.y.begin - box.y.begin) * Index{sizeof(double)},
                 writable_bytes_of(profile));
    else
      std::ranges::fill(profile, 0.0);
    const Index width = piece.form.value_bytes();
    // Calls `fill` with each line of `cells`, and the place for its bytes.
    const auto for_each_line = [&](const Box& cells, const auto& fill) {
      const Index skipped = (cells.x.begin - part.x.begin) * width;
      for (Index j = cells.y.begin; j < cells.y.end; ++j)
        for (Index k = cells.z.begin; k < cells.z.end; ++k)
          fill(j, k,
               writable_bytes_of(std::span(&into(j, k, part.x.begin), part.x.size()))
                   .subspan(skipped, cells.x.size() * width));
    };
    if (!has_code) {
      for_each_line(part, [&](Index j, Index k, std::span<std::uint8_t> place) {
        const Index line = (j - box.y.begin) * box.z.size() + (k - box.z.begin);
        const Index cell = line * box.x.size() + (part.x.begin - box.x.begin);
        gather.add(start + piece.profile_bytes() + cell * width, place);
      });
      return gather.flush();
    }
    WordSum sum = gather.flush();
    const auto copy_out = [&](const auto& brick) {
      const Box cells = brick.box.intersect(part);
      for_each_line(cells, [&](Index j, Index k, std::span<std::uint8_t> place) {
        const ByteView line = bytes_of(std::span(&brick(j, k, cells.x.begin), cells.x.size()));
        std::memcpy(place.data(), line.data(), line.size());
        sum += word_sum(line);
      });
    };
    bricks.read(gather, shard, number, part,
                [&](const AnyConstView& brick) { std::visit(copy_out, brick); });
    return sum;
  }

  WordSum read_whole(const View& into) {
    std::vector<double> profile(piece.form.has_profile ? part.y.size() : 0);
    WordSum sum = read(into, profile);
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
  BrickReader& bricks;
  const ShardRecord& shard;
  Index number;  // of the piece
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
      for (Index number = 0; const Piece& piece : shard.pieces) {
        if (const Box part = piece.box.intersect(box); !part.empty() && piece.array == name) {
          readers.push_back({gather_from(fetcher, manifest.id, shard), bricks, shard, number, start,
                             piece, part});
          cells += part.size();
        }
        start += piece.bytes();
        ++number;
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
  BrickReader bricks;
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
    return std::visit([&](const auto& into) { return reader.read(into, own); }, fluctuation) -
           replaced;
  });
}

WordSum DatasetReader::read_stored(Index shard, Index offset, std::span<std::uint8_t> into) {
  Gather gather =
      gather_from(state_->fetcher, state_->manifest.id, state_->manifest.shards.at(shard));
  gather.add(offset, into);
  return gather.flush();
}

const std::vector<Damage>& DatasetReader::damage() const { return state_->fetcher.damage(); }

}  // namespace millrace::inline saving
