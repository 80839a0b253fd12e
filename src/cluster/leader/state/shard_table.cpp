#include "cluster/leader/state/shard_table.hpp"

#include <unordered_map>

#include "cluster/protocol/flat_codec.hpp"

namespace millrace::leader {
namespace {

// These three are a stored format. Nodes and arrays are given by their places in `names`.
struct PieceRow {
  Index array = 0;
  bool is_float = false;
  bool has_profile = false;
  std::optional<std::array<Index, 6>> box;  // nothing if it is that of the piece before
};

struct ShardRow {
  Rank rank;
  std::vector<PieceRow> pieces;
  Index bytes = 0;
  std::uint64_t checksum = 0;
  Index owner = 0;
  Index data_fragments = 0;
  std::vector<Index> holders;
};

struct ShardTable {
  std::vector<std::string> names;
  std::vector<ShardRow> rows;
};

}  // namespace

Bytes tabulate(std::span<const ShardRecord> shards) {
  ShardTable table;
  std::unordered_map<std::string_view, Index> places;
  const auto place_of = [&](const std::string& name) {
    const auto [entry, is_new] = places.try_emplace(name, std::ssize(table.names));
    if (is_new) table.names.push_back(name);
    return entry->second;
  };
  table.rows.reserve(shards.size());
  for (const auto& [rank, pieces, bytes, checksum, placement] : shards) {
    ShardRow row{rank, {}, bytes, checksum, place_of(placement.owner), placement.data_fragments};
    row.pieces.reserve(pieces.size());
    for (Box before; const auto& [array, box, form] : pieces) {
      row.pieces.push_back({place_of(array), form.is_float, form.has_profile});
      if (const auto& [y, z, x] = box; std::exchange(before, box) != box)
        row.pieces.back().box = {y.begin, y.end, z.begin, z.end, x.begin, x.end};
    }
    row.holders.resize(placement.holders.size());
    std::ranges::transform(placement.holders, row.holders.begin(), place_of);
    table.rows.push_back(std::move(row));
  }
  return flatten(table);
}

std::vector<ShardRecord> shards_in_table(ByteView bytes) {
  const auto table = unflatten<ShardTable>(bytes);
  const std::vector<Interned<NodeName>> names(table.names.begin(), table.names.end());
  std::vector<ShardRecord> shards;
  shards.reserve(table.rows.size());
  std::vector<Piece> pieces;
  std::vector<Interned<NodeName>> holders;
  for (const ShardRow& row : table.rows) {
    pieces.clear();
    for (Box box; const PieceRow& piece : row.pieces) {
      if (piece.box) {
        const std::array<Index, 6>& ends = *piece.box;
        box = {{ends[0], ends[1]}, {ends[2], ends[3]}, {ends[4], ends[5]}};
      }
      pieces.push_back({table.names.at(piece.array), box, {piece.is_float, piece.has_profile}});
    }
    holders.clear();
    for (const Index holder : row.holders) holders.push_back(names.at(holder));
    const Placement placement{table.names.at(row.owner), row.data_fragments,
                              NodeNames::of_kept(holders)};
    shards.push_back({row.rank, pieces, row.bytes, row.checksum, placement});
  }
  return shards;
}

}  // namespace millrace::leader
