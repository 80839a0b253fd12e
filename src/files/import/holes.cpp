#include "files/import/holes.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

namespace millrace::inline files {
namespace {

// A cliff's height over the step before it, both squared. White noise has 0.5.
constexpr double kAboveNoise = 0.8, kSteep = 2, kSheer = 4;
constexpr double kAboveRounding = 10;  // times the least size of any value but 0
constexpr double kFewestCliffsOfHole = 8;
constexpr Index kLeastFieldsOverHole = 3, kLeastFieldsOverLevel = 10;

// The two values on one side of a zero.
struct Shore {
  double edge, inner;

  double height() const { return edge * edge; }
  double slope() const { return (edge - inner) * (edge - inner); }
  bool leads_to_zero() const { return edge != 0 && height() <= kSteep * slope(); }
};

using Shores = std::array<Shore, 2>;

// `beside` gives the value that many cells along from the zero.
Shores shores_of(const auto& beside) {
  return {{{beside(-1), beside(-2)}, {beside(1), beside(2)}}};
}

// Places where values that vary meet a zero.
struct Cliffs {
  double count = 0, height = 0, slope = 0;

  Cliffs operator+(const Cliffs& other) const {
    return {count + other.count, height + other.height, slope + other.slope};
  }
  // A lone zero is a true value if the other side leads to it, as in a sawtooth.
  void look_at(Shore own, Shore other) {
    if (own.edge == 0 || own.inner == 0 || own.inner == own.edge || own.edge * other.edge < 0 ||
        other.leads_to_zero())
      return;
    *this = *this + Cliffs{1, own.height(), own.slope()};
  }
};

// The cliffs at each place along one axis.
class CliffsAlong {
 public:
  explicit CliffsAlong(Index cells) : places_(cells) {}

  void look_at(Index place, const Shores& shores, bool is_in_a_row) {
    Cliffs found;
    found.look_at(shores[0], shores[1]);
    found.look_at(shores[1], shores[0]);
    places_[place] = places_[place] + found;
    if (is_in_a_row) of_rows_ = of_rows_ + found;
  }

  bool are_of_eddies(double least_size) const {
    return of_rows_.count >= kFewestCliffsOfHole &&
           of_rows_.height > kAboveNoise * of_rows_.slope &&
           std::sqrt(of_rows_.height / of_rows_.count) > kAboveRounding * least_size;
  }

  bool bound_a_hole() const {
    Cliffs all;
    for (const Cliffs& cliffs : places_) all = all + cliffs;
    return all.count >= kFewestCliffsOfHole && all.height > kSheer * all.slope;
  }

  // A writer that stopped within a plane leaves them at two places.
  bool cut_across(Index points) const {
    const Index section = points / std::ssize(places_);
    return std::ranges::adjacent_find(places_, [&](const Cliffs& here, const Cliffs& next) {
             const Cliffs both = here + next;
             return 2 * both.count >= static_cast<double>(section) &&
                    both.height > kSteep * both.slope;
           }) != places_.end();
  }

 private:
  std::vector<Cliffs> places_;
  Cliffs of_rows_;
};

}  // namespace

Zeros zeros_of(ArraySource& arrays, std::string_view name, const Box& cells, const SeeValues& see) {
  if (cells.empty()) return {};
  const Index ny = cells.y.size(), nz = cells.z.size(), nx = cells.x.size();
  std::array<std::vector<double>, 5> planes;  // about the plane j, with zeros beyond the cells
  for (std::vector<double>& plane : planes) plane.resize(nz * nx);
  std::array axes{CliffsAlong(ny), CliffsAlong(nz), CliffsAlong(nx)};
  Index zeros = 0, level = 0;
  double least_size = INFINITY;
  for (Index j = -2; j < ny; ++j) {
    std::rotate(planes.begin(), planes.begin() + 1, planes.end());
    if (const Index next = cells.y.begin + j + 2; next < cells.y.end) {
      arrays.read(name, View::packed(planes.back().data(), {{next, next + 1}, cells.z, cells.x}));
      if (see) see(planes.back());
    } else {
      std::ranges::fill(planes.back(), 0);
    }
    if (j < 0) continue;
    const std::vector<double>& now = planes[2];
    for (Index k = 0; k < nz; ++k)
      for (Index i = 0, n = k * nx; i < nx; ++i, ++n) {
        if (i > 0 && now[n] == now[n - 1]) ++level;
        if (now[n] != 0) {
          least_size = std::min(least_size, std::abs(now[n]));
          continue;
        }
        ++zeros;
        const std::array around{
            shores_of([&](Index by) { return planes.at(2 + by)[n]; }),
            shores_of([&](Index by) { return now[wrap(k + by, nz) * nx + i]; }),
            shores_of([&](Index by) { return now[k * nx + wrap(i + by, nx)]; })};
        const bool is_in_a_row = std::ranges::any_of(around, [](const Shores& shores) {
          return shores[0].edge == 0 && shores[1].edge == 0;
        });
        for (std::size_t axis = 0; const Index place : {j, k, i}) {
          axes.at(axis).look_at(place, around.at(axis), is_in_a_row);
          ++axis;
        }
      }
  }
  return {.are_a_hole = kLeastFieldsOverHole * zeros < cells.size() &&
                        std::ranges::any_of(axes, &CliffsAlong::bound_a_hole),
          .cut_across = std::ranges::any_of(
              axes, [&](const CliffsAlong& axis) { return axis.cut_across(cells.size()); }),
          .lie_among_eddies = std::ranges::any_of(
              axes, [&](const CliffsAlong& axis) { return axis.are_of_eddies(least_size); }),
          .varies_throughout = kLeastFieldsOverLevel * level < cells.size()};
}

}  // namespace millrace::inline files
