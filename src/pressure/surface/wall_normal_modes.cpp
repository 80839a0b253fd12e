#include "pressure/surface/wall_normal_modes.hpp"

#include <algorithm>
#include <mutex>
#include <numbers>

#include "kernels/modes/eigenvectors.hpp"

namespace millrace::inline pressure {

template <class Real>
WallNormalModes<Real>::WallNormalModes(const Tridiagonal& channel) : cells_(channel.cells) {
  std::vector<double> mass(channel.mass, channel.mass + cells_);
  std::vector<double> link(channel.link, channel.link + cells_ + 1);
  if (!std::equal(mass.begin(), mass.end(), mass.rbegin()) ||
      !std::equal(link.begin(), link.end(), link.rbegin())) {
    add_family(channel, false, 1);
    return;
  }
  // Even modes have no flux through the middle of the channel, and odd ones vanish there.
  const Index half = cells_ / 2, even_cells = cells_ - half;
  const double middle_link = even_cells == half ? 2 * link[half] : link[half];
  if (even_cells > half) mass[half] /= 2;
  link[even_cells] = 0;
  add_family({even_cells, nullptr, mass.data(), link.data()}, false, 1 / std::numbers::sqrt2);
  link[half] = middle_link;
  add_family({half, nullptr, mass.data(), link.data()}, true, 1 / std::numbers::sqrt2);
}

template <class Real>
std::shared_ptr<const WallNormalModes<Real>> WallNormalModes<Real>::shared(
    const Tridiagonal& channel) {
  static std::mutex mutex;
  static std::vector<double> last_key;
  static std::shared_ptr<const WallNormalModes> last;
  std::vector<double> key(channel.mass, channel.mass + channel.cells);
  key.insert(key.end(), channel.link, channel.link + channel.cells + 1);
  const std::lock_guard lock(mutex);
  if (key != last_key) {
    last = std::make_shared<const WallNormalModes>(channel);
    last_key = std::move(key);
  }
  return last;
}

template <class Real>
void WallNormalModes<Real>::add_family(const Tridiagonal& part, bool mirrored, double scale) {
  const Index size = part.cells, first = std::ssize(eigenvalues_);
  std::vector<double> eigenvalues(eigenvalues_.begin(), eigenvalues_.end());
  const auto fill = [&](const auto& set) {
    find_modes(part, std::numeric_limits<Real>::epsilon() / 1024,
               [&](double eigenvalue, std::span<const double> v) {
                 const Index mode = std::ssize(eigenvalues) - first;
                 eigenvalues.push_back(eigenvalue);
                 for (Index j = 0; j < size; ++j) {
                   const Index cell = mirrored ? size - 1 - j : j;
                   // The family has only half of a middle cell, which folding leaves alone.
                   const bool halved = size < cells_ && 2 * j + 1 == cells_;
                   const double entry = (halved ? 2 : 1) * scale * part.mass[j] * v[j];
                   set(mode, cell, static_cast<Real>(entry));
                 }
               });
  };
  families_.push_back({first, DenseMatrix<Real>(size, fill)});
  eigenvalues_ = std::move(eigenvalues);
}

// Replaces each cell of the lower half by its sum with its mirror image, and the image by their
// difference. It is its own transpose.
template <class Real>
void WallNormalModes<Real>::fold(const Real* from, Real* to) const {
  const Index pairs = families_.size() == 1 ? 0 : cells_ / 2;
  std::copy(from + pairs * kQuadOf<Real>, from + (cells_ - pairs) * kQuadOf<Real>,
            to + pairs * kQuadOf<Real>);
  for (Index j = 0; j < pairs; ++j) {
    const Index lower = j * kQuadOf<Real>, upper = (cells_ - 1 - j) * kQuadOf<Real>;
#pragma GCC ivdep
    for (Index n = 0; n < kQuadOf<Real>; ++n) {
      const Real a = from[lower + n], b = from[upper + n];
      to[lower + n] = a + b;
      to[upper + n] = a - b;
    }
  }
}

template <class Real>
void WallNormalModes<Real>::to_modes(Real* line, Real* scratch) const {
  fold(line, scratch);
  for (const Family& family : families_)
    family.modes.apply(DenseMatrix<Real>::Form::plain, scratch + family.first * kQuadOf<Real>,
                       line + family.first * kQuadOf<Real>);
}

template <class Real>
void WallNormalModes<Real>::from_modes(Real* line, Real* scratch) const {
  for (const Family& family : families_)
    family.modes.apply(DenseMatrix<Real>::Form::transposed, line + family.first * kQuadOf<Real>,
                       scratch + family.first * kQuadOf<Real>);
  fold(scratch, line);
}

template class WallNormalModes<double>;
template class WallNormalModes<float>;

}  // namespace millrace::inline pressure
