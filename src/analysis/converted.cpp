#include "analysis/converted.hpp"

#include <cmath>
#include <span>

#include "analysis/cubic.hpp"
#include "analysis/regrid.hpp"
#include "grid/resampling.hpp"
#include "grid/start_grid.hpp"

namespace millrace::inline analysis {
namespace {

// Where the values along a periodic axis come from.
class Move {
 public:
  // `shift` is in cells.
  Move(bool reversed, bool on_faces, double shift)
      : direction_(reversed ? -1 : 1),
        is_whole_(shift == std::floor(shift)),
        cubic_(Cubic::evenly_spaced(reversed && !on_faces ? shift - 1 : shift)) {
    if (is_whole_) cubic_ = {cubic_.first + 1, {1, 0, 0, 0}};
  }

  Cubic of(Index cell) const { return {cubic_.first + direction_ * cell, cubic_.weights}; }

  Range nodes_of(Range cells) const {
    const Index first = of(cells.begin).first, last = of(cells.end - 1).first;
    return {std::min(first, last), std::max(first, last) + (is_whole_ ? 1 : Cubic::kNodes)};
  }

 private:
  Index direction_;
  bool is_whole_;
  Cubic cubic_;
};

// A whole number of cells stays one, despite the division's rounding.
double in_cells(double shift, double cell) {
  const double whole = std::round(shift / cell);
  return std::abs(shift / cell - whole) <= kPositionRounding * std::max(std::abs(whole), 1.0)
             ? whole
             : shift / cell;
}

Move move_in_x(const Conversion& conversion, const Grid& grid, bool on_faces) {
  return {conversion.is_reversed(), on_faces, in_cells(conversion.shift, grid.dx())};
}

Move move_in_z(const Conversion& conversion, const Grid& grid, bool on_faces) {
  return {conversion.is_reversed(), on_faces, in_cells(conversion.shift_in_z, grid.dz())};
}

}  // namespace

Converted::Converted(ArraySource& stored, Grid from, const Grid& to, double frame_velocity,
                     Conversion conversion, Means means)
    : stored_(stored),
      from_(std::move(from)),
      frame_velocity_(frame_velocity),
      conversion_(std::move(conversion)),
      bent_(conversion_, from_, to),
      means_(std::move(means)) {}

void Converted::read(std::string_view name, const View& into) {
  read_moved(conversion_.stored_name(name), into);
  if (name != "u" && name != "v" && name != "w") return;
  if (name != "v" && additions_.empty()) prepare_additions();
  const double factor = name == "v" ? std::abs(conversion_.factor) : conversion_.factor;
  const double frame = name == "u" ? frame_velocity_ : 0;
  for (Index j = into.box.y.begin; j < into.box.y.end; ++j) {
    const double added = name == "v" ? 0 : additions_[j][name == "u" ? 0 : 1];
    for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
      for (double& value : std::span(into.line(j, k), into.box.x.size()))
        value = factor * (value + frame) + added;
  }
  if (name == "w") bent_.add_waves(into);
}

void Converted::prepare_additions() {
  const Conversion& c = conversion_;
  const bool needs_means = c.mean_matrix != decltype(c.mean_matrix){} || bent_.needs_means();
  std::vector<InPlane> means = needs_means ? means_() : std::vector<InPlane>(from_.ny());
  for (InPlane& mean : means) mean[0] += frame_velocity_;
  additions_.resize(from_.ny());
  for (Index j = 0; j < from_.ny(); ++j) {
    const double y = from_.y(j);
    const InPlane back = bent_.added_to_stored(j);
    const double u = means[j][0] + back[0] - c.walls_before[0];
    const double w = means[j][1] + back[1] - c.walls_before[1];
    for (const int n : {0, 1})
      additions_[j][n] = c.mean_matrix[n][0] * u + c.mean_matrix[n][1] * w + c.uniform[n] +
                         c.sliding[n] * y + c.through[n] * 1.5 * (1 - y * y) + c.factor * back[n];
  }
  bent_.add_layers(means, additions_);
}

void Converted::read_moved(const std::string& name, const View& into) {
  if (!conversion_.is_reversed() && conversion_.shift == 0 && conversion_.shift_in_z == 0)
    return read_periodically(stored_, name, from_, into);
  const Move x = move_in_x(conversion_, from_, name == "u");
  const Move z = move_in_z(conversion_, from_, name == "w");
  const Box nodes{into.box.y, z.nodes_of(into.box.z), x.nodes_of(into.box.x)};
  tile_.resize(nodes.size());
  const View tile = View::packed(tile_.data(), nodes);
  read_periodically(stored_, name, from_, tile);
  for (Index j = into.box.y.begin; j < into.box.y.end; ++j)
    for (Index k = into.box.z.begin; k < into.box.z.end; ++k)
      for (Index i = into.box.x.begin; i < into.box.x.end; ++i) {
        const Range lines = z.nodes_of({k, k + 1});
        std::array<double, Cubic::kNodes> moved{};
        for (Index n = 0; n < lines.size(); ++n)
          moved[n] = x.of(i).of_part(tile.line(j, lines.begin + n), nodes.x);
        into(j, k, i) = z.of(k).of_part(moved.data(), lines);
      }
}

std::vector<Box> cells_to_start_from(const Grid& from, const Conversion& conversion,
                                     const Case& settings, const Box& block) {
  const auto images = [](Range on_faces, Range at_centres, Index period) {
    const Range both{std::min(on_faces.begin, at_centres.begin),
                     std::max(on_faces.end, at_centres.end)};
    return both.size() >= period ? std::vector<Range>{{0, period}} : periodic_images(both, period);
  };
  std::vector<Box> boxes;
  for (const Box& box : source_cells(from, settings.grid, block, exact_repeats(from, settings))) {
    for (const Range z : images(move_in_z(conversion, from, true).nodes_of(box.z),
                                move_in_z(conversion, from, false).nodes_of(box.z), from.nz))
      for (const Range x : images(move_in_x(conversion, from, true).nodes_of(box.x),
                                  move_in_x(conversion, from, false).nodes_of(box.x), from.nx))
        boxes.push_back({box.y, z, x});
  }
  return boxes;
}

}  // namespace millrace::inline analysis
