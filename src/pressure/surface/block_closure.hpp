// How the surface method closes a block on itself in z.
#pragma once

#include "kernels/fft/fft.hpp"

namespace millrace::inline pressure {

// The block is followed by empty cells, and the whole repeats with a change of sign. Any number of
// them gives the same answer, so a width that the FFT would be slow at gets a few.
struct BlockClosure {
  Index width;
  Index period;

  explicit BlockClosure(Index cells) : width(cells), period(fast_size_from(cells)) {}

  // From the block's last cell to the first of its next image.
  Index gap() const { return period - width + 1; }
};

}  // namespace millrace::inline pressure
