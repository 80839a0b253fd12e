#include "messages/gather.hpp"

namespace millrace::inline messages {

// Along each row, and then along the first column.
std::vector<Bytes> gather(Team& team, ByteView part) {
  const Layout& layout = team.layout;
  Mesh& mesh = team.mesh;
  const Tag along_x = mesh.new_tag();
  const Tag along_z = mesh.new_tag();
  Message message = mesh.allocate(std::ssize(part));
  std::ranges::copy(part, message.bytes().begin());
  mesh.send(layout.rank(0, team.z_place()), along_x, std::move(message));
  if (team.x_place() != 0) return {};
  for (const Rank member : layout.along_x(team.rank()))
    mesh.send(Rank(0), along_z, mesh.receive(member, along_x));
  if (team.z_place() != 0) return {};

  std::vector<Bytes> parts;
  for (Rank rank; rank.value < layout.ranks(); ++rank) {
    const Message arrived = mesh.receive(layout.rank(0, layout.z_place(rank)), along_z);
    parts.emplace_back(arrived.bytes().begin(), arrived.bytes().end());
  }
  return parts;
}

}  // namespace millrace::inline messages
