#include "kernels/coding/ghost_plan.hpp"

#include <algorithm>
#include <cmath>

namespace millrace::inline kernels {
namespace {

constexpr Index kMostInPatch = kMostLayers * kMostLayers;

// For a line with no layer nearer the cut, with one, and with two.
constexpr std::array<std::array<double, 2>, 3> kNearerWeights{{{0, 0}, {0.96, 0}, {1.8, -0.82}}};

int predictor_for(int bits, int first) {
  while (bits < kDifferences[first].least_bits) ++first;
  return first;
}

void add_line(GhostPlan& plan, std::vector<GhostLine>& lines, GhostLine line, Index vector_values) {
  if (line.count() == 0) return;
  line.place = plan.places;
  plan.places += round_up(line.count() + 1, vector_values);  // a slab may have one more row
  plan.cells += line.count();
  lines.push_back(line);
}

class FacePlanner {
 public:
  FacePlanner(GhostPlan& plan, std::span<const Box> boxes, Side side, Index vector_values)
      : plan_(plan), boxes_(boxes), side_(side), vector_values_(vector_values) {}

  std::vector<GhostLine> plan_lines() {
    // Continuity needs all four of a cell's faces in x and z to be in the message.
    const Box& v = boxes_[kV];
    const Box closed{v.y, {v.z.begin, boxes_[kW].z.end - 1}, {v.x.begin, boxes_[kU].x.end - 1}};
    GhostLine last_cells = across_x() ? GhostLine{kV, {closed.z.end, v.z.end}, closed.x}
                                      : GhostLine{kV, closed.z, {closed.x.end, v.x.end}};
    last_cells.predictor = predictor_for(plan_.roundings[kV].bits[0], 0);
    add(last_cells);

    std::vector<GhostLine> closed_lines;
    for (Index layer = 0; layer < kMostLayers; ++layer) {
      for (int field = 0; field < std::ssize(boxes_); ++field) {
        if (layer >= (across_x() ? boxes_[field].x : boxes_[field].z).size()) continue;
        GhostLine line = line_of(field, layer);
        const Box shared = closed.intersect({v.y, line.z, line.x});
        if (field == kV && !shared.empty())
          closed_lines.push_back({kV, shared.z, shared.x, 0, line.coarseness, kByContinuity});
        else if (field != kV ||
                 (across_x() ? line.x.end > closed.x.end : line.z.end > closed.z.end))
          add(with_nearer_layers(line, field == kV ? 0 : layer));
      }
    }
    for (const GhostLine& line : closed_lines) add(with_faces(line));
    return lines_;
  }

 private:
  bool across_x() const { return side_.z == 0; }
  void add(const GhostLine& line) { add_line(plan_, lines_, line, vector_values_); }

  GhostLine line_of(int field, Index layer) const {
    const auto& bits = plan_.roundings[field].bits;
    GhostLine line{field,
                   boxes_[field].z,
                   boxes_[field].x,
                   0,
                   std::ldexp(1.0, bits[0] - bits[layer]),
                   predictor_for(bits[layer], kFirstForRow)};
    Range& across = across_x() ? line.x : line.z;
    const Index at = side_.x + side_.z > 0 ? across.begin + layer : across.end - 1 - layer;
    across = {at, at + 1};
    return line;
  }

  GhostLine with_nearer_layers(GhostLine line, Index layers) const {
    layers = std::min<Index>(layers, line.nearer.size());
    line.nearer_weights = kNearerWeights[layers];
    for (Index n = 1; n <= layers; ++n)
      line.nearer[n - 1] =
          place_of(line.field, line.z.begin - n * side_.z, line.x.begin - n * side_.x);
    return line;
  }

  GhostLine with_faces(GhostLine line) const {
    const Index k = line.z.begin;
    const Index i = line.x.begin;
    line.u = place_of(kU, k, i);
    line.u_ahead = place_of(kU, k, i + 1);
    line.w = place_of(kW, k, i);
    line.w_ahead = place_of(kW, k + 1, i);
    return line;
  }

  Index place_of(int field, Index k, Index i) const {
    const auto line = std::ranges::find_if(lines_, [&](const GhostLine& other) {
      return other.field == field && other.z.contains(k) && other.x.contains(i);
    });
    return line->place + k - line->z.begin + i - line->x.begin;
  }

  GhostPlan& plan_;
  std::span<const Box> boxes_;
  Side side_;
  Index vector_values_;
  std::vector<GhostLine> lines_;
};

std::vector<GhostSlab> slabs_of(std::span<const Box> boxes, std::span<GhostLine> lines) {
  std::vector<GhostSlab> slabs;
  for (const Box& box : boxes) slabs.push_back({static_cast<int>(slabs.size()), box.z, box.x});
  for (GhostLine& line : lines) {
    GhostSlab& slab = slabs[line.field];
    line.is_in_slab = line.z.size() > 1;
    if (line.is_in_slab) slab.places.at(line.x.begin - slab.x.begin) = line.place;
  }
  return slabs;
}

}  // namespace

GhostPlan::GhostPlan(std::span<const Box> boxes, Side side, std::span<const Rounding> given,
                     Index vector_values)
    : roundings(std::vector(given.begin(), given.end())) {
  for (const Box& box : boxes)
    places = std::max({places, box.z.size(), box.x.size(), kMostInPatch});
  places = round_up(places, vector_values);
  if (side.x == 0 || side.z == 0) {
    std::vector<GhostLine> of_face = FacePlanner(*this, boxes, side, vector_values).plan_lines();
    if (side.z == 0 && boxes[kU].z.size() >= vector_values) slabs = slabs_of(boxes, of_face);
    lines = std::move(of_face);
    return;
  }
  std::vector<GhostLine> patches;
  for (int field = 0; field < std::ssize(boxes); ++field)
    add_line(
        *this, patches,
        {field, boxes[field].z, boxes[field].x, 0, 1, predictor_for(roundings[field].bits[0], 0)},
        vector_values);
  lines = std::move(patches);
}

}  // namespace millrace::inline kernels
