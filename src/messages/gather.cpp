#include "messages/gather.hpp"

namespace millrace::inline messages {

// Along each row, and then along the first column.
std::vector<Bytes> gather(Team& team, ByteView part) {
  const Layout& layout = team.layout;
  Mesh& mesh = team.mesh;
  const Tag in_row = mesh.new_tag();
  const Tag in_column = mesh.new_tag();
  Message message = mesh.allocate(std::ssize(part));
  std::ranges::copy(part, message.bytes().begin());
  mesh.send(layout.rank(team.row(), 0), in_row, std::move(message));
  if (team.column() != 0) return {};
  for (const Rank member : layout.row_group(team.rank()))
    mesh.send(Rank(0), in_column, mesh.receive(member, in_row));
  if (team.row() != 0) return {};

  std::vector<Bytes> parts;
  for (Rank rank; rank.value < layout.ranks(); ++rank) {
    const Message arrived = mesh.receive(layout.rank(layout.row_of(rank), 0), in_column);
    parts.emplace_back(arrived.bytes().begin(), arrived.bytes().end());
  }
  return parts;
}

}  // namespace millrace::inline messages
