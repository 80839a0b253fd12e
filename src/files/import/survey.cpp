#include "files/import/survey.hpp"

#include <Eigen/Dense>
#include <array>
#include <cmath>
#include <numbers>

#include "analysis/cubic.hpp"
#include "files/import/filled_ground.hpp"

namespace millrace::inline files {
namespace {

constexpr Index kMostCoarseCells = 32;
constexpr Index kPlanesToWall = 3;
// Another reading of a field is the true one if it leaves this share of the divergence's square. An
// interpolated field is not free of divergence on any reading.
constexpr double kFarLess = 0.4;
constexpr double kRounding = 1e-6;

using Plane = Eigen::Array<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;  // z, then x

// The orthonormal Hartley transform, whose rows are eigenvectors of the periodic second difference.
Eigen::MatrixXd hartley(Index cells) {
  const auto count = static_cast<double>(cells);
  return Eigen::MatrixXd::NullaryExpr(cells, cells, [&](Index mode, Index cell) {
    const double angle = 2 * std::numbers::pi * static_cast<double>(mode * cell) / count;
    return (std::cos(angle) + std::sin(angle)) / std::sqrt(count);
  });
}

double squared_wavenumber(Index mode, Index cells, double length) {
  const auto count = static_cast<double>(cells);
  return std::pow(
      2 * count / length * std::sin(std::numbers::pi * static_cast<double>(mode) / count), 2);
}

Plane patch_means(const Plane& values, Index in_z, Index in_x) {
  return Plane::NullaryExpr(in_z, in_x, [&](Index n, Index m) {
    const Range z = Range{0, values.rows()}.part(n, in_z);
    const Range x = Range{0, values.cols()}.part(m, in_x);
    return values.block(z.begin, x.begin, z.size(), x.size()).mean();
  });
}

// The energy of the projection's correction, for a divergence averaged over coarse cells in x and
// z. For each mode it is d' inverse(A) d, with A tridiagonal in y, which forward elimination gives
// while holding one plane. The mean mode is left out.
class CoarseProjection {
 public:
  explicit CoarseProjection(const Grid& grid)
      : grid_(grid),
        along_z_(hartley(std::min(grid.nz, kMostCoarseCells))),
        along_x_(hartley(std::min(grid.nx, kMostCoarseCells))),
        wavenumbers_(along_z_.rows(), along_x_.rows()) {
    for (Index n = 0; n < along_z_.rows(); ++n)
      for (Index m = 0; m < along_x_.rows(); ++m)
        wavenumbers_(n, m) = squared_wavenumber(n, along_z_.rows(), grid.lz) +
                             squared_wavenumber(m, along_x_.rows(), grid.lx);
    wavenumbers_(0, 0) = 1;
  }

  // For j = 0, 1, ...
  void add(Index j, const Plane& divergence) {
    const Eigen::MatrixXd coarse = patch_means(divergence, along_z_.rows(), along_x_.rows());
    Plane source = grid_.dy(j) * (along_z_ * coarse * along_x_).array();
    source(0, 0) = 0;
    const double below = j > 0 ? 1 / grid_.gap(j) : 0;
    const double above = j + 1 < grid_.ny() ? 1 / grid_.gap(j + 1) : 0;
    Plane pivot = grid_.dy(j) * wavenumbers_ + below + above;
    if (j > 0) {
      source += below * source_ / pivot_;
      pivot -= below * below / pivot_;
    }
    energy_ += (source.square() / pivot).mean();
    source_ = source;
    pivot_ = pivot;
  }

  // The square of the correction, integrated over y.
  double energy() const { return energy_; }

 private:
  const Grid& grid_;
  Eigen::MatrixXd along_z_, along_x_;
  Plane wavenumbers_, source_, pivot_;
  double energy_ = 0;
};

// The velocity in one layer of cells.
struct Layer {
  Plane u, v, v_above, w;

  // du/dx, dv/dy and dw/dz, perhaps with the axes exchanged.
  template <bool kExchanged>
  std::array<Plane, 3> divergence_terms(const Grid& grid, Index j) const {
    const auto at = [](const Plane& plane, Index k, Index i) {
      return kExchanged ? plane(i, k) : plane(k, i);
    };
    const double per_x = 1 / grid.dx(), per_y = 1 / grid.dy(j), per_z = 1 / grid.dz();
    std::array<Plane, 3> terms;
    for (Plane& term : terms) term.resize(u.rows(), u.cols());
    for (Index k = 0; k < u.rows(); ++k)
      for (Index i = 0, next_k = k + 1 == grid.nz ? 0 : k + 1; i < grid.nx; ++i) {
        terms[0](k, i) = (at(u, k, i + 1 == grid.nx ? 0 : i + 1) - at(u, k, i)) * per_x;
        terms[1](k, i) = (at(v_above, k, i) - at(v, k, i)) * per_y;
        terms[2](k, i) = (at(w, next_k, i) - at(w, k, i)) * per_z;
      }
    return terms;
  }
};

Plane sum_of(const std::array<Plane, 3>& terms) { return terms[0] + terms[1] + terms[2]; }

// The share of the plane j in a parabola that leads to the lower wall.
double weight_at_wall(const Grid& grid, Index j) {
  return lagrange_weight(j, {0, std::min(kPlanesToWall, grid.ny())}, -1,
                         [&](Index n) { return grid.y(n); });
}

double rms_about_mean(const Plane& values) {
  return std::sqrt((values - values.mean()).square().mean());
}

// Those along x that have fluid, in all of which it is 0.
Index empty_lines(const Plane& u) {
  return ((u == 0).rowwise().any() && (u == 0 || u == kZeroInGround).rowwise().all()).count();
}

void read_plane(ArraySource& velocity, const char* name, Index j, Plane& into) {
  velocity.read(name, View::packed(into.data(), {{j, j + 1}, {0, into.rows()}, {0, into.cols()}}));
}

void look_for_spike(const char* name, const Plane& values, double spacing, Index j,
                    const Plane& divergence, Survey::Spike& spike) {
  for (Index k = 0; k < divergence.rows(); ++k)
    for (Index i = 0; i < divergence.cols(); ++i)
      if (const double speed = std::abs(values(k, i));
          speed > std::abs(spike.value) && std::abs(divergence(k, i)) * spacing > speed / 2)
        spike = {name, j, k, i, values(k, i)};
}

}  // namespace

Survey survey_of(const Grid& grid, ArraySource& velocity, bool walls_blow) {
  const Index ny = grid.ny(), lines = grid.nz;
  const bool may_be_transposed = grid.nx == grid.nz;
  const auto zeros = Plane::Zero(lines, grid.nx);
  Layer layer{zeros, zeros, zeros, zeros};
  Plane u_at_wall = zeros, w_at_wall = zeros;
  CoarseProjection coarse(grid);
  Survey survey;
  std::array<double, 3> upper_energy{};
  double mean_energy = 0, fine_energy = 0, exchanged_energy = 0, normal_energy = 0,
         lower_energy = 0, centred_energy = 0;
  if (walls_blow) read_plane(velocity, "v", 0, layer.v_above);
  for (Index j = 0; j < ny; ++j) {
    std::swap(layer.v, layer.v_above);
    read_plane(velocity, "u", j, layer.u);
    read_plane(velocity, "w", j, layer.w);
    if (j + 1 < ny || walls_blow)
      read_plane(velocity, "v", j + 1, layer.v_above);
    else
      layer.v_above = zeros;

    survey.mean_u.push_back(layer.u.mean());
    survey.mean_w.push_back(layer.w.mean());
    if (j < kPlanesToWall) {
      u_at_wall += weight_at_wall(grid, j) * layer.u;
      w_at_wall += weight_at_wall(grid, j) * layer.w;
    }
    survey.bulk_velocity += survey.mean_u.back() * grid.dy(j);
    survey.rms_u += layer.u.square().mean() * grid.dy(j);
    if (j > 0 && j + 1 < ny) survey.empty_share += static_cast<double>(empty_lines(layer.u));
    survey.rms_speed += (layer.u.square().mean() + layer.w.square().mean()) * grid.dy(j);
    const std::array<Plane, 3> terms = layer.divergence_terms<false>(grid, j);
    const Plane divergence = sum_of(terms);
    look_for_spike("u", layer.u, grid.dx(), j, divergence, survey.spike);
    look_for_spike("v", layer.v, grid.dy(j), j, divergence, survey.spike);
    look_for_spike("w", layer.w, grid.dz(), j, divergence, survey.spike);

    coarse.add(j, divergence);
    mean_energy += std::pow(layer.v.mean(), 2) * grid.gap(j);
    // Twice its diagonal bounds the Laplacian, so this is a lower bound that sees every scale.
    const double diagonal = 2 / std::pow(grid.dx(), 2) + 2 / std::pow(grid.dz(), 2) +
                            (1 / grid.gap(j) + 1 / grid.gap(j + 1)) / grid.dy(j);
    const double weight = grid.dy(j) / (2 * diagonal);
    fine_energy += weight * divergence.square().mean();
    for (std::size_t a = 0; a < terms.size(); ++a)
      for (std::size_t b = 0; b < terms.size(); ++b)
        survey.divergence_terms[a][b] += weight * (terms[a] * terms[b]).mean();
    const auto energy_of = [&](const Plane& along_x, const Plane& along_z) {
      return weight * (along_x + terms[1] + along_z).bottomRows(lines - 1).square().mean();
    };
    Plane upper_x(lines, grid.nx), upper_z(lines, grid.nx);
    upper_x << terms[0].rightCols(1), terms[0].leftCols(grid.nx - 1);
    upper_z << terms[2].bottomRows(1), terms[2].topRows(lines - 1);
    lower_energy += energy_of(terms[0], terms[2]);
    upper_energy[0] += energy_of(upper_x, terms[2]);
    upper_energy[1] += energy_of(terms[0], upper_z);
    upper_energy[2] += energy_of(upper_x, upper_z);
    centred_energy += energy_of((terms[0] + upper_x) / 2, (terms[2] + upper_z) / 2);
    normal_energy += weight * terms[1].square().mean();
    if (!may_be_transposed) continue;
    exchanged_energy += weight * sum_of(layer.divergence_terms<true>(grid, j)).square().mean();
  }
  const double height = grid.y_faces.back() - grid.y_faces.front();
  survey.noise_at_wall = {rms_about_mean(u_at_wall), rms_about_mean(w_at_wall)};
  survey.bulk_velocity /= height;
  survey.rms_u = std::sqrt(survey.rms_u / height);
  survey.rms_speed = std::sqrt(survey.rms_speed / height);
  survey.empty_share /= static_cast<double>(ny * lines);
  survey.projection_change =
      std::sqrt(std::max(mean_energy + coarse.energy(), fine_energy) / height);
  // dv/dy must take part in the balance, or any u(x) would count.
  survey.is_transposed =
      may_be_transposed && exchanged_energy < kFarLess * std::min(fine_energy, normal_energy);
  const bool has_divergence = std::sqrt(lower_energy) > kRounding * survey.rms_speed;
  survey.is_at_centres =
      has_divergence && centred_energy < kFarLess * std::min(lower_energy, normal_energy);
  if (const auto best = std::ranges::min_element(upper_energy);
      *best < kFarLess * lower_energy && has_divergence)
    survey.on_upper_faces = std::array{"u", "w", "u and w"}.at(best - upper_energy.begin());
  return survey;
}

}  // namespace millrace::inline files
