#include "pressure/transposing/transpose_solver.hpp"

#include <optional>

#include "pressure/ghost_lines.hpp"
#include "pressure/streamwise_transform.hpp"
#include "pressure/transposing/transposition.hpp"
#include "pressure/transposing/wall_normal_solver.hpp"

namespace millrace::inline pressure {
namespace {

SpectralSystems systems_of(const Grid& grid, const Fft& z_fft) {
  std::vector<double> z_shifts(grid.nz);
  for (Index k = 0; k < grid.nz; ++k)
    z_shifts[z_fft.place(k)] = shift_of_wave(k, grid.nz, grid.dz());
  return {WallNormalOperator(grid), streamwise_shifts(grid), z_shifts,
          1 / static_cast<double>(grid.nx * grid.nz)};
}

class TransposeSolver final : public PressureSolver {
 public:
  TransposeSolver(const Grid& grid, Team& team)
      : team_(team),
        line_bundles_(spectrum_bundles(grid.nx)),
        x_transform_(grid.nx, team.threads),
        z_fft_(grid.nz),
        loops_(team.threads, std::max(x_transform_.scratch_size(), z_fft_.scratch_size())),
        systems_(systems_of(grid, z_fft_)),
        ghosts_{GhostLines(team, GhostLines::Side::below),
                GhostLines(team, GhostLines::Side::behind)} {
    const Layout& layout = team.layout;
    std::vector<Box> blocks, spectra;
    for (Index column = 0; column < layout.columns(); ++column) {
      const Range y = layout.y_range(team.row());
      const Range share = Range{0, line_bundles_}.part(column, layout.columns());
      blocks.push_back({y, layout.z_range(column), {0, line_bundles_ * kBundle}});
      spectra.push_back({y, {0, grid.nz}, {share.begin * kBundle, share.end * kBundle}});
    }
    if (layout.columns() > 1)
      transposition_.emplace(team, layout.row_group(team.rank()), blocks, spectra);
    const bool partitioned = layout.rows() > 1 && layout.pressure != PressureMethod::transpose4;
    y_solver_ = (partitioned ? make_partitioned_solver : make_whole_line_solver)(
        systems_, spectra[team.column()], team);
  }

  void solve(const View& field) override {
    const View lines = as_bundles(field);
    if (transposition_) {
      transform_x(Direction::forward, field);
      const View spectrum = transposition_->forward(lines);
      transform_z(Direction::forward, spectrum);
      solve_y(spectrum);
      transform_z(Direction::inverse, spectrum);
      transposition_->back(lines);
      transform_x(Direction::inverse, field);
    } else {
      transform_planes(Direction::forward, field);
      solve_y(lines);
      transform_planes(Direction::inverse, field);
    }
    for (GhostLines& ghosts : ghosts_) ghosts.send(Spectrum::within(field));
    for (GhostLines& ghosts : ghosts_) ghosts.receive(Spectrum::within(field));
  }

 private:
  View as_bundles(View field) const {
    field.box.x = {0, line_bundles_ * kBundle};
    return field;
  }

  void transform_x(Direction direction, const View& field) {
    const Profile::Phase phase(team_.profile, "pressure: transform");
    x_transform_.apply(direction, field, Spectrum::within(field));
  }

  void transform_z(Direction direction, const View& spectrum) {
    const Profile::Phase phase(team_.profile, "pressure: transform");
    loops_.for_each(spectrum.box.y.size(), [&](Index plane, double* scratch) {
      transform_plane_z(direction, spectrum, plane, scratch);
    });
  }

  void transform_plane_z(Direction direction, const View& spectrum, Index plane, double* scratch) {
    for (Index i = 0; i < spectrum.box.x.size(); i += kBundle) {
      const Bundles along_z{spectrum.first + plane * spectrum.stride_y + i, spectrum.stride_z};
      const BundleLines next = BundleLines::dealt({along_z.first + kBundle, along_z.stride});
      const Prefetch upcoming{&next, 0, z_fft_.size()};
      if (direction == Direction::forward) {
        z_fft_.forward(along_z, along_z, scratch, upcoming);
      } else {
        z_fft_.inverse(along_z, along_z, scratch, upcoming);
      }
    }
  }

  // Both transforms of a plane, while it is in cache.
  void transform_planes(Direction direction, const View& field) {
    const Profile::Phase phase(team_.profile, "pressure: transform");
    const Index nz = z_fft_.size();
    const View lines = as_bundles(field);
    loops_.for_each(lines.box.y.size(), [&](Index plane, double* scratch) {
      if (direction == Direction::inverse) transform_plane_z(direction, lines, plane, scratch);
      x_transform_.apply(direction, field, Spectrum::within(field), {plane * nz, (plane + 1) * nz},
                         scratch);
      if (direction == Direction::forward) transform_plane_z(direction, lines, plane, scratch);
    });
  }

  void solve_y(const View& spectrum) {
    const Profile::Phase phase(team_.profile, "pressure: sweep");
    y_solver_->solve(spectrum);
  }

  Team& team_;
  Index line_bundles_;
  StreamwiseTransform x_transform_;
  Fft z_fft_;
  ScratchLoops loops_;
  SpectralSystems systems_;
  std::array<GhostLines, 2> ghosts_;
  std::optional<Transposition> transposition_;
  std::unique_ptr<WallNormalSolver> y_solver_;
};

}  // namespace

std::unique_ptr<PressureSolver> make_transpose_solver(const Grid& grid, Team& team) {
  return std::make_unique<TransposeSolver>(grid, team);
}

}  // namespace millrace::inline pressure
