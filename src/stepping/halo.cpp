#include "stepping/halo.hpp"

#include "base/error.hpp"

namespace millrace::inline stepping {
namespace {

constexpr Index kHeader = 2;

Index far_depth(Index depth, const FieldKind& kind, int axis) {
  return depth + (kind.face == axis ? 1 : 0);
}

}  // namespace

Halo::Halo(const Block& block, Index depth) : block_(block), depth_(depth) {
  Team& team = block.team;
  const Layout& layout = team.layout;
  const int threads = team.threads.size();
  chunks_ = std::min<Index>(block.box.y.size(), threads > 1 ? 2 * threads : 2);
  // A message's tag tells the direction in which it goes.
  std::array<Tag, 9> tags;
  for (Tag& tag : tags) tag = team.mesh.new_tag();
  for (Index n = 0; n < 9; ++n) {
    const Index x = n % 3 - 1;
    const Index z = n / 3 - 1;
    if ((x == 0 && z == 0) || (x != 0 && layout.in_x() == 1) || (z != 0 && layout.in_z() == 1))
      continue;
    neighbours_.push_back(
        {x, z, layout.rank(team.x_place() + x, team.z_place() + z), tags[n], tags[8 - n]});
  }
  expected_.reserve(kMostNeighbours);
  arrived_.reserve(kMostNeighbours * block.box.y.size());
}

Box Halo::sent_to(const Neighbour& neighbour, const FieldKind& kind, Range y) const {
  const auto part = [&](Range own, Index side, int axis) -> Range {
    if (side > 0) return {own.end - depth_, own.end};
    return side < 0 ? Range{own.begin, own.begin + far_depth(depth_, kind, axis)} : own;
  };
  return {y, part(block_.box.z, neighbour.z, kW), part(block_.box.x, neighbour.x, kU)};
}

Box Halo::received_from(const Neighbour& neighbour, const FieldKind& kind, Range y) const {
  const auto part = [&](Range own, Index side, int axis) -> Range {
    if (side > 0) return {own.end, own.end + far_depth(depth_, kind, axis)};
    return side < 0 ? Range{own.begin - depth_, own.begin} : own;
  };
  return {y, part(block_.box.z, neighbour.z, kW), part(block_.box.x, neighbour.x, kU)};
}

Halo::Parcels Halo::begin_parcels(std::span<const HaloField> fields, Range y) {
  Parcels parcels;
  for (std::size_t n = 0; n < neighbours_.size(); ++n) {
    Index values = kHeader;
    for (const HaloField& field : fields) values += sent_to(neighbours_[n], field.kind, y).size();
    parcels[n] = {block_.team.mesh.allocate_doubles(values), kHeader};
    parcels[n].message.doubles()[0] = static_cast<double>(y.begin);
    parcels[n].message.doubles()[1] = static_cast<double>(y.end);
  }
  return parcels;
}

void Halo::add_plane(Parcels& parcels, std::span<const HaloField> fields, Index j) const {
  for (const HaloField& field : fields) {
    for (std::size_t n = 0; n < neighbours_.size(); ++n) {
      const Box box = sent_to(neighbours_[n], field.kind, {j, j + 1});
      copy_overlap(field.view.sub(box),
                   View::packed(&parcels[n].message.doubles()[parcels[n].filled], box));
      parcels[n].filled += box.size();
    }
    wrap_uncut(field, {{j, j + 1}, block_.box.z, block_.box.x});
  }
}

void Halo::send_parcels(Parcels& parcels) {
  for (std::size_t n = 0; n < neighbours_.size(); ++n)
    block_.team.mesh.send(neighbours_[n].rank, neighbours_[n].outgoing,
                          std::move(parcels[n].message));
}

// A sender cuts its planes into chunks to suit its threads, and sends them in any order.
void Halo::receive(std::span<const HaloField> fields) {
  const Profile::Phase phase(block_.team.profile, "halo");
  Mesh& mesh = block_.team.mesh;
  for (Neighbour& neighbour : neighbours_) neighbour.planes_awaited = block_.box.y.size();
  for (;;) {
    expected_.clear();
    for (const Neighbour& neighbour : neighbours_)
      if (neighbour.planes_awaited > 0) expected_.push_back({neighbour.rank, neighbour.incoming});
    if (expected_.empty()) return;
    mesh.wait_any(expected_);
    for (Neighbour& neighbour : neighbours_) {
      while (neighbour.planes_awaited > 0) {
        std::optional<Message> message = mesh.try_receive(neighbour.rank, neighbour.incoming);
        if (!message) break;
        neighbour.planes_awaited -=
            static_cast<Index>(message->doubles()[1] - message->doubles()[0]);
        arrived_.push_back({&neighbour, std::move(*message)});
      }
    }
    block_.team.threads.for_each(std::ssize(arrived_),
                                 [&](Index n, int) { unpack(fields, arrived_[n]); });
    arrived_.clear();
  }
}

void Halo::unpack(std::span<const HaloField> fields, const Arrived& arrived) const {
  const double* values = arrived.message.doubles().data();
  const Range y{static_cast<Index>(values[0]), static_cast<Index>(values[1])};
  values += kHeader;
  for (Index j = y.begin; j < y.end; ++j) {
    for (const HaloField& field : fields) {
      const Box box = received_from(*arrived.from, field.kind, {j, j + 1});
      copy_overlap(ConstView::packed(values, box), field.view.sub(box));
      values += box.size();
      wrap_uncut(field, box);
    }
  }
}

// Along an axis that is not cut, a block is its own neighbour, and may be thinner than its halo.
// Each ghost is copied from one period nearer, which is a cell of the block or an earlier ghost.
void Halo::wrap_uncut(const HaloField& field, Box filled) const {
  const Layout& layout = block_.team.layout;
  const Index j = filled.y.begin;
  if (layout.in_x() == 1) {
    const Index nx = block_.grid.nx;
    const Index far = far_depth(depth_, field.kind, kU);
    for (Index k = filled.z.begin; k < filled.z.end; ++k) {
      double* line = field.view.line(j, k);
      for (Index i = 1; i <= depth_; ++i) line[-i] = line[nx - i];
      for (Index i = 0; i < far; ++i) line[nx + i] = line[i];
    }
    filled.x = {-depth_, nx + far};
  }
  if (layout.in_z() > 1) return;
  const Index nz = block_.grid.nz;
  const auto copy_row = [&](Index from, Index to) {
    std::copy_n(&field.view(j, from, filled.x.begin), filled.x.size(),
                &field.view(j, to, filled.x.begin));
  };
  for (Index k = 1; k <= depth_; ++k) copy_row(nz - k, -k);
  for (Index k = 0; k < far_depth(depth_, field.kind, kW); ++k) copy_row(k, nz + k);
}

}  // namespace millrace::inline stepping
