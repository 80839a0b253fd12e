#include "stepping/sweep_check.hpp"

#include "base/wrong_bits.hpp"

namespace millrace::inline stepping {

template <class Real>
void SweepCheck<Real>::begin() {
  count_ = 0;
  std::ranges::fill(tallies_, Tally{});
}

template <class Real>
std::size_t SweepCheck<Real>::place_of(const BasicView<Real>& array) const {
  std::size_t n = 0;
  while (n + 1 < count_ && inputs_[n]->view().first != array.first) ++n;
  return n;
}

template <class Real>
void SweepCheck<Real>::after_reading(const ArraySums<Real>& sums, const Tile& tile, Index j,
                                     FramedBits<Real> found, int thread) {
  Tally& tally = tallies_[thread];
  auto& totals = sums.view().box.y.contains(j) ? tally.cells : tally.beyond_walls;
  totals[place_of(sums.view())] += found.inner;
  if (found.frame != sums.rim(j, tile)) tally.damaged = &sums;
}

template <class Real>
DeliveredBits<Real> SweepCheck<Real>::finish() const {
  Tally all;
  for (const Tally& tally : tallies_) {
    if (tally.damaged != nullptr) tally.damaged->reject();
    if (tally.has_wrong_sheet) throw WrongBits("the results of a stage");
    for (std::size_t n = 0; n < count_; ++n) {
      all.cells[n] += tally.cells[n];
      all.beyond_walls[n] += tally.beyond_walls[n];
    }
    all.delivered.add(tally.delivered);
  }
  for (std::size_t n = 0; n < count_; ++n) {
    const ArraySums<Real>& sums = *inputs_[n];
    const BitSum<Real> beyond_walls = sums.cells(-1) + sums.cells(sums.view().box.y.end);
    if (all.beyond_walls[n] != beyond_walls || all.cells[n] != sums.all_cells() - beyond_walls)
      sums.reject();
  }
  return all.delivered;
}

template class SweepCheck<double>;
template class SweepCheck<float>;

}  // namespace millrace::inline stepping
