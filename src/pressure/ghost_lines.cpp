#include "pressure/ghost_lines.hpp"

#include "messages/packing.hpp"
#include "pressure/received.hpp"

namespace millrace::inline pressure {

GhostLines::GhostLines(Team& team, Side side)
    : team_(team), side_(side), tag_(team.mesh.new_tag()) {
  const Layout& layout = team.layout;
  const Index row = team.row(), column = team.column();
  if (side == Side::behind) {
    to_ = layout.rank(row, column + 1);
    from_ = layout.rank(row, column - 1);
    return;
  }
  if (row + 1 < layout.rows()) to_ = layout.rank(row + 1, column);
  if (row > 0) from_ = layout.rank(row - 1, column);
}

Index GhostLines::doubles_in(const Spectrum& lines) const {
  return (side_ == Side::below ? lines.box.z : lines.box.y).size() * lines.bundles() * kBundle;
}

template <class Copy>
void GhostLines::for_each_bundle(const Spectrum& lines, bool ghosts, const Copy& copy) {
  const bool below = side_ == Side::below;
  const Range across = below ? lines.box.y : lines.box.z, along = below ? lines.box.z : lines.box.y;
  const Index edge = (ghosts ? across.begin : across.end) - 1;
  team_.threads.for_each(lines.bundles(), [&](Index bundle, int) {
    for (Index n = along.begin; n < along.end; ++n)
      copy(below ? lines.at(bundle, edge, n) : lines.at(bundle, n, edge),
           (bundle * along.size() + n - along.begin) * kBundle);
  });
}

void GhostLines::send(const Spectrum& lines) {
  if (!to_ || to_ == team_.rank()) return;
  const Profile::Phase phase(team_.profile, "pressure: ghosts");
  Message message = team_.mesh.allocate_doubles(doubles_in(lines));
  double* const values = message.doubles().data();
  for_each_bundle(lines, false, [&](double* own, Index at) { copy_bundle(own, values + at); });
  team_.mesh.send(*to_, tag_, packed(team_.mesh, std::move(message)));
}

void GhostLines::receive(const Spectrum& lines) {
  if (!from_) return;
  const Profile::Phase phase(team_.profile, "pressure: ghosts");
  if (from_ == team_.rank()) {
    const Index period = lines.box.z.size() * lines.stride_z;
    for_each_bundle(lines, true, [&](double* ghost, Index) { copy_bundle(ghost + period, ghost); });
    return;
  }
  const Message message =
      first_doubles(unpacked(team_.mesh, team_.mesh.receive(*from_, tag_)), doubles_in(lines));
  const double* const values = message.doubles().data();
  for_each_bundle(lines, true, [&](double* ghost, Index at) { copy_bundle(values + at, ghost); });
}

}  // namespace millrace::inline pressure
