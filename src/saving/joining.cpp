#include "saving/joining.hpp"

#include "base/json.hpp"

namespace millrace::inline saving {
namespace {

constexpr Index kSerialsInTerm = 1'000'000'000;  // and more than any job's attempts
// A joined shard stands for up to this many of a part's, while it stays under these bytes.
constexpr Index kMostMerged = 8;
constexpr Index kMostMergedBytes = Index{16} << 20;
constexpr Index kShardsInOutline = 32;

bool meet(std::span<const Piece> some, std::span<const Piece> others) {
  for (const Piece& one : some)
    for (const Piece& other : others)
      if (!one.box.z.intersect(other.box.z).empty() && !one.box.x.intersect(other.box.x).empty() &&
          one.array == other.array)
        return true;
  return false;
}

Box hull(const Box& one, const Box& other) {
  const auto of = [](Range a, Range b) {
    return Range{std::min(a.begin, b.begin), std::max(a.end, b.end)};
  };
  return {of(one.y, other.y), of(one.z, other.z), of(one.x, other.x)};
}

std::vector<std::vector<Piece>> outlines_of(const Manifest& part) {
  std::vector<std::vector<Piece>> outlines(ceil_div(std::ssize(part.shards), kShardsInOutline));
  for (Index place = 0; const ShardRecord& shard : part.shards) {
    std::vector<Piece>& outline = outlines[place++ / kShardsInOutline];
    for (const Piece& piece : shard.pieces) {
      const auto known = std::ranges::find(outline, piece.array, &Piece::array);
      if (known == outline.end())
        outline.push_back(piece);
      else
        known->box = hull(known->box, piece.box);
    }
  }
  return outlines;
}

// Two pieces that together make a box become one.
void add_piece(std::vector<Piece>& pieces, Piece piece) {
  for (;;) {
    const auto neighbour = std::ranges::find_if(pieces, [&](const Piece& other) {
      return other.array == piece.array &&
             hull(other.box, piece.box).size() == other.box.size() + piece.box.size();
    });
    if (neighbour == pieces.end()) return pieces.push_back(std::move(piece));
    piece.box = hull(neighbour->box, piece.box);
    pieces.erase(neighbour);
  }
}

}  // namespace

RowsByArray lengths_in(const Manifest& records) {
  RowsByArray lengths;
  for (const ShardRecord& shard : records.shards)
    for (const Piece& piece : shard.pieces) lengths.try_emplace(piece.array, piece.box.y.end);
  return lengths;
}

JoinSource source_in_joined(const Manifest& joined, const ShardRecord& of_part,
                            RowsByArray rows_before) {
  JoinSource source{joined.id, {}, std::move(rows_before)};
  std::ranges::copy_if(
      joined.shards, std::back_inserter(source.shards),
      [&](const ShardRecord& shard) { return meet(shard.pieces.kept(), of_part.pieces.kept()); });
  return source;
}

DatasetId joined_id(const DatasetId& last_part, Index term, Index serial) {
  DatasetId id = last_part;
  id.attempt = Attempt((term + 1) * kSerialsInTerm + serial % kSerialsInTerm);
  return id;
}

std::optional<Index> term_that_joins(const DatasetId& id) {
  if (id.kind != DatasetKind::records || id.attempt.value < kSerialsInTerm) return std::nullopt;
  return id.attempt.value / kSerialsInTerm - 1;
}

// Each array is cut as in the part with the most shards, so that no joined shard has many sources.
JoinPlan::JoinPlan(std::span<const Manifest* const> parts) {
  RowsByArray uncut;
  for (const Manifest* part : parts) {
    for (const auto& [array, length] : lengths_in(*part)) uncut[array] += length;
    outlines_.push_back(outlines_of(*part));
  }
  std::vector<const Manifest*> finest_first(parts.rbegin(), parts.rend());
  std::ranges::stable_sort(finest_first, std::greater(),
                           [](const Manifest* part) { return part->shards.size(); });
  Index merged = kMostMerged;
  for (const Manifest* part : finest_first) {
    for (const ShardRecord& model : part->shards) {
      std::vector<Piece> pieces = model.pieces.to_vector();
      std::erase_if(pieces, [&](const Piece& piece) { return !uncut.contains(piece.array); });
      Index bytes = 0;
      for (Piece& piece : pieces) {
        piece.box.y.end = uncut.at(piece.array);
        bytes += piece.bytes();
      }
      if (pieces.empty()) continue;
      if (merged == kMostMerged || shards_.back().bytes + bytes > kMostMergedBytes) {
        shards_.push_back({.rank = Rank(size())});
        merged = 0;
      }
      ++merged;
      shards_.back().bytes += bytes;
      std::vector<Piece> all = shards_.back().pieces.to_vector();
      for (Piece& piece : pieces) add_piece(all, std::move(piece));
      shards_.back().pieces = all;
    }
    for (const auto& [array, length] : lengths_in(*part)) uncut.erase(array);
  }
}

std::vector<JoinSource> JoinPlan::sources(Index number,
                                          std::span<const Manifest* const> parts) const {
  const std::vector<Piece>& wanted = shards_[number].pieces.kept();
  std::vector<JoinSource> sources;
  for (auto outlines = outlines_.begin(); const Manifest* part : parts) {
    JoinSource source{part->id};
    for (Index first = 0; const std::vector<Piece>& outline : *outlines++) {
      const Index end = std::min(first + kShardsInOutline, std::ssize(part->shards));
      if (meet(outline, wanted))
        std::copy_if(part->shards.begin() + first, part->shards.begin() + end,
                     std::back_inserter(source.shards),
                     [&](const ShardRecord& shard) { return meet(shard.pieces.kept(), wanted); });
      first = end;
    }
    if (!source.shards.empty()) sources.push_back(std::move(source));
  }
  return sources;
}

MILLRACE_JSON(JoinSource, dataset, shards, rows_before)

}  // namespace millrace::inline saving
