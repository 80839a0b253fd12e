// Cuts run across the whole grid, so a slow machine can be given less only by thinning its whole
// row or column. Each row and column then goes at the pace of its slowest member.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "planning/planner.hpp"
#include "planning/pressure_work.hpp"

namespace millrace {
namespace {

constexpr int kRounds = 8;

std::vector<Index> cuts_in_proportion(Index cells, const std::vector<double>& shares) {
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  const auto parts = static_cast<Index>(shares.size());
  std::vector<Index> cuts{0};
  double so_far = 0;
  for (Index part = 1; part < parts; ++part) {
    so_far += shares[part - 1];
    cuts.push_back(std::clamp<Index>(std::lround(cells * so_far / total),
                                     cuts.back() + kThinnestBlock,
                                     cells - (parts - part) * kThinnestBlock));
  }
  cuts.push_back(cells);
  return cuts;
}

// The largest heights that the present widths allow, or the reverse.
void recut(Layout& layout, std::span<const double> speeds, bool heights) {
  std::vector<double> shares(heights ? layout.rows() : layout.columns(), INFINITY);
  for (Rank rank; rank.value < layout.ranks(); ++rank) {
    const Index row = layout.row_of(rank), column = layout.column_of(rank);
    const Index across = (heights ? layout.z_range(column) : layout.y_range(row)).size();
    double& share = shares[heights ? row : column];
    share = std::min(share, speeds[rank.value] / across);
  }
  std::vector<Index>& cuts = heights ? layout.y_cuts : layout.z_cuts;
  cuts = cuts_in_proportion(cuts.back(), shares);
}

}  // namespace

Layout cut_by_speed(const Case& settings, const Layout& layout, std::span<const double> speeds,
                    const MachineFigures& machine) {
  Layout best = layout;
  double least = estimate(settings, best, machine, speeds).seconds_per_step;
  // Alternating between the two directions finds a local best, which depends on the first.
  for (const int first : {0, 1}) {
    Layout trial = Layout::even(settings.grid, layout.rows(), layout.columns(), layout.pressure,
                                layout.scheme);
    for (int round = first; round < first + kRounds; ++round) {
      recut(trial, speeds, round % 2 == 0);
      trial = with_fast_widths(trial);
      const double seconds = estimate(settings, trial, machine, speeds).seconds_per_step;
      if (seconds >= least) continue;
      best = trial;
      least = seconds;
    }
  }
  return best;
}

}  // namespace millrace
