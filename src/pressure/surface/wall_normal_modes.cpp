#include "pressure/surface/wall_normal_modes.hpp"

#include <algorithm>
#include <numbers>

#include "kernels/tridiagonal/ladder_modes.hpp"

namespace millrace::inline pressure {

WallNormalModes::WallNormalModes(const Ladder& channel) : cells_(channel.cells) {
  std::vector<double> dy(channel.dy, channel.dy + cells_);
  std::vector<double> link(channel.link, channel.link + cells_ + 1);
  if (!std::equal(dy.begin(), dy.end(), dy.rbegin())) {
    add_family(channel, false, 1);
    return;
  }
  // Even modes have no flux through the middle of the channel, and odd ones vanish there.
  const Index half = cells_ / 2, even_cells = cells_ - half;
  const double middle_link = even_cells == half ? 2 * link[half] : link[half];
  if (even_cells > half) dy[half] /= 2;
  link[even_cells] = 0;
  add_family({even_cells, dy.data(), link.data()}, false, 1 / std::numbers::sqrt2);
  link[half] = middle_link;
  add_family({half, dy.data(), link.data()}, true, 1 / std::numbers::sqrt2);
}

void WallNormalModes::add_family(const Ladder& ladder, bool mirrored, double scale) {
  const Index size = ladder.cells, first = std::ssize(eigenvalues_);
  Family& family = families_.emplace_back(Family{first, DenseMatrix(size), DenseMatrix(size)});
  find_modes(ladder, [&](double eigenvalue, std::span<const double> v) {
    const Index mode = std::ssize(eigenvalues_) - first;
    eigenvalues_.push_back(eigenvalue);
    for (Index j = 0; j < size; ++j) {
      const Index cell = mirrored ? size - 1 - j : j;
      // The ladder has only half of a middle cell, which folding leaves alone.
      const bool halved = size < cells_ && 2 * j + 1 == cells_;
      const double entry = (halved ? 2 : 1) * scale * ladder.dy[j] * v[j];
      family.to_modes.set(mode, cell, entry);
      family.from_modes.set(cell, mode, entry);
    }
  });
}

// Replaces each cell of the lower half by its sum with its mirror image, and the image by their
// difference. It is its own transpose.
void WallNormalModes::fold(double* cells) const {
  if (families_.size() == 1) return;
  for (Index j = 0; j < cells_ / 2; ++j) {
    double* const lower = cells + j * kElement;
    double* const upper = cells + (cells_ - 1 - j) * kElement;
    for (Index first = 0; first < kElement; first += kBundle)
      for_each_double([&](Index at, Index) {
        const double a = lower[first + at], b = upper[first + at];
        lower[first + at] = a + b;
        upper[first + at] = a - b;
      });
  }
}

void WallNormalModes::to_modes(double* cells, double* modes) const {
  fold(cells);
  for (const Family& family : families_)
    family.to_modes.apply(cells + family.first * kElement, modes + family.first * kElement);
}

void WallNormalModes::from_modes(const double* modes, double* cells) const {
  for (const Family& family : families_)
    family.from_modes.apply(modes + family.first * kElement, cells + family.first * kElement);
  fold(cells);
}

}  // namespace millrace::inline pressure
