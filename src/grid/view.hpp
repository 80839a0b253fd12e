// Non-owning views of three-dimensional arrays.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "grid/box.hpp"

namespace millrace::inline grid {

// The cells of `box`, addressed by global index. Lines along x are contiguous. Where the owner
// says that it has ghost cells, indices just outside `box` are valid too.
template <class T>
struct BasicView {
  T* first = nullptr;  // the cell (box.y.begin, box.z.begin, box.x.begin)
  Box box;
  Index stride_y = 0;
  Index stride_z = 0;

  // Over `data`, which holds the box in (y, z, x) order without gaps.
  static BasicView packed(T* data, const Box& box) {
    return {data, box, box.z.size() * box.x.size(), box.x.size()};
  }

  // The line's cell at i = box.x.begin.
  T* line(Index j, Index k) const {
    return first + (j - box.y.begin) * stride_y + (k - box.z.begin) * stride_z;
  }
  T& operator()(Index j, Index k, Index i) const { return line(j, k)[i - box.x.begin]; }

  BasicView sub(const Box& part) const {
    return {&(*this)(part.y.begin, part.z.begin, part.x.begin), part, stride_y, stride_z};
  }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator BasicView<const T>() const { return {first, box, stride_y, stride_z}; }
};

using View = BasicView<double>;
using ConstView = BasicView<const double>;

// Copies the cells that the two boxes share.
inline void copy_overlap(const ConstView& from, const View& to) {
  const Box shared = from.box.intersect(to.box);
  if (shared.empty()) return;
  for (Index j = shared.y.begin; j < shared.y.end; ++j)
    for (Index k = shared.z.begin; k < shared.z.end; ++k)
      std::copy_n(&from(j, k, shared.x.begin), shared.x.size(), &to(j, k, shared.x.begin));
}

// One process's part of a named global array.
struct NamedArray {
  std::string name;
  ConstView view;
};

// Named global arrays that can be read a box at a time: a save, a file, an interpolation.
class ArraySource {
 public:
  virtual ~ArraySource() = default;
  // Fills all of `into.box`, or throws.
  virtual void read(std::string_view name, const View& into) = 0;
};

}  // namespace millrace::inline grid
