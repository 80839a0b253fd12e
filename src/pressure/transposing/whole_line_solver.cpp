#include <optional>

#include "pressure/transposing/transposition.hpp"
#include "pressure/transposing/wall_normal_solver.hpp"

namespace millrace::inline pressure {
namespace {

class WholeLineSolver final : public WallNormalSolver {
 public:
  WholeLineSolver(const SpectralSystems& systems, const Box& box, Team& team)
      : systems_(systems),
        cells_{0, systems.y.whole().cells},
        loops_(team.threads, sweep_scratch_size(cells_.size())) {
    const Index slabs = team.layout.in_x();
    if (slabs == 1) return;
    std::vector<Box> as_slabs, as_lines;
    for (Index slab = 0; slab < slabs; ++slab) {
      as_slabs.push_back({cells_.part(slab, slabs), box.z, box.x});
      as_lines.push_back({cells_, box.z.part(slab, slabs), box.x});
    }
    transposition_.emplace(team, team.layout.along_x(team.rank()), as_slabs, as_lines);
  }

  void solve(const View& spectrum, RunningSum& sum) override {
    systems_.solve(transposition_ ? transposition_->forward(spectrum, sum) : spectrum, cells_,
                   loops_, sum);
    if (transposition_) transposition_->back(spectrum, sum);
  }

 private:
  const SpectralSystems& systems_;
  Range cells_;
  ScratchLoops loops_;
  std::optional<Transposition> transposition_;
};

}  // namespace

std::unique_ptr<WallNormalSolver> make_whole_line_solver(const SpectralSystems& systems,
                                                         const Box& box, Team& team) {
  return std::make_unique<WholeLineSolver>(systems, box, team);
}

}  // namespace millrace::inline pressure
