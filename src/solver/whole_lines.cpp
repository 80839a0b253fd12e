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

void WholeLines::read(std::string_view name, const View& into) {
  const Box block = team_.layout.block(team_.rank(), grid_);
  if (!along_x_ || into.box.x != block.x || into.box.z != block.z) return source_.read(name, into);
  const Index heights_each = ceil_div(into.box.y.size(), along_x_->size());
  const Index heights_in_round =
      std::max<Index>(kMostValuesInRound / (block.z.size() * grid_.nx), 1);
  const Index rounds = ceil_div(heights_each, heights_in_round);
  for (Index round = 0; round < rounds; ++round) exchange(name, into, round, rounds);
}

void WholeLines::exchange(std::string_view name, const View& into, Index round, Index rounds) {
  const Index pencils = along_x_->size();
  const auto heights_of = [&](Index place) {
    return into.box.y.part(place, pencils).part(round, rounds);
  };
  const Box own{heights_of(along_x_->place()), into.box.z, {0, grid_.nx}};
  std::vector<double> values(own.size());
  const View lines = View::packed(values.data(), own);
  if (!own.empty()) source_.read(name, lines);
  for (Index distance = 1; distance <= pencils; ++distance) {
    const Index to = wrap(along_x_->place() + distance, pencils);
    const Box piece{own.y, own.z, team_.layout.x_range(to)};
    Message message = team_.mesh.allocate_doubles(piece.size());
    copy_overlap(lines, View::packed(message.doubles().data(), piece));
    along_x_->send(to, std::move(message));
  }
  for (Index count = 0; count < pencils; ++count) {
    const Arrival arrival = along_x_->receive();
    const Box piece{heights_of(arrival.from), into.box.z, into.box.x};
    copy_overlap(ConstView::packed(arrival.message.doubles().data(), piece), into);
  }
}

}  // namespace millrace::inline solver
