// A view of a block's values after the Fourier transform in x.
#pragma once

#include "grid/view.hpp"
#include "kernels/fft/real_fft.hpp"

namespace millrace::inline pressure {

// It has ghost lines below and behind the block. A ghost with its owner's bits here has them after
// the inverse transform too.
struct Spectrum {
  double* first;
  Box box;  // in cells
  Index stride_x, stride_y, stride_z;

  // Each line's spectrum in the place of the line.
  static Spectrum within(const View& field) {
    return {field.first, field.box, kBundle, field.stride_y, field.stride_z};
  }

  Index bundles() const { return spectrum_bundles(box.x.size()); }
  // By global cell index.
  double* at(Index bundle, Index j, Index k) const {
    return first + bundle * stride_x + (j - box.y.begin) * stride_y + (k - box.z.begin) * stride_z;
  }
};

}  // namespace millrace::inline pressure
