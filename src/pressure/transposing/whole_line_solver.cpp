#include <optional>

#include "pressure/transposing/transposition.hpp"
#include "pressure/transposing/wall_normal_solver.hpp"

namespace millrace::inline pressure {
namespace {

class WholeLineSolver final : public WallNormalSolver {
 public:
  WholeLineSolver(const SpectralSystems& systems, const Box& box, Team& team)
      : systems_(systems),
        cells_{0, team.layout.y_cuts.back()},
        loops_(team.threads, sweep_scratch_size(cells_.size())) {
    const Index rows = team.layout.rows();
    if (rows == 1) return;
    std::vector<Box> blocks, lines;
    for (Index row = 0; row < rows; ++row) {
      blocks.push_back({team.layout.y_range(row), box.z, box.x});
      lines.push_back({cells_, box.z.part(row, rows), box.x});
    }
    transposition_.emplace(team, team.layout.column_group(team.rank()), blocks, lines);
  }

  void solve(const View& spectrum) override {
    systems_.solve(transposition_ ? transposition_->forward(spectrum) : spectrum, cells_, loops_);
    if (transposition_) transposition_->back(spectrum);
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
