#include "stepping/halo.hpp"

#include "kernels/flow/projection.hpp"

namespace millrace::inline stepping {
namespace {

Range only(Index index) { return {index, index + 1}; }

// Whether no halo passes that end.
bool is_closed(const Block& block, Crossings crossings, bool upper) {
  return upper ? block.on_upper_wall() || crossings.planes_above > 0
               : block.on_lower_wall() || crossings.planes_below > 0;
}

// Continuity cannot give the last line of a plane: the block's last cell has two unknown faces.
Range last_of(Range range) { return only(range.end - 1); }

// Gives cell (j, k) no divergence, by the choice of one of its faces across `axis`.
void close_cell(const Block& block, Cargo velocity, Index j, Index k, int axis, bool upper) {
  const Spacing spacing = block.spacing(j);
  const std::array per_length{spacing.per_dx, spacing.per_dy, spacing.per_dz};
  const auto face = [&](int c, bool ahead) {
    return &velocity[c](j + (ahead && c == kV ? 1 : 0), k + (ahead && c == kW ? 1 : 0),
                        ahead && c == kU ? 1 : 0);
  };
  const auto inflow = [&](int c, bool ahead) {
    return Term{(ahead == upper ? -1 : 1) * per_length.at(c) / per_length.at(axis), face(c, ahead)};
  };
  const int beside = axis == kV ? kW : kV;
  const std::array terms{inflow(kU, false), inflow(kU, true), inflow(beside, false),
                         inflow(beside, true), inflow(axis, !upper)};
  combine_lines(face(axis, upper), block.grid.nx, terms);
}

}  // namespace

Halo::Halo(const Block& block, const std::vector<Ghosts>& wanted, Crossings crossings)
    : block_(block), wanted_(wanted) {
  const Range y = block.box.y;
  const Index settled = std::min(y.begin + crossings.planes_below, y.end);
  const Range early{settled, std::max(settled, y.end - crossings.planes_above)};
  for (const bool forwards : {false, true}) {
    ends_.at(forwards) = shift_in_y(wanted, crossings, forwards);
    edges_.at(forwards) = shift_across(crossings, forwards);
    if ((forwards ? crossings.planes_below : crossings.planes_above) == y.size())
      for (Shift* shift : {&ends_.at(forwards), &edges_.at(forwards)})
        late_ends_.push_back(std::exchange(shift->out, {}));
    std::vector<Patch> early_planes;
    std::vector<Patch> late_planes;
    for (int field = 0; field < std::ssize(wanted); ++field) {
      const Ghosts& ghosts = wanted[field];
      if (!(forwards ? ghosts.behind : ghosts.ahead)) continue;
      const bool edge_below = !forwards && ghosts.below_ahead && crossings.planes_below > 0;
      const bool edge_above = forwards && ghosts.above_behind && crossings.planes_above > 0;
      early_planes.push_back({field, field == kW && ghosts.by_continuity ? last_of(y) : early});
      late_planes.push_back({field, {y.begin - (edge_below ? 1 : 0), early.begin}});
      late_planes.push_back({field, {early.end, y.end + (edge_above ? 1 : 0)}});
    }
    sides_.at(forwards) = shift_in_z(early_planes, forwards);
    late_sides_.at(forwards) = shift_in_z(late_planes, forwards);
  }
}

Halo::Shift Halo::shift_in_y(const std::vector<Ghosts>& wanted, Crossings crossings,
                             bool upwards) const {
  const Tag tag = block_.team.mesh.new_tag();
  const Box& box = block_.box;
  const auto end = [&](bool upper, Index j) {
    if (is_closed(block_, crossings, upper)) return Transfer();
    std::vector<Patch> patches;
    for (int field = 0; field < std::ssize(wanted); ++field) {
      const Ghosts& ghosts = wanted[field];
      const Range z = field == kV && ghosts.by_continuity ? last_of(box.z) : box.z;
      if (upwards ? ghosts.below : ghosts.above) patches.push_back({field, only(j), z});
    }
    return Transfer(block_, block_.neighbour(upper ? 1 : -1, 0), tag, patches);
  };
  if (upwards) return {end(true, box.y.end - 1), end(false, box.y.begin - 1)};
  return {end(false, box.y.begin), end(true, box.y.end)};
}

// Upwards is also backwards in z.
Halo::Shift Halo::shift_across(Crossings crossings, bool upwards) const {
  if (block_.team.layout.columns() == 1) return {};
  const Tag tag = block_.team.mesh.new_tag();
  const Range y = block_.box.y;
  const Range z = block_.box.z;
  const auto edge = [&](bool upper, Index j, Index k) {
    if (is_closed(block_, crossings, upper)) return Transfer();
    std::vector<Patch> patches;
    for (int field = 0; field < std::ssize(wanted_); ++field)
      if (upwards ? wanted_[field].below_ahead : wanted_[field].above_behind)
        patches.push_back({field, only(j), only(k)});
    const Index up = upper ? 1 : -1;
    return Transfer(block_, block_.neighbour(up, -up), tag, patches);
  };
  if (upwards) return {edge(true, y.end - 1, z.begin), edge(false, y.begin - 1, z.end)};
  return {edge(false, y.begin, z.end - 1), edge(true, y.end, z.begin - 1)};
}

Halo::Shift Halo::shift_in_z(const std::vector<Patch>& planes, bool onwards) const {
  if (block_.team.layout.columns() == 1) return {};
  const Tag tag = block_.team.mesh.new_tag();
  const Range z = block_.box.z;
  const auto side = [&](Index columns_on, Index k) {
    std::vector<Patch> patches = planes;
    for (Patch& patch : patches) patch.z = only(k);
    return Transfer(block_, block_.neighbour(0, columns_on), tag, patches);
  };
  if (onwards) return {side(1, z.end - 1), side(-1, z.begin - 1)};
  return {side(-1, z.begin), side(1, z.end)};
}

void Halo::send_sides(Cargo cargo) const {
  const Profile::Phase phase(block_.team.profile, "halos");
  for (const Shift& shift : sides_) shift.out.send(cargo);
}

void Halo::send_ends(Cargo cargo) const {
  const Profile::Phase phase(block_.team.profile, "halos");
  for (const Shift& shift : edges_) shift.out.send(cargo);
  for (const Shift& shift : ends_) shift.out.send(cargo);
}

void Halo::pass_on(Cargo cargo) const {
  const Profile::Phase phase(block_.team.profile, "halos");
  for (const Transfer& end : late_ends_) end.send(cargo);
  for (const Shift& shift : ends_) shift.in.receive(cargo);
  for (const Shift& shift : late_sides_) shift.out.send(cargo);
}

void Halo::finish(Cargo cargo) const {
  const Profile::Phase phase(block_.team.profile, "halos");
  for (const Shift& shift : sides_) shift.in.receive(cargo);
  for (const Shift& shift : edges_) shift.in.receive(cargo);
  for (const Shift& shift : late_sides_) shift.in.receive(cargo);
  if (block_.team.layout.columns() == 1) wrap_in_z(cargo);
  if (wanted_.back().by_continuity) apply_continuity(cargo);
}

void Halo::exchange(Cargo cargo) const {
  send_sides(cargo);
  send_ends(cargo);
  pass_on(cargo);
  finish(cargo);
}

// These ghosts differ from their owners' values by round-off. They depend on nothing but the
// velocity and the layout, so a restored run has the same ones.
void Halo::apply_continuity(Cargo velocity) const {
  const Range y = block_.box.y;
  const Range z = block_.box.z;
  ThreadPool& threads = block_.team.threads;
  for (const bool upper : {false, true}) {
    if (!(upper ? block_.on_upper_wall() : block_.on_lower_wall()))
      threads.for_each(z.size() - 1, [&](Index line, int) {
        close_cell(block_, velocity, upper ? y.end - 1 : y.begin - 1, z.begin + line, kV, upper);
      });
    if (block_.team.layout.columns() > 1)
      threads.for_each(y.size() - 1, [&](Index line, int) {
        close_cell(block_, velocity, y.begin + line, upper ? z.end - 1 : z.begin - 1, kW, upper);
      });
  }
}

void Halo::wrap_in_z(std::span<const View> fields) const {
  const Box& box = block_.box;
  block_.team.threads.for_each(box.y.size() + 2, [&](Index plane, int) {
    const Index j = box.y.begin - 1 + plane;
    for (std::size_t n = 0; n < fields.size(); ++n) {
      const auto copy = [&](Index from, Index to) {
        std::copy_n(fields[n].line(j, from), box.x.size(), fields[n].line(j, to));
        wrap_line(fields[n].line(j, to), box.x.size());
      };
      if (wanted_[n].behind) copy(box.z.end - 1, box.z.begin - 1);
      if (wanted_[n].ahead) copy(box.z.begin, box.z.end);
    }
  });
}

void mirror_cells(const Block& block, const Velocity& velocity, double wall_u, const Box& cells) {
  const Index ny = block.grid.ny();
  for (const auto& [inside, outside] : {std::pair<Index, Index>{0, -1}, {ny - 1, ny}}) {
    if (!cells.y.contains(inside)) continue;
    for (const int c : {kU, kW}) {
      const double twice_wall = c == kU ? 2 * wall_u : 0;
      for (Index k = cells.z.begin; k < cells.z.end; ++k) {
        const double* from = velocity[c].line(inside, k);
        double* to = velocity[c].line(outside, k);
        for (Index i = cells.x.begin; i < cells.x.end; ++i) to[i] = twice_wall - from[i];
      }
    }
  }
}

void mirror_at_walls(const Block& block, const Velocity& velocity, double wall_u, Range z) {
  const Profile::Phase phase(block.team.profile, "halos");
  const Box& box = block.box;
  const auto mirror = [&](Index inside, Index outside) {
    block.team.threads.for_each(z.size(), [&](Index line, int) {
      const Index k = z.begin + line;
      for (const int c : {kU, kW}) {
        const Term image{-1, velocity[c].line(inside, k)};
        combine_lines(velocity[c].line(outside, k), box.x.size(), {&image, 1},
                      c == kU ? 2 * wall_u : 0);
      }
    });
  };
  if (block.on_lower_wall()) mirror(0, -1);
  if (block.on_upper_wall()) mirror(box.y.end - 1, box.y.end);
}

}  // namespace millrace::inline stepping
