#include "stepping/array_sums.hpp"

#include <atomic>
#include <numeric>

#include "base/wrong_bits.hpp"

namespace millrace::inline stepping {

template <class Real>
ArraySums<Real>::ArraySums(const BasicView<Real>& view, const Box& filled,
                           std::span<const Tile> tiles, Index depth, std::string name)
    : view_(view),
      filled_(filled),
      name_(std::move(name)),
      cells_(view.box.y.size() + 2),
      rims_(cells_.size() * tiles.size()) {
  for (const Tile& tile : tiles) {
    const Box read =
        filled.intersect({filled.y, with_margins(tile.z, depth), with_margins(tile.x, depth)});
    rim_boxes_.push_back({{{read.y, {read.z.begin, tile.z.begin}, read.x},
                           {read.y, tile.z, {read.x.begin, tile.x.begin}},
                           {read.y, tile.z, {tile.x.end, read.x.end}},
                           {read.y, {tile.z.end, read.z.end}, read.x}}});
  }
}

template <class Real>
BitSum<Real> ArraySums<Real>::read_cells(Index j) const {
  return plane_bits(view_, j, std::span(&view_.box, 1));
}

template <class Real>
BitSum<Real> ArraySums<Real>::read_rim(Index j, Index tile, const Box& within) const {
  BitSum<Real> sum = 0;
  for (const Box& side : rim_boxes_[tile]) {
    const Range z = side.z.intersect(within.z), x = side.x.intersect(within.x);
    if (z.empty() || x.empty()) continue;
    const Box part{side.y, z, x};
    sum += plane_bits(view_, j, std::span(&part, 1));
  }
  return sum;
}

template <class Real>
void ArraySums<Real>::take_rims(Index j, const Box& within) {
  for (Index tile = 0; tile < std::ssize(rim_boxes_); ++tile)
    rims_[place_of(j, tile)] = read_rim(j, tile, within);
}

template <class Real>
void ArraySums<Real>::add_rims(Index j, const Box& within) {
  for (Index tile = 0; tile < std::ssize(rim_boxes_); ++tile)
    if (const BitSum<Real> more = read_rim(j, tile, within); more != 0)
      std::atomic_ref(rims_[place_of(j, tile)]).fetch_add(more, std::memory_order_relaxed);
}

template <class Real>
bool ArraySums<Real>::rims_hold(Index j) const {
  for (Index tile = 0; tile < std::ssize(rim_boxes_); ++tile)
    if (plane_bits(view_, j, std::span<const Box>(rim_boxes_[tile])) != rims_[place_of(j, tile)])
      return false;
  return true;
}

template <class Real>
BitSum<Real> ArraySums<Real>::all_cells() const {
  return std::accumulate(cells_.begin(), cells_.end(), BitSum<Real>{0});
}

template <class Real>
void ArraySums<Real>::reject() const {
  throw WrongBits(name_);
}

template <class Real>
void ArraySums<Real>::verify(bool ghosts, ThreadPool& threads) const {
  const Range y = ghosts ? filled_.y : view_.box.y;
  std::atomic<bool> sound = true;
  threads.for_each(y.size(), [&](Index n, int) {
    const Index j = y.begin + n;
    if (read_cells(j) != cells(j) || (ghosts && !rims_hold(j))) sound = false;
  });
  if (!sound) reject();
}

template <class Real>
std::size_t RestingSums<Real>::place_of(const BasicView<Real>& array) const {
  for (std::size_t n = 0; n < all_.size(); ++n)
    if (all_[n].view().first == array.first) return n;
  throw WrongBits("the address of an array");
}

template class ArraySums<double>;
template class ArraySums<float>;
template class RestingSums<double>;
template class RestingSums<float>;

}  // namespace millrace::inline stepping
