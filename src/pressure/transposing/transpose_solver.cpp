// The ranks along x first trade their pencils for slabs that are whole in x, and those along z then
// trade the slabs' spectra for lines that are whole in z.
#include "pressure/transposing/transpose_solver.hpp"

#include <atomic>
#include <optional>

#include "base/wrong_bits.hpp"
#include "grid/shift.hpp"
#include "grid/view_sums.hpp"
#include "kernels/fft/real_fft.hpp"
#include "pressure/transposing/received.hpp"
#include "pressure/transposing/transposition.hpp"
#include "pressure/transposing/wall_normal_solver.hpp"

namespace millrace::inline pressure {
namespace {

enum class Direction { forward, inverse };

SpectralSystems systems_of(const Grid& grid, std::span<const double> weight, const Fft& z_fft) {
  std::vector<double> z_shifts(grid.nz);
  for (Index k = 0; k < grid.nz; ++k)
    z_shifts[z_fft.place(k)] = shift_of_wavenumber(k, grid.nz, grid.dz());
  return {WallNormalOperator(grid, weight), streamwise_shifts(grid), z_shifts,
          1 / static_cast<double>(grid.nx * grid.nz)};
}

class TransposeSolver final : public PressureSolver<double> {
 public:
  TransposeSolver(const Grid& grid, std::span<const double> weight, Team& team)
      : team_(team),
        nx_(grid.nx),
        line_room_(spectrum_bundles(grid.nx) * kBundle),
        x_fft_(grid.nx),
        z_fft_(grid.nz),
        loops_(team.threads, std::max(x_fft_.scratch_size(), z_fft_.scratch_size())),
        systems_(systems_of(grid, weight, z_fft_)),
        ghost_tags_{team.mesh.new_tag(), team.mesh.new_tag(), team.mesh.new_tag(),
                    team.mesh.new_tag()} {
    const Layout& layout = team.layout;
    const Box block = layout.block(team.rank(), grid);
    const Index line = kLaneCount + spectrum_bundles(block.x.size()) * kBundle;
    const Index plane = (block.z.size() + 2) * line;
    storage_ = Buffer(grid.ny() * plane + 2 * kLaneCount);
    field_ = {&storage_[line + kLaneCount], block, plane, line};

    std::vector<Box> pencils, slabs, lines, spectra;
    for (Index place = 0; place < layout.in_x(); ++place) {
      pencils.push_back({block.y, block.z, layout.x_range(place)});
      slabs.push_back({block.y.part(place, layout.in_x()), block.z, {0, grid.nx}});
    }
    if (layout.in_x() > 1)
      to_slabs_.emplace(team, layout.along_x(team.rank()), pencils, slabs, line_room_);
    const Range y = slabs[team.x_place()].y;
    for (Index place = 0; place < layout.in_z(); ++place) {
      const Range share = Range{0, line_room_ / kBundle}.part(place, layout.in_z());
      lines.push_back({y, layout.z_range(place), {0, line_room_}});
      spectra.push_back({y, {0, grid.nz}, {share.begin * kBundle, share.end * kBundle}});
    }
    if (layout.in_z() > 1) to_whole_z_.emplace(team, layout.along_z(team.rank()), lines, spectra);
    y_solver_ =
        (is_partitioned(layout, grid.ny()) ? make_partitioned_solver : make_whole_line_solver)(
            systems_, spectra[team.z_place()], team);
  }

  View field() override { return field_; }

  BitSum<double> solve(std::optional<BitSum<double>> of_source) override {
    RunningSum sum(sum_of_cells());
    if (of_source) require_same_sum(sum.value(), *of_source, kPressureSource);
    View slab = to_slabs_ ? to_slabs_->forward(field_, sum) : field_;
    slab.box.x = {0, line_room_};
    transform_x(Direction::forward, slab, sum);
    const View spectrum = to_whole_z_ ? to_whole_z_->forward(slab, sum) : slab;
    transform_z(Direction::forward, spectrum, sum);
    solve_y(spectrum, sum);
    transform_z(Direction::inverse, spectrum, sum);
    if (to_whole_z_) to_whole_z_->back(slab, sum);
    transform_x(Direction::inverse, slab, sum);
    if (to_slabs_) to_slabs_->back(field_, sum);
    fill_ghosts(sum);
    const BitSum<double> left = sum_of_cells() + sum_of_ghosts(field_, field_.box.y);
    require_same_sum(left, sum.value(), "the transposing solve of the pressure");
    return left;
  }

 private:
  BitSum<double> sum_of_cells() const {
    std::atomic<BitSum<double>> sum = 0;
    team_.threads.for_each(field_.box.y.size(), [&](Index j, int) {
      sum += bit_sum(field_, {j, j + 1});
    });
    return sum;
  }

  void transform_x(Direction direction, const View& slab, RunningSum& sum) {
    const Profile::Phase phase(team_.profile, "pressure: transform");
    const Range z = slab.box.z;
    loops_.for_each(slab.box.y.size(), [&](Index plane, double* scratch) {
      for (Index k = z.begin; k < z.end; k += kLaneCount) {
        RealFft::Lines lines;
        for (Index n = 0; n < kLaneCount; ++n)
          lines[n] = slab.line(slab.box.y.begin + plane, std::min(k + n, z.end - 1));
        const Range y{slab.box.y.begin + plane, slab.box.y.begin + plane + 1};
        const View modes = slab.sub({y, z.intersect({k, k + kLaneCount}), slab.box.x});
        const View cells = slab.sub({y, modes.box.z, {0, nx_}});
        if (direction == Direction::forward) {
          sum.change(cells, modes, [&] { x_fft_.forward(lines, {lines}, scratch); });
        } else {
          sum.change(modes, cells, [&] { x_fft_.inverse({lines}, lines, scratch); });
        }
      }
    });
  }

  void transform_z(Direction direction, const View& spectrum, RunningSum& sum) {
    const Profile::Phase phase(team_.profile, "pressure: transform");
    loops_.for_each(spectrum.box.y.size(), [&](Index plane, double* scratch) {
      const Box& box = spectrum.box;
      const Index j = box.y.begin + plane;
      for (Index i = box.x.begin; i < box.x.end; i += kBundle) {
        const View own = spectrum.sub({{j, j + 1}, box.z, {i, i + kBundle}});
        const Bundles along_z{own.first, own.stride_z};
        sum.change(own, own, [&] {
          if (direction == Direction::forward) {
            z_fft_.forward(along_z, along_z, scratch);
          } else {
            z_fft_.inverse(along_z, along_z, scratch);
          }
        });
      }
    });
  }

  void solve_y(const View& spectrum, RunningSum& sum) {
    const Profile::Phase phase(team_.profile, "pressure: sweep");
    y_solver_->solve(spectrum, sum);
  }

  // The outermost layer of cells on one side of the block, or else the ghosts beyond it.
  View layer(Shift side, bool ghosts) const {
    Box box = field_.box;
    Range& across = side.x != 0 ? box.x : box.z;
    const Index outwards = side.x + side.z;
    const Index at = (outwards > 0 ? across.end - 1 : across.begin) + (ghosts ? outwards : 0);
    across = {at, at + 1};
    return field_.sub(box);
  }

  void fill_ghosts(RunningSum& sum) {
    const Profile::Phase phase(team_.profile, "pressure: ghosts");
    const auto neighbour = [&](Shift side) {
      return team_.layout.rank(team_.x_place() + side.x, team_.z_place() + side.z);
    };
    for (std::size_t n = 0; n < kGhostSides.size(); ++n) {
      const View cells = layer(-kGhostSides[n], false);
      Message message = team_.mesh.allocate_doubles(cells.box.size());
      copy_overlap(cells, View::packed(message.doubles().data(), cells.box));
      team_.mesh.send(neighbour(-kGhostSides[n]), ghost_tags_[n], std::move(message));
    }
    for (std::size_t n = 0; n < kGhostSides.size(); ++n) {
      const View ghosts = layer(kGhostSides[n], true);
      const Message message = team_.mesh.receive(neighbour(kGhostSides[n]), ghost_tags_[n]);
      const View got = View::packed(doubles_in(message, ghosts.box.size()), ghosts.box);
      sum.add(got);
      copy_overlap(got, ghosts);
    }
  }

  static constexpr std::array kGhostSides{-along(kU), -along(kW), along(kU), along(kW)};

  Team& team_;
  Index nx_;
  Index line_room_;  // for a whole line's spectrum
  RealFft x_fft_;
  Fft z_fft_;
  ScratchLoops loops_;
  SpectralSystems systems_;
  std::array<Tag, kGhostSides.size()> ghost_tags_;
  Buffer storage_;
  View field_;
  std::optional<Transposition> to_slabs_, to_whole_z_;
  std::unique_ptr<WallNormalSolver> y_solver_;
};

}  // namespace

std::unique_ptr<PressureSolver<double>> make_transpose_solver(const Grid& grid,
                                                              std::span<const double> weight,
                                                              Team& team) {
  return std::make_unique<TransposeSolver>(grid, weight, team);
}

}  // namespace millrace::inline pressure
