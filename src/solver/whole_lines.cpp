#include "solver/whole_lines.hpp"

namespace millrace::inline solver {
namespace {

// That a rank reads in one round, and so holds about three times over.
constexpr Index kMostValuesInRound = Index{1} << 20;

// The shards of a dataset are cut alike, so every rank finds the same from its own part of it.
bool is_whole_in_x(const Manifest& stored) {
  for (const ShardRecord& shard : stored.shards)
    for (const Piece& piece : shard.pieces)
      if (piece.array == "u") return piece.box.x.size() == stored.header.field.grid.nx;
  return false;
}

}  // namespace

WholeLines::WholeLines(ArraySource& source, const Manifest& stored, const Grid& grid, Team& team)
    : source_(source), grid_(grid), team_(team) {
  const Index pencils = team.layout.in_x();
  if (pencils > 1 && is_whole_in_x(stored))
    along_x_.emplace(team, team.layout.along_x(team.rank()),
                     kMostValuesInRound * Index{sizeof(double)} / pencils);
}

WordSum WholeLines::read_summed(std::string_view name, const View& into) {
  if (!is_shared(into.box)) return source_.read_summed(name, into);
  return share(
      into.box, false,
      [&](const PackedParts& lines) {
        return source_.read_summed(name, std::get<View>(lines.fluctuation));
      },
      [&](const PackedParts& piece) { copy_overlap(piece.view(false), into); });
}

WordSum WholeLines::read_split(std::string_view name, const AnyView& fluctuation,
                               std::span<double> profile) {
  if (!is_shared(box_of(fluctuation))) return source_.read_split(name, fluctuation, profile);
  return share(
      box_of(fluctuation), !std::holds_alternative<View>(fluctuation),
      [&](const PackedParts& lines) {
        return source_.read_split(name, lines.fluctuation, lines.profile);
      },
      [&](const PackedParts& piece) { copy_parts(piece.view(), fluctuation, profile); });
}

bool WholeLines::is_shared(const Box& box) const {
  const Box block = team_.layout.block(team_.rank(), grid_);
  return along_x_ && box.x == block.x && box.z == block.z;
}

WordSum WholeLines::share(const Box& box, bool is_float, const ReadLines& read_lines,
                          const Take& take) {
  const Index pencils = along_x_->size();
  const Index heights_in_round = std::max<Index>(kMostValuesInRound / (box.z.size() * grid_.nx), 1);
  const Index rounds = ceil_div(ceil_div(box.y.size(), pencils), heights_in_round);
  WordSum sum = 0;  // of what this rank reads and receives, less what it sends
  for (Index round = 0; round < rounds; ++round) {
    const auto heights_of = [&](Index place) {
      return box.y.part(place, pencils).part(round, rounds);
    };
    const Box own{heights_of(along_x_->place()), box.z, {0, grid_.nx}};
    SplitArray lines(own, {is_float, true});
    if (!own.empty()) sum += read_lines(lines.parts());
    for (Index distance = 1; distance <= pencils; ++distance) {
      const Index to = wrap(along_x_->place() + distance, pencils);
      const Box piece{own.y, own.z, team_.layout.x_range(to)};
      Message message = team_.mesh.allocate(PackedParts::bytes(piece, is_float));
      const PackedParts sent(message.bytes().data(), piece, is_float);
      copy_parts(lines.view(), sent);
      sum -= word_sum(sent.fluctuation);
      along_x_->send(to, std::move(message));
    }
    sum -= word_sum(lines.parts().profile);
    for (Index count = 0; count < pencils; ++count) {
      const Arrival arrival = along_x_->receive();
      const PackedParts got(arrival.message.bytes().data(),
                            {heights_of(arrival.from), box.z, box.x}, is_float);
      sum += word_sum(got.fluctuation, got.profile);
      take(got);
    }
  }
  return sum;
}

}  // namespace millrace::inline solver
