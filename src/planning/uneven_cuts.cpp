// Cuts run across the whole grid, so a slow machine can be given less only by thinning its whole
// row or column. Each row and column then goes at the pace of its slowest member.
#include "planning/uneven_cuts.hpp"

#include <algorithm>
#include <numeric>
#include <queue>

namespace millrace::inline planning {
namespace {

// Of the time that traffic takes on a link: measured on one-core machines, and on one host.
constexpr double kCoreShare = 0.56;
constexpr double kCoreShareOnOneHost = 0.05;
// Part of a block's time does not shrink with it, so each round goes only most of the way.
constexpr int kRoundsEachWay = 3;

// Gives each cell in turn to the part that would then finish first.
std::vector<Index> share_out(Index cells, const std::vector<double>& seconds_a_cell) {
  const Index parts = std::ssize(seconds_a_cell);
  std::vector<Index> cuts(parts + 1, kThinnestBlock);
  using Offer = std::pair<double, Index>;
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers;
  const auto offer = [&](Index part) {
    offers.emplace(seconds_a_cell[part] * static_cast<double>(cuts[part + 1] + 1), part);
  };
  for (Index part = 0; part < parts; ++part) offer(part);
  for (Index left = cells - parts * kThinnestBlock; left > 0; --left) {
    const Index part = offers.top().second;
    offers.pop();
    ++cuts[part + 1];
    offer(part);
  }
  cuts[0] = 0;
  std::partial_sum(cuts.begin(), cuts.end(), cuts.begin());
  return cuts;
}

void recut(Layout& layout, const BusyModel& model, std::span<const double> costs, bool heights) {
  std::vector<Index>& cuts = heights ? layout.y_cuts : layout.z_cuts;
  if (cuts.size() == 2) return;
  const std::vector<double> work = model.of(layout);
  std::vector<double> seconds_a_cell(cuts.size() - 1);
  for (Rank rank; rank.value < layout.ranks(); ++rank) {
    const Index part = heights ? layout.row_of(rank) : layout.column_of(rank);
    const auto cells = static_cast<double>(cuts[part + 1] - cuts[part]);
    seconds_a_cell[part] =
        std::max(seconds_a_cell[part], costs[rank.value] * work[rank.value] / cells);
  }
  cuts = share_out(cuts.back(), seconds_a_cell);
}

}  // namespace

BusyModel::BusyModel(const Case& settings, const Layout& layout, const MachineFigures& machine,
                     bool one_host)
    : model_(settings, layout),
      machine_(machine),
      core_share_(one_host ? kCoreShareOnOneHost : kCoreShare) {}

double BusyModel::price(const Work& work) const {
  return work.arithmetic_seconds / machine_.arithmetic_speed +
         core_share_ * (work.bytes / machine_.network_bytes_per_second +
                        work.messages * machine_.message_seconds);
}

std::vector<double> BusyModel::of(const Layout& layout) const {
  std::vector<double> seconds;
  seconds.reserve(layout.ranks());
  for (const Work& work : model_.of(layout)) seconds.push_back(price(work));
  return seconds;
}

Layout cut_by_cost(Layout layout, const BusyModel& model, std::span<const double> costs,
                   bool heights_first) {
  for (const bool heights : {heights_first, !heights_first})
    for (int round = 0; round < kRoundsEachWay; ++round) recut(layout, model, costs, heights);
  recut(layout, model, costs, heights_first);
  return layout;
}

}  // namespace millrace::inline planning
