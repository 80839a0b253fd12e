// The fluctuations are the discrete curl of a vector potential A. A is a sum over families of
// eddies, whose sizes double from one to the next. Each family is a cubic spline through random
// numbers on a lattice, times amplitudes that depend on the distance from the wall.
#include "physics/eddies.hpp"

#include <cmath>
#include <map>

#include "base/bytes.hpp"
#include "base/dispatch.hpp"
#include "base/portable_math.hpp"
#include "base/weighted_sum.hpp"
#include "case/scales.hpp"
#include "physics/starts.hpp"

namespace millrace::inline physics {
namespace {

using Triple = std::array<double, kComponents>;

// The four lattice points around a position, and their weights in a cubic B-spline.
struct Knots {
  Index first = 0;
  std::array<double, 4> weights{};

  explicit Knots(double position) : first(static_cast<Index>(std::floor(position))) {
    const double t = position - std::floor(position);
    const double s = 1 - t;
    weights = {s * s * s / 6, (4 - 3 * t * t * (1 + s)) / 6, (4 - 3 * s * s * (1 + t)) / 6,
               t * t * t / 6};
  }
};

// One periodic direction of a lattice, as the faces from `faces.begin` to `faces.end` see it.
struct Axis {
  Index period = 0;
  std::vector<Knots> knots;

  Axis(double length, double spacing, Index cells, Range faces)
      : period(std::clamp<Index>(std::llround(length / spacing), 1, cells)) {
    for (Index n = faces.begin; n <= faces.end; ++n) {
      // In whole numbers, so that faces one period apart have the same weights to the bit.
      knots.emplace_back(static_cast<double>(n * period % cells) / static_cast<double>(cells));
      knots.back().first = n * period / cells;
    }
  }

  Range points() const { return {knots.front().first, knots.back().first + 4}; }
};

enum class Habit {
  attached,  // long, as tall as their distance from the wall; they carry the shear stress
  detached   // nearly round, and smaller than that distance; they make the inertial range
};

// A lattice's three random fields at one of its heights, by its own points in z and the block's
// faces in x.
using Layer = std::array<std::vector<double>, kComponents>;

struct Family {
  Habit habit;
  double size;  // the lattice's spacing in z; the strongest wavelength is about four times that
  std::uint64_t seed;
  Axis x, z;
  std::map<Index, Layer> layers{};  // those in use, by their index in y
  std::vector<double> blended{};    // of those, for the plane in hand
};

std::vector<Family> families_of(const Case& settings, double wall_unit, const Box& box) {
  const Grid& grid = settings.grid;
  std::vector<Family> families;
  // Counted down from the channel's scale, so that a finer grid only adds smaller eddies.
  for (Index octave = 0;; ++octave) {
    const double size = std::ldexp(0.4, -static_cast<int>(octave));
    if (size < std::max(1.5 * grid.dz(), 6 * wall_unit)) return families;
    if (3 * size > grid.lz) continue;
    for (const Habit habit : {Habit::attached, Habit::detached}) {
      const double length = size * (habit == Habit::attached ? 3 : 0.8);
      if (length < 1.5 * grid.dx()) continue;
      const std::array<Index, 3> name{settings.initial.seed, octave, static_cast<Index>(habit)};
      families.push_back({habit, size, checksum(bytes_of(std::span<const Index>(name))),
                          Axis(grid.lx, length, grid.nx, box.x),
                          Axis(grid.lz, size, grid.nz, box.z)});
    }
  }
}

// Three independent numbers in [-1, 1).
Triple random_at(std::uint64_t seed, std::span<const Index> point) {
  const std::uint64_t bits = checksum(bytes_of(point), seed);
  const auto part = [&](int shift) {
    return static_cast<double>((bits >> shift) & 0x1fffff) * 0x1p-20 - 1;
  };
  return {part(0), part(21), part(42)};
}

const Layer& layer_of(Family& family, Index j) {
  Layer& layer = family.layers[j];
  if (!layer[0].empty()) return layer;
  const Range in_x = family.x.points();
  const Range in_z = family.z.points();
  for (std::vector<double>& field : layer) field.resize(in_z.size() * family.x.knots.size());
  std::vector<Triple> random(in_x.size());
  for (Index k = in_z.begin, n = 0; k < in_z.end; ++k) {
    for (Index i = in_x.begin; i < in_x.end; ++i)
      random[i - in_x.begin] =
          random_at(family.seed, std::array{j, k % family.z.period, i % family.x.period});
    for (const Knots& knots : family.x.knots) {
      const Triple* const near = &random[knots.first - in_x.begin];
      const auto& [w0, w1, w2, w3] = knots.weights;
      for (int c = 0; c < kComponents; ++c)
        layer[c][n] = w0 * near[0][c] + w1 * near[1][c] + w2 * near[2][c] + w3 * near[3][c];
      ++n;
    }
  }
  return layer;
}

// Rises smoothly from 0 to 1 as x does, with no slope at either end.
double ramp(double x) {
  const double t = std::clamp(x, 0.0, 1.0);
  return t * t * (3 - 2 * t);
}

class Potential {
 public:
  Potential(const Case& settings, const Box& box)
      : settings_(settings),
        grid_(settings.grid),
        friction_(settings.flow.expected_friction_velocity),
        direction_(std::copysign(1.0, stirring_speed(settings))),
        wall_unit_(settings.flow.viscosity / friction_),
        box_(box),
        families_(families_of(settings, wall_unit_, box)) {}

  // A component at the corners of the block's cells, at height y: [k][i] from its first, both
  // inclusive.
  void fill(int component, double y, std::vector<double>& plane) {
    const std::size_t width = box_.x.size() + 1;
    plane.resize((box_.z.size() + 1) * width);
    for (Family& family : families_) blend_layers(family, shares_of(family, component, y), y);
    for (Index k = 0; k <= box_.z.size(); ++k) {
      terms_.clear();
      for (const Family& family : families_) {
        if (family.blended.empty()) continue;
        const Knots& in_z = family.z.knots[k];
        const double* const rows = &family.blended[(in_z.first - family.z.points().begin) * width];
        for (Index n = 0; n < 4; ++n) terms_.push_back({in_z.weights[n], rows + n * width});
      }
      weighted_sum(terms_, {&plane[k * width], width});
    }
  }

 private:
  // The weights of a family's three random fields in one component of A. The constants are fitted
  // to the Reynolds stresses and the dissipation of channels at Re_tau 180 to 1000.
  Triple shares_of(const Family& family, int component, double y) const {
    const double distance = (1 - y * y) / 2;  // from the wall when near it, and smooth at y = 0
    const double height = distance / family.size;
    const double plus = distance / wall_unit_;
    // u and w rise linearly from the wall, and v as the square.
    const double viscous =
        component == kV ? 1 - portable::exp(-plus / 8.5) : plus * plus / (plus * plus + 70);
    const double kolmogorov = wall_unit_ * std::sqrt(std::sqrt(0.41 * plus + 5));
    const double unresolved = ramp(family.size / cell_height_at(y) - 1);
    double scale = friction_ * family.size * viscous * unresolved *
                   portable::exp(-2.5 * kolmogorov / family.size) * std::sqrt((1 + y * y) / 2);
    if (component != kV) scale *= fade_at_lid(settings_, y);
    Triple shares{};
    if (family.habit == Habit::detached) {
      if (height > 0) scale *= 1.6 * ramp(height / 2) * portable::pow(height, -1.0 / 3);
      shares[component] = scale;
      return shares;
    }
    scale *= 6.8 * ramp(2 - height / 2.6);
    if (component != kV) {
      shares[component] = scale * height / (height + 2.5);
      return shares;
    }
    // v = dAx/dz + ... and u = -dAy/dz + ..., so a part of Ax in Ay lifts slow fluid from a wall.
    const double streaks = 1 + 1 / (1 + plus * plus / 260);
    shares[kU] = -direction_ * y * 0.63 * streaks * scale;
    shares[kV] = 0.38 * streaks * scale;
    return shares;
  }

  double cell_height_at(double y) const {
    const auto above = std::upper_bound(grid_.y_faces.begin(), grid_.y_faces.end() - 1, y);
    return grid_.dy(above - grid_.y_faces.begin() - 1);
  }

  // Leaves the blend empty where the family has no share.
  void blend_layers(Family& family, const Triple& shares, double y) {
    if (shares == Triple{}) return family.blended.clear();
    const Knots in_y(y / family.size);
    family.layers.erase(family.layers.begin(), family.layers.lower_bound(in_y.first));
    terms_.clear();
    for (Index j = 0; j < 4; ++j) {
      const Layer& layer = layer_of(family, in_y.first + j);
      for (int c = 0; c < kComponents; ++c)
        if (shares[c] != 0) terms_.push_back({in_y.weights[j] * shares[c], layer[c].data()});
      family.blended.resize(layer[0].size());
    }
    weighted_sum(terms_, family.blended);
  }

  const Case& settings_;
  const Grid& grid_;
  double friction_, direction_, wall_unit_;
  Box box_;
  std::vector<Family> families_;
  std::vector<Weighted> terms_;
};

}  // namespace

bool resolves_eddies(const Case& settings) {
  const double wall_unit = settings.flow.viscosity / settings.flow.expected_friction_velocity;
  const Grid& grid = settings.grid;
  const std::vector<Family> families = families_of(settings, wall_unit, {{0, 1}, {0, 1}, {0, 1}});
  // The largest come first. They begin where cells are lower than they are wide.
  for (Index j = 0; j < grid.ny() && !families.empty(); ++j)
    if (1.5 * grid.dy(j) < families.front().size) return true;
  return false;
}

// Ax and Az lie on the cells' faces in y, and Ay at their centres.
template <class Real>
void fill_with_eddies(const Case& settings, const VelocityOf<Real>& velocity) {
  const Grid& grid = settings.grid;
  const Box& box = velocity[kU].box;
  Potential potential(settings, box);
  const Index row = box.x.size() + 1;
  const double per_dx = 1 / grid.dx();
  const double per_dz = 1 / grid.dz();
  std::vector<double> ax, ay, az, ax_above, az_above;
  potential.fill(kU, grid.y_faces[box.y.begin], ax);
  potential.fill(kW, grid.y_faces[box.y.begin], az);
  for (Index j = box.y.begin; j < box.y.end; ++j) {
    potential.fill(kV, grid.y(j), ay);
    potential.fill(kU, grid.y_faces[j + 1], ax_above);
    potential.fill(kW, grid.y_faces[j + 1], az_above);
    const double per_dy = 1 / grid.dy(j);
    for (Index k = box.z.begin; k < box.z.end; ++k) {
      Real* u = velocity[kU].line(j, k);
      Real* v = velocity[kV].line(j, k);
      Real* w = velocity[kW].line(j, k);
      for (Index i = 0; i < box.x.size(); ++i) {
        const Index n = (k - box.z.begin) * row + i;
        u[i] = static_cast<Real>((az_above[n] - az[n]) * per_dy - (ay[n + row] - ay[n]) * per_dz);
        v[i] = static_cast<Real>((ax[n + row] - ax[n]) * per_dz - (az[n + 1] - az[n]) * per_dx);
        w[i] = static_cast<Real>((ay[n + 1] - ay[n]) * per_dx - (ax_above[n] - ax[n]) * per_dy);
      }
    }
    ax.swap(ax_above);
    az.swap(az_above);
  }
}
MILLRACE_IN_BOTH_PRECISIONS(fill_with_eddies);

}  // namespace millrace::inline physics
